package explorer

import (
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// RuleUnpushedAttempt reports a sleeping callee that no push wakes in time for an attempt.
const RuleUnpushedAttempt = "unpushed-attempt"

const (
	// NewScenario returns a delivery scenario for the seeds that equal deliverySeed modulo deliveryScenarioPeriod.
	deliveryScenarioPeriod, deliverySeed = 32, 13
	// deliveryMargin covers an election, the rounding of a leader's timers and the delays of the network.
	deliveryMargin = 8 * time.Second
	// redialCount exceeds the attempts of priority that all members of a group give one caller.
	redialCount = 8
)

// deliveryKinds each disturb one way in which a leader reaches the first phone, and check that with a deadline.
var deliveryKinds = []struct {
	action        *action
	identityCount int
	duration      time.Duration
}{
	{&action{name: "redial_popular_callee", apply: actor.redialPopularCallee}, 12, 70 * time.Second},
	{&action{name: "fail_leader_with_push", apply: actor.failLeaderWithPush}, 2, timing.PushLifetime},
	{&action{name: "cut_leader_with_record", apply: actor.cutLeaderWithRecord}, 3, timing.UncommittedLifetime - 2*deliveryMargin},
}

func newDeliveryScenario(seed uint64) *Scenario {
	r, kind := newRandom(seed), deliveryKinds[seed/deliveryScenarioPeriod%uint64(len(deliveryKinds))]
	s := &Scenario{Parameters: Parameters{
		Seed: seed, HandleEpoch: topologyfile.DefaultHandleEpoch, Conditions: simnet.DefaultConditions, IdentityCount: kind.identityCount,
		Duration: loginPeriod + kind.duration,
		Shape: topologyfile.Shape{
			LighthouseGroups: 1 + r.IntN(2), SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 2,
		},
	}}
	s.Conditions.AccessDelay = r.drawLogUniform(5*time.Millisecond, 100*time.Millisecond)
	s.Conditions.LinkDelay = r.drawLogUniform(time.Millisecond, 30*time.Millisecond)
	s.Steps = []Step{{0, &action{name: "prepare_callee", apply: actor.prepareCallee}, r.Uint64()}, {loginPeriod, kind.action, r.Uint64()}}
	return s
}

// prepareCallee makes the first phone reject each call, and sleep whenever it is idle.
func (a actor) prepareCallee() {
	callee := a.network.Phones[0]
	callee.PushDelay = a.drawLogUniform(50*time.Millisecond, 500*time.Millisecond)
	callee.HandleEvent = func(event *simnet.Event) {
		if event.Kind == phone.EventRing {
			a.scheduleCallAction(event.Call, phone.SideCallee, 100*time.Millisecond, event.Call.Reject)
		}
	}
	a.suspendWhenIdle(callee, idleCheckInterval, 0)
}

// startPlainCall returns nil if caller cannot start an attempt.
func startPlainCall(caller, callee *simnet.Phone, timeout time.Duration) *simnet.Call {
	c, _ := caller.StartCall(callee.Identity, simnet.CallOptions{Timeout: timeout})
	return c
}

// requireShown requires that c, unless it is nil, has rung or been reported after delay.
func (a actor) requireShown(c *simnet.Call, delay time.Duration) {
	a.schedule(delay, func() {
		if c != nil && c.HasReceipt && !c.HasRung() && !c.IsReported() {
			a.network.AddViolation(RuleUnpushedAttempt, "%s has neither rung nor been reported at the sleeping %s", c, c.Callee.Name)
		}
	})
}

// redialPopularCallee lets many members call the callee once each, and then one whose attempts have low priority.
func (a actor) redialPopularCallee() {
	callee, redialer, others := a.network.Phones[0], a.network.Phones[1], a.network.Phones[2:]
	call := func(caller *simnet.Phone) {
		a.requireShown(startPlainCall(caller, callee, time.Minute), timing.PushRefillInterval+deliveryMargin)
	}
	interval := a.drawUniform(1500*time.Millisecond, 3*time.Second)
	for index, caller := range others {
		a.schedule(time.Duration(index)*interval, func() { call(caller) })
	}
	for index := range redialCount {
		a.schedule(time.Duration(index)*interval, func() { startPlainCall(redialer, others[len(others)-1], 100*time.Millisecond) })
	}
	a.schedule(time.Duration(len(others))*interval+a.drawUniform(0, timing.PushRefillInterval), func() { call(redialer) })
}

// failLeaderWithPush ends the role or the lease of a leader that has the push of a missed call, while the gateways are down.
func (a actor) failLeaderWithPush() {
	callee, outageDuration := a.network.Phones[0], a.drawUniform(30*time.Second, timing.PushLifetime-3*deliveryMargin)
	for index := range a.network.PushGateways {
		a.network.PushGateways[index].Crash()
		a.schedule(outageDuration, a.network.PushGateways[index].Restart)
	}
	a.requireShown(startPlainCall(a.network.Phones[1], callee, a.drawLogUniform(100*time.Millisecond, 5*time.Second)), outageDuration+2*deliveryMargin)
	a.schedule(a.drawUniform(time.Second, outageDuration-deliveryMargin), func() {
		switch leader := a.network.GetLeader(callee.Identity.Group); a.IntN(3) {
		case 0:
			leader.CutPower()
			a.schedule(deliveryMargin, leader.Restart)
		case 1:
			a.separateLeader(leader, deliveryMargin)
		default:
			leader.Pause()
			a.schedule(a.drawUniform(time.Second, deliveryMargin), leader.Resume)
		}
	})
}

func (a actor) separateLeader(leader *simnet.Router, duration time.Duration) {
	a.schedule(duration, a.network.Separate(simnet.ToNodes(leader), simnet.ToNodes(a.listPeers(leader)...)).Heal)
}

// cutLeaderWithRecord leaves the record of a pushed attempt at a deposed leader for minutes, in which the callee has another call.
func (a actor) cutLeaderWithRecord() {
	callee, caller := a.network.Phones[0], a.network.Phones[1]
	a.separateLeader(a.network.GetLeader(callee.Identity.Group), timing.UncommittedLifetime-3*deliveryMargin-a.drawLogUniform(time.Second, 2*time.Minute))
	startPlainCall(caller, callee, time.Minute)
	a.schedule(a.drawLogUniform(10*time.Millisecond, 500*time.Millisecond), caller.PowerOff)
	a.schedule(a.drawUniform(deliveryMargin, 2*deliveryMargin), func() { startPlainCall(a.network.Phones[2], callee, time.Minute) })
}
