package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestSupersededPhoneWithStoppedClockDoesNotRing(t *testing.T) {
	knownissue.ExpectFailure(t, "the superseded device rang", func(t *testing.T) {
		network, alice, bob := startPair(t)
		network.Run(20 * time.Second)
		bob.StopClock()
		call := alice.Call(bob)
		network.Run(time.Second)
		network.Register(bob.AddDevice())
		network.Run(5 * time.Second)
		bob.Resume()
		network.Run(time.Second)
		require.False(t, slices.Contains(call.Rings, bob), "the superseded device rang")
	})
}
