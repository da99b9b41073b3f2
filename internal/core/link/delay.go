package link

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// loadMeter measures how long input waits for this router.
type loadMeter struct {
	delay  delayMeter
	stalls stallMeter
}

// ObserveInput reports that byteCount bytes of input were read after the oldest of them had waited
// for wait, in a kernel buffer or for a CPU. The driver measures it on the local machine, so it
// includes neither propagation delay nor jitter.
func (l *loadMeter) ObserveInput(wait time.Duration, byteCount int) {
	l.delay.inputWait = max(l.delay.inputWait, min(wait, timing.FrameLifetime))
	l.delay.inputBytes += byteCount
}

// GetQueueDelay implements node.Network.
func (l *loadMeter) GetQueueDelay() time.Duration { return l.delay.estimate }

// GetStallDelay implements node.Network.
func (l *loadMeter) GetStallDelay() time.Duration { return l.stalls.getDelay() }

// IsStalling implements node.Network.
func (l *loadMeter) IsStalling() bool { return l.stalls.getDelay() > timing.LinkSlownessTolerance }

// getSampleTime returns a timer while a delay is high. The queue delay falls only as steps run, so they must
// continue after the load has ended.
func (l *loadMeter) getSampleTime(now clock.Time) clock.Time {
	return min(getCorrectionTime(now, l.GetQueueDelay()), l.stalls.getSampleTime(now))
}

// delayMeter estimates the standing queueing delay. Each step contributes the wait of its oldest
// input, weighted by its amount of input, because a router that shares a CPU takes most of its input
// in a few late steps and little in many prompt ones. The estimate is the lower of the last two
// windows' means, so that a single stall does not count as overload.
type delayMeter struct {
	estimate time.Duration
	// inputWait and inputBytes describe the input since the last step.
	inputWait  time.Duration
	inputBytes int

	windowStart         clock.Time
	weightedSum, weight float64
	previousMean        time.Duration
}

// addStep records a step at which the oldest frame in the class queues had waited for queueWait.
func (d *delayMeter) addStep(now clock.Time, queueWait time.Duration) {
	// The extra byte gives a weight to steps that only work off a backlog, or find nothing to do.
	weight := float64(d.inputBytes + 1)
	d.weightedSum += weight * float64(d.inputWait+queueWait)
	d.weight += weight
	d.inputWait, d.inputBytes = 0, 0
	if now.Sub(d.windowStart) >= timing.QueueDelayWindow {
		mean := time.Duration(d.weightedSum / d.weight)
		*d = delayMeter{estimate: min(mean, d.previousMean), windowStart: now, previousMean: mean}
	}
}

// stallMeter estimates the mean wait of input that arrives at a random time, from the periods in which
// this router did not run. Unlike the delayMeter it remembers them for seconds, also while
// neighbors send almost nothing. A period counts by the square of its length, so that repeated or long
// stalls make the router slow and a single short one does not.
type stallMeter struct {
	// current and previous are the sums for two refresh intervals.
	current, previous time.Duration
	countedUntil      clock.Time
	// inputWait is the longest that a datagram has waited since the last step.
	inputWait time.Duration
}

// addStep records a step whose timer was late by lateness.
func (s *stallMeter) addStep(now clock.Time, lateness time.Duration) {
	if s.inputWait < timing.LinkStallThreshold {
		s.inputWait = 0 // It may be deliberate batching.
	}
	if stall := min(max(lateness, s.inputWait), timing.LinkRefreshInterval); stall > timing.LinkSlownessTolerance {
		uncounted := min(stall, now.Sub(s.countedUntil))
		s.current += time.Duration(float64(stall-uncounted/2) * float64(uncounted) / float64(timing.LinkRefreshInterval))
		s.countedUntil = now
	}
	s.inputWait = 0
}

func (s *stallMeter) startPeriod() { *s = stallMeter{previous: s.current} }

func (s *stallMeter) getDelay() time.Duration { return max(s.current, s.previous) }

// getSampleTime returns a timer while the router is slow. Its lateness measures the stalls once the
// neighbors have taken their traffic elsewhere.
func (s *stallMeter) getSampleTime(now clock.Time) clock.Time {
	if s.getDelay() <= timing.LinkSlownessTolerance {
		return clock.Never
	}
	return roundUp(now+1, timing.LinkTick)
}
