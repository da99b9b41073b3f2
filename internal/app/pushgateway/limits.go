package pushgateway

import (
	"hash/maphash"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// burstSize is the number of pushes that a subscription may get ahead of refillInterval. Both cover all budgets of a leader.
	burstSize      = push.UrgentBurstSize + push.OrdinaryBurstSize
	refillInterval = timing.PushRefillInterval / push.BudgetCount
	// maxEntryCount bounds buckets and retryTimes.
	maxEntryCount = 1 << 19
)

// limits merges the requests for one attempt, and limits the pushes to one endpoint however often it is sealed
// anew. It holds no token or endpoint, and nothing that links an attempt to one.
type limits struct {
	mutex    sync.Mutex
	seed     maphash.Seed
	attempts push.RecentAttempts
	queue    push.QueueMeter
	// retryTimes holds when each failed attempt may start again. A request that has crossed the report of
	// the failure must not start it, because its lighthouse is about to ask the next gateway.
	retryTimes              map[push.AttemptID]time.Time
	buckets                 map[uint64]*rate.Limiter
	sweepTime, rotationTime time.Time
}

func newLimits() *limits {
	return &limits{seed: maphash.MakeSeed(), retryTimes: map[push.AttemptID]time.Time{}, buckets: map[uint64]*rate.Limiter{}}
}

// recordRead is push.QueueMeter.RecordRead.
func (l *limits) recordRead(now time.Time, wait time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue.RecordRead(now, wait)
}

// claimAttempt returns the status of attempt, or zero if its push is due. It then makes attempt pending, unless isLate is set.
func (l *limits) claimAttempt(now time.Time, attempt push.AttemptID, isLate bool) push.Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeExpired(now)
	if status := l.attempts.GetStatus(attempt); status != 0 && (status != push.StatusFailed || now.Before(l.retryTimes[attempt])) {
		return status
	}
	if !isLate {
		l.attempts.SetStatus(attempt, push.StatusPending)
	}
	return 0
}

func (l *limits) completeAttempt(now time.Time, attempt push.AttemptID, status push.Status) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.attempts.SetStatus(attempt, status)
	if status == push.StatusFailed && len(l.retryTimes) < maxEntryCount {
		l.retryTimes[attempt] = now.Add(timing.PushFailoverTimeout)
	}
}

func (l *limits) removeExpired(now time.Time) {
	if now.After(l.rotationTime) {
		l.rotationTime = now.Add(timing.PushMemory)
		l.attempts.Rotate()
	}
	if now.After(l.sweepTime) {
		l.sweepTime = now.Add(timing.PushRefillInterval)
		maps.DeleteFunc(l.retryTimes, func(_ push.AttemptID, retryTime time.Time) bool { return now.After(retryTime) })
		maps.DeleteFunc(l.buckets, func(_ uint64, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= burstSize })
	}
}

// admitPush charges endpoint for one push, or returns false.
func (l *limits) admitPush(now time.Time, endpoint string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := maphash.String(l.seed, endpoint)
	if l.buckets[key] == nil {
		if len(l.buckets) >= maxEntryCount {
			return false
		}
		l.buckets[key] = rate.NewLimiter(rate.Every(refillInterval), burstSize)
	}
	return l.buckets[key].AllowN(now, 1)
}

// refundPush reverts the admitPush of a push that has failed.
func (l *limits) refundPush(now time.Time, endpoint string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if bucket := l.buckets[maphash.String(l.seed, endpoint)]; bucket != nil {
		bucket.AllowN(now, -1) // Reservation.CancelAt has no effect after the time of the event.
	}
}
