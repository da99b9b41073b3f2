package console_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// The delay of a wake is random, and may end before its phone has got the command. Only one of the phones must therefore respond.
func TestCommandsDoNotWaitForAWakeThatARepairDelays(t *testing.T) {
	t.Parallel()
	const phoneCount = 6
	service, path := pushtest.Start(t), filepath.Join(t.TempDir(), cluster.TopologyFile)
	require.NoError(t, tomlfile.Write(path, map[string]topologyfile.Shape{"generate": {
		LighthouseGroups: 2, SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 2, RegionalSpineGroups: 1, RegionalLighthouseGroups: 1,
	}}))
	network := clustertest.Start(t, cluster.Options{Topology: path, Partitionable: true, PushServices: []string{service.URL}})
	directory, _, err := network.ReadDirectory()
	require.NoError(t, err)
	region := directory.Regions[0]
	var phones []phoneProcess
	for range phoneCount {
		p := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice"), "--region", region.Name)
		p.send("vapid-key", nil)
		issued := service.Subscribe(fmt.Sprint(p.expect("vapid_key", nil)["key"]))
		p.run("suspend", object{"endpoint": issued.Endpoint, "p256dh": issued.PublicKey, "auth": issued.AuthSecret})
		phones = append(phones, p)
	}

	healLinks, err := network.IsolateRegion(region.ID)
	require.NoError(t, err)
	for _, p := range phones {
		p.send("resume", nil)
	}
	for _, p := range phones {
		p.WaitForLine(`"cut":"own_home"`)
	}
	time.Sleep(10 * time.Second) // A wake's delay is at most its wait.
	// No wake may complete, because its phone would then read commands anyway.
	lighthouses := network.ListRouters(topology.Lighthouse)
	network.Pause(lighthouses...)
	healLinks()
	for _, p := range phones {
		p.WaitForLine(`"event":"status",("(state|region|transport)":"[^"]*",?)+\}`)
		p.send("address", nil)
	}
	hasResponded := func(p phoneProcess) bool { return strings.Contains(p.GetOutput(), `"event":"ok","command":"address"`) }
	require.Eventually(t, func() bool { return slices.ContainsFunc(phones, hasResponded) }, localphonetest.Timeout, 50*time.Millisecond)
	network.Resume(lighthouses...)
	for _, p := range phones {
		p.run("resume", nil)
	}
}
