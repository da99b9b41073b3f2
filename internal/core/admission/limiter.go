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
	// capacityGain is the relative change of the capacity estimate per interval, for a delay that is
	// one target away from the target. maxCapacityError bounds that distance.
	capacityGain     = 0.03
	maxCapacityError = 3
	// congestedIntervalLimit consecutive intervals beyond timing.AdmissionTolerance start
	// limiting. A shorter spike, such as a pause of the process, drains by itself.
	congestedIntervalLimit = 2
	// maxDrainTime is how long a shrinking backlog may take to reach the target without limiting.
	maxDrainTime = time.Second
	// surgeFactor times the recent rate is a surge, for which one interval above the target is enough.
	surgeFactor = 1.3
	// Below minSurgeRate, the standard deviation of an interval's count is as large as a surge.
	minSurgeRate   = 10 * minRate
	recentRateTime = time.Second
	// minRate, in calls per second, is one call per interval: the least from which the controller can learn
	// anything. It is never refused at any priority.
	minRate = float64(time.Second / timing.AdmissionInterval)
	// minBucketDepth, in calls, keeps the thresholds of heavy and light senders apart at low rates.
	minBucketDepth = 30
	// newCallBurst is the number of new calls that may borrow tokens, beyond the debt of admitted calls.
	newCallBurst = 8
	// stormWait is the wait of logins at which the target has risen by timing.MaxStormDelay.
	stormWait = 2 * time.Second
	// decisionCount exceeds the number of invites whose fragments interleave.
	decisionCount = 64
	// maxDecisionRepeatCount exceeds the fragments of the largest invite.
	maxDecisionRepeatCount = 24
)

// Limiter admits work at the rate that holds a queueing delay at its target. It admits everything until the delay
// has stayed well above the target.
//
// While it limits, urgent work borrows tokens, which the less urgent work then lacks. Any other request needs
// a fuller token bucket the more its priority and its source have recently been given. The heaviest users therefore
// absorb the refusals, and the shares converge to max-min fairness.
type Limiter struct {
	targets

	interval           interval
	previousDelay      time.Duration
	congestedIntervals int
	// recentRate is the admitted rate, averaged over recentRateTime, while everything is admitted.
	recentRate float64

	// capacity estimates the rate that holds the delay constant, and rate is the one in force. Both are
	// in calls per second, and zero while everything is admitted.
	capacity, rate float64

	tokens      float64
	refillTime  clock.Time
	refusalTime clock.Time
	retryQueues [wire.PriorityCount]RetryQueue
	usage       usage
	// decisions holds the latest decisions while limiting, indexed by tag. Each interval erases half.
	decisions [2][decisionCount]decision
}

// targets holds the delay that a Limiter keeps, and the most that it adds to that while logins wait.
type targets struct{ target, maxStormDelay time.Duration }

type decision struct {
	tag         uint32
	isAdmitted  bool
	repeatCount uint8
}

// interval accumulates the samples of one timing.AdmissionInterval.
type interval struct {
	start                 clock.Time
	firstDelay, lastDelay time.Duration
	minDelay, delaySum    time.Duration
	sampleCount           int
	admittedCost          float64
	refused               bool
}

// NewLimiter returns a limiter that holds the delay at target.
func NewLimiter(target time.Duration) *Limiter {
	return &Limiter{targets: targets{target, timing.MaxStormDelay}}
}

// IsLimiting reports whether the limiter has a rate in force.
func (l *Limiter) IsLimiting() bool { return l.rate > 0 }

// Admit decides on one request. delay is the current queueing delay of the resources that it needs.
func (l *Limiter) Admit(now clock.Time, delay time.Duration, request Request) bool {
	if now.Sub(l.interval.start) >= timing.AdmissionInterval || l.interval.sampleCount == 0 {
		l.adjustRate(now)
		l.decisions = [2][decisionCount]decision{1: l.decisions[0]}
		l.interval = interval{start: now, firstDelay: delay, minDelay: delay}
	}
	l.interval.lastDelay, l.interval.minDelay = delay, min(l.interval.minDelay, delay)
	l.interval.delaySum += delay
	l.interval.sampleCount++
	if l.IsLimiting() && !l.decide(now, request) {
		l.interval.refused, l.refusalTime = true, now
		return false
	}
	l.interval.admittedCost += request.Cost
	l.usage.add(request)
	if !l.IsLimiting() {
		l.usage.sources[request.Source] = sourceUsage{} // At a portal, Source is a hash of the phone's address.
	}
	return true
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
	l.tokens = min(l.tokens+l.rate*now.Sub(l.refillTime).Seconds(), depth)
	l.refillTime = now
	switch mayBorrow := l.usage.mayBorrow(request); {
	case mayBorrow && request.Priority == wire.PriorityAdmittedCall:
		// It passes whatever the debt, because a refusal would waste the work that its call has had.
		l.takeTokensAbove(request.Cost, -depth)
	case mayBorrow && l.tokens > -depth-newCallBurst*request.Cost, l.tokens >= l.usage.getShare(request)*depth*0.75:
		l.tokens -= request.Cost
	case l.usage.priorities[request.Priority] < minRate*usageMemory.Seconds():
		l.takeTokensAbove(request.Cost, 0)
	default:
		return false
	}
	return true
}

