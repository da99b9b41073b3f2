package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestLongestInviteRingsBetweenTwoSlowLinks(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call does not ring", func(t *testing.T) {
		for seed := range uint64(30) { // About 4 in 10 fail.
			network, alice, bob := startSeededPair(t, seed)
			alice.ExtraDelay, bob.ExtraDelay = 1500*time.Millisecond, 1500*time.Millisecond
			alice.Roam(1)
			bob.Roam(2)
			network.Run(time.Minute)
			call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 16000})
			require.True(t, network.RunUntil(call.HasRung, timing.MaxAttempt), "the call does not ring")
		}
	})
}
