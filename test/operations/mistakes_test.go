package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

// retireMistakenGroup publishes a lighthouse group that never runs, and submits the update that retires it.
func (n *network) retireMistakenGroup() {
	for _, router := range n.publishNewLighthouseGroup() {
		n.findSpec(router.Name).Retiring = true
	}
	n.publishUpdate()
	n.submitUpdate(n.ListRouters(topology.Spine)[0])
}

func (n *network) removeMistakenGroup() {
	n.waitForProblems("set finished_move = 3 ")

	n.spec.Routers = slices.DeleteFunc(n.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Retiring })
	n.spec.FinishedMove = 3
	n.publishUpdate()
	n.submitUpdate(n.ListRouters(topology.Spine)[0])
	require.Eventually(n.t, func() bool {
		output := n.getStatusOutput()
		return strings.Contains(output, "Topology version: 4. Problems: 0.") && !strings.Contains(output, "Slots are moving")
	}, timeout, pollInterval)
}

func TestGroupThatWasPublishedByMistakeIsRemoved(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCluster(t, cluster.Options{})
	alice, bob := n.logIn("Alice", "", ""), n.logIn("Bob", "", "")
	n.retireMistakenGroup()
	n.removeMistakenGroup()
	n.requireCalls(alice, bob)
	n.revokeNewProfiles(1)
	require.NoError(t, n.submitRevocations())
}

// A group without a binding releases its slots without waiting for their target.
func TestMistakenGroupIsRemovedFromANetworkWithoutBindings(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCluster(t, cluster.Options{})
	n.retireMistakenGroup()
	n.waitForReports(n.ListRouters(topology.Lighthouse), timeout, func(report *status.Report) bool { return report.Move != nil && report.Move.UnclaimedSlotCount > 0 })
	n.removeMistakenGroup()
	n.requireCalls(n.logIn("Alice", "", ""), n.logIn("Bob", "", ""))
}

func TestStatusNamesASpineThatCannotSaveItsSnapshot(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCluster(t, cluster.Options{})
	spine := n.ListRouters(topology.Spine)[0]
	config, err := bundle.ReadConfig(spine.GetConfigPath())
	require.NoError(t, err)
	n.Kill(spine)
	path := filepath.Join(config.DataDirectory, "spine.snapshot")
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.MkdirAll(path, 0o700)) // No file can replace a directory.
	require.NoError(t, n.Restart(spine))
	n.waitForProblems(spine.Name + ": cannot save a snapshot")
	n.waitForReports([]*cluster.Router{spine}, timeout, func(report *status.Report) bool { return report.Metrics["mist_snapshot_failure"] == 1 })
	require.NoError(t, os.Remove(path))
	n.waitUntilHealthy()
	require.FileExists(t, path)
}
