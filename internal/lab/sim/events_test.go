package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestEventsTakeTheirScopeAndRepeat(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{Topology: "small"})
	result := runWithoutViolation(t, newOptions(t, routers, `
phase = [{duration = "2s", calls_per_second = 20}]
event = [
  {at = "0s", action = "slow", level = "relay", scope = "member", cpu_share = 0.5, period = "20ms", recover_after = "100ms"},
  {at = "200ms", action = "pause", level = "portal", scope = "group", country = 2, recover_after = "50ms"},
  {at = "400ms", action = "pause", level = "spine", scope = "level", recover_after = "50ms"},
  {at = "1s", action = "kill", level = "relay", recover_after = "100ms", repeat_every = "400ms"},
]`+shortCalls))
	var routerCounts []int
	for _, fault := range result.Report.Faults {
		routerCounts = append(routerCounts, len(fault.Routers))
	}
	require.Equal(t, []int{1, 1, 3, 3, 4, 4, 1, 1, 1, 1, 1, 1}, routerCounts, "each fault is followed by its recovery")
	directory, _, err := routers.ReadDirectory()
	require.NoError(t, err)
	for _, name := range result.Report.Faults[2].Routers {
		require.Equal(t, directory.Regions[1].ID, routers.FindRouter(name).Group)
	}
}

func TestCallsCrossEmulatedLinks(t *testing.T) {
	t.Parallel()
	const text = shortCalls + `
[backbone]
regional_delay = "5ms"
uplink_delays = ["20ms", "25ms", "30ms"]
uplink_loss = 0.01
uplink_mbit = 10
core_delays = ["1ms", "2ms", "3ms"]
[[phase]]
duration = "2s"
calls_per_second = 30`
	load, err := workload.Parse("test.toml", []byte(text))
	require.NoError(t, err)
	phase := runWithoutViolation(t, newOptions(t, clustertest.Start(t, cluster.Options{Backbone: load.Backbone}), text)).Report.Phases[0]
	require.Greater(t, phase.PostDialMilliseconds.P50, 4*(5+20.0), "an invite and its ringback each go up and down")
	require.Positive(t, phase.Generator["emulator_datagrams"])
	require.Positive(t, phase.Links.Access.BytesPerAttempt)
}

func TestTrafficCountsSurviveRestarts(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{})
	phase := runWithoutViolation(t, newOptions(t, routers, `phase = [{duration = "2s", calls_per_second = 30}]`+shortCalls)).Report.Phases[0]
	for _, traffic := range []report.Traffic{phase.Links.Regional, phase.Links.Uplink, phase.Links.Core} {
		require.Greater(t, traffic.FramesPerAttempt, 1.0)
		require.Greater(t, traffic.Bytes, bottleneck.HeaderSize*traffic.Packets)
	}

	var meter trafficMeter
	waitForRuns := func(runCount int) report.Links {
		require.Eventually(t, func() bool {
			meter.readRouters(t.Context(), routers.Routers)
			return len(meter.runs) == runCount
		}, time.Minute, 20*time.Millisecond)
		links, _ := meter.getTotal()
		return links
	}
	before, portals := waitForRuns(len(routers.Routers)), routers.ListRouters(topology.Portal)
	routers.Kill(portals...)
	require.NoError(t, routers.Restart(portals...))
	require.GreaterOrEqual(t, waitForRuns(len(routers.Routers)+len(portals)).Regional.Frames, before.Regional.Frames)
}

func TestPhonesOnWebSocketRingOverChangingLinks(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{Partitionable: true})
	result := runWithoutViolation(t, newOptions(t, routers, shortCalls+`
[network]
websocket = 1
loss = 0.01
delay = "2ms"
nat_timeout = "1ms" # No UDP reply would arrive.
[[phase]]
duration = "2s"
calls_per_second = 30
roam_per_minute = 1
[[event]]
at = "0s"
action = "degrade"
loss = 0.05
jitter = "5ms"
recover_after = "1s"
[[event]]
at = "500ms"
action = "partition"
level = "relay"
scope = "group"
site = 1
direction = "outbound"
recover_after = "1s"`))
	require.Equal(t, 300, result.Check.RollCallIdentityCount)
	require.Len(t, result.Report.Faults, 4)
}

func TestEventsSelectASiteOrSeveralRoutersOfACountry(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{Topology: "small"})
	faults := runWithoutViolation(t, newOptions(t, routers, `
phase = [{duration = "1s", calls_per_second = 20}]
event = [
  {at = "0s", action = "kill", level = "each", scope = "site", site = 2, recover_after = "100ms"},
  {at = "400ms", action = "pause", level = "portal", country = 1, count = 2, recover_after = "50ms"},
  {at = "600ms", action = "pause", level = "each", country = 3, recover_after = "50ms"},
]`+shortCalls)).Report.Faults
	for index, patterns := range [][]string{
		{"^spine-.-2-", "^spine-.-2-", "^lighthouse-.-2-", "^lighthouse-.-2-"}, {"^portal-1-", "^portal-1-"}, {"^portal-3-", "^relay-3-"},
	} {
		names := faults[2*index].Routers
		require.Len(t, names, len(patterns))
		for position, pattern := range patterns {
			require.Regexp(t, pattern, names[position])
		}
	}
}

func TestNoCallReachesOrLeavesACutCountry(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{Topology: "small", Partitionable: true})
	phases := runWithoutViolation(t, newOptions(t, routers, `
population = {largest_country_share = 0.4, same_country = 1}
phase = [
  {duration = "1s", calls_per_second = 30, roam_per_minute = 0, hot_callers = 1},
  {duration = "1s", calls_per_second = 0, roam_per_minute = 0},
  {duration = "6s", calls_per_second = 15, roam_per_minute = 0},
  {duration = "3s", calls_per_second = 0, roam_per_minute = 0},
]
event = [{at = "1500ms", action = "cut", country = 1, recover_after = "9s"}]`+shortCalls)).Report.Phases
	require.Nil(t, phases[0].Regions, "every caller is in the largest country")
	require.Positive(t, phases[0].RingSuccess)
	during := phases[2].Regions
	require.Positive(t, during.Largest.Eligible)
	require.Zero(t, during.Largest.RingSuccess, "a phone reached the core, or another region's portal")
	require.Positive(t, during.Others.RingSuccess)
}
