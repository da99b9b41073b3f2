package operations

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// rebuildRegion starts a network, gives new keys to the routers of a region with a home from lowestLevel up, and publishes twice.
// It submits neither update, and returns those routers and one relay among them.
func rebuildRegion(t *testing.T, lowestLevel topology.Level) (n *network, rebuilt []*topologyfile.RouterSpec, relay *topologyfile.RouterSpec) {
	t.Helper()
	shape := twoRegions
	shape.SpineGroups, shape.LighthouseGroups, shape.RegionalSpineGroups, shape.RegionalLighthouseGroups = 2, 2, 1, 1
	n = startNetwork(t, shape, topologyfile.DefaultHandleEpoch)
	region := n.ListRouters(topology.Portal)[0].GroupName
	seized := slices.DeleteFunc(slices.Clone(n.Routers), func(router *cluster.Router) bool {
		spec := n.findSpec(router.Name)
		return spec.Home != region && spec.Group != region || spec.Level < lowestLevel
	})
	n.Kill(seized...)
	for _, router := range seized {
		n.runAuthority("revoke-router", router.Name)
		require.NoError(t, os.RemoveAll(router.Directory))
		spec := n.findSpec(router.Name)
		n.prepareMachine(spec)
		if rebuilt = append(rebuilt, spec); spec.Level == topology.Relay {
			relay = spec
		}
	}
	n.publishUpdate()
	for _, router := range rebuilt {
		n.startRouter(router)
	}
	n.publishUpdate()
	return n, rebuilt, relay
}

// stopSpines stops the spines that the cluster has started. For a rebuilt relay, that is equivalent to a cut.
func (n *network) stopSpines() { n.Kill(n.ListRouters(topology.Spine)...) }

func TestRegionThatWasRebuiltDuringACutAcceptsAnUpdate(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the router is new and has not yet received an update", func(t *testing.T) {
		t.Helper()
		n, rebuilt, relay := rebuildRegion(t, topology.Portal)
		_, err := runMist(t, "router", "submit", "--admin", relay.AdminAddress, n.getUpdatePath())
		require.ErrorContains(t, err, "to a router that ran before", "the core is reachable, and rejects the relay")

		n.stopSpines()
		mustRunMist(t, "router", "submit", "--admin", relay.AdminAddress, n.getUpdatePath())
		for _, router := range rebuilt {
			n.waitForReport(router.AdminAddress, func(t require.TestingT, report *status.Report) { require.EqualValues(t, 3, report.TopologyVersion) })
		}
	})
}

func TestRebuiltRelayRefusesAnUpdateThatCannotReachItsOlderPortals(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n, _, relay := rebuildRegion(t, topology.Relay)
	n.stopSpines()
	_, err := runMist(t, "router", "submit", "--admin", relay.AdminAddress, n.getUpdatePath())
	require.ErrorContains(t, err, "to a router that ran before")
}
