package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// runWithShortWakes runs the network until call has ended, and suspends sleeper after each wake. It reports whether call has ended in time.
func runWithShortWakes(t *testing.T, network *simnet.Network, sleeper *simnet.Phone, call *simnet.Call) bool {
	t.Helper()
	for deadline := network.GetTime() + 2*wakingQueryTime; network.GetTime() < deadline && !call.HasEnded(); network.Run(100 * time.Millisecond) {
		if sleeper.IsRegistered() {
			require.NoError(t, sleeper.StartSuspension())
			require.NoError(t, sleeper.StopAwaitingReceipts())
		}
	}
	return call.HasEnded()
}

// suspendInCutWithRotation calls end and suspends sleeper in a cut, during which the core retires the keys of that end.
func suspendInCutWithRotation(t *testing.T, network *simnet.Network, sleeper *simnet.Phone, end func() error) {
	t.Helper()
	cut := network.CutRegion(homeRegion)
	require.NoError(t, end())
	network.Run(2 * timing.ClosingPeriod)
	require.NoError(t, sleeper.StartSuspension())
	require.NoError(t, sleeper.StopAwaitingReceipts())
	network.WaitUntil(sleeper.IsSuspended)
	require.True(t, sleeper.HasSavedEnds())
	rotateAllKeysInCore(network)
	cut.Repair()
}

func startSleeperWithUpdates(t *testing.T) (network *simnet.Network, sleeper, peer *simnet.Phone) {
	t.Helper()
	network = startUpdatingHomes(t)
	sleeper, peer = atHome.register(network, "sleeper"), globalOutside.register(network, "peer")
	require.NoError(t, sleeper.SetSubscription())
	network.WaitUntil(func() bool { return !sleeper.IsSubscriptionPending() })
	return network, sleeper, peer
}

func TestSavedHangupOfASleepingPhoneArrivesAfterARotation(t *testing.T) {
	t.Parallel()
	for _, side := range sides {
		t.Run(sideNames[side], func(t *testing.T) {
			t.Parallel()
			network, sleeper, peer := startSleeperWithUpdates(t)
			parties := [...]*simnet.Phone{peer, peer}
			parties[side] = sleeper
			call := network.Connect(parties[phone.SideCaller], parties[phone.SideCallee])
			suspendInCutWithRotation(t, network, sleeper, func() error { return call.Hangup(side) })
			require.True(t, runWithShortWakes(t, network, sleeper, call), "the peer stays connected")
			require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[1-side])
		})
	}
}

func TestSavedCancelOfASleepingPhoneEndsAnAnsweredCallAfterARotation(t *testing.T) {
	t.Parallel()
	network, sleeper, peer := startSleeperWithUpdates(t)
	responses := network.Drop(simnet.IsResponseTo(sleeper))
	call := sleeper.Call(peer)
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	suspendInCutWithRotation(t, network, sleeper, func() error {
		defer responses.Remove()
		network.Run(time.Second) // The ANSWER that has crossed the border is lost too.
		return call.Cancel()
	})
	require.True(t, runWithShortWakes(t, network, sleeper, call), "the callee stays in the call")
}
