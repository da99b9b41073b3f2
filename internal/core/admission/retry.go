package admission

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// retryOverbooking schedules retries faster than they can be served, because jitter spreads them out and
// unused capacity is lost.
const retryOverbooking = 1.5

// maxWaitGrowth bounds the wait as a multiple of the overload's duration. It exceeds 1, because the phones
// that were refused first subtract that whole duration.
const maxWaitGrowth = 2

// RetryQueue tells refused registrations how long after their first refusal to return (wire.QueuePosition).
// The wait grows with the rate of refusals, so that a storm of any size costs few refusals per phone. It is
// bounded by the overload's duration, so that a brief one, such as an election, delays nobody for long.
type RetryQueue struct {
	// startTime is the first refusal of the present overload, and endTime the latest time of a retry.
	startTime, endTime clock.Time
}

// NewRefusal returns the reply to a refused registration. The bottleneck serves one per serviceInterval.
func (q *RetryQueue) NewRefusal(now clock.Time, serviceInterval time.Duration) wire.Refusal {
	if q.endTime == 0 || now.Sub(q.endTime) > timing.AdmissionHold {
		q.startTime = now
	}
	limit := min(timing.MinRetryAfter+maxWaitGrowth*now.Sub(q.startTime), timing.MaxQueueWait)
	earliest := max(q.endTime, now.Add(timing.MinRetryAfter))
	q.endTime = min(earliest.Add(time.Duration(float64(serviceInterval)/retryOverbooking)), now.Add(limit))
	return wire.Refusal{Reason: wire.ReasonOverload, RetryAfter: q.endTime.Sub(now)}
}

// getUrgency is 0 for the first half of timing.LoginYieldTime, and then rises to 1. It follows the duration of the present overload, which
// bounds the longest wait, and rises sooner with a long queue.
func (q *RetryQueue) getUrgency(now clock.Time) float64 {
	if q.endTime == 0 || now.Sub(q.endTime) > timing.AdmissionHold {
		return 0
	}
	progress := max(now.Sub(q.startTime).Seconds()/timing.LoginYieldTime.Seconds(), q.endTime.Sub(now).Seconds()/timing.LoginYieldWait.Seconds())
	return min(max(2*progress-1, 0), 1)
}
