package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

const sleepingPhones = `
seed = 1
phones = 150
callee = {ring_time = "100ms", hold_time = "300ms"}
caller = {timeout = "5s", description = "webrtc"}
handset = {sleep = 0.9, linger = "300ms", push_delay = "50ms", push_jitter = "50ms", dial_delay = "200ms"}
phase = [{duration = "3s", calls_per_second = 30, roam_per_minute = 2}]
event = [
	{at = "1s", action = "kill", level = "push_gateway", recover_after = "1s"},
	{at = "1s", action = "power_cut", phones = 20, over = "500ms"},
]`

func TestShardsWakeEachOthersPhones(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{PushServices: []string{cluster.SimulatedPushService}})
	paths := runShards(t, routers, sleepingPhones)
	merged := checkFiles(t, paths...)
	require.Empty(t, merged.Violations)
	require.Equal(t, 150, merged.RollCallIdentityCount)
	require.NoError(t, routers.CheckProcesses())

	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for _, expected := range []string{`"suspend"`, `"wake"`, `"action":"kill","routers":["push-gateway`, `"action":"recover"`} {
		require.True(t, bytes.Contains(contents, []byte(expected)), "the history lacks %s", expected)
	}
	var pushedCalls []uint64
	for line := range bytes.Lines(contents) {
		var event struct{ Calls []uint64 }
		require.NoError(t, json.Unmarshal(line, &event))
		pushedCalls = append(pushedCalls, event.Calls...)
	}
	otherCalls := slices.Concat(listCalls(t, paths[1], "call_start"), listCalls(t, paths[2], "call_start"))
	require.True(t, slices.ContainsFunc(pushedCalls, func(call uint64) bool { return slices.Contains(otherCalls, call) }), "no push lists another shard's attempt")
}

func TestKilledPhonesAreWoken(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{PushServices: []string{cluster.SimulatedPushService}})
	workloadText := strings.NewReplacer("sleep = 0.9", "sleep = 1, kill = 0.5", `linger = "300ms"`, `linger = "3s"`, `duration = "3s"`, `duration = "5s"`).Replace(sleepingPhones)
	result := runWithoutViolation(t, newOptions(t, routers, workloadText))
	require.Equal(t, 150, result.Check.RollCallIdentityCount)
	killed := result.Report.RollCall.Handsets.Killed
	require.Positive(t, killed.Attempts)
	require.Equal(t, killed.Attempts, killed.Rung)
	require.Positive(t, result.Report.Phases[0].PushGatewayCPUSeconds)
}

func TestAbsentPhonesFetchTheirReportsAfterTheRollCall(t *testing.T) {
	t.Parallel()
	const workloadFormat = `
seed = 1
phones = 100
population = {offline = 0.5}
callee = {ring_time = "100ms", hold_time = "300ms"}
caller = {timeout = "5s", cancel = 0}
handset = {sleep = 0.8, linger = "300ms", push_delay = "50ms", push_jitter = "50ms", push_loss = %v}
phase = [{duration = "3s", calls_per_second = 15, roam_per_minute = 0}]`
	for _, pushLoss := range []float64{0.3, 0.999} {
		t.Run(fmt.Sprint("push loss ", pushLoss), func(t *testing.T) {
			t.Parallel()
			routers := clustertest.Start(t, cluster.Options{PushServices: []string{cluster.SimulatedPushService}})
			phase := runWithoutViolation(t, newOptions(t, routers, fmt.Sprintf(workloadFormat, pushLoss))).Report.Phases[0]
			if pushLoss > 0.9 { // The lower rate may spare all of the phase's few pushes.
				require.Positive(t, phase.Handsets.LostPushes)
			}
			require.Greater(t, phase.Outcomes.TimedOut, phase.Attempts/4, "half of the callees are off")
			require.Zero(t, phase.Handsets.Unreported["timed_out/timeout"])
		})
	}
}

func TestSleepingPhonesNeedSimulatedPushServices(t *testing.T) {
	t.Parallel()
	_, err := Run(t.Context(), newOptions(t, clustertest.Start(t, cluster.Options{}), sleepingPhones))
	require.ErrorAs(t, err, new(InputError))
	require.ErrorContains(t, err, "--push-service simulated")
}

func TestEachWaitingAttemptGetsItsOwnPush(t *testing.T) {
	w := &worker{notices: map[uint32][]incomingAttempt{0: {
		{attemptNotice: attemptNotice{Call: 1, HasEnded: true}}, {attemptNotice: attemptNotice{Call: 2}}, {attemptNotice: attemptNotice{Call: 3}},
	}}}
	for _, expected := range [][]uint64{{2}, {3}, {2, 3}} {
		require.Equal(t, expected, w.attributePush(0))
	}
}
