package pushgateway

import (
	"crypto/sha256"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// failureRun is the consecutive failures of the pushes to one service. It is safe for concurrent use.
type failureRun struct {
	mutex sync.Mutex
	// failures is zero after a success.
	failures failureSummary
}

type failureSummary struct {
	firstTime, lastTime time.Time
	// firstDigest is one byte of the hash of the first endpoint that has failed. It tells most other endpoints apart, and identifies none.
	firstDigest         byte
	hasSeveralEndpoints bool
}

// recordResult ignores the results that always concern only one endpoint.
func (r *failureRun) recordResult(now time.Time, endpoint string, outcome result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch outcome {
	case resultAccepted:
		r.failures = failureSummary{}
	case resultFailed, resultRejected:
		digest := sha256.Sum256([]byte(endpoint))[0]
		if now.Sub(r.failures.lastTime) >= timing.PushFailureRetention {
			r.failures = failureSummary{firstTime: now, firstDigest: digest}
		}
		r.failures.lastTime, r.failures.hasSeveralEndpoints = now, r.failures.hasSeveralEndpoints || digest != r.failures.firstDigest
	}
}

// checkDuration erases a run that has expired, and reports whether the run has several endpoints and has lasted timing.PushFailureDelay.
func (r *failureRun) checkDuration(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.failures.lastTime) >= timing.PushFailureRetention {
		r.failures = failureSummary{} // It would date a push.
	}
	return r.failures.hasSeveralEndpoints && r.failures.lastTime.Sub(r.failures.firstTime) >= timing.PushFailureDelay
}

// HasFailingService reports whether every push to some service has failed for timing.PushFailureDelay, at more than one endpoint.
func (g *Gateway) HasFailingService(now time.Time) (hasFailure bool) {
	for _, s := range g.serviceSenders {
		hasFailure = s.failures.checkDuration(now) || hasFailure
	}
	return hasFailure
}
