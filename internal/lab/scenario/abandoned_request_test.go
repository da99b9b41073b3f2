package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestWakeAtAFailedPortalRegistersOnceAfterALostResponse(t *testing.T) {
	t.Parallel()
	for failedIndex := range 2 {
		t.Run(fmt.Sprint("portal ", failedIndex), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
			suspendPhone(t, network, bob)
			network.Run(traceLifetime)
			version, initiations := bob.SavedVersion, network.Copy(isInitiation, simnet.From(bob))
			call := alice.Call(bob)
			network.WaitUntil(func() bool { return len(initiations.Messages) == 2 })
			findRouter(network, initiations.Messages[failedIndex].To).CutPower()
			responses := network.Drop(isHandshakeResponse, simnet.To(bob)).Limit(1)
			require.True(t, network.RunUntil(call.HasRung, time.Second))
			require.True(t, responses.HasMatched())
			network.Run(30 * time.Second)
			require.Equal(t, version+1, bob.Version, "%s has registered again", bob.Name)
			require.True(t, bob.HasTwoBoundPortals())
		})
	}
}

func TestWakeWithLateResponsesDoesNotReturnToItsFirstPortals(t *testing.T) {
	t.Parallel()
	network, _, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
	suspendPhone(t, network, bob)
	radio := network.Hold(simnet.From(bob))
	bob.Wake()
	network.WaitUntil(func() bool { return len(radio.Messages) == 4 })
	radio.Release()
	further := network.Copy(isInitiation, simnet.From(bob))
	network.Run(traceLifetime)
	require.True(t, bob.IsRegistered())
	require.False(t, further.HasMatched())
}

func TestWakeRingsInTimeIfOnlyTheUplinkToItsFirstPortalsWorks(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint("round trip ", roundTrip), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSixPortalPair(t, roundTrip, 0)
			suspendPhone(t, network, bob)
			network.Run(traceLifetime)
			initiations := network.Copy(isInitiation, simnet.From(bob))
			call := alice.Call(bob)
			network.WaitUntil(func() bool { return len(initiations.Messages) == 2 })
			// Only the second pair of portals reaches bob.
			network.Drop(simnet.To(bob), func(message *simnet.Message) bool {
				sent := initiations.Messages
				return len(sent) < 4 || message.From != sent[2].To && message.From != sent[3].To
			})
			// Two timeouts and two round trips, and the delays between the routers.
			require.True(t, network.RunUntil(call.HasRung, 2*max(timing.WakeHandshakeTimeout, roundTrip*3/2)+2*roundTrip+200*time.Millisecond))
			require.NoError(t, call.Cancel())
			network.Run(traceLifetime)
			requireOnlyUsedAttachments(t, network, bob)
		})
	}
}
