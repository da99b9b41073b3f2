package upgrade

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// requireReportOfMissedCall calls Bob while he is off, and restarts the network before he returns.
func (d *deployment) requireReportOfMissedCall(expectedVersion int) {
	alice := d.logIn("alice")
	alice.WriteLine(`{"command":"call","peer":"bob"}`)
	alice.WaitForLine(`"event":"calling"`)
	d.waitForMetric("lighthouse-0", "registry_inbox_records 1")
	alice.WriteLine(`{"command":"hangup"}`)
	alice.WaitForLine(`"event":"ended"`)
	alice.Stop()
	d.stopServers()
	d.startServers()
	d.waitForVersion(expectedVersion)
	bob := d.startPhone("bob")
	bob.WaitForLine(`"event":"missed".*"state":"missed".*"contact":"Alice"`)
	bob.Stop()
}

func TestUpgradeFromProtocol3(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"569f4cb", "42c8ca2a"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			binary, sourceDirectory := buildRelease(t, release)
			d, newBinary := newDeployment(t, binary), clustertest.BuildBinary(t)
			m, code, subscription := d.createServices()
			oldAlice := d.logIn("alice")

			d.upgradeServers(newBinary, 2)
			oldAlice.WaitForLine(`"reason":"upgrade_required"`)
			oldAlice.Stop()
			d.publishUpdate(3)

			// The first wake uses the token and the record of the release, and the second their successors.
			alice := d.logIn("alice")
			for range 2 {
				d.wakeCarol(alice, subscription)
			}
			alice.Stop()
			d.requireReportOfMissedCall(3)
			d.logIn("dave", "--bootstrap", d.getPath("bootstrap.pem"), "--invitation", code)
			d.requireMembersKept(m)
			d.requireExampleCalls(d.buildExample(sourceDirectory), m)
		})
	}
}

// Routers of the two protocols refuse each other, so no call is possible until the last has restarted.
func TestUpgradeOfOneRouterAtATimeLosesNothing(t *testing.T) {
	t.Parallel()
	oldBinary, _ := buildRelease(t, "42c8ca2a")
	d, newBinary := newDeployment(t, oldBinary), clustertest.BuildBinary(t)
	m := d.createMembers()
	for index, arguments := range d.servers {
		require.Zero(t, d.processes[index].Stop())
		d.processes[index] = localphonetest.StartProcess(t, newBinary, arguments...)
		d.waitForMetric(getRouterName(arguments), "mist_")
	}
	d.binary = newBinary
	d.waitForVersion(2)
	d.requireMembersKept(m)

	// The release refuses converted data, and leaves it intact.
	d.stopServers()
	output, err := exec.CommandContext(t.Context(), oldBinary, "router", "--config", d.getPath("routers", "lighthouse-0", "router.toml")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "install a newer mist")
	d.startServers()
	d.waitForVersion(2)
	d.requireMembersKept(m)
}

func TestKillsDuringTheConversionLoseNothing(t *testing.T) {
	t.Parallel()
	oldBinary, _ := buildRelease(t, "42c8ca2a")
	d, newBinary := newDeployment(t, oldBinary), clustertest.BuildBinary(t)
	m, _, subscription := d.createServices()
	d.stopServers()
	d.binary = newBinary
	for delay := 5 * time.Millisecond; delay < time.Second; delay = delay * 3 / 2 {
		d.startServers()
		for _, profile := range []string{"alice", "bob", "bob-displaced"} {
			d.processes = append(d.processes, d.startPhone(profile))
		}
		time.Sleep(delay) // It selects the step at which the processes are killed.
		for _, process := range d.processes {
			process.Kill()
		}
		d.processes = nil
	}
	d.startServers()
	d.waitForVersion(2)
	d.requireMembersKept(m)
	d.wakeCarol(d.logIn("alice"), subscription)
}
