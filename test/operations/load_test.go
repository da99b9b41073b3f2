package operations

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/cluster/clustertest"
	"github.com/vanterra/mist/internal/report"
	"github.com/vanterra/mist/internal/timing"
	"github.com/vanterra/mist/internal/topology"
)

var runsLoad = flag.Bool("load", false, "measure each procedure under `mist sim` load; needs an idle machine and takes minutes")

// loadWorkload is the load of workloads/faults.toml. The procedure starts with the second phase.
const loadWorkload = `
seed = 7
phones = 30000
[population]
country_zipf = 0.8
callee_zipf = 0.5
[callee]
ring_time = "1s"
hold_time = "10s"
[caller]
timeout = "10s"
[[phase]]
name = "before"
duration = "5s"
calls_per_second = 400
roam_per_minute = 0.2
[[phase]]
name = "procedure"
duration = "%s"
calls_per_second = 400
roam_per_minute = 0.2
device_swap_per_minute = 0.02
`

const (
	minRingSuccess = 0.999
	// loadAfterProcedure is the least time for which the load must outlast a procedure.
	loadAfterProcedure = 10 * time.Second
)

var smallShape = topology.Shape{LighthouseGroups: 2, SpineGroups: 2, SpinesPerGroup: 2, Regions: 4, RelaysPerRegion: 2, PortalsPerRegion: 3}

func TestProceduresUnderLoad(t *testing.T) {
	if !*runsLoad {
		t.Skip("run with -load")
	}
	const day = topology.DefaultHandleEpoch
	for name, test := range map[string]struct {
		procedure             func(*network)
		handleEpoch, duration time.Duration
	}{
		"rolling_restart": {(*network).restartEveryRouter, day, 100 * time.Second},
		"key_replacement": {(*network).replaceGroupKeys, day, 90 * time.Second},
		"epoch_rotation":  {(*network).outlastEpochs, timing.MinHandleEpoch, 110 * time.Second},
		"topology_change": {(*network).changeTopology, day, 100 * time.Second},
		"seizure":         {(*network).respondToSeizure, day, 100 * time.Second},
		"authority":       {(*network).activateNewAuthority, day, 50 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startNetwork(t, smallShape, test.handleEpoch).runUnderLoad(test.procedure, test.duration)
		})
	}
}

func (n *network) runUnderLoad(procedure func(*network), duration time.Duration) {
	t, directory := n.t, n.t.TempDir()
	// An operator cannot see phones, and waits for as long as the protocol gives them.
	n.waitForPhones = func() { time.Sleep(timing.KeepaliveInterval + timing.KeyRefreshWindow + timing.FrameLifetime) }
	workloadPath, reportPath := filepath.Join(directory, "workload.toml"), filepath.Join(directory, "report.json")
	require.NoError(t, os.WriteFile(workloadPath, fmt.Appendf(nil, loadWorkload, duration), 0o600))
	var summary strings.Builder
	simulator := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "sim", workloadPath, "--cluster", n.Path, "--report", reportPath)
	simulator.Stdout = &summary
	progress, err := simulator.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, simulator.Start())
	for lines := bufio.NewScanner(progress); !strings.Contains(lines.Text(), "before 5/5 s"); {
		require.True(t, lines.Scan(), "mist sim exited early: %s", lines.Text())
	}

	start := time.Now()
	procedure(n)
	n.waitUntilHealthy()
	elapsed := time.Since(start)

	diagnostics, err := io.ReadAll(progress)
	require.NoError(t, err)
	require.NoError(t, simulator.Wait(), "%s%s", diagnostics, &summary)
	encoded, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal(encoded, &result))
	phase := result.Phases[1]
	t.Logf("took %.0f s; %d violations; %d attempts; ring success %.5f, worst window %.5f; post-dial p99 %.0f ms, max %.0f ms",
		elapsed.Seconds(), result.Violations, phase.Attempts, phase.RingSuccess, phase.WorstWindowRingSuccess,
		phase.PostDialMilliseconds.P99, phase.PostDialMilliseconds.Max)
	require.Less(t, elapsed, duration-loadAfterProcedure, "the load ended too early to judge the procedure")
	require.Zero(t, result.Violations)
	require.GreaterOrEqual(t, phase.WorstWindowRingSuccess, minRingSuccess, "%s%+v", &summary, phase.Misses)
}
