package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// dialDuringOutage starts an attempt with timeout to a suspended phone, 6 s into an outage of the caller's access link.
// It returns at the end of that outage, 16.64 s later.
func dialDuringOutage(t *testing.T, seed uint64, timeout time.Duration) (*simnet.Network, *simnet.Call) {
	t.Helper()
	network, alice, bob := startSeededPair(t, seed)
	suspendPhone(t, network, bob)
	network.Run(7 * time.Second)
	outage := network.Isolate(alice)
	network.Run(6 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timeout})
	network.Run(16640 * time.Millisecond)
	require.False(t, alice.IsCallable(), "the caller has not noticed its outage")
	outage.Heal()
	return network, call
}

func TestAttemptIsShownIfItsCallerRecoversFourSecondsBeforeTheTimeout(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(8) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, call := dialDuringOutage(t, seed, 21*time.Second)
			network.Run(2 * time.Minute)
			require.Equal(t, 1, len(getRingNames(call))+len(call.Misses), "the attempt neither rang nor was shown as missed")
		})
	}
}

func TestAttemptRingsAsSoonAsItsCallerRecovers(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(8) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, call := dialDuringOutage(t, seed, 30*time.Second)
			require.True(t, network.RunUntil(call.Caller.IsCallable, 11*time.Second))
			require.True(t, network.RunUntil(call.HasRingback, time.Second))
		})
	}
}

func TestRejectionDuringTheCallersOutageKeepsItsReasonAfterASuspension(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := advanceTo(t, network, alice, bob, stageRinging)
	network.Schedule(10*time.Second, network.Isolate(alice).Heal)
	require.NoError(t, call.Reject())
	network.WaitUntil(bob.IsIdle)
	suspendPhone(t, network, bob)
	network.WaitUntil(call.HasEnded)
	requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonDeclined)
}
