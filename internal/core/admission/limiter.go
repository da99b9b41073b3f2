package admission

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// drainTime is the time constant at which the rate works off delay above the target.
	drainTime = 4 * timing.AdmissionInterval
	// The gains are the relative change of the capacity estimate per interval, for a delay that is one target away from the target.
	// maxCapacityError bounds that distance. Most work of a sleeping phone's call comes seconds after its admission, so higher gains
	// make the rate oscillate (journal/stalls.md).
	decreaseGain, increaseGain = 0.0075, 0.015
	maxCapacityError           = 3
	// increaseGain doubles once the delay has stayed below the target for accelerationTime, after which a refusal shows an estimate that is
	// far too low. It then grows quadratically, up to maxIncreaseGain.
	accelerationTime = 2 * time.Second
	maxIncreaseGain  = 0.15
	// On full CPUs, the delay must be below the target by minFullCPUHeadroom of it for that acceleration.
	minFullCPUHeadroom = 0.75
	// While less than minRateShare of the estimate is admitted, the delay says nothing about the estimate.
	minRateShare = 0.1
	// minRate, in calls per second, is one call per interval. Admitted calls are never refused below it, nor is background work by a limiter of CPUs.
	minRate = float64(time.Second / timing.AdmissionInterval)
	// minSharedCapacity bounds the estimate of a limiter that is one of many before a bottleneck. With minRate, 1,000 portals
	// would admit more than the design load.
	minSharedCapacity = 3
	// maxStep bounds the time for which one interval changes the estimate. A longer one is an idle period.
	maxStep = time.Second / 2
	// minBucketDepth, in calls, keeps the thresholds of heavy and light senders apart at low rates.
	minBucketDepth = 30
	// bucketHeadroom times the depth lets the bursts of a load below the rate pass, because a heavy sender leaves three quarters of the depth unused.
	bucketHeadroom = 2
	// newCallBurst is the number of new calls that may borrow tokens, beyond the debt of admitted calls.
	newCallBurst = 8
	// stormWait is the wait of logins at which the target has risen by timing.MaxStormDelay.
	stormWait = 2 * time.Second
	// decisionCount exceeds the number of invites whose fragments interleave.
	decisionCount = 64
	// maxDecisionRepeatCount exceeds the fragments of the largest invite.
	maxDecisionRepeatCount = 24
)

// Limiter admits work at the rate that holds a queueing delay at its target. It admits everything until its
// detector finds an overload.
//
// While it limits, urgent work borrows tokens, which the less urgent work then lacks. Any other request needs
// a fuller token bucket the more its priority and its source have recently been given. The heaviest users therefore
// absorb the refusals, and the shares converge to max-min fairness.
type Limiter struct {
	settings

	interval interval
	detector detector

	// capacity estimates the rate that holds the delay constant, and rate is the one in force. Both are
	// in calls per second, and zero while everything is admitted.
	capacity, rate float64
	// increaseTime is for how long the delay has been within the target, less the time in which jitter has exceeded it.
	increaseTime time.Duration
	foreignDelay foreignDelay
	drainBudget  drainBudget

	tokens      float64
	refillTime  clock.Time
	refusalTime clock.Time
	retryQueues [wire.PriorityCount]RetryQueue
	usage       usage
	// decisions holds the latest decisions while limiting, indexed by tag. Each interval erases half.
	decisions [2][decisionCount]decision
}

// settings describes the resource that a Limiter protects.
type settings struct {
	// target is the delay that the Limiter keeps, and maxStormDelay the most that it adds to that while logins wait.
	target, maxStormDelay time.Duration
	// maxJitter is the excess over target that may be noise, and so does not end the acceleration of the capacity estimate.
	maxJitter time.Duration
	// minCapacity bounds the capacity estimate.
	minCapacity float64
	// isUplink is set for an uplink, which has no room to wait and see whether a backlog drains.
	isUplink bool
	// areCPUsFull is set while the router's CPUs have no idle time.
	areCPUsFull bool
	// isLastResort is set if other limiters refuse on behalf of the resource first.
	isLastResort bool
	// isYielding is set while logins wait at another limiter, which then raises the shared delay on purpose.
	isYielding bool
}

