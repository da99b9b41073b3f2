package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// startDistantPair is startPair on a path whose round trip, 1.1 s, leaves no time for a retransmission.
func startDistantPair(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network = simnet.Start(t, simnet.Config{})
	oracle.Attach(network)
	network.Conditions.AccessDelay, network.Conditions.LinkDelay = 160*time.Millisecond, 30*time.Millisecond
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob")
	bob.Region = 2
	network.Register(alice, bob)
	network.Run(time.Minute)
	return network, alice, bob
}

func TestInviteFollowsACalleeThatHasJustRoamed(t *testing.T) {
	t.Parallel()
	network, alice, bob := startDistantPair(t)
	bob.Roam(2)
	requireRing(t, network, alice, bob)
}

func TestRingingFollowsACallerThatHasJustRoamed(t *testing.T) {
	t.Parallel()
	network, alice, bob := startDistantPair(t)
	const roamDelay = 600 * time.Millisecond
	call := alice.Call(bob)
	network.Run(roamDelay)
	alice.Roam(1)
	require.True(t, network.RunUntil(call.HasRingback, ringTarget-roamDelay))
}

func TestInviteInFlightToACrashingRouterTakesAnother(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, hop := range simnet.CallPath[1:7] {
		runCase(hop.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startDistantPair(t)
			invites := network.Copy(simnet.AtHop(hop), isInvite)
			call := alice.Call(bob)
			network.Drop(isUplink, isInvite)
			network.WaitUntil(invites.HasMatched)
			network.Routers[slices.IndexFunc(network.Routers, func(r *simnet.Router) bool { return simnet.To(r)(invites.Messages[0]) })].Crash()
			require.True(t, network.RunUntil(call.HasRingback, ringTarget))
		})
	}
}

// By its own clock the former leader still has its lease, and a link to a spine from before the stop.
func TestResumedLeaderCausesNoRingByItsExpiredLease(t *testing.T) {
	t.Parallel()
	// With a second neighbor that shows the stop, the lighthouse would send no invite.
	shape := simnet.DefaultShape
	shape.LighthouseGroups, shape.SpineGroups = 1, 1
	network := simnet.Start(t, simnet.Config{Shape: shape})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	group := getLighthouses(network, bob)
	paused := network.GetLeader(bob.Identity.Group)
	followers := slices.DeleteFunc(slices.Clone(group), func(member *simnet.Router) bool { return member == paused })
	network.Separate(simnet.ToNodes(paused), simnet.ToNodes(append(followers, network.GetGroup(topology.Spine, 1)[0])...))
	paused.StopClock()
	takeOverSilently(network, bob)
	applyToAll(followers, (*simnet.Router).CutPower)
	network.GetGroup(topology.Spine, 1)[0].Crash() // Every invite then takes the other spine.
	network.Run(timing.LinkRefreshInterval + timing.LinkCloseTimeout + timing.LinkQuarantineTime)
	received := network.Copy(isInvite, simnet.To(paused))
	paused.Resume()

	for range 20 {
		startCall(t, alice, bob, simnet.CallOptions{Timeout: 90 * time.Millisecond})
		network.Run(100 * time.Millisecond)
	}
	require.True(t, received.HasMatched(), "%s got no invite, so the test shows nothing", paused)
	require.Zero(t, bob.ClaimCount)
	require.False(t, slices.ContainsFunc(network.Calls, (*simnet.Call).HasRung))
}

// The invite arrives over a link from before the stop, after the lighthouse has new links and a new lease.
func TestRedeliveryDoesNotExtendAnInviteAcrossAStoppedClock(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(8) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			sent := network.Copy(isInvite, func(message *simnet.Message) bool {
				return message.To.Level == topology.Lighthouse && message.To.Group == bob.Identity.Group
			})
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 3 * time.Second})
			network.WaitUntil(sent.HasMatched)
			paused := sent.Messages[0].To
			partition := network.Separate(simnet.ToNodes(sent.Messages[0].From), simnet.ToNodes(paused))
			paused.StopClock()
			network.WaitUntil(call.HasRung)
			tablet := takeOverSilently(network, bob)
			network.Run(2 * timing.FrameLifetime)

			paused.Resume()
			network.Run(timing.LinkCloseTimeout / 2)
			partition.Heal()
			tablet.Roam(2)
			network.Run(timing.FrameLifetime)
			require.Equal(t, []string{bob.Name}, getRingNames(call))
		})
	}
}
