package explorer

import (
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// RuleInterruptedCall reports an attempt that does not connect, although its only faults are a move of slots and a tolerable gap.
const RuleInterruptedCall = "interrupted-call"

const (
	// NewScenario returns a gap scenario for the seeds that equal gapSeed modulo gapScenarioPeriod.
	gapScenarioPeriod, gapSeed = 16, 5
	gapCallCount               = 8
	maxGap                     = 130 * time.Second
	// dialDelay, from a pair's logins, covers those, its suspensions and a move.
	dialDelay = 15 * time.Second
)

// maxTolerableGaps holds, by phone.Side, the longest gap after which an attempt must connect. A caller's gap, with the intervals between its
// transmissions, must not exceed timing.AttemptRetention. A callee's must leave the time to find new portals.
var maxTolerableGaps = [...]time.Duration{phone.SideCaller: 6 * time.Second, phone.SideCallee: time.Minute}

// maxSleepingCalleeGaps replaces maxTolerableGaps if the callee suspends when it is idle. It then releases an invite after
// timing.CallerSilenceTimeout, of which timing.MaxRefreshInterval may pass between two transmissions.
var maxSleepingCalleeGaps = [...]time.Duration{phone.SideCaller: 2 * time.Second, phone.SideCallee: 2 * time.Second}

// newGapScenario returns a scenario in which no router fails. Each call has its own pair of phones, of which one loses its access link
// during the setup.
func newGapScenario(seed uint64) *Scenario {
	r := newRandom(seed)
	s := &Scenario{Parameters: Parameters{
		Seed: seed, HandleEpoch: topologyfile.DefaultHandleEpoch, Conditions: simnet.DefaultConditions,
		Duration: warmUpPeriod + dialDelay + 2*timing.MaxAttempt,
		Shape:    topologyfile.Shape{LighthouseGroups: 2, SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 2},
	}}
	s.Conditions.AccessDelay = r.drawLogUniform(5*time.Millisecond, 100*time.Millisecond)
	s.Conditions.LinkDelay = r.drawLogUniform(time.Millisecond, 40*time.Millisecond)
	interruptCall := &action{name: "interrupt_call", apply: actor.prepareInterruptedCall}
	for range gapCallCount {
		s.Steps = append(s.Steps, Step{warmUpPeriod, interruptCall, r.Uint64()})
	}
	if r.drawBool(0.5) {
		s.Steps = append(s.Steps, Step{warmUpPeriod + dialDelay/3, &action{name: "move_phones", apply: actor.moveAllIdentities}, r.Uint64()})
	}
	return s
}

func (a actor) moveAllIdentities() {
	a.counts["moves"]++
	a.network.MoveIdentities(a.drawLighthouseGroup(), a.network.Identities...)
	a.reloadRouters(a.drawLogUniform(time.Millisecond, time.Second))
}

func (a actor) prepareInterruptedCall() {
	var pair [2]*simnet.Phone
	maxGaps := maxTolerableGaps
	for side := range pair {
		p := a.network.AddPhoneInGroup(fmt.Sprint("subscriber-", len(a.network.Identities)+1), a.drawLighthouseGroup())
		pair[side], p.Region, p.PushDelay = p, a.drawRegion(), a.drawLogUniform(10*time.Millisecond, time.Second)
		p.HandleEvent = func(event *simnet.Event) {
			if event.Kind == phone.EventRing {
				_ = event.Call.Answer() // The caller may have ended the attempt in the same step.
			}
		}
		p.Login()
		if a.drawBool(0.6) {
			a.suspendWhenIdle(p, idleCheckInterval, 0)
			if phone.Side(side) == phone.SideCallee {
				maxGaps = maxSleepingCalleeGaps
			}
		}
	}
	a.schedule(dialDelay, func() { a.startInterruptedCall(pair, maxGaps) })
}

func (a actor) startInterruptedCall(pair [2]*simnet.Phone, maxGaps [2]time.Duration) {
	caller := pair[phone.SideCaller]
	if caller.IsSuspended() {
		caller.WakeToCall()
	}
	size := drawElement(a.random, []int{32, 32, 4000, phone.MaxDescriptionSize})
	c, err := caller.StartCall(pair[phone.SideCallee].Identity, simnet.CallOptions{Timeout: timing.MaxAttempt, DescriptionSize: size, WithholdCallerID: a.drawBool(0.2)})
	if err != nil {
		return // The caller is still suspending.
	}
	side := phone.Side(a.IntN(len(pair)))
	gap := drawElement(a.random, []time.Duration{a.drawLogUniform(time.Second, maxGap), a.drawUniform(time.Second, maxGap), maxGaps[side]})
	// The setup of a call between sleeping phones has about twenty hops and four accesses.
	setupTime := 20*a.Conditions.LinkDelay + 4*a.Conditions.AccessDelay
	a.schedule(a.drawLogUniform(a.Conditions.AccessDelay, 2*setupTime), func() {
		a.logf("gap of %s at %s", gap, pair[side])
		a.schedule(gap, a.network.Isolate(pair[side]).Heal)
	})
	if gap > maxGaps[side] {
		return
	}
	a.schedule(timing.MaxAttempt+timing.MaxUncountedHold, func() {
		if c.Outcome != phone.OutcomeConnected {
			a.network.AddViolation(RuleInterruptedCall, "%s has ended as %s after a gap of %s at %s", c, c.Reason, gap, pair[side])
		}
	})
}
