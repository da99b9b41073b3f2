package admission

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// recentRateTime is the longest stall whose backlog does not look like a surge. usualRateTime outlasts the start of an overload.
	recentRateTime = time.Second / 2
	usualRateTime  = 3 * time.Second
	// surgeFactor exceeds what the retransmissions after a stall, or the load of a failed sibling, add to the recent rate.
	surgeFactor = 1.5
	// fullCPUSurgeFactor exceeds the noise of the recent rate.
	fullCPUSurgeFactor = 1.25
	// Below minUsualRate, the standard deviation of an interval's count is as large as a surge.
	minUsualRate = 10 * minRate
	// capacityHeadroom times the usual rate bounds the first estimate of the capacity, unless the path has just carried more.
	capacityHeadroom = 1.3
	// idleDelayGrowth is the derivative at which idleDelay may rise. The delay of a load that exceeds the capacity by 1% outruns it.
	idleDelayGrowth = 0.01
	// fullCPUIdleDelayGrowth is lower, because on full CPUs the load itself causes a delay that rises slowly.
	fullCPUIdleDelayGrowth = idleDelayGrowth / 10
)

// detector tells an overload from the backlog after a stall. Both raise the delay, but after a stall it falls for as long as
// the service rate exceeds the demand. journal/stalls.md has the measurements. The zero value has seen no request.
type detector struct {
	// recentRate and usualRate average the admitted rate over recentRateTime and usualRateTime. The backlog of a stall only makes up for
	// the gap before it. carriedRate is the recentRate of the last interval whose delay was within the target.
	recentRate, usualRate, carriedRate float64
	// delay is the mean of the last interval, and delayGrowth its derivative.
	delay       time.Duration
	delayGrowth float64
	// idleDelay is the part of the delay that has neither followed the load nor started the limiter, such as that of another process.
	idleDelay time.Duration
	// standingTime is for how long the delay has been intolerable without draining, less the time in which it has drained.
	standingTime time.Duration
	isOverloaded bool
}

func smoothRate(average, sample float64, elapsed, timeConstant time.Duration) float64 {
	return average + (sample-average)*min(float64(elapsed)/float64(timeConstant), 1)
}

// addInterval takes an interval that has lasted for elapsed. nextDelay is that of the request which has ended it.
func (d *detector) addInterval(settings *settings, ended *interval, elapsed, nextDelay time.Duration, isLimiting bool) {
	admittedRate, delay := ended.admittedCost/elapsed.Seconds(), ended.delaySum/time.Duration(ended.sampleCount)
	// A backlog and its retransmissions arrive in one burst, whereas a surge continues.
	loadGrowth := min(d.recentRate, admittedRate) / max(d.usualRate, minUsualRate)
	d.recentRate = smoothRate(d.recentRate, admittedRate, elapsed, recentRateTime)
	d.usualRate = max(smoothRate(d.usualRate, admittedRate, elapsed, usualRateTime), minUsualRate)
	d.delay, d.delayGrowth = delay, float64(delay-d.delay)/float64(elapsed)
	// An interval that ends with a stall has a low delay, but shows no capacity.
	endsWithStall := elapsed > 2*timing.AdmissionInterval && nextDelay > settings.target+timing.AdmissionTolerance
	if delay <= settings.target+d.idleDelay && !endsWithStall {
		d.carriedRate = d.recentRate
	}

	tolerance, idleGrowth := timing.AdmissionTolerance, idleDelayGrowth
	if settings.areCPUsFull {
		tolerance, idleGrowth = min(d.idleDelay+timing.FullCPUTolerance, tolerance), fullCPUIdleDelayGrowth
	}
	excess := ended.minDelay - settings.target - tolerance
	if !isLimiting && excess <= 0 {
		d.idleDelay += time.Duration(idleGrowth * float64(elapsed))
	}
	d.idleDelay = min(d.idleDelay, ended.minDelay, timing.AdmissionTolerance)

	isDraining := d.delayGrowth < 0 && (delay-settings.target).Seconds() < -d.delayGrowth*timing.MaxBacklogDrainTime.Seconds()
	// A starved router runs rarely, and its input has waited throughout. A gap between sparse requests shows nothing beyond their wait.
	observedTime := min(elapsed, timing.AdmissionInterval+nextDelay)
	detectionTime := settings.getDetectionTime(ended.minDelay)
	switch {
	case excess <= 0:
		d.standingTime = 0
	case isDraining && excess < timing.MaxStallDelay: // Behind a longer delay no call rings in time, and a fall may be noise.
		d.standingTime = max(d.standingTime-observedTime, 0)
	default:
		d.standingTime = min(d.standingTime+observedTime, settings.getDetectionTime(0))
	}
	d.isOverloaded = excess > 0 && !isDraining && (loadGrowth > surgeFactor && !settings.isLastResort || d.standingTime >= detectionTime)
	// Full CPUs have no room for a surge, and its delay would show only once a second of it has been admitted.
	d.isOverloaded = d.isOverloaded || settings.areCPUsFull && loadGrowth > fullCPUSurgeFactor && delay > d.idleDelay+timing.FullCPUTolerance
}

// estimateCapacity returns the first estimate of an overload. The growth of the delay would be no measure, because a stall or one busy
// router among several distorts it.
func (d *detector) estimateCapacity(settings *settings) float64 {
	switch {
	case settings.isUplink:
		return min(d.recentRate, max(capacityHeadroom*d.usualRate, d.carriedRate))
	case settings.areCPUsFull: // They were full before the load rose.
		return min(d.usualRate, max(d.recentRate, d.carriedRate))
	default: // After a stall, the recent rate is far below the capacity.
		return max(min(d.recentRate, capacityHeadroom*d.usualRate), d.carriedRate)
	}
}