// getDetectionTime returns for how long an intolerable delay may stand.
func (s *settings) getDetectionTime(delay time.Duration) time.Duration {
	switch {
	case s.isUplink || s.areCPUsFull:
		return timing.EagerDetectionTime
	case delay >= timing.MaxStallDelay:
		return timing.LongDelayDetectionTime
	case s.isLastResort:
		return timing.LastResortDetectionTime
	default:
		return timing.OverloadDetectionTime
	}
}

// getIncreaseFactor scales increaseGain for a delay that is below the target by headroom, a share of it. Full CPUs are near the load at which
// retransmissions add to it, so their estimate approaches the target slowly. Elsewhere such a delay is noise, which must not slow a recovery.
func (s *settings) getIncreaseFactor(headroom float64) float64 {
	if s.areCPUsFull {
		return headroom * headroom * headroom
	}
	return headroom
}

// getDecreaseGain is higher on full CPUs. The scheduler serves a light router promptly, so its delay understates that of the heavy ones.
func (s *settings) getDecreaseGain() float64 {
	if s.areCPUsFull {
		return 2 * decreaseGain
	}
	return decreaseGain
}

type decision struct {
	tag         uint32
	isAdmitted  bool
	repeatCount uint8
}

// interval accumulates the samples of one timing.AdmissionInterval.
type interval struct {
	start              clock.Time
	minDelay, delaySum time.Duration
	sampleCount        int
	admittedCost       float64
	refused            bool
}

// NewLimiter returns a limiter that holds the delay of CPUs at target.
func NewLimiter(target time.Duration) *Limiter {
	return &Limiter{settings: settings{target: target, maxStormDelay: timing.MaxStormDelay, minCapacity: minSharedCapacity}}
}

// NewLastResortLimiter returns the limiter of a router for which the portals and spines refuse first. Its own refusals waste their
// work and reach the caller late, so it starts only once theirs have had time to take effect.
func NewLastResortLimiter(target time.Duration) *Limiter {
	limiter := NewLimiter(target)
	limiter.isLastResort = true
	return limiter
}

// newUplinkLimiter returns a limiter for the delay of an uplink. It starts early, because the buffer of a network is too short to
// wait in. Its target does not rise for logins, because calls share their delay.
func newUplinkLimiter() *Limiter {
	return &Limiter{settings: settings{target: timing.UplinkAdmissionTarget, maxJitter: timing.AdmissionTolerance, minCapacity: minRate, isUplink: true}}
}

// SetCPUsFull makes the limiter start early while the router's CPUs have no idle time. They cannot drain a backlog, and its retransmissions would add to it.
func (l *Limiter) SetCPUsFull(areFull bool) { l.areCPUsFull = areFull }

// SetLoginBacklog tells the limiter whether logins wait at any limiter before the same bottleneck.
func (l *Limiter) SetLoginBacklog(hasBacklog bool) { l.isYielding = hasBacklog }

// IsLimiting reports whether the limiter has a rate in force.
func (l *Limiter) IsLimiting() bool { return l.rate > 0 }

// Admit decides on one request. delay is the current queueing delay of the resources that it needs.
func (l *Limiter) Admit(now clock.Time, delay time.Duration, request Request) bool {
	l.addSample(now, delay)
	if l.IsLimiting() && !l.decide(now, request) {
		l.interval.refused, l.refusalTime = true, now
		return false
	}
	l.interval.admittedCost += request.Cost
	l.usage.add(request)
	if l.IsLimiting() {
		l.drainBudget.charge(request, l.capacity)
	} else {
		l.usage.sources[request.Source] = sourceUsage{} // At a portal, Source is a hash of the phone's address.
	}
	return true
}

