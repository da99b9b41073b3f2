package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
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
