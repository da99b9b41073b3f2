package operations

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// recoveryFixture is a network with one lighthouse group, each of whose disks holds two bindings.
type recoveryFixture struct {
	*network
	lighthouses    []*cluster.Router
	caller, callee localphonetest.Member
}

func startRecoveryFixture(t *testing.T) *recoveryFixture {
	t.Parallel()
	f := &recoveryFixture{network: &network{Cluster: clustertest.Start(t, cluster.Options{}), t: t}}
	f.lighthouses = f.ListRouters(topology.Lighthouse)
	f.caller, f.callee = localphonetest.LogIn(t, f.Cluster, "caller", client.Options{}), localphonetest.LogIn(t, f.Cluster, "callee", client.Options{})
	// A member may apply a binding before its own disk has it. After a restart it reports ready only once
	// its disk has caught up.
	f.Kill(f.lighthouses...)
	require.NoError(t, f.Restart(f.lighthouses...))
	f.waitForBindings(f.lighthouses...)
	return f
}

func (f *recoveryFixture) waitForBindings(lighthouses ...*cluster.Router) {
	f.t.Helper()
	for _, lighthouse := range lighthouses {
		f.waitForReport(lighthouse.AdminAddress, func(t require.TestingT, report *status.Report) {
			require.True(t, report.Ready)
			require.Equal(t, 2, int(report.Metrics["mist_registry_bindings"]))
		})
	}
}

func (f *recoveryFixture) runRecover(router *cluster.Router) (string, error) {
	return runMist(f.t, "lighthouse", "recover", "--config", router.GetConfigPath())
}

// forceRecovery waits until lighthouse names the command in its log, and follows the runbook.
func (f *recoveryFixture) forceRecovery(lighthouse *cluster.Router) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.countLogLines(lighthouse, "mist lighthouse recover") > 0 }, timeout, pollInterval)
	_, err := f.runRecover(lighthouse)
	require.ErrorContains(f.t, err, "stop the lighthouse first")
	f.Kill(lighthouse)
	output, err := f.runRecover(lighthouse)
	require.NoError(f.t, err)
	require.Contains(f.t, output, "holds 2 bindings")
	require.NoError(f.t, f.Restart(lighthouse))
}

// requireService places a call by the stored bindings, and then commits a new one.
func (f *recoveryFixture) requireService() {
	f.t.Helper()
	require.NoError(f.t, completeCall(f.t.Context(), f.caller, f.callee))
	f.callee.ReportNetworkChange()
	require.NoError(f.t, f.callee.WaitOnline(localphonetest.NewContext(f.t)))
}

func TestRecoveryAfterTwoLostDisks(t *testing.T) {
	f := startRecoveryFixture(t)
	f.Kill(f.lighthouses...)
	require.NoError(t, f.Wipe(f.lighthouses[1:]...))
	for _, router := range []*cluster.Router{f.lighthouses[1], f.ListRouters(topology.Relay)[0]} {
		_, err := f.runRecover(router)
		require.ErrorContains(t, err, "run the command on a lighthouse that has its data")
		require.NoDirExists(t, router.GetDataPath())
	}
	require.NoError(t, f.Restart(f.lighthouses...))
	f.forceRecovery(f.lighthouses[0])
	f.waitForBindings(f.lighthouses...)
	f.requireService()
}

func TestRecoveryWithoutAMember(t *testing.T) {
	f := startRecoveryFixture(t)
	present, absent := f.lighthouses[:2], f.lighthouses[2]
	f.Kill(f.lighthouses...)
	require.NoError(t, f.Restart(present...))
	f.forceRecovery(present[0])
	f.waitForBindings(present...)
	f.requireService()

	require.NoError(t, f.Restart(absent))
	require.Eventually(t, func() bool { return f.CheckProcesses() != nil }, timeout, pollInterval)
	require.ErrorContains(t, f.CheckProcesses(), "empty its data directory")
	require.NoError(t, f.Wipe(absent))
	require.NoError(t, f.Restart(absent))
	f.waitForBindings(absent)
}

func TestFailedSyncStopsOnlyItsLighthouse(t *testing.T) {
	f := startRecoveryFixture(t)
	failing := f.lighthouses[0]
	// A compaction writes and syncs a temporary file that is named by its first record. The null device
	// accepts the write and fails the fsync.
	for index := range 1000 {
		err := os.Symlink(os.DevNull, filepath.Join(failing.GetDataPath(), fmt.Sprintf("%020d.START.TEMP", index)))
		// The compaction that follows a restart may be writing this file. The next one has a higher index.
		if !errors.Is(err, fs.ErrExist) {
			require.NoError(t, err)
		}
	}
	for ctx := localphonetest.NewContext(t); f.CheckProcesses() == nil; {
		for _, member := range []localphonetest.Member{f.caller, f.callee} {
			member.ReportNetworkChange()
			require.NoError(t, member.WaitOnline(ctx))
		}
	}
	require.Regexp(t, "exit status 1(?s:.*)write registry data: .*sync .*: invalid argument", f.CheckProcesses().Error())
	f.requireService()

	require.NoError(t, f.Wipe(failing))
	require.NoError(t, f.Restart(failing))
	f.waitForBindings(failing)
}
