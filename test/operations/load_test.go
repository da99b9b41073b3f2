package operations

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

var phoneCount = flag.Int("phones", 0, "measure each procedure under the load of this many simulated phones; needs an idle machine")

var ignoresSpeed = flag.Bool("ignore-speed", false, "under load, accept late rings, refusals and a slow procedure, as a busy machine needs")

// loadWorkload, with 30,000 phones, is the load of workloads/faults.toml. The procedure starts with the second phase.
const loadWorkload = `
seed = 7
phones = %[1]d
[population]
country_zipf = 0.8
callee_zipf = 0.5
[callee]
ring_time = "1s"
hold_time = "10s"
%[5]s
[caller]
timeout = "10s"
%[6]s
[[phase]]
name = "before"
duration = "%[4]s"
calls_per_second = %[2]d
roam_per_minute = 0.2
[[phase]]
name = "procedure"
duration = "%[3]s"
calls_per_second = %[2]d
roam_per_minute = 0.2
device_swap_per_minute = 0.02
`

const (
	// phonesPerCallRate is the number of phones for each call per second.
	phonesPerCallRate = 75
	// loadAfterProcedure is the least time for which the load must outlast a procedure.
	loadAfterProcedure = 10 * time.Second

	// minRingSuccess applies to every window of a procedure. With -ignore-speed, minResponseShare replaces it.
	minRingSuccess, minResponseShare = 0.999, 0.9
	windowSeconds                    = 10
	// maxLoadDuration bounds the load that -ignore-speed gives a slow procedure.
	maxLoadDuration = 10 * time.Minute
)

var smallShape = topologyfile.Shape{LighthouseGroups: 2, SpineGroups: 2, SpinesPerGroup: 2, Regions: 4, RelaysPerRegion: 2, PortalsPerRegion: 3}

func TestProceduresUnderLoad(t *testing.T) {
	if *phoneCount == 0 {
		t.Skip("run with -phones 30000")
	}
	t.Parallel()
	const day = topologyfile.DefaultHandleEpoch
	for name, test := range map[string]struct {
		procedure             func(*network)
		handleEpoch, duration time.Duration
	}{
		"rolling_restart": {(*network).restartEveryRouter, day, 100 * time.Second},
		"key_replacement": {(*network).replaceGroupKeys, day, 90 * time.Second},
		"epoch_rotation":  {(*network).waitForKeyErasure, timing.MinHandleEpoch, 110 * time.Second},
		"topology_change": {(*network).changeTopology, day, 100 * time.Second},
		"seizure":         {(*network).respondToSeizure, day, 100 * time.Second},
		"authority":       {(*network).activateNewAuthority, day, 50 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loadTest{
				startNetwork: func(t *testing.T) *network { return startNetwork(t, smallShape, test.handleEpoch) },
				procedure:    test.procedure, duration: test.duration,
			}.runUnderLoad(t)
		})
	}
}

// loadTest is a procedure that runs during a load of the given duration.
type loadTest struct {
	startNetwork func(*testing.T) *network
	procedure    func(*network)
	duration     time.Duration
	// injectFault, if set, runs recoveryTime before the procedure. recoveryTime is a multiple of 5 s.
	injectFault  func(*network)
	recoveryTime time.Duration
	// isAudited adds an audit after the load.
	isAudited bool
}

// runUnderLoad requires that the load outlasts the procedure. With -ignore-speed, a run that is correct but too slow
// for that is repeated with a longer load.
func (l loadTest) runUnderLoad(t *testing.T) {
	for ; ; l.duration *= 2 {
		var elapsed time.Duration
		if !t.Run(l.duration.String(), func(t *testing.T) { elapsed = l.runOnce(t) }) || elapsed < l.duration-loadAfterProcedure {
			return
		}
		require.True(t, *ignoresSpeed && 2*l.duration <= maxLoadDuration, "the procedure took %v, so a load of %v ended too early", elapsed, l.duration)
	}
}

