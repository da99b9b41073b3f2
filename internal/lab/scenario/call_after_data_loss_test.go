package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestFirstCallAfterTheLossOfTheCallersBindingRings(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	network.Run(time.Minute)
	wipeGroupOf(network, alice)
	bob.Roam(1)
	network.Run(30 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{})
	network.Run(10 * time.Second)
	require.True(t, call.HasRung())
}
