package link

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// lossReviewInterval is the least time between two limits that heavy loss ends. Half of it must have passed since a queue.
	lossReviewInterval = 30 * time.Second
	// minOverflowExcess is the ratio to the rate at the last overflow that shows that overflow to have been random loss.
	minOverflowExcess = 1.2
)

// limitReview tests whether a rate limit has an effect. A longer route looks like a queue, and random loss like an
// overflow, but a lower rate reduces neither. See journal/bugs/link-stays-throttled.md.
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

// isLimitIneffective reports, at the end of a round, whether the link should start again without a limit.
//
// A path with heavy random loss may also be full, and every such start overloads it. The limiter therefore first learns to
// tolerate that loss. It ends only if it then still does not find the path full.
func (c *congestionController) isLimitIneffective(now clock.Time, roundTrip *roundTripEstimator) bool {
	if c.round.queueDelay > 2*timing.LinkJitterAllowance {
		c.lossReviewTime = max(c.lossReviewTime, now.Add(lossReviewInterval/2))
	}
	isRouteLonger, lossRate := c.review.addRound(&c.round, roundTrip)
	if isRouteLonger || lossRate <= maxQueuedLossRate {
		return isRouteLonger
	}
	isTolerated := c.limiter.usualLossRate > lossRate/2
	c.limiter.usualLossRate = max(c.limiter.usualLossRate, lossRate)
	if !isTolerated || now < c.lossReviewTime || c.limiter.rate < minOverflowExcess*c.limiter.overflowRate {
		return false
	}
	c.lossReviewTime = now.Add(lossReviewInterval)
	return true
}

// addRound returns the results of a review that round completes, or zeros. For a longer route it sets roundTrip.base to what
// a new link would measure.
func (r *limitReview) addRound(round *congestionRound, roundTrip *roundTripEstimator) (isRouteLonger bool, lossRate float64) {
	r.minSample, r.maxSample = min(r.minSample, round.minSample), max(r.maxSample, round.minSample)
	if r.duration == 0 || r.maxSample-r.minSample > timing.LinkJitterAllowance+4*roundTrip.jitter {
		*r = limitReview{minSample: round.minSample, maxSample: round.minSample}
	}
	if r.isCounting() {
		r.ackedBytes += round.ackedBytes
	}
	r.duration, r.limitedDuration = r.duration+round.duration, r.limitedDuration+round.duration
	if r.duration < timing.LinkLimitReviewPeriod {
		return false, 0
	}
	isRouteLonger = r.minSample > roundTrip.base+timing.LinkTargetQueueDelay+roundTrip.jitter
	lossRate = float64(r.lostBytes) / float64(max(r.lostBytes+r.ackedBytes, 1))
	if isRouteLonger {
		roundTrip.base = r.minSample
	}
	*r = limitReview{}
	return isRouteLonger, lossRate
}
