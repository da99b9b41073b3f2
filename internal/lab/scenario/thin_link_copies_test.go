package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestAwakeCalleeOnAThinLinkRingsPromptly(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, time.Second} {
		for _, bitRate := range []float64{10_000, 16_000} {
			t.Run(fmt.Sprintf("%s at %.0f bit/s", roundTrip, bitRate), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSixPortalPair(t, roundTrip, 0)
				bob.BitRate = bitRate
				bob.Roam(bob.GetPortals()[0].GetLocation())
				network.Run(time.Minute)
				require.True(t, network.RunUntil(alice.Call(bob).HasRung, 10*time.Second), "the call is late")
			})
		}
	}
}

func TestAwakeCalleeRingsPromptlyOnALinkThatHasBecomeThin(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call is late", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, time.Second, 0)
		network.Run(time.Minute)
		bob.BitRate = 10_000
		network.Run(time.Minute)
		require.True(t, network.RunUntil(alice.Call(bob).HasRung, 10*time.Second), "the call is late")
	})
}

// requirePromptFirstWake calls a phone whose link has fallen to bitRate since its suspension. It returns traceLifetime after the call.
func requirePromptFirstWake(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone, bitRate float64) {
	t.Helper()
	suspendPhone(t, network, bob)
	bob.BitRate = bitRate
	network.Run(traceLifetime)
	call := alice.Call(bob)
	require.True(t, network.RunUntil(call.HasRung, 5*time.Second), "the call is late")
	require.NoError(t, call.Cancel())
	network.Run(traceLifetime)
}

func TestFirstWakeOnAThinLinkRingsPromptly(t *testing.T) {
	t.Parallel()
	for _, bitRate := range []float64{20_000, 16_000, 10_000} {
		network, alice, bob := startSixPortalPair(t, 300*time.Millisecond, 0)
		requirePromptFirstWake(t, network, alice, bob, bitRate)
		requireOnlyUsedAttachments(t, network, bob)
	}
}

// The phone repeats its handshakes, because the region has no second pair of portals.
func TestFirstWakeOnAThinLinkRingsPromptlyWithThreePortals(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	requirePromptFirstWake(t, network, alice, bob, 16_000)
}

func TestFirstWakeOnAThinLinkLeavesNoAttachmentWithThreePortals(t *testing.T) {
	t.Parallel()
	for _, bitRate := range []float64{16_000, 12_000} {
		network, alice, bob := startPair(t)
		requirePromptFirstWake(t, network, alice, bob, bitRate)
		requireOnlyUsedAttachments(t, network, bob)
	}
}

func TestFirstWakeAtTenKilobitsRingsPromptlyAfterAFastLink(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
	requirePromptFirstWake(t, network, alice, bob, 10_000)
	requireOnlyUsedAttachments(t, network, bob)
}

func TestFirstWakeAtTenKilobitsRingsPromptlyWithThreePortals(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call is late", func(t *testing.T) {
		network, alice, bob := startPair(t)
		requirePromptFirstWake(t, network, alice, bob, 10_000)
	})
}

func TestFirstWakeOnAThinLinkCausesNoLateFrame(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "a frame marks the callee", func(t *testing.T) {
		network, alice, bob := startPair(t)
		requirePromptFirstWake(t, network, alice, bob, 12_000)
		frames := network.Copy(simnet.To(bob), simnet.IsSignaling)
		network.Run(2 * traceLifetime)
		require.False(t, frames.HasMatched(), "a frame marks the callee more than %s after the call", traceLifetime)
	})
}

// The portals drop some of the caller's retransmissions, so their own repetitions and the remaining ones must cover the gap.
func TestCallRingsSoonAfterAShortGapOfTheDownlink(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for gapDuration := 100 * time.Millisecond; gapDuration <= 1600*time.Millisecond; gapDuration += 250 * time.Millisecond {
		runCase(gapDuration.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
			network.Run(traceLifetime)
			gap, call := network.Drop(simnet.To(bob)), alice.Call(bob)
			network.Run(gapDuration)
			gap.Remove()
			require.True(t, network.RunUntil(call.HasRung, 500*time.Millisecond))
		})
	}
}

// requirePromptCancel cancels, at its ring, a call to a phone whose link has fallen to bitRate since its suspension.
func requirePromptCancel(t *testing.T, roundTrip time.Duration, bitRate float64) {
	t.Helper()
	network, alice, bob := startSixPortalPair(t, roundTrip, 0)
	suspendPhone(t, network, bob)
	bob.BitRate = bitRate
	network.Run(traceLifetime)
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 700, Timeout: time.Minute})
	require.True(t, network.RunUntil(call.HasRung, 5*time.Second), "the call is late")
	require.NoError(t, call.Cancel())
	require.True(t, network.RunUntil(call.HasEnded, 10*time.Second), "the callee still rings 10 s after the cancellation")
}

func TestCancelEndsTheRingOfAFirstWakeAtTwentyKilobitsPromptly(t *testing.T) {
	t.Parallel()
	requirePromptCancel(t, 60*time.Millisecond, 20_000)
}

func TestCancelEndsTheRingOfAFirstWakeAtTenKilobitsPromptly(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the callee still rings", func(t *testing.T) { requirePromptCancel(t, 60*time.Millisecond, 10_000) })
}

func TestCancelEndsTheRingOfAFirstWakeAtSixKilobitsPromptly(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the callee still rings", func(t *testing.T) { requirePromptCancel(t, 300*time.Millisecond, 6000) })
}

func TestCalledPhoneAtSixKilobitsSuspendsInTime(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the suspension is late", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, 300*time.Millisecond, 0)
		suspendPhone(t, network, bob)
		bob.BitRate = 6000
		network.Run(traceLifetime)
		call := alice.Call(bob)
		deadline := network.GetTime() + 30*time.Second
		require.True(t, network.RunUntil(call.HasRung, 10*time.Second), "the call is late")
		require.NoError(t, call.Cancel())
		require.NoError(t, call.Reject()) // The CANCEL is late on this link, and a call in progress prevents the suspension.
		require.NoError(t, bob.StartSuspension())
		require.True(t, network.RunUntil(bob.IsSuspended, deadline-network.GetTime()), "the suspension is late")
	})
}

func TestLongAnswerConnectsPromptlyOnALinkThatHasBecomeThin(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the answer is late", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, 300*time.Millisecond, 0)
		alice.BitRate = 10_000
		call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 5800, Timeout: 2 * time.Minute})
		network.WaitUntil(call.HasRung)
		require.NoError(t, call.Answer())
		require.True(t, network.RunUntil(call.IsConnected, 15*time.Second), "the answer is late")
	})
}

// The leader forwards RINGING at the claim's commit, and the grant expires behind the copies of the invite.
func TestRingbackOfACalleeAtFiveKilobitsIsFollowedByItsRing(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the ringback has no ring", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, 300*time.Millisecond, 0)
		bob.BitRate = 5000
		bob.Roam(bob.GetPortals()[0].GetLocation())
		network.Run(time.Minute)
		call := alice.Call(bob)
		network.WaitUntil(call.HasRingback)
		require.True(t, network.RunUntil(call.HasRung, 10*time.Second), "the ringback has no ring")
	})
}
