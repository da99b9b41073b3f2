package link

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// journal/link-congestion.md has the measurements behind these values.
const (
	// initialWindow carries about 1,000 frames per second over a round trip of 200 ms.
	initialWindow = 64 << 10
	// maxWindow is half of the receive buffer that a router asks for.
	maxWindow = 2 << 20
	// windowHeadroom is the least ratio of the window to the bytes in use. It covers a route that doubles, or an
	// outage of two round trips.
	windowHeadroom = 4
	// sparseRoundBytes is what a round must deliver to have enough samples of the round trip.
	sparseRoundBytes = 12 * MaxPacketSize
	// burstBytes may leave without pacing.
	burstBytes = 16 * MaxPacketSize

	// maxRandomLossRate is the highest loss rate that may be unrelated to the link's own traffic. Behind a queue,
	// it is maxQueuedLossRate. An overload passes both, because repairs add to it in every round.
	maxRandomLossRate = 0.3
	maxQueuedLossRate = 0.1
	// A round that loses stormLossRate and stormLostBytes is mostly repairs, and counts as longer. The slow start of other flows
	// loses about half of all packets, but a few packets can show any rate.
	stormLossRate  = 0.65
	stormLostBytes = 2 * sparseRoundBytes
	// minOverloadLosses distinguishes an overload from chance on a link with little traffic.
	minOverloadLosses = 10
)

// congestionController keeps a link's rate until the path fails to deliver it. Delay alone never limits the rate,
// because the queue may belong to another flow. From then on a rateLimiter shares the bottleneck, until the link needs
// less than its share.
type congestionController struct {
	// window only bounds the bytes in flight to a neighbor that is silent, and the speed of a start.
	window, inFlightBytes int
	// pacingTime is when the bytes sent so far would have left at the pacing rate.
	pacingTime clock.Time
	round      congestionRound
	overload   overloadDetector
	// limiter is the zero value unless the link is congested.
	limiter rateLimiter
	review  limitReview
	// lossReviewTime is from when heavy loss may next end a limit.
	lossReviewTime clock.Time
}

// congestionRound describes one round trip. It ends, after timing.LinkMinRound at least, when a packet that was sent
// in it is acknowledged.
type congestionRound struct {
	startTime                                              clock.Time
	firstNumber                                            packetNumber
	minSample                                              time.Duration
	peakBytes, sentBytes, ackedBytes, lostBytes, lossCount int
	sampleCount                                            int
	// duration and queueDelay are set at the end of the round. queueDelay is what jitter does not explain.
	duration, queueDelay time.Duration
}

func (r *congestionRound) getRate(byteCount int) float64 {
	return float64(byteCount) / r.duration.Seconds()
}

func (r *congestionRound) getLossRate() float64 {
	return float64(r.lostBytes) / float64(r.lostBytes+r.ackedBytes)
}

// overloadDetector describes the recent rounds in which the path delivered less than was sent.
type overloadDetector struct {
	// duration is that of those rounds, less that of the others.
	duration                          time.Duration
	lossCount                         int
	previousSample, previousMinSample time.Duration
	// deliveryRate is a moving average over all rounds.
	deliveryRate float64
}

// addRound reports whether the link overloads its path.
func (d *overloadDetector) addRound(round *congestionRound, roundTrip *roundTripEstimator, isWindowFull bool) bool {
	// A deep buffer hides an overload from loss for seconds.
	isQueueDeep := roundTrip.latest > roundTrip.base+timing.LinkMaxQueueDelay && (isWindowFull || roundTrip.latest > d.previousSample*11/10)
	d.previousSample = roundTrip.latest
	d.deliveryRate += (round.getRate(round.ackedBytes) - d.deliveryRate) * min(1, round.duration.Seconds()/(timing.LinkOverloadTime/2).Seconds())
	// One round is never enough, however long it has waited for an acknowledgment.
	overloadTime := max(timing.LinkOverloadTime, roundTrip.base*timing.LinkOverloadRoundTrips)
	elapsed := min(round.duration, overloadTime/2)
	lossRate := round.getLossRate()
	if lossRate > stormLossRate && round.lostBytes > stormLostBytes {
		elapsed = min(round.duration*3/2, overloadTime/2)
		if d.duration > overloadTime/2 {
			roundTrip.step = 0 // It was the start of this overload. The link must not miss its end, when other links have reduced the loss.
		}
	}
	// A shrinking queue shows that the overflow is ending without this link's help.
	isDraining := lossRate <= maxRandomLossRate && round.minSample < d.previousMinSample-timing.LinkJitterAllowance-2*roundTrip.jitter
	d.previousMinSample = round.minSample
	hasQueue := min(round.queueDelay, round.minSample-roundTrip.getRouteBase()) > timing.LinkJitterAllowance
	switch {
	case isQueueDeep, lossRate > maxRandomLossRate, lossRate > maxQueuedLossRate && hasQueue:
		d.duration, d.lossCount = d.duration+elapsed, d.lossCount+round.lossCount
	case d.duration > elapsed:
		d.duration -= elapsed
	default:
		d.duration, d.lossCount = 0, 0
	}
	return d.duration >= overloadTime && !isDraining && (isQueueDeep || d.lossCount >= minOverloadLosses)
}

