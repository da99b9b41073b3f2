package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestInviteHeldAcrossARoamIsNotDelivered(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, hop := range simnet.CallPath[5:] {
		runCase(hop.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			// The rule also holds the copy that the lighthouse sends down the new binding.
			held := network.Hold(simnet.AtHop(hop), isInvite)
			call := alice.Call(bob)
			network.WaitUntil(held.HasMatched)
			alice.PowerOff()
			bob.Roam(1)
			network.WaitUntil(bob.IsRegistered)

			require.LessOrEqual(t, held.Messages[0].Deadline, network.GetTime(), "the acknowledgment preceded the fence")
			held.Release()
			network.Run(timing.FrameLifetime)
			require.False(t, call.HasRung())
		})
	}
}

// The phone keeps its other portal, so only the deadline and the erased keys stop the invite.
func TestInviteHeldAcrossAPortalReplacementIsNotDelivered(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	held := network.Hold(simnet.To(bob), isInvite)
	alice.Call(bob)
	network.Run(time.Second)
	alice.PowerOff()
	held.Remove()
	network.Drop(simnet.To(bob), isInvite) // The lighthouse also sends the live attempt down the new binding.
	drained, version := bob.GetPortals()[0], bob.Version
	drain(t, drained)
	redirects := network.Drop(simnet.From(bob), simnet.OfClass(wire.ClassInCall)) // The phone then registers.
	network.WaitUntil(hasReplaced(bob, drained), func() bool { return bob.Version > version })
	redirects.Remove()

	held.Release()
	network.Run(timing.FrameLifetime)
	require.True(t, held.HasMatched())
	require.Zero(t, bob.ClaimCount)
}

func TestLateTeardownLeavesTheNewBinding(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	drained := bob.GetPortals()[0]
	teardown := network.Hold(simnet.From(bob), simnet.To(drained), simnet.OfClass(wire.ClassControl))
	drain(t, drained)
	network.WaitUntil(hasReplaced(bob, drained))
	require.True(t, teardown.HasMatched())
	requireRing(t, network, alice, bob)

	teardown.Release()
	network.Run(time.Second)
	requireRing(t, network, alice, bob)
}

func TestLateLogoutLeavesTheNewBinding(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Run(timing.FrameLifetime) // The fence of a recent acknowledgment would outlast the logout.
	logout := network.Hold(simnet.SentBy(bob), simnet.AtHop(simnet.SpineToLighthouse), isRegistration)
	require.NoError(t, bob.Logout())
	network.WaitUntil(logout.HasMatched)
	tablet := bob.AddDevice()
	network.Register(tablet)

	require.Greater(t, logout.Messages[0].Deadline, network.GetTime(), "the logout expired, so the test shows nothing")
	logout.Release()
	network.WaitUntil(hasEvent(bob, phone.EventLoggedOut))
	requireRing(t, network, alice, tablet)
}

func TestCallSurvivesRoams(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, target := range stages {
		for _, roamers := range [][]phone.Side{sides[:1], sides[1:], sides} {
			for _, hangupSide := range sides {
				runCase(fmt.Sprintf("%s, sides %v roam, %s hangs up", target, roamers, sideNames[hangupSide]), func(t *testing.T) {
					t.Parallel()
					network, alice, bob := startPair(t)
					call := advanceTo(t, network, alice, bob, target)
					for _, side := range roamers {
						roamer := call.GetPhone(side)
						roamer.Roam(3 - roamer.Region)
					}
					if target == stageInviting || target == stageRinging {
						require.NoError(t, call.Answer())
					}
					require.True(t, network.RunUntil(call.IsConnected, ringTarget))
					requireHangup(t, network, call, hangupSide)
					require.Len(t, call.Rings, 1)
				})
			}
		}
	}
}

func TestPhoneCallsAndRingsWhileItsRoamAwaitsTheFence(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	requireRing(t, network, alice, bob)
	bob.Roam(1)
	requireRing(t, network, bob, alice)
	requireRing(t, network, alice, bob)
	require.False(t, bob.IsRegistered(), "the fence has passed, so the test shows nothing")
}

func TestRoamDoesNotWaitForADeadSecondPortal(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(4) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			dead := alice.GetPortals()[0]
			dead.Pause()
			bob.Roam(1)
			require.True(t, network.RunUntil(bob.IsRegistered, 200*time.Millisecond))
			network.WaitUntil(func() bool { return len(bob.GetPortals()) == 2 })
		})
	}
}

func TestCalleeRingsAlthoughTheRepliesToItsRoamAreLost(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.Roam(1)
	replies := network.Drop(simnet.To(bob), isInCall).Limit(2)
	network.WaitUntil(replies.HasMatched)
	call := alice.Call(bob)
	require.True(t, network.RunUntil(call.HasRingback, timing.RoamSchedule[0]/2))
}

func TestRoamOnASlowLinkCompletesItsFirstHandshakes(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	network.Conditions.AccessDelay = 300 * time.Millisecond
	bob.Roam(1)
	network.WaitUntil(bob.IsRegistered)
	bob.Roam(2)
	require.True(t, network.RunUntil(bob.IsRegistered, 4*network.Conditions.AccessDelay+100*time.Millisecond))
}

func TestAttemptCancelledDuringARoamSendsNothing(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	invites := network.Copy(simnet.From(alice), isInvite)
	alice.Roam(2)
	call := alice.Call(bob)
	require.NoError(t, call.Cancel())
	network.WaitUntil(alice.IsRegistered)
	requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonCancelled)
	require.False(t, invites.HasMatched())
}
