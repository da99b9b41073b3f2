package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// getLighthouses returns the members of p's lighthouse group.
func getLighthouses(network *simnet.Network, p *simnet.Phone) []*simnet.Router {
	return network.GetGroup(topology.Lighthouse, p.Identity.Group)
}

func getBinding(network *simnet.Network, p *simnet.Phone) registry.Binding {
	binding, _ := network.GetLeader(p.Identity.Group).GetReplica().Lookup(&p.Identity.ID)
	return binding
}

func applyToAll(routers []*simnet.Router, action func(*simnet.Router)) {
	for _, router := range routers {
		action(router)
	}
}

// stopClocks stops the clocks of routers at one instant, as a pause of their host does, and returns the function that resumes them.
func stopClocks(routers ...*simnet.Router) (resume func()) {
	for _, router := range routers {
		router.StopClock()
	}
	return func() {
		for _, router := range routers {
			router.Resume()
		}
	}
}

// rebootNeighbors reboots every neighbor of members outside their group, so that none can confirm their clocks.
func rebootNeighbors(members []*simnet.Router) {
	neighbors := slices.DeleteFunc(members[0].ListNeighbors(), func(neighbor *simnet.Router) bool { return slices.Contains(members, neighbor) })
	applyToAll(neighbors, (*simnet.Router).CutPower)
	applyToAll(neighbors, (*simnet.Router).Restart)
}

func findRouter(network *simnet.Network, machine *simnet.Machine) *simnet.Router {
	for _, router := range network.Routers {
		if &router.Machine == machine {
			return router
		}
	}
	return nil
}

func reloadLevels(network *simnet.Network, levels ...topology.Level) {
	for _, level := range levels {
		for _, router := range network.GetLevel(level) {
			router.Reload()
		}
	}
}

// startMove moves p's slot to the other of two groups. Only the lighthouses learn of it.
func startMove(network *simnet.Network, p *simnet.Phone) (source, target topology.GroupID) {
	source, target = p.Identity.Group, 3-p.Identity.Group
	network.MoveIdentities(target, p.Identity)
	reloadLevels(network, topology.Lighthouse)
	return source, target
}

func wipeGroupOf(network *simnet.Network, p *simnet.Phone) {
	network.WipeGroup(p.Identity.Group)
	network.WaitUntil(network.IsReady)
}

// addWideAreaDelays gives the links the round trips of journal/held-invites.md, without loss.
func addWideAreaDelays(network *simnet.Network) {
	addRoundTrip := func(first, second []*simnet.Router, milliseconds int) {
		conditions := simnet.PathConditions{Delay: time.Duration(milliseconds)*time.Millisecond/2 - network.Conditions.LinkDelay}
		network.Degrade(first, second, conditions)
		network.Degrade(second, first, conditions)
	}
	network.Conditions.AccessDelay = 70 * time.Millisecond
	addRoundTrip(network.GetLevel(topology.Portal), network.GetLevel(topology.Relay), 20)
	for site, milliseconds := range []int{160, 176, 240} {
		addRoundTrip(network.GetLevel(topology.Relay), network.GetSite(site), milliseconds)
	}
	for site, milliseconds := range []int{20, 96, 90} {
		addRoundTrip(network.GetSite(site), network.GetSite((site+1)%3), milliseconds)
	}
}

// startUncheckedPair attaches no oracle, because a loss of data is not linearizable.
func startUncheckedPair(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network = simnet.Start(t, simnet.Config{})
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	return network, alice, bob
}

// requireNoRingOfDelayedInvite stops the clocks of routers, and then delays an invite on the access link beyond their quarantine.
func requireNoRingOfDelayedInvite(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone, routers []*simnet.Router) {
	t.Helper()
	network.Run(timing.ProofDelay + 2*timing.ProofInterval)
	resume := stopClocks(routers...)
	network.Run(20 * time.Second)
	held := network.Hold(isInvite, simnet.AtHop(simnet.PhoneToPortal))
	claimCount := callee.ClaimCount
	caller.Call(callee)
	network.WaitUntil(held.HasMatched)
	caller.PowerOff() // A CANCEL would make the delayed invite harmless.
	resume()
	network.Run(timing.LinkQuarantineTime + 5*time.Second)
	held.Release()
	network.Run(time.Second)
	require.Equal(t, claimCount, callee.ClaimCount, "the expired invite rang or was claimed")
}
