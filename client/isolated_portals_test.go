package client_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestPhoneLeavesTwoPortalsThatHaveLostTheirRelays(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(path, []byte("[generate]\nlighthouse_groups = 1\nspine_groups = 1\nspines_per_group = 2\n"+
		"regions = 1\nrelays_per_region = 2\nportals_per_region = 3\n"), 0o600))
	network := clustertest.Start(t, cluster.Options{Topology: path, Partitionable: true})
	portals, link := network.ListRouters(topology.Portal), new(accessNetwork)
	var destinations sync.Map
	network.Kill(portals[2])
	link.setFilter(func(packet []byte, destination netip.AddrPort) (time.Duration, bool) {
		if _, isProbe := passProbes(packet, destination); !isProbe {
			destinations.Store(destination, true)
		}
		return 0, true
	})
	options := link.getOptions()
	options.DialContext = refuseTCP
	bob := localphonetest.LogIn(t, network, "Bob", options)
	require.Eventually(t, func() bool {
		_, usesFirst := destinations.Load(portals[0].Address)
		_, usesSecond := destinations.Load(portals[1].Address)
		return usesFirst && usesSecond
	}, localphonetest.Timeout, 10*time.Millisecond, "the phone has not attached to both running portals")
	require.NoError(t, network.Restart(portals[2]))
	require.NoError(t, network.WaitUntilReady(localphonetest.NewContext(t)))

	_, err := network.Partition(workload.Cut{}, portals[:2]...)
	require.NoError(t, err)
	waitForStatus(t, bob.Phone, func(status client.Status) bool { return status.State != client.StateOnline })
	require.NoError(t, bob.WaitOnline(localphonetest.NewContext(t)))
	completeCall(t, localphonetest.LogIn(t, network, "Alice", client.Options{}), bob, 10)
}
