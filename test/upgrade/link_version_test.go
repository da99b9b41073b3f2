package upgrade

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// A lighthouse of that release would crash on the handle of a hidden call, and stall on the tombstones of a move.
func TestRoutersOfLinkVersion4AreRefusedAndTheirPhonesStillCall(t *testing.T) {
	t.Parallel()
	oldBinary, sourceDirectory := buildRelease(t, format5Release)
	d, newBinary := newDeployment(t, oldBinary), clustertest.BuildBinary(t)
	m, _, subscription := d.createServices()
	index := slices.IndexFunc(d.servers, func(arguments []string) bool {
		return arguments[0] == "router" && getRouterName(arguments) == "lighthouse-0"
	})
	require.Zero(t, d.processes[index].Stop())
	d.processes[index] = localphonetest.StartProcess(t, newBinary, d.servers[index]...)
	d.processes[index].WaitForLine("older link protocol")

	d.stopServers()
	d.binary = newBinary
	d.startServers()
	d.waitForVersion(2)
	d.requireExampleCalls(d.buildExample(sourceDirectory), m)
	d.binary = oldBinary
	alice := d.logIn("alice")
	d.wakeCarol(alice, subscription)
	alice.Stop()
	d.requireMembersKept(m)
}
