package lighthouse

import (
	"cmp"
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxPriorityAttempts in each of two windows at each of three members stay below inbox.MaxRecordCount.
const maxPriorityAttempts = 2

// recentCallers lets a caller's lighthouse mark the attempts that the callee's serves last, without a label that would link them.
// It holds no callee. Its times are multiples of their periods, so that they date no call, and zero while their tables are empty.
type recentCallers struct {
	// counts holds the number of each caller's attempts of priority in this timing.CallerWindow.
	counts      erasable.Map[uint64, uint8]
	erasureTime clock.Time
	// current and previous hold those attempts for one to two timing.PriorityAge, so that a retransmission does not count again.
	// A longer time would link a caller to the callee's record.
	current, previous erasable.Map[priorityAttempt, bool]
	rotationTime      clock.Time
}

type priorityAttempt struct {
	callerKey uint64
	callID    signaling.CallID
}

// recordFrame reports whether a frame of attempt may start it with priority. The callee's group keeps that for the later frames.
func (r *recentCallers) recordFrame(now clock.Time, attempt priorityAttempt, age time.Duration) (hasPriority bool) {
	if r.current.Get(attempt) || r.previous.Get(attempt) {
		return true
	}
	count := r.counts.Get(attempt.callerKey)
	if count == maxPriorityAttempts || age >= timing.PriorityAge {
		return false
	}
	r.counts.Set(attempt.callerKey, count+1)
	r.current.Set(attempt, true)
	r.erasureTime = cmp.Or(r.erasureTime, getPeriodEnd(now, timing.CallerWindow))
	r.rotationTime = cmp.Or(r.rotationTime, getPeriodEnd(now, timing.PriorityAge))
	return true
}

func getPeriodEnd(now clock.Time, period time.Duration) clock.Time {
	return clock.Time(now.Sub(0).Truncate(period) + period)
}

// erase removes what is due, and returns when it must run again.
func (r *recentCallers) erase(now clock.Time) clock.Time {
	if r.erasureTime != 0 && now >= r.erasureTime {
		r.counts.Clear()
		r.erasureTime = 0
	}
	if r.rotationTime != 0 && now >= r.rotationTime {
		r.previous.Clear()
		r.current, r.previous, r.rotationTime = r.previous, r.current, 0
		if r.previous.Len() > 0 {
			r.rotationTime = getPeriodEnd(now, timing.PriorityAge)
		}
	}
	return min(cmp.Or(r.erasureTime, clock.Never), cmp.Or(r.rotationTime, clock.Never))
}
