package sim

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/lab/sim/shard"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

const hostsWorkload = `
seed = 1
phones = 300
callee = {ring_time = "100ms", hold_time = "300ms"}
caller = {timeout = "3s"}
handset = {sleep = 0.5, linger = "500ms", push_delay = "10ms", push_jitter = "10ms"}
backbone = {regional_delay = "2ms", uplink_delays = ["8ms", "8ms", "8ms"]}
phase = [{duration = "4s", calls_per_second = 30, device_swap_per_minute = 1}]
event = [
	{at = "1s", action = "kill", level = "each", scope = "site", site = 1, recover_after = "1s"},
	{at = "2s", action = "cut", country = 1, recover_after = "500ms"},
]`

// All routers have one host, because the proxies of two would need the same loopback addresses.
func TestHostsApplyTheWorkloadAndReportThroughTheHistory(t *testing.T) {
	t.Parallel()
	// This cluster only reserves a block of addresses, of which the hosts use the unassigned end.
	block := clustertest.Start(t, cluster.Options{}).AddressBlock.Addr().As4()
	getAddress := func(index int) netip.Addr {
		return netip.AddrFrom4([4]byte{127, block[1], block[2], byte(100 + index)})
	}
	generation := cluster.GenerateOptions{Topology: "minimal", OutputDirectory: t.TempDir(), LinkAddress: getAddress(10)}
	for index, role := range []string{"", "=push_gateway", "=uplink:1"} {
		host, err := cluster.ResolveHost(t.Context(), fmt.Sprint(getAddress(index), role))
		require.NoError(t, err)
		generation.Hosts = append(generation.Hosts, host)
	}
	generation.ExposeAdmin = true // The admin listeners of other tests' networks have the same ports.
	network, err := cluster.Generate(generation)
	require.NoError(t, err)
	load, err := workload.Parse("test.toml", []byte(hostsWorkload))
	require.NoError(t, err)
	coordinator := netip.AddrPortFrom(getAddress(3), 17500).String()

	members, ctx := errgroup.WithContext(t.Context())
	for _, host := range generation.Hosts {
		start := cluster.Options{Source: network.Path, Host: host.Name, Executable: clustertest.BuildBinary(t), Backbone: load.Backbone, Partitionable: true}
		members.Go(func() error {
			share, err := cluster.Start(ctx, start)
			if err != nil {
				return err
			}
			defer share.Close()
			_, err = RunHost(ctx, Options{Workload: load, Manifest: network, Cluster: share, Progress: io.Discard}, coordinator)
			return err
		})
	}
	var paths []string
	for index := range 2 {
		file, err := os.Create(filepath.Join(t.TempDir(), "history.jsonl"))
		require.NoError(t, err)
		paths = append(paths, file.Name())
		members.Go(func() error {
			defer file.Close()
			_, err := Run(ctx, Options{Workload: load, Manifest: network, History: file, Progress: io.Discard, Shard: &shard.Config{Index: index, Count: 2, Coordinator: coordinator}})
			return err
		})
	}
	require.NoError(t, members.Wait())

	symbols := new(history.Symbols)
	promises, builder := checker.New(symbols), report.NewBuilder(symbols)
	require.NoError(t, history.ReadFiles(paths, symbols, promises, builder))
	require.Empty(t, promises.Finish().Violations)
	merged := builder.Finish()
	require.Empty(t, merged.Failures)
	require.Len(t, merged.Faults, 4)
	require.Len(t, merged.Faults[0].Routers, 2)
	require.Len(t, merged.Cuts, 1)
	phase := merged.Phases[0]
	require.Positive(t, phase.RouterCPUSeconds.Lighthouse)
	require.Positive(t, phase.PushGatewayCPUSeconds)
	require.Positive(t, phase.Handsets.Pushes)
	require.Positive(t, phase.Generator["emulator_uplink_bytes"])
	require.Positive(t, phase.Links.Access.BytesPerAttempt)

	load.Events[0].Scope = workload.ScopeMember
	_, err = Run(t.Context(), Options{Workload: load, Manifest: network, Shard: &shard.Config{Count: 1}})
	require.ErrorContains(t, err, `key "event[1].target": is "busiest", but no host knows all leaders`)
}
