package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestReplacedKeysAreErasedAlthoughPublicationsContinue(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, timing.MinHandleEpoch)
	spine, delay := n.ListRouters(topology.Spine)[0], timing.GetKeyRetirementDelay(timing.MinHandleEpoch)
	n.runAuthority("rotate-keys", "add", "spine/"+spine.GroupName)
	for version := uint64(2); ; version++ {
		n.publishUpdate()
		n.submitUpdate(spine)
		n.waitForReports(n.Routers, timeout, func(report *status.Report) bool { return report.TopologyVersion == version })
		time.Sleep(delay / 2) // Each publication replaces the previous rollout during its delay.
		report, err := status.Fetch(t.Context(), spine.AdminAddress)
		require.NoError(t, err)
		if report.Stage == topology.StageComplete.String() {
			return
		}
		require.Less(t, version, uint64(8), "the spine still holds the replaced keys")
	}
}
