package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// restartRouter stops the router that has name, calls prepare, and starts the router with binary.
func (d *deployment) restartRouter(name, binary string, prepare func(dataDirectory string)) {
	d.t.Helper()
	index := slices.IndexFunc(d.servers, func(arguments []string) bool { return filepath.Base(filepath.Dir(arguments[2])) == name })
	require.Zero(d.t, d.processes[index].Stop())
	prepare(d.getPath("routers", name, "data"))
	d.processes[index] = localphonetest.StartProcess(d.t, binary, d.servers[index]...)
	d.waitForStatus("Topology version: 2.")
}

// Each composition of the group must keep Bob's takeover, and must rebuild a member of either release.
func TestRollingUpgradeOfLighthousesFrom569f4cb(t *testing.T) {
	t.Parallel()
	oldBinary, _ := buildRelease(t, "569f4cb")
	d, newBinary := newDeployment(t, oldBinary), clustertest.BuildBinary(t)
	m := d.createMembers()
	keepData := func(string) {}
	deleteData := func(dataDirectory string) {
		require.DirExists(t, dataDirectory)
		require.NoError(t, os.RemoveAll(dataDirectory))
	}

	d.restartRouter("lighthouse-0", newBinary, keepData)
	d.restartRouter("lighthouse-1", oldBinary, deleteData)
	d.requireMembersKept(m)
	d.restartRouter("lighthouse-1", newBinary, keepData)
	d.restartRouter("lighthouse-0", newBinary, deleteData)
	d.restartRouter("lighthouse-2", oldBinary, deleteData)
	d.requireMembersKept(m)
	d.restartRouter("lighthouse-2", newBinary, keepData)
	d.binary = newBinary
	d.stopServers()
	d.startServers()
	d.waitForStatus("Topology version: 2.")
	d.requireMembersKept(m)
}
