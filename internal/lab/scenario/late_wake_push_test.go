package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestPhoneThatDoesNotWakeGetsOnePush(t *testing.T) {
	knownissue.ExpectFailure(t, `actual  : 2`, func(t *testing.T) {
		network, alice, bob := startPair(t)
		suspendPhone(t, network, bob)
		bob.IgnoresPush = true
		alice.Call(bob)
		network.Run(timing.InviteHoldTime)
		require.Equal(t, 1, bob.PushCount)
	})
}
