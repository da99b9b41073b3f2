package explorer

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The rules of a starvation scenario.
const (
	// RuleStrandedParty reports a phone that is still in a call which its peer has left, settlingPeriod after the starvation.
	RuleStrandedParty = "stranded-party"
	// RuleUnrecordedAttempt reports an attempt that has had a receipt, and has no record settlingPeriod after the starvation.
	RuleUnrecordedAttempt = "unrecorded-attempt"
)

const (
	// NewScenario returns a starvation scenario for the seeds that equal starvationSeed modulo starvationScenarioPeriod.
	starvationScenarioPeriod, starvationSeed = 16, 9
	// loginPeriod precedes the starvation.
	loginPeriod = 12 * time.Second
	// settlingPeriod covers a PROBE, the silence that follows it, and the push of a query.
	settlingPeriod = timing.CallProbeInterval + timing.SilenceTimeout + 5*timing.SilentProbeInterval
	// idleCheckInterval is the period at which an application looks whether it can suspend.
	idleCheckInterval = 250 * time.Millisecond
	// receiptWait is how long it then waits for the receipts of its ends, as the SDK does with a context of 30 s.
	receiptWait = 15 * time.Second
)

// newStarvationScenario returns a scenario in which lighthouses and spines get little CPU time, relays shed new work, and phones
// suspend whenever they are idle. No process ends after the first call.
func newStarvationScenario(seed uint64) *Scenario {
	r := newRandom(seed)
	period := r.drawUniform(15*time.Second, 45*time.Second)
	s := &Scenario{Parameters: Parameters{
		Seed: seed, HandleEpoch: topologyfile.DefaultHandleEpoch, Conditions: simnet.DefaultConditions, IdentityCount: 8,
		Duration: loginPeriod + period + settlingPeriod,
		Shape: topologyfile.Shape{
			LighthouseGroups: 1 + r.IntN(2), SpineGroups: 1, SpinesPerGroup: 3, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 2,
		},
	}}
	s.Conditions.AccessDelay = r.drawLogUniform(5*time.Millisecond, 100*time.Millisecond)
	s.Conditions.LinkDelay = r.drawLogUniform(time.Millisecond, 60*time.Millisecond)
	if r.drawBool(0.25) {
		s.Shape.LighthouseGroups, s.Homes = topology.MinTransitGroups, []simnet.HomeShape{{Region: homeRegion}}
	}
	addSteps := func(count int, start, spread time.Duration, name string, apply func(actor)) {
		kind := &action{name: name, apply: apply}
		for range count {
			s.Steps = append(s.Steps, Step{start + r.drawUniform(0, spread), kind, r.Uint64()})
		}
	}
	endTime := loginPeriod + period
	addSteps(1, 0, 0, "suspend_when_idle", actor.suspendPhonesWhenIdle)
	addSteps(r.IntN(2), warmUpPeriod, 0, "lose_site", actor.loseSite)
	addSteps(2+r.IntN(8), loginPeriod, period/2, "starve_router", func(a actor) { a.starveRouter(endTime) })
	addSteps(r.IntN(3), loginPeriod, period/2, "shed_work", func(a actor) { a.shedWork(endTime) })
	addSteps(r.IntN(4), loginPeriod, period/2, "overflow_queue", func(a actor) { a.overflowQueue(endTime) })
	addSteps(int(period/time.Second), loginPeriod-3*time.Second, period, "dial", actor.dial)
	addSteps(1, s.Duration, 0, "check_settled_calls", actor.checkSettledCalls)
	return s
}

// suspendPhonesWhenIdle gives each phone a push token, and makes most of them sleep between their calls.
func (a actor) suspendPhonesWhenIdle() {
	for _, p := range a.network.Phones {
		p.PushDelay = a.drawLogUniform(100*time.Millisecond, 3*time.Second)
		if p.DeferRinging = a.drawBool(0.15); p.DeferRinging {
			p.Reboot()
		}
		if a.drawBool(0.8) {
			a.suspendWhenIdle(p, a.drawLogUniform(idleCheckInterval, 4*time.Second), 0)
		}
	}
}

// suspendWhenIdle suspends p whenever it has had no call for maxIdleTime.
func (a actor) suspendWhenIdle(p *simnet.Phone, maxIdleTime, idleTime time.Duration) {
	idleTime += idleCheckInterval
	switch state := p.GetState(); {
	case state == phone.StateSuspending && idleTime >= maxIdleTime+receiptWait:
		_ = p.StopAwaitingReceipts()
	case state == phone.StateSuspending:
	case state != phone.StateRegistered || a.hasActiveCall(p):
		idleTime = 0
	case idleTime >= maxIdleTime && p.StartSuspension() == nil:
		idleTime = maxIdleTime
	}
	a.schedule(idleCheckInterval, func() { a.suspendWhenIdle(p, maxIdleTime, idleTime) })
}