func (l *Limiter) addSample(now clock.Time, delay time.Duration) {
	if now.Sub(l.interval.start) >= timing.AdmissionInterval || l.interval.sampleCount == 0 {
		l.adjustRate(now, delay)
		l.decisions = [2][decisionCount]decision{1: l.decisions[0]}
		l.interval = interval{start: now, minDelay: delay}
	}
	l.interval.minDelay = min(l.interval.minDelay, delay)
	l.interval.delaySum += delay
	l.interval.sampleCount++
}

// NewRefusal returns the reply to a refused request. A new call ends as busy, and so joins no queue.
func (l *Limiter) NewRefusal(now clock.Time, request Request) wire.Refusal {
	if request.Priority == wire.PriorityNewCall {
		return wire.Refusal{Reason: wire.ReasonOverload}
	}
	return l.retryQueues[request.Priority].NewRefusal(now, time.Duration(request.Cost/max(l.capacity, minRate)*float64(time.Second)))
}

// decide repeats the decision on an earlier request with the same tag, so that an invite does not lose
// some of its fragments after others were admitted. Senders choose tags, so an admission covers only one invite's worth.
func (l *Limiter) decide(now clock.Time, request Request) bool {
	index := request.Tag % decisionCount
	for generation := range l.decisions {
		if earlier := &l.decisions[generation][index]; request.Tag != 0 && earlier.tag == request.Tag && earlier.repeatCount < maxDecisionRepeatCount {
			if earlier.isAdmitted {
				l.tokens -= request.Cost
				earlier.repeatCount++
			}
			return earlier.isAdmitted
		}
	}
	isAdmitted := l.takeTokens(now, request)
	l.decisions[0][index] = decision{tag: request.Tag, isAdmitted: isAdmitted}
	return isAdmitted
}

func (l *Limiter) takeTokens(now clock.Time, request Request) bool {
	depth := max(2*l.capacity*timing.AdmissionInterval.Seconds(), minBucketDepth)
	minPriorityRate := minRate
	if request.Priority == wire.PriorityNewCall {
		minPriorityRate = l.getMinRate()
	} else if request.Priority == wire.PriorityBackground && l.isUplink {
		minPriorityRate = 0 // Logins have their share. A floor at each of a region's gates would admit most of a storm.
	}
	l.tokens = min(l.tokens+l.rate*now.Sub(l.refillTime).Seconds(), bucketHeadroom*depth)
	l.refillTime = now
	switch mayBorrow := l.usage.mayBorrow(request); {
	case request.Priority == wire.PriorityAdmittedCall && (mayBorrow || l.drainBudget.covers(request, &l.usage, l.capacity)):
		// It passes whatever the debt, because a refusal would waste the work that its call has had.
		l.takeTokensAbove(request.Cost, -depth)
	case mayBorrow && l.tokens > -depth-newCallBurst*request.Cost, l.tokens >= l.usage.getShare(request)*depth*0.75:
		l.tokens -= request.Cost
	case l.usage.priorities[request.Priority] < minPriorityRate*usageMemory.Seconds():
		l.takeTokensAbove(request.Cost, 0)
	default:
		return false
	}
	return true
}

// getMinCapacity returns the lowest value to which the interval that has just ended may lower the estimate. A low load is an unlikely
// cause of a delay, so it yields only to an intolerable one.
func (l *Limiter) getMinCapacity() float64 {
	if l.interval.minDelay <= l.target+timing.AdmissionTolerance {
		return min(l.capacity, minRate)
	}
	return l.minCapacity
}

// getMinRate returns the rate of new calls that passes whatever the delay. It is below the capacity estimate, so that a backlog drains.
func (l *Limiter) getMinRate() float64 { return min(max(l.capacity/2, l.minCapacity), minRate) }

