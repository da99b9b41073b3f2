package console_test

import (
	"fmt"
	"path/filepath"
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

func TestCommandsDoNotWaitForAWakeThatARepairDelays(t *testing.T) {
	t.Parallel()
	service, path := pushtest.Start(t), filepath.Join(t.TempDir(), cluster.TopologyFile)
	require.NoError(t, tomlfile.Write(path, map[string]topologyfile.Shape{"generate": {
		LighthouseGroups: 2, SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 2, RegionalSpineGroups: 1, RegionalLighthouseGroups: 1,
	}}))
	network := clustertest.Start(t, cluster.Options{Topology: path, Partitionable: true, PushServices: []string{service.URL}})
	directory, _, err := network.ReadDirectory()
	require.NoError(t, err)
	region := directory.Regions[0]
	alice := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice"), "--region", region.Name)
	alice.send("vapid-key", nil)
	issued := service.Subscribe(fmt.Sprint(alice.expect("vapid_key", nil)["key"]))
	alice.run("suspend", object{"endpoint": issued.Endpoint, "p256dh": issued.PublicKey, "auth": issued.AuthSecret})

	healLinks, err := network.IsolateRegion(region.ID)
	require.NoError(t, err)
	alice.send("resume", nil)
	alice.WaitForLine(`"cut":"own_home"`)
	time.Sleep(5 * time.Second) // The request backs off at its next transmission.
	// The wake must not complete, however short its random delay is.
	lighthouses := network.ListRouters(topology.Lighthouse)
	network.Pause(lighthouses...)
	healLinks()
	alice.WaitForLine(`"event":"status",("(state|region|transport)":"[^"]*",?)+\}`)
	alice.run("address", nil)
	network.Resume(lighthouses...)
	alice.run("resume", nil)
}
