package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestHangupArrivesAfterACloseDuringAnOutageOfTheLighthouses(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the peer stays connected", func(t *testing.T) {
		t.Helper()
		network, alice, bob := startPair(t)
		call := network.Connect(alice, bob)
		network.Run(time.Second)
		members := getLighthouses(network, alice)
		applyToAll(members, (*simnet.Router).Crash)
		alice.Close()
		applyToAll(members, (*simnet.Router).Restart)
		require.True(t, network.RunUntil(call.HasEnded, 2*timing.CallProbeInterval), "the peer stays connected")
	})
}
