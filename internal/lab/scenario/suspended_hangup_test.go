package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// hangUpDuringUplinkLoss hangs up at the callee while the portals' links lose its in-call frames for 20 s, and
// the caller's for almost timing.HangupTimeout. The caller's update makes it notice the silence.
func hangUpDuringUplinkLoss(t *testing.T) (*simnet.Network, *simnet.Phone, *simnet.Call) {
	t.Helper()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	network.Run(time.Second)
	network.Schedule(timing.HangupTimeout-time.Second, network.Drop(simnet.SentBy(alice), simnet.AtHop(simnet.PortalToRelay), isInCall).Remove)
	network.Schedule(20*time.Second, network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay), isInCall).Remove)
	require.NoError(t, call.OfferUpdate(phone.SideCaller))
	require.NoError(t, call.Hangup(phone.SideCallee))
	return network, bob, call
}

func TestHangupArrivesAfterAnUplinkLoss(t *testing.T) {
	t.Parallel()
	network, _, call := hangUpDuringUplinkLoss(t)
	require.True(t, network.RunUntil(call.HasEnded, 30*time.Second))
}

func TestHangupArrivesAfterASuspensionDuringAnUplinkLoss(t *testing.T) {
	t.Parallel()
	network, bob, call := hangUpDuringUplinkLoss(t)
	network.Run(timing.SuspendCloseTimeout)
	require.NoError(t, bob.StartSuspension())
	require.True(t, network.RunUntil(call.HasEnded, timing.HangupTimeout-timing.SuspendCloseTimeout), "the peer stays connected")
}

// The peer's offer reaches the phone after the first HANGUP, so a portal seems to have responded.
func TestHangupArrivesAfterASuspensionDuringAnOutageThatBeginsWithTheUplink(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, duration := range []time.Duration{0, time.Second, 6 * time.Second, 20 * time.Second} {
		runCase(duration.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := network.Connect(alice, bob)
			network.Run(time.Second)
			uplinkLoss := network.Drop(simnet.SentBy(bob))
			require.NoError(t, call.Hangup(phone.SideCallee))
			require.NoError(t, call.OfferUpdate(phone.SideCaller))
			network.Run(time.Second)
			outage := network.Isolate(bob)
			uplinkLoss.Remove()
			network.Run(timing.SuspendCloseTimeout - time.Second)
			require.NoError(t, bob.StartSuspension())
			network.Run(duration)
			outage.Heal()
			require.True(t, network.RunUntil(call.HasEnded, 10*time.Second))
			require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
			require.True(t, network.RunUntil(bob.IsSuspended, 10*time.Second))
		})
	}
}

// suspendWithoutReceipt suspends as the SDK does with a context of 30 s.
func suspendWithoutReceipt(t *testing.T) (*simnet.Network, *simnet.Call) {
	t.Helper()
	network, bob, call := hangUpDuringUplinkLoss(t)
	network.Run(timing.SuspendCloseTimeout)
	require.NoError(t, bob.StartSuspension())
	require.False(t, network.RunUntil(bob.IsSuspended, 13*time.Second))
	require.NoError(t, bob.StopAwaitingReceipts())
	network.Run(14 * time.Second)
	require.True(t, bob.IsSuspended())
	return network, call
}

func TestCallEndsAfterASuspensionThatStopsAwaitingTheReceipt(t *testing.T) {
	t.Parallel()
	network, call := suspendWithoutReceipt(t)
	require.True(t, network.RunUntil(call.HasEnded, timing.HangupTimeout+timing.CallProbeInterval))
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
}

func TestHangupArrivesAfterASuspensionWithAShortDeadlineDuringAnUplinkLoss(t *testing.T) {
	t.Parallel()
	network, call := suspendWithoutReceipt(t)
	require.True(t, network.RunUntil(call.HasEnded, timing.HangupTimeout-30*time.Second), "the peer stays connected")
}

// The loss also stops the new tenure, whose commit shows that it has ended.
func TestHangupArrivesIfAnUplinkLossEndsAfterTheWaitForItsReceipt(t *testing.T) {
	t.Parallel()
	network, bob, call := hangUpDuringUplinkLoss(t)
	network.Schedule(20*time.Second, network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay)).Remove)
	network.Run(timing.SuspendCloseTimeout)
	require.NoError(t, bob.StartSuspension())
	require.False(t, network.RunUntil(bob.IsSuspended, 13*time.Second))
	require.NoError(t, bob.StopAwaitingReceipts())
	network.Run(14 * time.Second)
	require.True(t, bob.IsSuspended())
	require.True(t, call.HasEnded(), "the peer stays connected")
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
}