// runOnce returns the duration of the procedure.
func (l loadTest) runOnce(t *testing.T) time.Duration {
	const faultTime = 5 * time.Second
	n, directory := l.startNetwork(t), t.TempDir()
	// An operator cannot see phones, and waits for as long as the protocol gives them.
	n.waitForPhones = func() { time.Sleep(timing.KeepaliveInterval + timing.KeyRefreshWindow + timing.FrameLifetime) }
	var calleeKeys, callerKeys string
	if *ignoresSpeed { // An attempt then times out only if the network has lost it.
		calleeKeys, callerKeys = "answer = 0.9\nreject = 0.1\nignore = 0.0", "cancel = 0.0"
	}
	workloadPath, reportPath := filepath.Join(directory, "workload.toml"), filepath.Join(directory, "report.json")
	require.NoError(t, os.WriteFile(workloadPath,
		fmt.Appendf(nil, loadWorkload, *phoneCount, *phoneCount/phonesPerCallRate, l.duration, faultTime+l.recoveryTime, calleeKeys, callerKeys), 0o600))
	simulator := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "sim", workloadPath, "--cluster", n.Path, "--report", reportPath)
	simulator.Stdout = t.Output()
	progress, err := simulator.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, simulator.Start())
	lines := bufio.NewScanner(progress)
	waitForProgress := func(elapsed time.Duration) {
		for !strings.Contains(lines.Text(), fmt.Sprintf("before %.0f/", elapsed.Seconds())) {
			require.True(t, lines.Scan(), "mist sim exited early: %s", lines.Text())
		}
	}
	waitForProgress(faultTime)
	if l.injectFault != nil {
		l.injectFault(n)
	}
	waitForProgress(faultTime + l.recoveryTime)

	start := time.Now()
	l.procedure(n)
	n.waitUntilHealthy()
	elapsed := time.Since(start)

	t.Logf("the procedure took %.0f s", elapsed.Seconds())
	_, err = io.Copy(t.Output(), progress)
	require.NoError(t, errors.Join(err, simulator.Wait()))
	encoded, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal(encoded, &result))
	if faultPhase := result.Phases[0]; l.injectFault != nil {
		t.Logf("the fault before the procedure: %d attempts; ring success %.5f, worst window %.5f; post-dial max %.0f ms",
			faultPhase.Attempts, faultPhase.RingSuccess, faultPhase.WorstWindowRingSuccess, faultPhase.PostDialMilliseconds.Max)
	}
	phase := result.Phases[1]
	t.Logf("%d violations; %d attempts; ring success %.5f, worst window %.5f; post-dial p99 %.0f ms (%.0f ms before), max %.0f ms",
		result.Violations, phase.Attempts, phase.RingSuccess, phase.WorstWindowRingSuccess,
		phase.PostDialMilliseconds.P99, result.Phases[0].PostDialMilliseconds.P99, phase.PostDialMilliseconds.Max)
	require.Zero(t, result.Violations)
	if *ignoresSpeed {
		requireResponses(t, result.Series[int(phase.StartSeconds):][:int(l.duration.Seconds())])
	} else {
		assert.GreaterOrEqual(t, phase.WorstWindowRingSuccess, minRingSuccess, "%+v", phase.Misses)
	}
	if l.isAudited {
		n.requireCleanAudit("--sample", "12", "--wakes=false")
	}
	return elapsed
}

// requireResponses requires of each window that calls connect, and that minResponseShare of the attempts which are not
// busy get the callee's response, however late. A network without spare CPU refuses attempts, but must not lose them.
func requireResponses(t *testing.T, series []report.Second) {
	for start := 0; start < len(series); start += windowSeconds {
		var connectedCount, responseCount, timeoutCount int
		for _, second := range series[start:min(start+windowSeconds, len(series))] {
			connectedCount += second.Outcomes.Connected
			responseCount += second.Outcomes.Connected + second.Outcomes.Rejected
			timeoutCount += second.Outcomes.TimedOut
		}
		assert.Positive(t, connectedCount, "the window from second %d of the procedure", start)
		assert.GreaterOrEqual(t, float64(responseCount), minResponseShare*float64(responseCount+timeoutCount),
			"%d attempts timed out in the window from second %d of the procedure", timeoutCount, start)
	}
}