func newCongestionController(nextNumber packetNumber, inFlightBytes int) congestionController {
	return congestionController{window: initialWindow, inFlightBytes: inFlightBytes, round: congestionRound{firstNumber: nextNumber, minSample: noSample}}
}

func (c *congestionController) isCongested() bool { return c.limiter.rate > 0 }

// isOverloaded reports whether the path has recently delivered less than was sent.
func (c *congestionController) isOverloaded() bool { return c.overload.duration > 0 }

func (c *congestionController) isWindowNearlyFull() bool {
	return c.inFlightBytes+MaxPacketSize >= c.window
}

// getTransmitDuration returns the time that byteCount bytes take at the pacing rate. Without congestion, that
// is two windows per round trip.
func (c *congestionController) getTransmitDuration(byteCount int, roundTrip *roundTripEstimator) time.Duration {
	if c.isCongested() {
		return time.Duration(float64(byteCount) / c.limiter.rate * float64(time.Second))
	}
	return roundTrip.smoothed * time.Duration(byteCount) / time.Duration(2*c.window)
}

// getRepairTime returns the earliest time for a repair, which takes no more of the window.
func (c *congestionController) getRepairTime(roundTrip *roundTripEstimator) clock.Time {
	burstDuration := timing.LinkFlushPeriod + timing.MaxBatchPeriod
	if !c.isCongested() {
		burstDuration = max(timing.LinkFlushPeriod, c.getTransmitDuration(burstBytes, roundTrip))
	}
	return roundUp(c.pacingTime.Add(-burstDuration), timing.LinkFlushPeriod)
}

// getSendTime returns the earliest time for new frames, or clock.Never while the window is full.
func (c *congestionController) getSendTime(roundTrip *roundTripEstimator) clock.Time {
	if c.inFlightBytes >= c.window {
		return clock.Never
	}
	return c.getRepairTime(roundTrip)
}

func (c *congestionController) recordSent(now clock.Time, byteCount int, isRepeated bool, roundTrip *roundTripEstimator) {
	if !isRepeated {
		c.inFlightBytes += byteCount
	}
	c.round.sentBytes += byteCount
	c.round.peakBytes = max(c.round.peakBytes, c.inFlightBytes)
	c.pacingTime = max(c.pacingTime, now).Add(c.getTransmitDuration(byteCount, roundTrip))
}

func (c *congestionController) recordAcked(byteCount int) {
	c.inFlightBytes -= byteCount
	c.round.ackedBytes += byteCount
}

// recordLost ignores a packet that was sent before the last reduction of the rate, because that reduction has already
// accounted for it.
func (c *congestionController) recordLost(byteCount int, sendTime clock.Time) {
	c.review.recordLost(byteCount)
	if sendTime < c.limiter.reductionTime {
		return
	}
	c.round.lostBytes += byteCount
	c.round.lossCount++
}

// recordDiscarded records bytes in flight that have expired.
func (c *congestionController) recordDiscarded(byteCount int) { c.inFlightBytes -= byteCount }

func (c *congestionController) recordRoundTrip(sample time.Duration) {
	c.round.minSample = min(c.round.minSample, sample)
	c.round.sampleCount++
}

// advanceRound must be called after an acknowledgment of new bytes. If that ends the round, the next one starts with
// packet nextNumber.
func (c *congestionController) advanceRound(now clock.Time, largestAcked, nextNumber packetNumber, roundTrip *roundTripEstimator) {
	round := &c.round
	round.duration = now.Sub(round.startTime)
	if round.firstNumber.isAfter(largestAcked) || round.duration < timing.LinkMinRound {
		return
	}
	if round.minSample == noSample {
		round.minSample = roundTrip.latest
	}
	round.queueDelay = round.minSample - roundTrip.base - roundTrip.jitter*3/2
	if round.ackedBytes < sparseRoundBytes {
		// Jitter remains in the minimum of a few samples. Taken for a queue, it would keep a slow link slow.
		round.queueDelay -= 3 * roundTrip.jitter / time.Duration(max(round.sampleCount, 1))
	}
	switch {
	case c.overload.addRound(round, roundTrip, round.peakBytes >= c.window):
		c.limiter, c.overload.duration = newRateLimiter(now, c.overload.deliveryRate, roundTrip.smoothed), 0
		c.review.ackedBytes, c.review.lostBytes, c.review.limitedDuration = 0, 0, 0
	case !c.isCongested():
	case c.limiter.isUnneeded(now, round):
		c.limiter = rateLimiter{}
	default:
		pause := c.limiter.addRound(now, round)
		c.pacingTime = c.pacingTime.Add(pause)
	}
	switch {
	case !c.isCongested():
		c.review = limitReview{}
	case c.isLimitIneffective(now, roundTrip):
		c.limiter, c.overload.duration, c.pacingTime = rateLimiter{}, 0, min(c.pacingTime, now)
	}
	if !c.isOverloaded() && round.peakBytes*windowHeadroom > c.window {
		c.window = min(2*c.window, maxWindow)
	}
	c.round = congestionRound{startTime: now, firstNumber: nextNumber, minSample: noSample, peakBytes: c.inFlightBytes}
}
