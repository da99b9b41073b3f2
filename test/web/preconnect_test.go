package web

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// waitForOpenPortals returns the hosts of the open connections to portals, once there are exactly count.
func (l *slowLink) waitForOpenPortals(t *testing.T, count int) (hosts []string) {
	t.Helper()
	require.Eventually(t, func() bool {
		hosts = nil
		for _, host := range l.openPortalHosts.Range {
			hosts = append(hosts, host.(string))
		}
		return len(hosts) == count
	}, localphonetest.Timeout, pollInterval, "expected %d connections", count)
	return hosts
}

// A portal that is in every pair could link the starts. That happens by chance in 1 of 7 million runs.
func TestLaterStartOpensTwoRandomPortalsOfItsRegion(t *testing.T) {
	t.Parallel()
	const startCount = 16
	topologyPath := filepath.Join(t.TempDir(), "topology.toml")
	spec := strings.NewReplacer("regions = 40", "regions = 2", "portals_per_region = 4", "portals_per_region = 6").Replace(fortyRegions)
	require.NoError(t, os.WriteFile(topologyPath, []byte(spec), 0o600))
	n := startNetwork(t, networkOptions{topology: topologyPath})
	directory, _, err := n.ReadDirectory()
	require.NoError(t, err)
	regionNames := map[string]string{}
	for _, region := range directory.Regions {
		for _, portal := range region.Portals {
			regionNames[n.parseHost(portal.WebSocketURL)] = region.Name
		}
	}
	link := n.startCensor()
	device := n.startHandset(link.getBrowserOptions()...)
	p := n.join(device.browser, "Bob")
	p.hide()

	// Without its module the page opens no further connection, however slow the machine is.
	device.startScripts = []string{"WebAssembly.compileStreaming = () => new Promise(() => {})"}
	hostCounts, usedRegions := map[string]int{}, map[string]bool{}
	for range startCount {
		p.close()
		link.waitForOpenPortals(t, 0)
		p = device.openPage(device.site)
		hosts := link.waitForOpenPortals(t, 2)
		require.NotEqual(t, hosts[0], hosts[1])
		for _, host := range hosts {
			hostCounts[host]++
			usedRegions[regionNames[host]] = true
		}
	}
	require.Len(t, usedRegions, 1)
	for host, count := range hostCounts {
		require.Less(t, count, startCount, host)
	}
}
