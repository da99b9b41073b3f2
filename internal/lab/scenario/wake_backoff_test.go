package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// Overloaded routers drop the callee's wake until its backoff has reached 8 s. Pushes arrive at about 8 and 14 s.
func TestPushEndsTheBackoffOfAWakeThatWasLost(t *testing.T) {
	t.Parallel()
	const lossDuration, ringLimit = 11 * time.Second, 4 * time.Second
	for name, hop := range map[string]simnet.Filter{"handshakes": isUplink, "requests": simnet.AtHop(simnet.PortalToRelay)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			suspendPhone(t, network, bob)
			loss := network.Drop(simnet.SentBy(bob), hop)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			network.Run(lossDuration)
			loss.Remove()
			require.True(t, network.RunUntil(call.HasRung, ringLimit), "the callee has not rung")
		})
	}
}
