package eventloop

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// minSampleIterations keeps a router that rarely runs from sampling the CPUs in every interval.
const minSampleIterations = 10

// idleSampleWeight averages the idle share over about a second, because one sample has few clock ticks.
const idleSampleWeight = 0.25

// periods is the sequence through which a pacer steps, one step per sample of the CPUs' utilization.
// Each period divides the next, so that routers on different steps still wake together. A call crosses
// 16 routers before it rings, and waits half a period at each. journal/batching.md has the measurements.
var periods = [...]struct {
	length time.Duration
	// The pacer takes the next step above raiseAbove, and the previous one below lowerBelow.
	lowerBelow, raiseAbove float64
}{
	{0, 0, 0.80},
	{timing.MaxBatchPeriod / 32, 0.45, 0.75},
	{timing.MaxBatchPeriod / 16, 0.55, 0.70},
	{timing.MaxBatchPeriod / 8, 0.55, 0.62},
	// Beyond this step the gain is small unless dozens of routers share each CPU, and a reply may come too late to
	// carry the acknowledgment of its request. Only full CPUs keep the pacer there.
	{timing.MaxBatchPeriod / 4, 0.50, 0.94},
	{timing.FullCPUBatchPeriod, 0.91, 0.96},
	{timing.MaxBatchPeriod, 0.92, 0.97},
	// This step also needs a login backlog, because it costs calls their latency and goodput (journal/full-cpus.md).
	{timing.StormBatchPeriod, 0.88, 1},
}

// pacer trades latency for CPU time at a portal, and at any router whose CPUs are scarce. It lets the loop
// run once per period, so that one wake-up and one write per link serve many frames.
type pacer struct {
	// readUtilization returns the busy share of the router's CPUs since its last call.
	readUtilization func() float64
	level           topology.Level
	// observer is nil for a lighthouse.
	observer node.BacklogObserver

	periodIndex         int
	nextSample          clock.Time
	iterationsPerSample int
	// idleShare is a moving average of the samples. Only a lighthouse keeps it, because it would date the traffic of another level.
	idleShare float64

	iterationStart clock.Time
	// isInputDense reports that a pause is likely to collect input. An empty one costs a wake-up.
	isInputDense bool
	// hasBacklog reports that the iteration left input in a socket.
	hasBacklog bool
}

func (p *pacer) getPeriod() time.Duration {
	if p.level == topology.Portal {
		return max(periods[p.periodIndex].length, timing.MinPortalBatchPeriod)
	}
	return periods[p.periodIndex].length
}

// getResumeTime returns the earliest time for the next iteration. A timer that expires at deadline, shortly before
// the end of the period, waits for that and so causes no wake-up of its own. With timing.StormBatchPeriod, every timer does.
func (p *pacer) getResumeTime(now, deadline clock.Time) clock.Time {
	period := clock.Time(p.getPeriod())
	isStorm := p.getPeriod() == timing.StormBatchPeriod
	if period == 0 || p.hasBacklog || !p.isInputDense && !isStorm || deadline <= now {
		return 0
	}
	// On one machine, the routers of a level share a timer interrupt, and adjacent levels alternate.
	phase := period / 2 * clock.Time(p.level%2)
	periodEnd := p.iterationStart + period - (p.iterationStart+phase)%period
	if !isStorm && deadline < periodEnd.Add(-timing.MaxTimerDeferral) {
		return deadline
	}
	return periodEnd
}

// startIteration records an iteration that starts at now, after waiting for input since waitStart.
func (p *pacer) startIteration(waitStart, now clock.Time) {
	p.isInputDense = now.Sub(waitStart) < p.getPeriod()/4
	p.iterationStart, p.hasBacklog = now, false
	// An old sample is replaced however rarely the loop runs, because it would date the last activity.
	isOld := now.Sub(p.nextSample) >= timing.LinkRefreshInterval/2
	p.iterationsPerSample++
	if now < p.nextSample || p.iterationsPerSample < minSampleIterations && !isOld {
		return
	}
	interval := clock.Time(timing.UtilizationInterval)
	p.nextSample, p.iterationsPerSample = now+interval-now%interval, 0
	utilization := p.readUtilization()
	if p.level == topology.Lighthouse {
		p.idleShare += (1 - utilization - p.idleShare) * idleSampleWeight
	}
	switch {
	case utilization > periods[p.periodIndex].raiseAbove:
		p.periodIndex++
	case utilization < periods[p.periodIndex].lowerBelow:
		p.periodIndex--
	}
	if p.getPeriod() == timing.StormBatchPeriod && (p.observer == nil || !p.observer.HasLoginBacklog(now)) {
		p.periodIndex--
	}
}
