package pushgateway

import (
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// failureRun is the consecutive failures of the pushes to one service. It is safe for concurrent use.
type failureRun struct {
	mutex sync.Mutex
	// Both times are zero after a success.
	firstTime, lastTime time.Time
}

// recordResult ignores the results that concern only one endpoint.
func (r *failureRun) recordResult(now time.Time, outcome result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch outcome {
	case resultAccepted:
		r.firstTime, r.lastTime = time.Time{}, time.Time{}
	case resultFailed, resultRejected:
		if now.Sub(r.lastTime) >= timing.PushFailureRetention {
			r.firstTime = now
		}
		r.lastTime = now
	}
}

// checkDuration erases a run that has expired, and reports whether the run has lasted timing.PushFailureDelay.
func (r *failureRun) checkDuration(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.lastTime) >= timing.PushFailureRetention {
		r.firstTime, r.lastTime = time.Time{}, time.Time{} // They would date a push.
	}
	return r.lastTime.Sub(r.firstTime) >= timing.PushFailureDelay
}

// HasFailingService reports whether every push to some service has failed for timing.PushFailureDelay.
func (g *Gateway) HasFailingService(now time.Time) (hasFailure bool) {
	for _, s := range g.serviceSenders {
		hasFailure = s.failures.checkDuration(now) || hasFailure
	}
	return hasFailure
}
