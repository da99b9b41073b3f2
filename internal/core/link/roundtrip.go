package link

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

const noSample = time.Duration(math.MaxInt64)

// minStepJitterRatio separates an evident change of route from the bursts of links that share a queue.
const minStepJitterRatio = 10

// roundTripEstimator filters round-trip samples, which exclude the time spent in both routers.
type roundTripEstimator struct {
	latest, smoothed, deviation time.Duration
	// jitter is the mean difference of consecutive samples (RFC 3550, 6.4.1). Unlike deviation, it ignores a queue
	// that grows or drains slowly.
	jitter time.Duration
	// base is the round trip without queueing. periodMin is the lowest sample since the last refresh.
	base, periodMin time.Duration
	// step is the largest rise between consecutive samples, as far as every later sample has exceeded base by it. A rise on top
	// of more than one earlier step does not count, because it continues a queue.
	step time.Duration
	// settledBase follows a large rise of base only after timing.StandingQueueTime, so that admission sees the queue of a
	// surge until it has drained. unsettledCount is the number of refreshes since that rise.
	settledBase    time.Duration
	unsettledCount uint8
	// standingQueueMemory is the number of refreshes for which hasStandingQueue still holds.
	standingQueueMemory uint8
	hasSample           bool
}

// newRoundTripEstimator returns an estimator that reports estimate until its first sample replaces it.
func newRoundTripEstimator(estimate time.Duration) roundTripEstimator {
	return roundTripEstimator{latest: estimate, smoothed: estimate, base: estimate, settledBase: estimate, periodMin: noSample}
}

// addSample uses the gains of RFC 6298.
func (r *roundTripEstimator) addSample(sample time.Duration) {
	if !r.hasSample {
		*r = newRoundTripEstimator(sample)
	}
	if r.latest-r.base <= r.step+timing.LinkJitterAllowance+2*r.jitter {
		r.step = max(r.step, sample-r.latest)
	}
	r.step = max(0, min(r.step, sample-r.base))
	r.jitter += ((r.latest - sample).Abs() - r.jitter) / 16
	r.deviation += ((r.smoothed - sample).Abs() - r.deviation) / 4
	r.smoothed += (sample - r.smoothed) / 8
	r.latest, r.base, r.periodMin, r.hasSample = sample, min(r.base, sample), min(r.periodMin, sample), true
	r.settledBase = min(r.settledBase, sample)
}

// raiseBase adapts base to a route that has become longer. On a congested link the likelier cause of an excess
// is a standing queue, unless the excess is steadier than any queue but a full one.
func (r *roundTripEstimator) raiseBase(isCongested, isOverloaded bool) {
	switch excess := r.periodMin - r.base; {
	case r.periodMin == noSample, isOverloaded:
	case !isCongested && excess < timing.AdmissionTolerance:
		r.base += excess / 8 // It may be the queue that admission holds, which would otherwise grow by its own length in each period.
	case !isCongested, r.smoothed+4*r.deviation-r.periodMin < excess/8:
		r.base += excess
	default:
		r.base += excess / 64
	}
	r.periodMin = noSample
	r.settleBase(isCongested)
}

// settleBase must follow each raiseBase.
func (r *roundTripEstimator) settleBase(isCongested bool) {
	r.standingQueueMemory = max(r.standingQueueMemory, 1) - 1
	if r.base-r.settledBase >= timing.AdmissionTolerance {
		if r.unsettledCount++; r.unsettledCount < uint8(timing.StandingQueueTime/timing.LinkRefreshInterval) {
			return
		}
		if !isCongested {
			r.standingQueueMemory = uint8(timing.StandingQueueMemory / timing.LinkRefreshInterval)
		}
	}
	r.settledBase, r.unsettledCount = r.base, 0
}

// getSettledPathDelay returns the time that a round trip spends in the path's queues, by settledBase.
func (r *roundTripEstimator) getSettledPathDelay() time.Duration {
	return max(0, min(r.latest, r.smoothed)-r.settledBase)
}

// hasStandingQueue reports whether a delay has recently lasted for timing.StandingQueueTime without congesting the link.
func (r *roundTripEstimator) hasStandingQueue() bool { return r.standingQueueMemory > 0 }

// getRouteBase returns base, plus what a change of route may have added. A slight overload builds its queue over many samples. A route
// changes in one step for each direction, so the larger step is at least half of the change. See journal/bugs/longer-lossy-route.md.
func (r *roundTripEstimator) getRouteBase() time.Duration { return r.base + 2*r.step }

// hasQueue reports whether the path delays packets by more than its jitter and an evident change of route explain.
func (r *roundTripEstimator) hasQueue() bool {
	base := r.base
	if r.step > minStepJitterRatio*r.jitter {
		base = r.getRouteBase()
	}
	return min(r.latest, r.smoothed)-base > timing.LinkJitterAllowance+2*r.jitter
}

// mayHaveQueue holds sooner than hasQueue, and before admission refuses work for a queue. It may be wrong at little cost.
func (r *roundTripEstimator) mayHaveQueue() bool {
	return min(r.latest, r.smoothed)-r.base > timing.LinkJitterAllowance+r.jitter
}

// isLongHaul reports whether the link should save bytes, at a cost in delay and CPU time.
func (r *roundTripEstimator) isLongHaul() bool { return r.base >= timing.LinkLongRoundTrip }

// getTimeout returns the retransmission timeout.
func (r *roundTripEstimator) getTimeout() time.Duration {
	return r.smoothed + max(4*r.deviation, timing.LinkJitterAllowance) + timing.LinkAckDelay + timing.LinkTick
}
