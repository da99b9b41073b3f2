package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestRetransmissionWithinAHomeProbesNoUplink(t *testing.T) {
	regionalSpine, globalSpine := &peer{router: &topology.Router{Level: topology.Spine, Home: 1}}, &peer{router: &topology.Router{Level: topology.Spine}}
	set := peerSet{peers: []*peer{regionalSpine, globalSpine}, isInHomeRegion: true}
	regionalSpine.connected, globalSpine.connected = true, true
	const now = 1 << 40
	set.searchForFailures(now, regionalSpine)
	require.True(t, regionalSpine.probePending)
	require.False(t, globalSpine.probePending)
	set.searchForFailures(now, globalSpine)
	require.True(t, globalSpine.probePending, "a domestic retransmission must not use up the uplink's search")
}
