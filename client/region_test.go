package client_test

import (
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// startRegions returns a cluster with two portals in each region, and the region of each portal's address.
func startRegions(t *testing.T, regionCount int) (*cluster.Cluster, map[netip.AddrPort]string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "[generate]\nlighthouse_groups = 1\nspine_groups = 1\nspines_per_group = 2\n"+
		"regions = %d\nrelays_per_region = 2\nportals_per_region = 2\n", regionCount), 0o600))
	network, regionNames := clustertest.Start(t, cluster.Options{Topology: path}), make(map[netip.AddrPort]string)
	for _, portal := range network.ListRouters(topology.Portal) {
		regionNames[portal.Address] = portal.GroupName
	}
	return network, regionNames
}

func getStatus(phone localphonetest.Member) client.Status {
	status, _ := phone.GetStatus()
	return status
}

func TestNewAddressTreatsAllRegionsAlike(t *testing.T) {
	t.Parallel()
	network, regionNames := startRegions(t, 3)
	link := new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	bob := localphonetest.LogIn(t, network, "Bob", options)
	var mutex sync.Mutex
	probedRegions, otherPacketCount := make(map[string]bool), 0
	link.setFilter(func(source []byte, destination netip.AddrPort) (time.Duration, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if packet := new(access.Packet); packet.Parse(source) && packet.Kind == access.PacketProbe {
			probedRegions[regionNames[destination]] = true
		} else if link.socketCount.Load() > 2 {
			otherPacketCount++
		}
		return 0, false
	})
	bob.ReportNetworkChange()
	require.Zero(t, bob.GetPreferredRegion())
	require.Eventually(t, func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(probedRegions) == 3
	}, localphonetest.Timeout, time.Millisecond)
	require.NoError(t, bob.Close())
	require.Zero(t, otherPacketCount)
	state, err := os.ReadFile(filepath.Join(bob.GetDirectory(), "state.json"))
	require.NoError(t, err)
	require.NotContains(t, string(state), "region")
}

func TestSetRegionMovesThePhoneAndKeepsItsCall(t *testing.T) {
	t.Parallel()
	network, regionNames := startRegions(t, 2)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	outgoing, incoming := connectCall(t, alice, bob, 10)
	other := slices.DeleteFunc(slices.Collect(maps.Values(regionNames)), func(name string) bool { return name == getStatus(bob).Region })[0]
	require.NoError(t, bob.SetRegion(other))
	require.NoError(t, bob.WaitOnline(localphonetest.NewContext(t)))
	require.Equal(t, other, getStatus(bob).Region)
	hangUp(t, outgoing, incoming)
}

func TestSetRegionWhileSuspendedDiscardsTheSavedRoute(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(localphonetest.NewContext(t), subscription))
	readState := func() string {
		state, err := os.ReadFile(filepath.Join(f.callee.GetDirectory(), "state.json"))
		require.NoError(t, err)
		return string(state)
	}
	require.Contains(t, readState(), `"route"`)
	require.NoError(t, f.callee.SetRegion(""))
	require.NotContains(t, readState(), `"route"`)
}
