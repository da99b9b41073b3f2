package explorer

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// RuleSlowRing reports an attempt of a failover scenario that had no ringback within report.RingDeadline.
const RuleSlowRing = "slow-ring"

// TimedCallCount is the key in Result.Counts of the attempts to which RuleSlowRing applies.
const TimedCallCount = "timed calls"

const (
	// warmUpPeriod lets every phone register before the first step of a failover scenario.
	warmUpPeriod = 5 * time.Second
	// failoverPeriod covers a fault, its end, and the calls that meet either.
	failoverPeriod = 16 * time.Second
)

// failover makes a router fail, and returns the function that ends the failure.
type failover func(*simnet.Network, *simnet.Router) (end func())

var failovers = []*action{
	newFailoverAction("crash", func(_ *simnet.Network, router *simnet.Router) func() {
		router.Crash()
		return router.Restart
	}),
	newFailoverAction("empty_disk", func(_ *simnet.Network, router *simnet.Router) func() {
		router.WipeDisk()
		return router.Restart
	}),
	newFailoverAction("pause", func(_ *simnet.Network, router *simnet.Router) func() {
		router.Pause()
		return router.Resume
	}),
	newFailoverAction("isolation", func(network *simnet.Network, router *simnet.Router) func() {
		return network.Isolate(router).Heal
	}),
	newFailoverAction("lost_input", func(network *simnet.Network, router *simnet.Router) func() {
		return network.Block(network.GetOtherNodes(router), simnet.ToNodes(router)).Heal
	}),
	newFailoverAction("lost_output", func(network *simnet.Network, router *simnet.Router) func() {
		return network.Block(simnet.ToNodes(router), network.GetOtherNodes(router)).Heal
	}),
	newFailoverAction("lost_links", func(network *simnet.Network, router *simnet.Router) func() {
		return network.Separate(simnet.ToNodes(router), simnet.ToNodes(network.Routers...)).Heal
	}),
	newFailoverAction("lost_group", func(network *simnet.Network, router *simnet.Router) func() {
		return network.Separate(simnet.ToNodes(router), simnet.ToNodes(network.GetGroup(router.Level, router.Group)...)).Heal
	}),
	newFailoverAction("stalled_disk", func(_ *simnet.Network, router *simnet.Router) func() {
		router.StallDisk(10 * time.Second)
		return func() {}
	}),
}

// NewFailoverScenario returns a scenario that callers should not notice: on a lossless network, one router
// of each level fails, in the way that the first step names. Each attempt counts as TimedCallCount.
func NewFailoverScenario(seed uint64) *Scenario {
	r := newRandom(seed)
	s := &Scenario{Parameters: Parameters{
		Seed: seed, Shape: simnet.DefaultShape, HandleEpoch: topologyfile.DefaultHandleEpoch, Conditions: simnet.DefaultConditions,
		IdentityCount: 12, Duration: warmUpPeriod + failoverPeriod + report.RingDeadline,
	}}
	s.Conditions.AccessDelay = r.drawLogUniform(time.Millisecond, 30*time.Millisecond)
	s.Conditions.LinkDelay = r.drawLogUniform(time.Millisecond, 40*time.Millisecond)
	s.Steps = []Step{{warmUpPeriod + r.drawUniform(time.Second, 3*time.Second), drawElement(r, failovers), r.Uint64()}}
	addSteps := func(count int, kind *action) {
		for range count {
			s.Steps = append(s.Steps, Step{warmUpPeriod + r.drawUniform(0, failoverPeriod), kind, r.Uint64()})
		}
	}
	addSteps(160, &action{name: "timed_call", apply: func(a actor) {
		a.startTimedCall(drawElement(a.random, a.network.Phones), drawElement(a.random, a.network.Phones), RuleSlowRing)
	}})
	addSteps(10*r.IntN(2), &action{name: "roam", apply: actor.roam})
	return s
}

// newFailoverAction returns the action that applies fail to a router of each level at once.
func newFailoverAction(name string, fail failover) *action {
	return &action{name: "failover_" + name, apply: func(a actor) {
		downtime := a.drawLogUniform(100*time.Millisecond, 10*time.Second)
		for _, level := range topology.Levels {
			router := drawElement(a.random, a.network.GetLevel(level))
			if level == topology.Lighthouse {
				router = a.drawReplica(a.drawIdentity())
			}
			a.schedule(downtime, fail(a.network, router))
		}
	}}
}

// startTimedCall reports a late ringback as a violation of rule, unless that is empty.
func (a actor) startTimedCall(caller, callee *simnet.Phone, rule string) {
	caller.HandleEvent, callee.HandleEvent = nil, nil
	if caller == callee {
		return
	}
	c, err := caller.StartCall(callee.Identity, simnet.CallOptions{})
	if err != nil {
		return // The caller has reached its limit of calls.
	}
	a.counts[TimedCallCount]++
	isSibling := func(other *simnet.Call) bool { return other != c && other.Caller == caller && other.Callee == c.Callee }
	pending := slices.DeleteFunc(slices.Clone(a.network.Calls), func(other *simnet.Call) bool { return !isSibling(other) || other.HasEnded() })
	callCount := len(a.network.Calls)
	a.network.Schedule(report.RingDeadline, func() {
		// A callee that is busy with the same caller first probes that call, and refuses only a later transmission.
		isBusy := c.Reason == phone.ReasonCalleeBusy || rule == RuleSlowRing &&
			slices.ContainsFunc(append(pending, a.network.Calls[callCount:]...), func(other *simnet.Call) bool { return isSibling(other) && other.HasRung() })
		if rule != "" && !c.HasRingback() && !isBusy && c.Reason != phone.ReasonCrossed {
			a.network.AddViolation(rule, "%s of %s to %s has no ringback after %s", c, caller, callee, report.RingDeadline)
		}
		_ = c.Cancel() // The callee may have been busy.
	})
}
