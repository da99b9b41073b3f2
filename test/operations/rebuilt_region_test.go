package operations

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestRegionThatWasRebuiltDuringACutAcceptsAnUpdate(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the router is new and has not yet received an update", func(t *testing.T) {
		t.Helper()
		shape := twoRegions
		shape.SpineGroups, shape.LighthouseGroups, shape.RegionalSpineGroups, shape.RegionalLighthouseGroups = 2, 2, 1, 1
		n := startNetwork(t, shape, topologyfile.DefaultHandleEpoch)
		region := n.ListRouters(topology.Portal)[0].GroupName
		seized := slices.DeleteFunc(slices.Clone(n.Routers), func(router *cluster.Router) bool {
			spec := n.findSpec(router.Name)
			return spec.Home != region && spec.Group != region
		})
		n.Kill(n.Routers...) // For the rebuilt region, a stopped network is equivalent to a cut.
		for _, router := range seized {
			n.runAuthority("revoke-router", router.Name)
			require.NoError(t, os.RemoveAll(router.Directory))
			n.prepareMachine(n.findSpec(router.Name))
		}
		n.publishUpdate()
		for _, router := range seized {
			n.startRouter(n.findSpec(router.Name))
		}
		n.publishUpdate()
		_, err := runMist(t, "router", "submit", "--admin", n.findSpec(seized[0].Name).AdminAddress, n.getUpdatePath())
		require.NoError(t, err)
	})
}
