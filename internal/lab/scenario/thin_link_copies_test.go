package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestAwakeCalleeOnAThinLinkRingsPromptly(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call is late", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, time.Second, 0)
		bob.BitRate = 10_000
		network.Run(time.Minute)
		require.True(t, network.RunUntil(alice.Call(bob).HasRung, 10*time.Second), "the call is late")
	})
}

func TestFirstWakeOnAThinLinkRingsPromptly(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call is late", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, 300*time.Millisecond, 0)
		suspendPhone(t, network, bob)
		bob.BitRate = 20_000
		network.Run(traceLifetime)
		require.True(t, network.RunUntil(alice.Call(bob).HasRung, 5*time.Second), "the call is late")
	})
}
