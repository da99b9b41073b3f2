package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The first request of a new identity commits without a reply, so the next request replaces the phone's own binding.
func TestInterruptedFirstLoginShowsAMissedCall(t *testing.T) {
	network, alice, _ := startPair(t)
	carol := network.AddPhone("carol")
	replies := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), simnet.OfClass(node.ClassInCall))
	carol.Login()
	network.Run(500 * time.Millisecond)
	require.NotEmpty(t, replies.Messages)
	call := startCall(t, alice, carol, simnet.CallOptions{Timeout: 10 * time.Second})
	network.Run(100 * time.Millisecond)
	carol.Roam(2)
	replies.Remove()
	network.Run(timing.FencedMissedCallDelay)
	requireMissedOnce(t, network, call)
}
