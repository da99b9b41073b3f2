package relay

import (
	"time"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// The rates, in requests per second, and minBurst fit an uplink of 250 kbit/s.
	initialLoginRate, minLoginRate = 4.0, 1.0
	minBurst                       = 3.0
	// The rate changes by one of these factors in each timing.RepairPacingInterval. It doubles in a second, so it exceeds
	// the spare capacity by a fifth when the queue shows.
	rateIncreaseFactor, rateDecreaseFactor = 1.2, 0.75
	// jitterFactor times the jitter is the delay of an uplink without a queue. See node.Peer.PathJitter.
	jitterFactor = 2
	// slowIncreaseFactor applies to a delay that jitter may explain. It may also be a queue, which causes jitter on a thin uplink.
	slowIncreaseFactor = 1.05
)

// repairPacer gives the logins that have waited for the end of a cut only the spare capacity of the uplink. The uplink's gates would
// admit them all until it overflows, and then refuse calls for the logins' share. The zero value admits everything. See journal/cut-storm.md.
type repairPacer struct {
	// cutStartTime and cutEndTime are the first and the latest health check of an isolation from the core.
	cutStartTime, cutEndTime clock.Time
	// rate is in requests per second, and zero outside a repair.
	rate, tokens            float64
	refillTime, refusalTime clock.Time
	// minDelay is the lowest queue delay since intervalStart.
	intervalStart clock.Time
	minDelay      time.Duration
	// drainTime is the end of the latest interval without a queue, or the time of the latest backlog. That shows an overflow, which is no standing queue.
	drainTime  clock.Time
	retryQueue admission.RetryQueue
}

// recordHealth must be called for each health check. It also erases the times of requests after timing.AdmissionMemory.
func (p *repairPacer) recordHealth(now clock.Time, reachesCore bool) {
	isRefusing := p.refusalTime != 0 && now.Sub(p.refusalTime) < timing.AdmissionMemory
	switch {
	case reachesCore:
		p.cutStartTime = 0
	case p.cutStartTime == 0:
		p.cutStartTime = now
	case now.Sub(p.cutStartTime) >= timing.HealthDelay: // A relay that starts has not reached the core either.
		p.cutEndTime = now
		p.resetRate()
	}
	switch {
	case p.rate == 0 || p.hasStandingQueue() || now.Sub(p.cutEndTime) >= timing.RepairPacingTimeout:
		*p = repairPacer{cutStartTime: p.cutStartTime}
	case now.Sub(p.refillTime) >= timing.AdmissionMemory:
		p.resetRate()
	case !isRefusing:
		p.refusalTime, p.retryQueue = 0, admission.RetryQueue{}
	}
}

func (p *repairPacer) resetRate() {
	*p = repairPacer{cutStartTime: p.cutStartTime, cutEndTime: p.cutEndTime, rate: initialLoginRate}
}

// hasStandingQueue reports whether the lowest rate has not drained the queue. That is another flow's or the calls', so no capacity is spare,
// and the logins need the share that the uplink's gates give them.
func (p *repairPacer) hasStandingQueue() bool {
	return p.rate == minLoginRate && p.intervalStart.Sub(p.drainTime) >= timing.StandingQueueTime
}

// admitAfterRepair decides on a request for spineGroup.
func (r *Relay) admitAfterRepair(now clock.Time, spineGroup topology.GroupID, request admission.Request) (wire.Refusal, bool) {
	if request.Priority != wire.PriorityBackground || r.homeDelays.spineHomes[spineGroup].IsRegional() {
		return wire.Refusal{}, true
	}
	gate := r.uplinkGates[spineGroup]
	if r.repairPacer.rate != 0 && gate.HasBacklog() {
		r.repairPacer.drainTime = now
	}
	return r.repairPacer.admit(now, gate.GetQueueDelay(), gate.GetJitter())
}

// admit decides on one login. delay and jitter are the uplink's.
func (p *repairPacer) admit(now clock.Time, delay, jitter time.Duration) (wire.Refusal, bool) {
	if p.rate == 0 {
		return wire.Refusal{}, true
	}
	p.adjustRate(now, delay, jitter)
	p.tokens = min(p.tokens+p.rate*now.Sub(p.refillTime).Seconds(), minBurst+p.rate*timing.AdmissionInterval.Seconds())
	p.refillTime = now
	if p.tokens < 1 {
		p.refusalTime = now
		return p.retryQueue.NewRefusal(now, time.Duration(float64(time.Second)/p.rate)), false
	}
	p.tokens--
	return wire.Refusal{}, true
}

// adjustRate takes a sample of the uplink's queue.
func (p *repairPacer) adjustRate(now clock.Time, delay, jitter time.Duration) {
	p.minDelay = min(p.minDelay, delay)
	if now.Sub(p.intervalStart) < timing.RepairPacingInterval {
		return
	}
	if p.minDelay > max(timing.RepairQueueTarget, jitterFactor*jitter) {
		p.rate = max(p.rate*rateDecreaseFactor, minLoginRate)
	} else {
		p.drainTime = now
		if p.refusalTime != 0 && p.refusalTime >= p.intervalStart {
			p.rate *= getIncreaseFactor(p.minDelay)
		}
	}
	p.intervalStart, p.minDelay = now, delay
}

// getIncreaseFactor returns the growth of the rate after an interval whose minDelay shows no evident queue.
func getIncreaseFactor(minDelay time.Duration) float64 {
	if minDelay > timing.RepairQueueTarget {
		return slowIncreaseFactor
	}
	return rateIncreaseFactor
}