// takeTokensAbove takes as much of cost as leaves the tokens at floor.
func (l *Limiter) takeTokensAbove(cost, floor float64) {
	l.tokens = min(l.tokens, max(l.tokens-cost, floor))
}

// adjustRate is a proportional-integral controller over the interval that ends now.
func (l *Limiter) adjustRate(now clock.Time) {
	if l.interval.sampleCount == 0 {
		return
	}
	elapsed := now.Sub(l.interval.start)
	delay := l.interval.delaySum / time.Duration(l.interval.sampleCount)
	growth := float64(delay-l.previousDelay) / float64(elapsed)
	target := l.getTarget(now)
	excess := delay - target
	relativeExcess := float64(excess) / float64(target)
	l.previousDelay = delay
	l.usage.decay(getDecayFactor(elapsed))
	// That factor omits a partial interval, which could double the retention of a source.
	l.usage.decaySources(math.Pow(usageDecay, float64(elapsed%timing.AdmissionInterval)/float64(timing.AdmissionInterval)))

	switch {
	case !l.IsLimiting():
		if !l.detectCongestion(elapsed, growth) {
			return
		}
		l.tokens, l.refillTime, l.refusalTime = minBucketDepth, now, now
	case now.Sub(l.refusalTime) > timing.AdmissionHold && excess <= 0:
		*l = Limiter{targets: l.targets, recentRate: l.interval.admittedCost / elapsed.Seconds()}
		return
	// The estimate stays put while a backlog drains or the rate is unused, or it would wind up.
	case excess > 0 && growth >= 0:
		l.capacity *= 1 - capacityGain*min(relativeExcess, maxCapacityError)
	case excess < 0 && l.interval.refused:
		// The cubic term makes a far too low estimate, which leaves the queue empty, recover quickly.
		l.capacity *= 1 - capacityGain*(relativeExcess+4*relativeExcess*relativeExcess*relativeExcess)
	}
	l.capacity = max(l.capacity, minRate)
	l.rate = max(l.capacity*(1-float64(max(excess, -drainTime/4))/float64(drainTime)), minRate)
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

// detectCongestion reports whether limiting must start, and then sets the first capacity estimate.
func (l *Limiter) detectCongestion(elapsed time.Duration, delayGrowth float64) bool {
	admittedRate := l.interval.admittedCost / elapsed.Seconds()
	l.recentRate += (admittedRate - l.recentRate) * min(float64(elapsed)/float64(recentRateTime), 1)
	isSurge := admittedRate > surgeFactor*max(l.recentRate, minSurgeRate) && l.interval.minDelay > l.target
	l.congestedIntervals++
	if l.interval.minDelay <= l.target+timing.AdmissionTolerance || admittedRate <= minRate {
		l.congestedIntervals = 0
	}
	if !isSurge && l.congestedIntervals < congestedIntervalLimit || l.isDraining(elapsed) {
		return false
	}
	// One queue's delay grows at admittedRate / capacity - 1. A path of several hides part of the
	// excess at first, so the rate that it was just carrying is the safer bound.
	l.capacity = min(admittedRate/(1+max(delayGrowth, 0)), surgeFactor*l.recentRate)
	return true
}

// isDraining reports whether the delay has fallen fast enough in this interval to reach the target within
// maxDrainTime. The backlog after a stall is admitted at the rate of a surge, but needs no refusal.
func (l *Limiter) isDraining(elapsed time.Duration) bool {
	decrease := l.interval.firstDelay - l.interval.lastDelay
	return decrease > 0 && (l.interval.lastDelay-l.target).Seconds() < decrease.Seconds()/elapsed.Seconds()*maxDrainTime.Seconds()
}
