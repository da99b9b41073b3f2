package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

// replaceLighthouses moves every slot to two new groups, and removes the old ones.
func (n *network) replaceLighthouses(moveVersion uint64) {
	old := n.ListRouters(topology.Lighthouse)
	for _, router := range old {
		n.findSpec(router.Name).Retiring = true
	}
	var added []topologyfile.RouterSpec
	for index := range 2 * topology.LighthouseGroupSize {
		router := topologyfile.RouterSpec{Name: fmt.Sprint("new-lighthouse-", index), Level: topology.Lighthouse, Group: fmt.Sprint("new-", index%2)}
		n.prepareMachine(&router)
		added = append(added, router)
	}
	n.spec.Routers = append(n.spec.Routers, added...)
	n.publishUpdate()
	for _, router := range added {
		n.startRouter(&router)
	}
	n.submitUpdate(n.ListRouters(topology.Portal)[0])
	require.Eventually(n.t, func() bool { return strings.Contains(n.getStatusOutput(), "Slots are moving") }, timeout, pollInterval)
	require.Eventually(n.t, func() bool {
		return strings.Contains(n.getStatusOutput(), fmt.Sprintf("Set finished_move = %d ", moveVersion))
	}, 3*time.Minute, time.Second)

	n.spec.Routers = slices.DeleteFunc(n.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Retiring })
	require.NoError(n.t, tomlfile.Write(n.GetTopologyPath(), n.spec))
	_, err := runMist(n.t, "authority", "--dir", n.GetAuthorityPath(), "publish", n.GetTopologyPath(), "--output", n.Path)
	require.ErrorContains(n.t, err, "may still have bindings")
	n.spec.FinishedMove = moveVersion
	n.publishUpdate()
	n.submitUpdate(n.ListRouters(topology.Portal)[0])
	n.Kill(old...)
}

func TestEveryLighthouseGroupIsReplacedDuringCalls(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	startNetwork(t, twoRegions, 30*time.Second).runWithCalls(func(n *network) { n.replaceLighthouses(2) })
}
