package link

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// limitReview tests whether a rate limit has an effect. A longer route looks like a queue, and random loss like an
// overflow, but a lower rate reduces neither. See journal/bug-link-stays-throttled.md.
//
// Its fields describe the latest rounds whose round trips differ by no more than jitter explains.
type limitReview struct {
	duration, minSample, maxSample time.Duration
	// limitedDuration is the part of duration since the last overload. The byte counts omit its start, which
	// has that overload's losses.
	limitedDuration       time.Duration
	ackedBytes, lostBytes int
}

func (r *limitReview) isCounting() bool { return r.limitedDuration > timing.LinkOverloadTime }

func (r *limitReview) recordLost(byteCount int) {
	if r.isCounting() {
		r.lostBytes += byteCount
	}
}

// addRound reports whether the link should start again without a limit. It then has set roundTrip.base to what
// a new link would measure.
func (r *limitReview) addRound(round *congestionRound, roundTrip *roundTripEstimator) (isIneffective bool) {
	r.minSample, r.maxSample = min(r.minSample, round.minSample), max(r.maxSample, round.minSample)
	if r.duration == 0 || r.maxSample-r.minSample > timing.LinkJitterAllowance+4*roundTrip.jitter {
		*r = limitReview{minSample: round.minSample, maxSample: round.minSample}
	}
	if r.isCounting() {
		r.ackedBytes += round.ackedBytes
	}
	r.duration, r.limitedDuration = r.duration+round.duration, r.limitedDuration+round.duration
	if r.duration < timing.LinkLimitReviewPeriod {
		return false
	}
	isRouteLonger := r.minSample > roundTrip.base+timing.LinkTargetQueueDelay+roundTrip.jitter
	isLossRandom := float64(r.lostBytes) > maxQueuedLossRate*float64(r.lostBytes+r.ackedBytes)
	if isRouteLonger {
		roundTrip.base = r.minSample
	}
	*r = limitReview{}
	return isRouteLonger || isLossRandom
}
