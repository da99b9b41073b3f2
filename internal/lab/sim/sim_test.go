package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/shard"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

// shortCalls keeps the drain short.
const shortCalls = `
seed = 1
phones = 300
[callee]
ring_time = "100ms"
hold_time = "300ms"
[caller]
timeout = "2s"
`

func newOptions(t *testing.T, routers *cluster.Cluster, workloadText string) Options {
	t.Helper()
	load, err := workload.Parse("test.toml", []byte(workloadText))
	require.NoError(t, err)
	return Options{Workload: load, Manifest: routers.Manifest, Cluster: routers, Progress: io.Discard}
}

func runWithoutViolation(t *testing.T, options Options) *Result {
	t.Helper()
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	var summary strings.Builder
	result.Print(&summary)
	require.Zero(t, result.Report.Violations, summary.String())
	return result
}

// drainHook is an Options.Progress that runs between the last phase and the drain.
type drainHook func()

func (hook drainHook) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("] drain:")) {
		hook()
	}
	return len(line), nil
}

func checkFiles(t *testing.T, paths ...string) checker.Result {
	t.Helper()
	symbols := new(history.Symbols)
	promises := checker.New(symbols)
	require.NoError(t, history.ReadFiles(paths, symbols, promises))
	return promises.Finish()
}

func TestRunRecordsEveryKindOfEvent(t *testing.T) {
	t.Parallel()
	options := newOptions(t, clustertest.Start(t, cluster.Options{Topology: "small", Partitionable: true}), shortCalls+`
cancel = 0.2
redial = 0.5
redial_delay = "100ms"
description_size = 3000
[population]
country_zipf = 1
caller_zipf = 1
callee_zipf = 0.5
offline = 0.1
shared_address = 0.3
[network]
loss = 0.01
duplicate = 0.05
delay = "2ms"
jitter = "2ms"
[[phase]]
name = "quiet"
duration = "500ms"
calls_per_second = 0
[[phase]]
name = "busy"
duration = "3s"
calls_per_second = 80
roam_per_minute = 2
roam_cross_country = 0.5
device_swap_per_minute = 1
hot_country = 0.2
hot_identity = 0.1
[[event]]
at = "1s"
action = "power_cut"
phones = 30
over = "500ms"
[[event]]
at = "1s"
action = "partition"
level = "relay"
recover_after = "500ms"
[[event]]
at = "2s"
action = "restore"
level = "lighthouse"
target = "follower"
recover_after = "100ms"`)
	var recorded bytes.Buffer
	options.History = &recorded
	result := runWithoutViolation(t, options)

	for _, expected := range []string{
		`"event":"phase","name":"quiet"`, `"name":"drain"`, `"name":"roll_call"`, `"action":"partition"`, `"action":"recover"`,
		`"login"`, `"address":"mist1`, `"register_ack"`, `"roam_delay"`, `"power_off"`, `"call_start"`, `"ring"`, `"ringback"`,
		`"connected"`, `"cancelled"`, `"declined"`, `"timed_out"`, `"callee_connected"`, `"hangup"`, `"call_end"`,
	} {
		require.Positive(t, strings.Count(recorded.String(), expected), "the history lacks %s", expected)
	}
	path := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, os.WriteFile(path, recorded.Bytes(), 0o600))
	require.Equal(t, *result.Check, checkFiles(t, path))

	quiet, busy := result.Report.Phases[0], result.Report.Phases[1]
	require.Zero(t, quiet.Attempts)
	require.Greater(t, busy.Attempts+busy.Skipped, 180)
	require.Positive(t, busy.RouterCPUSeconds.Lighthouse)
	require.Contains(t, busy.Cohorts, "hot_identity")
	require.Equal(t, busy.Eligible, busy.Regions.Largest.Eligible+busy.Regions.Others.Eligible)
	require.Len(t, busy.Regions.Each, 4)
	require.Equal(t, 30, result.Report.RouterCount)
	require.Equal(t, 270, result.Check.RollCallIdentityCount)
}