// takeTokensAbove takes as much of cost as leaves the tokens at floor.
func (l *Limiter) takeTokensAbove(cost, floor float64) {
	l.tokens = min(l.tokens, max(l.tokens-cost, floor))
}

// adjustRate is a proportional-integral controller over the interval that ends now, with a request that has nextDelay.
func (l *Limiter) adjustRate(now clock.Time, nextDelay time.Duration) {
	if l.interval.sampleCount == 0 {
		return
	}
	elapsed := now.Sub(l.interval.start)
	step := min(elapsed, maxStep)
	intervalCount := float64(step) / float64(timing.AdmissionInterval)
	l.detector.addInterval(&l.settings, &l.interval, elapsed, nextDelay, l.IsLimiting())
	target := l.getTarget(now)
	excess := l.detector.delay - max(l.detector.idleDelay, l.foreignDelay.delay) - target
	relativeExcess := float64(excess) / float64(target)
	l.usage.decay(getDecayFactor(elapsed))
	// That factor omits a partial interval, which could double the retention of a source.
	l.usage.decaySources(math.Pow(usageDecay, float64(elapsed%timing.AdmissionInterval)/float64(timing.AdmissionInterval)))

	switch {
	case !l.IsLimiting():
		if !l.detector.isOverloaded || l.interval.admittedCost <= l.minCapacity*elapsed.Seconds() {
			return
		}
		l.capacity = max(l.detector.estimateCapacity(&l.settings), minRate)
		l.tokens, l.refillTime, l.refusalTime = minBucketDepth, now, now
	case now.Sub(l.refusalTime) > timing.AdmissionHold && excess <= 0:
		l.detector.idleDelay = max(l.detector.idleDelay, l.foreignDelay.delay)
		*l = Limiter{settings: l.settings, detector: l.detector}
		return
	// The estimate stays put while a backlog drains or the rate is unused, or it would wind up.
	case excess > 0 && l.detector.delayGrowth >= 0 && l.rate >= minRateShare*l.capacity:
		l.capacity = max(l.capacity*math.Pow(1-l.getDecreaseGain()*min(relativeExcess, maxCapacityError), intervalCount), l.getMinCapacity())
	case excess < 0 && l.interval.refused:
		acceleration := l.increaseTime.Seconds() / accelerationTime.Seconds()
		l.capacity *= 1 + intervalCount*l.getIncreaseFactor(min(-relativeExcess, 1))*min(increaseGain*(1+acceleration*acceleration), maxIncreaseGain)
	}
	switch {
	case excess <= 0 && (!l.areCPUsFull || -relativeExcess >= minFullCPUHeadroom):
		l.increaseTime = min(l.increaseTime+step, 3*accelerationTime)
	case excess > l.maxJitter:
		l.increaseTime = 0
	default:
		l.increaseTime = max(l.increaseTime-step, 0)
	}
	l.drainBudget.refill(elapsed, l.capacity, l.rate)
	l.foreignDelay.addInterval(&l.settings, l.interval.minDelay, excess, step, l.capacity)
	l.rate = max(l.capacity*(1-float64(excess)/float64(drainTime)), l.getMinRate())
}

// HasLoginBacklog reports whether refused logins have been told to wait for at least stormWait.
func (l *Limiter) HasLoginBacklog(now clock.Time) bool {
	return l.retryQueues[wire.PriorityBackground].endTime.Sub(now) >= stormWait
}

// getTarget rises with the time for which refused logins have been told to wait. Where several limiters share
// a bottleneck, those without a storm then refuse first, and leave their share to the one that has it.
func (l *Limiter) getTarget(now clock.Time) time.Duration {
	wait := max(l.retryQueues[wire.PriorityBackground].endTime.Sub(now), 0)
	return l.target + time.Duration(float64(l.maxStormDelay)*min(wait.Seconds()/stormWait.Seconds(), 1))
}
