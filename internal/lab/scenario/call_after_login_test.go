package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// startSlowCaller returns a network in which alice has measured an access link with roundTrip.
func startSlowCaller(t *testing.T, roundTrip time.Duration) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network, alice, bob = startPair(t)
	alice.ExtraDelay = roundTrip / 2
	network.Run(mappingSearchDuration)
	return network, alice, bob
}

func TestAttemptThatStartsAfterTheCalleesLoginRings(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, roundTrip := range []time.Duration{0, 1200 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		for _, size := range []int{48, 5800} {
			for lostCount := range 3 {
				runCase(fmt.Sprintf("round trip %s, %d bytes, %d invites lost", roundTrip, size, lostCount), func(t *testing.T) {
					t.Parallel()
					network, alice, bob := startSlowCaller(t, roundTrip)
					bob.Reboot()
					network.WaitUntil(bob.IsRegistered)
					if lostCount > 0 {
						network.Drop(simnet.SentBy(alice), isPastPortal, isInvite).Limit(lostCount)
					}
					call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: size})
					require.True(t, network.RunUntil(call.HasRingback, simnet.DefaultCallTimeout))
					t.Logf("ringback after %s", network.GetTime()-call.StartTime)
					require.NoError(t, call.Answer())
					network.WaitUntil(call.IsConnected)
					require.Zero(t, bob.CountEvents(phone.EventCallReport))
				})
			}
		}
	}
}

func TestDelayedInviteDoesNotRingAnAttemptThatRangElsewhere(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Drop(simnet.IsResponseTo(alice))
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	newDevice := bob.AddDevice()
	delayed := network.Delay(1500*time.Millisecond, simnet.To(newDevice), isInvite)
	newDevice.Login()
	network.WaitUntil(newDevice.IsRegistered, call.HasOutcome)
	require.True(t, delayed.HasMatched())
	require.Equal(t, []string{bob.Name}, getRingNames(call))
	require.NotContains(t, getReportStates(call), "missed")
}
