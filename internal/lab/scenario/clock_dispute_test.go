package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
)

func TestLeaderWithADisputedClockTransfersLeadership(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	for range 3 {
		leader := network.GetLeader(bob.Identity.Group)
		leader.ClockDispute = node.ClockContradicted
		network.Run(2 * time.Second)
		successor := network.GetLeader(bob.Identity.Group)
		require.True(t, successor != nil && successor != leader, "no other member leads")
		leader.ClockDispute = node.ClockUndisputed
	}
}
