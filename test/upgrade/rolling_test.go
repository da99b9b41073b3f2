package upgrade

import (
	"cmp"
	"fmt"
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
	d.restartServer(index, binary, func() { prepare(d.getPath("routers", name, "data")) })
}

func (d *deployment) restartServer(index int, binary string, prepare func()) {
	d.t.Helper()
	require.Zero(d.t, d.processes[index].Stop())
	prepare()
	d.processes[index] = localphonetest.StartProcess(d.t, binary, d.servers[index]...)
	d.waitForStatus(fmt.Sprintf("Topology version: %d.", cmp.Or(d.publishedVersion, 2)))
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

// The phones keep the old release until the network has the new one, and then upgrade one at a time.
func TestUpgradeFrom569f4cb(t *testing.T) {
	t.Parallel()
	oldBinary, sourceDirectory := buildRelease(t, "569f4cb")
	d, newBinary := newDeployment(t, oldBinary), clustertest.BuildBinary(t)
	m, code, subscription := d.createServices()
	alice, bob := d.logIn("alice"), d.logIn("bob")
	requireCalls := func() {
		completeCall(alice, "bob", func() *localphonetest.Process { return bob })
		d.wakeCarol(alice, subscription)
	}

	// The members of a group are adjacent in d.servers, so the first pass leaves every group mixed.
	for pass := range 2 {
		for index := pass; index < len(d.servers); index += 2 {
			d.restartServer(index, newBinary, func() {})
		}
		requireCalls()
	}
	d.binary = newBinary
	d.publishUpdate(3)
	requireCalls()
	alice.Stop()
	alice = d.logIn("alice")
	requireCalls()
	alice.Stop()
	bob.Stop()

	d.logIn("dave", "--bootstrap", d.getPath("bootstrap.pem"), "--invitation", code)
	d.requireMembersKept(m)
	d.requireExampleCalls(d.buildExample(sourceDirectory), m)
}
