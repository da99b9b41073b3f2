package upgrade

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// format5Release has lighthouse data of format 5, and the first format of a spine's snapshot.
const format5Release = "8bd45e4d"

// killServersDuringTheirStart kills all servers at many steps of a conversion of their data.
func (d *deployment) killServersDuringTheirStart() {
	for delay := 5 * time.Millisecond; delay < 2*time.Second; delay = delay * 3 / 2 {
		d.startServers()
		time.Sleep(delay) // It selects the step at which the processes are killed.
		for _, process := range d.processes {
			process.Kill()
		}
		d.processes = nil
	}
}

func TestLighthouseDataOfFormat5SurvivesKillsDuringItsConversion(t *testing.T) {
	t.Parallel()
	oldBinary, _ := buildRelease(t, format5Release)
	d := newDeployment(t, oldBinary)
	m, _, subscription := d.createServices()
	alice := d.logIn("alice")
	alice.WriteLine(`{"command":"call","peer":"bob"}`)
	d.waitForMetric("lighthouse-0", "registry_inbox_records 1")
	alice.WriteLine(`{"command":"hangup"}`)
	alice.WaitForLine(`"event":"ended"`)
	alice.Stop()
	d.stopServers()

	d.binary = clustertest.BuildBinary(t)
	d.killServersDuringTheirStart()
	d.startServers()
	d.waitForVersion(2)
	bob := d.startPhone("bob")
	bob.WaitForLine(`"event":"missed".*"state":"missed".*"contact":"Alice"`)
	bob.Stop()
	d.requireMembersKept(m)
	d.wakeCarol(d.logIn("alice"), subscription)
}

func TestTombstonesOfTheFirstSpineFormatSurviveKillsDuringTheUpgrade(t *testing.T) {
	t.Parallel()
	oldBinary, _ := buildRelease(t, format5Release)
	d := newDeployment(t, oldBinary)
	d.createMembers()
	takeoverTime := time.Now()
	require.Eventually(t, func() bool {
		info, err := os.Stat(d.getPath("routers", "spine-0", "data", "spine.snapshot"))
		return err == nil && info.ModTime().After(takeoverTime)
	}, localphonetest.Timeout, 100*time.Millisecond, "the spine has not saved the tombstone")
	d.stopServers()

	// Only the spines keep their data.
	eraseLighthouses := func() {
		for index := range 3 {
			require.NoError(t, os.RemoveAll(d.getPath("routers", fmt.Sprint("lighthouse-", index), "data")))
		}
	}
	d.binary = clustertest.BuildBinary(t)
	eraseLighthouses()
	d.killServersDuringTheirStart()
	eraseLighthouses()
	d.startServers()
	d.waitForMetric("lighthouse-0", `tombstones_received"}`)
	d.startPhone("bob-displaced").WaitForLine(`"reason":"superseded"`)
}
