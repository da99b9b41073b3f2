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
	for _, roundTrip := range []time.Duration{0, 1200 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		for _, size := range []int{48, 5800} {
			for lostCount := range 3 {
				t.Run(fmt.Sprintf("round trip %s, %d bytes, %d invites lost", roundTrip, size, lostCount), func(t *testing.T) {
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

func TestAgeQueryOutlastsLostMessages(t *testing.T) {
	for name, isLost := range map[string]simnet.Filter{"query": isInCall, "report": isInvite} {
		t.Run(name, func(t *testing.T) {
			network, alice, bob := startSlowCaller(t, 2*time.Second)
			bob.Reboot()
			network.WaitUntil(bob.IsRegistered)
			call := alice.Call(bob)
			network.WaitUntil(network.Copy(simnet.To(bob), isInvite).HasMatched)
			lost := network.Drop(isPastPortal, isLost).Limit(2)
			require.True(t, network.RunUntil(call.HasRingback, simnet.DefaultCallTimeout))
			require.Len(t, lost.Messages, 2)
		})
	}
}

func TestAttemptThatEndsDuringAnAgeQueryIsMissed(t *testing.T) {
	for name, endAttempt := range map[string]func(*simnet.Call){
		"cancelled":        func(call *simnet.Call) { _ = call.Cancel() },
		"caller is killed": func(call *simnet.Call) { call.Caller.PowerOff() },
	} {
		t.Run(name, func(t *testing.T) {
			network, alice, bob := startSlowCaller(t, 2*time.Second)
			bob.Reboot()
			network.WaitUntil(bob.IsRegistered)
			call := alice.Call(bob)
			network.WaitUntil(network.Copy(simnet.SentBy(bob), isPastPortal, isInCall).HasMatched)
			endAttempt(call)
			network.Run(2 * simnet.DefaultCallTimeout)
			require.Empty(t, call.Rings)
			require.Equal(t, 1, bob.CountEvents(phone.EventCallReport))
		})
	}
}

// The delayed retransmission states an age for which the new device sends a query.
func TestAgeReportDoesNotRingAnAttemptThatRangElsewhere(t *testing.T) {
	network, alice, bob := startPair(t)
	network.Drop(simnet.SentBy(bob), isPastPortal, isInCall)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	laterInvites := network.Drop(simnet.SentBy(alice), isPastPortal, isInvite)
	newDevice := bob.AddDevice()
	newDevice.Login()
	network.Run(5 * time.Second)
	laterInvites.Remove()
	delayed := network.Delay(1500*time.Millisecond, simnet.To(newDevice), isInvite)
	queries := network.Copy(simnet.SentBy(newDevice), isPastPortal, isInCall)
	network.WaitUntil(newDevice.IsRegistered, call.HasOutcome)
	require.True(t, delayed.HasMatched() && queries.HasMatched())
	require.Equal(t, []string{bob.Name}, getRingNames(call))
	require.Zero(t, newDevice.CountEvents(phone.EventCallReport))
}
