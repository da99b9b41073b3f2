package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestRelayOfAnAddedRegionRefusesAnUpdateWhileItReachesNoSpine(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegionsWithHome, topologyfile.DefaultHandleEpoch)
	added := slices.Concat(n.addHomeGroup(topology.Relay, "added", ""), n.addHomeGroup(topology.Portal, "added", ""),
		n.addHomeGroup(topology.Spine, "own", "added"), n.addHomeGroup(topology.Lighthouse, "own", "added"))
	n.publishUpdate()
	n.Kill(n.Routers...) // For the added region, a stopped network is equivalent to a firewall.
	for _, router := range added {
		n.startRouter(&router)
	}
	_, err := runMist(t, "router", "submit", "--admin", added[0].AdminAddress, n.getUpdatePath())
	require.ErrorContains(t, err, "to a router that ran before")
}
