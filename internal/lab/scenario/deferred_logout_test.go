package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestCloseCompletesADeferredLogout(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"silent peer", "slow link", "roam"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			network.Connect(alice, bob)
			network.Run(time.Second)
			silence := network.Drop(simnet.SentBy(alice))
			switch fault {
			case "slow link":
				silence.Remove()
				network.Conditions.AccessDelay = 100 * time.Millisecond
			case "roam":
				bob.Roam(bob.Region)
			}
			bob.IgnoresPush = true
			require.NoError(t, bob.Logout())
			bob.Close()
			require.True(t, alice.IsIdle(), "the HANGUP did not arrive")
			silence.Remove()
			network.Run(10 * time.Second)
			startCall(t, alice, bob, simnet.CallOptions{Timeout: 15 * time.Second})
			network.Run(15 * time.Second)
			require.Zero(t, bob.PushCount)
		})
	}
}
