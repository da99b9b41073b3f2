package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

func TestGateFollowsTheBestMemberInUse(t *testing.T) {
	ready := node.Status{Ready: true}
	gate := Gate{getDelay: GetExchangeDelay, members: []topology.RouterID{1, 2, 3, 4, 5, 6}, network: &nodetest.Network{Peers: map[topology.RouterID]node.Peer{
		1: {Status: ready, Healthy: true, Stalling: true},
		2: {Status: ready, Healthy: true, QueueDelay: time.Second},
		3: {Status: ready, Healthy: true, QueueDelay: 2 * time.Millisecond, SendDelay: time.Millisecond},
		4: {Status: ready},
		5: {Status: ready, Healthy: true, LossRate: 0.2},
		6: {Status: ready, Healthy: true, IsTooNarrow: true},
	}}}
	require.Equal(t, 3*time.Millisecond, gate.GetDelay())
}

func TestIdleFollowersDoNotHideTheDelayOfTheirLeader(t *testing.T) {
	gate := &Gate{getDelay: GetExchangeDelay, members: []topology.RouterID{1, 2}, network: &nodetest.Network{Peers: map[topology.RouterID]node.Peer{
		1: {Status: node.Status{Ready: true}, Healthy: true},
		2: {Status: node.Status{Ready: true, Leader: true}, Healthy: true, QueueDelay: time.Second},
	}}}
	require.Equal(t, time.Second, Gates{1: gate}.GetMinDelay())
}
