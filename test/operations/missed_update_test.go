package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestSpineThatCannotStoreAnUpdateLosesNoFrameForAnAddedRegion(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	stale := n.ListRouters(topology.Spine)[0]
	path := filepath.Join(stale.Directory, bundle.InstalledFile)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700)) // No file can replace it.
	var added []topologyfile.RouterSpec
	for _, level := range []topology.Level{topology.Relay, topology.Portal} {
		for index := range 2 {
			router := topologyfile.RouterSpec{Name: fmt.Sprint("new-", level, "-", index), Level: level, Group: "new"}
			n.prepareMachine(&router)
			added = append(added, router)
		}
	}
	n.spec.Routers = append(n.spec.Routers, added...)
	n.publishUpdate()
	n.submitUpdate(n.ListRouters(topology.Lighthouse)[0])
	for _, router := range added {
		n.startRouter(&router)
	}
	n.waitForReports(n.ListRouters(topology.Portal), timing.MaxRolloutTime, func(report *status.Report) bool { return report.DirectoryVersion == 2 })
	for _, router := range added {
		n.waitForReport(router.AdminAddress, func(t require.TestingT, report *status.Report) {
			require.True(t, report.Ready && (router.Level != topology.Portal || report.DirectoryVersion == 2))
		})
	}

	// Lighthouses draw their spines, so the calls continue until several frames have passed through the stale one.
	first, second := n.logIn("first", "", "new"), n.logIn("second", "", "new")
	for deadline := time.Now().Add(timeout); ; {
		n.requireCalls(first, second)
		report, err := status.Fetch(t.Context(), stale.AdminAddress)
		require.NoError(t, err)
		require.EqualValues(t, 1, report.TopologyVersion)
		require.Zero(t, report.Metrics[`mist_drops_total{reason="no_relay"}`], "the spine has dropped frames")
		require.True(t, time.Now().Before(deadline), "no frame has passed through the spine")
		if countDetours(t, n.ListRouters(topology.Spine)) >= 10 {
			return
		}
	}
}

func countDetours(t *testing.T, routers []*cluster.Router) (count float64) {
	for _, router := range routers {
		report, err := status.Fetch(t.Context(), router.AdminAddress)
		require.NoError(t, err)
		count += report.Metrics[`mist_events_total{event="link_detour"}`]
	}
	return count
}
