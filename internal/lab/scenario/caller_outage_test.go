package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// dialDuringOutage starts an attempt with timeout to a suspended phone, 6 s into an outage of the caller's access link.
// It returns 17 s later, just after the transmission at about 15 s was lost, when the caller is callable again.
func dialDuringOutage(t *testing.T, timeout time.Duration) (*simnet.Network, *simnet.Call) {
	t.Helper()
	network, alice, bob := startSeededPair(t, 1)
	suspendPhone(t, network, bob)
	network.Run(7 * time.Second)
	network.Schedule(22640*time.Millisecond, network.Isolate(alice).Heal)
	network.Run(6 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timeout})
	network.Run(16 * time.Second)
	require.False(t, alice.IsCallable(), "the caller has not noticed its outage")
	network.Run(time.Second)
	require.True(t, alice.IsCallable(), "the caller has not recovered from its outage")
	return network, call
}

func TestAttemptIsShownIfItsCallerRecoversFourSecondsBeforeTheTimeout(t *testing.T) {
	knownissue.ExpectFailure(t, "neither rang nor was shown as missed", func(t *testing.T) {
		network, call := dialDuringOutage(t, 21*time.Second)
		network.Run(2 * time.Minute)
		require.Equal(t, 1, len(getRingNames(call))+len(call.Misses), "the attempt neither rang nor was shown as missed")
	})
}

func TestAttemptRingsAtTheNextTransmissionAfterItsCallerRecovers(t *testing.T) {
	network, call := dialDuringOutage(t, 30*time.Second)
	require.True(t, network.RunUntil(call.HasRingback, 11*time.Second))
}

func TestRejectionDuringTheCallersOutageKeepsItsReasonAfterASuspension(t *testing.T) {
	knownissue.ExpectFailure(t, "timed_out/gone", func(t *testing.T) {
		network, alice, bob := startPair(t)
		call := advanceTo(t, network, alice, bob, stageRinging)
		network.Schedule(10*time.Second, network.Isolate(alice).Heal)
		require.NoError(t, call.Reject())
		network.WaitUntil(bob.IsIdle)
		suspendPhone(t, network, bob)
		network.WaitUntil(call.HasEnded)
		requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonDeclined)
	})
}