func TestArrivalsWithoutAnIdleCallerAreSkipped(t *testing.T) {
	t.Parallel()
	result := runWithoutViolation(t, newOptions(t, clustertest.Start(t, cluster.Options{}), `
seed = 1
phones = 4
callee = {answer = 0, reject = 0, ignore = 1}
caller = {timeout = "1s", cancel = 0}
phase = [{duration = "500ms", calls_per_second = 1000}]`))
	phase := result.Report.Phases[0]
	require.Greater(t, phase.Skipped, phase.Attempts)
	require.InDelta(t, 500, phase.Attempts+phase.Skipped, 100)
}

// registerOnce has no load, so that the roll call is the first use of each binding after the crash.
const registerOnce = `
seed = 1
phones = 24
population = {register_once = true}
caller = {timeout = "10s"}
phase = [{duration = "1ms", calls_per_second = 0, roam_per_minute = 0}]`

func TestEveryIdentityIsCallableAfterACrashAtEveryLevel(t *testing.T) {
	t.Parallel()
	// The minimal topology has 3 lighthouses, 2 spines, 2 relays and 2 portals, listed in that order.
	for choice := range 3 * 2 * 2 * 2 {
		indexes := [...]int{choice / 8, 3 + choice/4%2, 5 + choice/2%2, 7 + choice%2}
		t.Run(fmt.Sprint(indexes), func(t *testing.T) {
			t.Parallel()
			routers := clustertest.Start(t, cluster.Options{})
			require.Len(t, routers.Routers, 9)
			options := newOptions(t, routers, registerOnce)
			options.Progress = drainHook(func() {
				routers.Kill(routers.Routers[indexes[0]], routers.Routers[indexes[1]], routers.Routers[indexes[2]], routers.Routers[indexes[3]])
			})
			result := runWithoutViolation(t, options)
			require.Equal(t, 24, result.Check.RollCallIdentityCount)
			require.Zero(t, result.Report.Drain.Registrations+result.Report.RollCall.Registrations)
		})
	}
}

// Wiping a whole lighthouse group loses every binding, which shows that the test above can fail.
func TestRollCallFindsUnreachableIdentities(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{})
	options := newOptions(t, routers, strings.Replace(registerOnce, "24", "2", 1))
	options.Progress = drainHook(func() {
		lighthouses := routers.ListRouters(topology.Lighthouse)
		assert.NoError(t, errors.Join(routers.Wipe(lighthouses...), routers.Restart(lighthouses...), routers.WaitUntilReady(t.Context())))
	})
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, map[*checker.Rule]int{checker.RuleUnreachable: 2}, result.Check.CountByRule)
	require.Equal(t, 2, result.Report.Violations)
}

// runShards returns the paths of the shards' histories.
func runShards(t *testing.T, routers *cluster.Cluster, workloadText string) (paths []string) {
	t.Helper()
	// The address belongs to this cluster, and the port is neither a router's nor ephemeral.
	const coordinatorPort = 17500
	coordinator := netip.AddrPortFrom(routers.Routers[0].Address.Addr(), coordinatorPort).String()
	const shardCount = 3
	var shards errgroup.Group
	for index := range shardCount {
		file, err := os.Create(filepath.Join(t.TempDir(), "history.jsonl"))
		require.NoError(t, err)
		options := newOptions(t, routers, workloadText)
		options.Cluster, options.History = nil, file
		options.Shard = &shard.Config{Index: index, Count: shardCount, Coordinator: coordinator}
		paths = append(paths, file.Name())
		shards.Go(func() error {
			defer file.Close()
			result, err := Run(t.Context(), options)
			if err == nil && result.Report.Violations > 0 {
				return fmt.Errorf("violations: %q", result.Violations)
			}
			return err
		})
	}
	require.NoError(t, shards.Wait())
	return paths
}

func TestShardsCallEachOther(t *testing.T) {
	t.Parallel()
	paths := runShards(t, clustertest.Start(t, cluster.Options{}), shortCalls+"[[phase]]\nduration = \"2s\"\ncalls_per_second = 50")
	merged := checkFiles(t, paths...)
	require.Empty(t, merged.Violations)
	require.Equal(t, 300, merged.RollCallIdentityCount)

	calls, rings := listCalls(t, paths[0], "call_start"), listCalls(t, paths[1], "ring")
	require.True(t, slices.ContainsFunc(rings, func(call uint64) bool { return slices.Contains(calls, call) }), "no call crossed shards")
}