func (a actor) hasActiveCall(p *simnet.Phone) bool {
	return slices.ContainsFunc(a.network.Calls, func(c *simnet.Call) bool {
		return c.IsActive(phone.SideCaller) && c.Caller == p || c.IsActive(phone.SideCallee) && c.GetPhone(phone.SideCallee) == p
	})
}

// loseSite leaves each global group with two members, so that one starved member takes its quorum.
func (a actor) loseSite() {
	for _, router := range a.network.GetSite(a.IntN(topology.LighthouseGroupSize)) {
		router.CutPower()
	}
}

// drawCoreRouter returns a spine, or more often a lighthouse.
func (a actor) drawCoreRouter() *simnet.Router {
	if a.drawBool(0.3) {
		return drawElement(a.random, a.network.GetLevel(topology.Spine))
	}
	return a.drawReplica(drawElement(a.random, a.network.Identities))
}

// starveRouter lets a router run only in short slices until endTime. The longer pauses cause elections.
func (a actor) starveRouter(endTime time.Duration) {
	router := a.drawCoreRouter()
	maxPause := drawElement(a.random, []time.Duration{300 * time.Millisecond, 2 * time.Second, 6 * time.Second, 20 * time.Second})
	maxSlice := drawElement(a.random, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second})
	var pause func()
	pause = func() {
		remaining := endTime - a.network.GetTime()
		if remaining <= 0 || !router.IsRunning() {
			return
		}
		router.Pause()
		a.schedule(min(a.drawUniform(maxPause/4, maxPause), remaining), func() {
			router.Resume()
			a.schedule(a.drawUniform(time.Millisecond, maxSlice), pause)
		})
	}
	pause()
}

// shedWork makes the relays of a region refuse a share of the new work until endTime, and a tenth as much of the admitted work.
func (a actor) shedWork(endTime time.Duration) {
	share := drawElement(a.random, []float64{0.5, 0.8, 0.95})
	for _, relay := range a.network.GetGroup(topology.Relay, a.drawRegion()) {
		relay.ShouldShed = func(priority wire.Priority) bool {
			return a.network.GetTime() < endTime && a.drawBool(share) && (priority != wire.PriorityAdmittedCall || a.drawBool(0.1))
		}
	}
}

// overflowQueue delays or loses the signaling of one class for a router until endTime. Replication has precedence, and passes.
func (a actor) overflowQueue(endTime time.Duration) {
	class := drawElement(a.random, []wire.Class{wire.ClassInvite, wire.ClassInvite, wire.ClassRegister, wire.ClassInCall})
	filters := []simnet.Filter{simnet.To(a.drawCoreRouter()), simnet.OfClass(class)}
	if a.drawBool(0.5) {
		filters[0] = simnet.AtHop(drawElement(a.random, simnet.CallPath[2:7]))
	}
	duration := endTime - a.network.GetTime()
	if a.drawBool(0.5) {
		a.schedule(duration, a.network.Delay(a.drawLogUniform(300*time.Millisecond, 4*time.Second), filters...).Remove)
		return
	}
	share := drawElement(a.random, []float64{0.3, 0.7})
	a.schedule(duration, a.network.Drop(append(filters, func(*simnet.Message) bool { return a.drawBool(share) })...).Remove)
}

// dial starts an attempt from a phone that has no call, and wakes that first if it sleeps.
func (a actor) dial() {
	caller := a.drawPhone(a.network.Phones, func(p *simnet.Phone) bool { return p.IsSuspended() || canCall(p) && !a.hasActiveCall(p) })
	callee := a.drawPhone(a.network.Phones, func(p *simnet.Phone) bool { return p != caller })
	if caller == nil {
		return
	}
	if caller.IsSuspended() {
		caller.WakeToCall()
	}
	c, err := caller.StartCall(callee.Identity, simnet.CallOptions{Timeout: a.drawUniform(5*time.Second, 20*time.Second), WithholdCallerID: a.drawBool(0.2)})
	if err == nil && a.drawBool(0.2) {
		a.scheduleCallAction(c, phone.SideCaller, 5*time.Second, c.Cancel)
	}
}

func (a actor) checkSettledCalls() {
	for _, c := range a.network.Calls {
		if c.IsActive(phone.SideCaller) != c.IsActive(phone.SideCallee) {
			a.network.AddViolation(RuleStrandedParty, "only one party is in %s, whose outcome came at %s", c, c.OutcomeTime)
		}
		if c.HasReceipt && !c.HasRecord {
			a.network.AddViolation(RuleUnrecordedAttempt, "%s to %s has had a receipt, and has no record", c, c.Callee.Name)
		}
		if c.HasRung() && c.Reason == phone.ReasonOverload {
			a.counts["ring of a refused attempt"]++
		}
	}
}
