package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// delayedInvite is the only transmission of an attempt, which a partition delays between sender and receiver.
type delayedInvite struct {
	call             *simnet.Call
	sender, receiver *simnet.Router
	heal             func()
}

// delayInviteAtHop starts a short attempt, and separates the two routers between which its invite first takes hop.
func delayInviteAtHop(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone, hop simnet.Hop) delayedInvite {
	findRouter := func(machine *simnet.Machine) *simnet.Router {
		return network.Routers[slices.IndexFunc(network.Routers, func(router *simnet.Router) bool { return &router.Machine == machine })]
	}
	var invite delayedInvite
	watch := network.Copy(isInvite, simnet.AtHop(hop), func(message *simnet.Message) bool {
		if invite.heal == nil {
			invite.sender, invite.receiver = findRouter(message.From), findRouter(message.To)
			invite.heal = network.Separate(simnet.ToNodes(message.From), simnet.ToNodes(message.To)).Heal
		}
		return true
	})
	invite.call = startCall(t, caller, callee, simnet.CallOptions{Timeout: 100 * time.Millisecond})
	network.WaitUntil(watch.HasMatched)
	watch.Remove()
	caller.PowerOff() // A CANCEL would make the delayed invite harmless.
	return invite
}

// requireNoDeliveryAfterStop runs script with eight seeds. The script returns after a stop that has outlasted the deadline of
// its call's invite, so that call must not ring, and no spine may forward an invite.
func requireNoDeliveryAfterStop(t *testing.T, script func(network *simnet.Network, caller, callee *simnet.Phone) *simnet.Call) {
	for seed := range uint64(8) {
		network := simnet.Start(t, simnet.Config{Seed: seed})
		alice, bob := network.AddPhoneInGroup("alice", 1), network.AddPhoneInGroup("bob", 1)
		network.Register(alice, bob)
		network.Run(timing.LinkQuarantineTime)
		call := script(network, alice, bob)
		delivered := network.Copy(isInvite, func(message *simnet.Message) bool { return message.From.Level == topology.Spine })
		network.Run(timing.FrameLifetime)
		require.Zero(t, bob.ClaimCount, "the expired invite rang or was claimed in %s with seed %d", call, seed)
		require.False(t, delivered.HasMatched(), "a spine forwarded the expired invite with seed %d", seed)
	}
}

// stopSpinesAndRelaysDuringReboots stops all spines and relays, reboots all lighthouses, and ends the stop.
func stopSpinesAndRelaysDuringReboots(network *simnet.Network) {
	stopped := slices.Concat(network.GetLevel(topology.Spine), network.GetLevel(topology.Relay))
	resume := stopClocks(stopped...)
	network.Run(timing.FrameLifetime)
	rebootOtherRouters(network, stopped)
	network.Run(15 * time.Second)
	resume()
}

// A lighthouse finds its stop, and redirects an expired invite through a sibling that had no link to a running router.
func TestDetourThroughAnIsolatedLighthouseDoesNotExtendADeadline(t *testing.T) {
	t.Parallel()
	requireNoDeliveryAfterStop(t, func(network *simnet.Network, alice, bob *simnet.Phone) *simnet.Call {
		members := getLighthouses(network, bob)
		isolation := network.Separate(simnet.ToNodes(members[2]), network.GetOtherNodes(simnet.ToNodes(members...)...))
		members[2].Restart()
		network.Run(timing.LinkQuarantineTime)
		members[1].CutPower()
		network.Run(2 * timing.LinkQuarantineTime)
		invite := delayInviteAtHop(t, network, alice, bob, simnet.LighthouseToSpine)
		resume := stopClocks(members[0], members[2])
		stopClocks(invite.receiver)
		network.Run(15 * time.Second)
		isolation.Heal()
		resume()
		return invite.call
	})
}

// All lighthouses reboot during a stop of the spines and relays. One spine completes its sibling's detour on a link to a rebooted lighthouse.
func TestDetourOfASpineToARebootedLighthouseDoesNotExtendADeadline(t *testing.T) {
	t.Parallel()
	requireNoDeliveryAfterStop(t, func(network *simnet.Network, alice, bob *simnet.Phone) *simnet.Call {
		invite := delayInviteAtHop(t, network, alice, bob, simnet.SpineToLighthouse)
		stopSpinesAndRelaysDuringReboots(network)
		return invite.call
	})
}

// The lighthouses stop with all their connected neighbors. A delayed invite arrives after their first link to a restarted spine.
func TestStopThatEndsNoLinkOfALighthouseDoesNotExtendADeadline(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the expired invite rang", func(t *testing.T) {
		requireNoDeliveryAfterStop(t, func(network *simnet.Network, alice, bob *simnet.Phone) *simnet.Call {
			absent := []*simnet.Router{network.GetGroup(topology.Spine, 1)[1], network.GetGroup(topology.Spine, 2)[1]}
			applyToAll(absent, (*simnet.Router).CutPower)
			network.Run(2 * timing.LinkQuarantineTime)
			invite := delayInviteAtHop(t, network, alice, bob, simnet.SpineToLighthouse)
			otherLinks := network.Separate(simnet.ToNodes(invite.sender), simnet.ToNodes(getLighthouses(network, bob)...))
			resume := stopClocks(slices.Concat(network.GetLevel(topology.Lighthouse), network.GetGroup(topology.Spine, 1)[:1], network.GetGroup(topology.Spine, 2)[:1])...)
			applyToAll(absent, (*simnet.Router).Restart)
			network.Run(15 * time.Second)
			resume()
			network.Run(1500 * time.Millisecond)
			otherLinks.Heal()
			invite.heal()
			return invite.call
		})
	})
}

// All lighthouses reboot during a stop of the spines and relays. A delayed invite reaches a spine after its new links have started.
func TestStopOfSpinesAndRelaysBesideRebootedLighthousesDoesNotExtendADeadline(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "a spine forwarded the expired invite", func(t *testing.T) {
		requireNoDeliveryAfterStop(t, func(network *simnet.Network, alice, bob *simnet.Phone) *simnet.Call {
			invite := delayInviteAtHop(t, network, alice, bob, simnet.RelayToSpine)
			otherLinks := network.Separate(simnet.ToNodes(invite.sender), simnet.ToNodes(network.GetLevel(topology.Spine)...))
			network.Separate(simnet.ToNodes(invite.sender), simnet.ToNodes(network.GetLevel(topology.Relay)...))
			stopSpinesAndRelaysDuringReboots(network)
			network.Run(1500 * time.Millisecond)
			otherLinks.Heal()
			invite.heal()
			return invite.call
		})
	})
}