// listCalls returns the call of each event of one kind in a history file.
func listCalls(t *testing.T, path, kind string) (calls []uint64) {
	t.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range bytes.Lines(contents) {
		var event struct {
			Event string
			Call  uint64
		}
		require.NoError(t, json.Unmarshal(line, &event))
		if event.Event == kind {
			calls = append(calls, event.Call)
		}
	}
	return calls
}

func TestEachFloodReachesItsDefense(t *testing.T) {
	t.Parallel()
	for kind, reasons := range map[string][]string{
		workload.FloodInvite: {"attachment_quota"}, workload.FloodInCall: {"attachment_quota"}, workload.FloodRegister: {"attachment_quota"},
		workload.FloodGarbage: {"unknown_attachment"},
		// A portal that lacks CPU time refuses the handshakes before they use up its quota. Package flood tests that quota in virtual time.
		workload.FloodHandshake: {"cookie_required", "handshake_overload"},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			routers := clustertest.Start(t, cluster.Options{})
			result := runWithoutViolation(t, newOptions(t, routers, shortCalls+fmt.Sprintf(`
[[phase]]
duration = "3s"
calls_per_second = 10
[[flood]]
kind = %q
per_second = 2000`, kind)))
			require.Positive(t, result.Report.Phases[0].Generator["flood_packets"])
			count := 0.0
			for _, portal := range routers.ListRouters(topology.Portal) {
				report, err := portal.FetchStatus(t.Context()) // Its counts are exact, unlike those of /metrics.
				require.NoError(t, err)
				for _, reason := range reasons {
					count += report.Metrics[`mist_drops_total{reason="`+reason+`"}`] + report.Metrics[`mist_refusals_total{reason="`+reason+`"}`]
				}
			}
			require.Positive(t, count)
		})
	}
}

func TestSlowGroupIsACohort(t *testing.T) {
	t.Parallel()
	result := runWithoutViolation(t, newOptions(t, clustertest.Start(t, cluster.Options{Topology: "small"}), shortCalls+`
[[phase]]
duration = "2s"
calls_per_second = 50
[[event]]
at = "0s"
action = "slow"
level = "lighthouse"
cpu_share = 0.5
recover_after = "2s"`))
	require.Len(t, result.Report.Faults[0].Routers, 3)
	require.Contains(t, result.Report.Phases[0].Cohorts, "slow_group")
}

func TestEventsThatTheNetworkCannotTakeAreInputErrors(t *testing.T) {
	t.Parallel()
	options := newOptions(t, clustertest.Start(t, cluster.Options{}), registerOnce+`
event = [{at = "0s", action = "kill", level = "each", count = 2}]`)
	_, err := Run(t.Context(), options)
	require.ErrorAs(t, err, new(InputError))
	require.ErrorContains(t, err, `key "event[1].count": is 2, but the topology has 1 groups of level portal`)

	for keys, expected := range map[string]string{
		"population = {regional_home = 0.5}":                                               `key "population.regional_home": must be 0, because the topology has no regional groups`,
		"population = {largest_country_share = 0.5}":                                       "the topology has only one region",
		`event = [{at = "0s", action = "cut", country = 2}]`:                               `key "event[1].country": is 2, but the topology has 1 regions`,
		`event = [{at = "0s", action = "kill", level = "portal", country = 1, count = 3}]`: "is 3, but that country has 2 routers of level portal",
	} {
		_, err = Run(t.Context(), newOptions(t, options.Cluster, `phase = [{duration = "1s"}]`+"\n"+keys+shortCalls))
		require.ErrorAs(t, err, new(InputError))
		require.ErrorContains(t, err, expected)
	}

	options.Cluster = nil
	_, err = Run(t.Context(), options)
	require.ErrorContains(t, err, `key "event[1].action": kill needs a cluster that the simulator starts`)
}

func TestCancellationStopsTheRun(t *testing.T) {
	t.Parallel()
	options := newOptions(t, clustertest.Start(t, cluster.Options{}), shortCalls+"[[phase]]\nduration = \"1ms\"")
	ctx, cancel := context.WithCancel(t.Context())
	options.Progress = drainHook(cancel)
	_, err := Run(ctx, options)
	require.ErrorIs(t, err, context.Canceled)
}
