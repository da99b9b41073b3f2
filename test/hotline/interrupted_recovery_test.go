package hotline

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

// BenchmarkInterruptedRecovery restarts a hotline with a full queue, and stops it for 45 s while the last callers return, so that
// their attempts fail. It takes 6 minutes.
func BenchmarkInterruptedRecovery(b *testing.B) {
	f := newFixture(b, clustertest.Start(b, cluster.Options{Topology: "small"}))
	operators, callers := f.addOperators(2), f.logInMany("caller", timing.MaxQueueLength)
	server := f.serve()
	f.setState(client.OperatorPaused, operators...)
	var calls []*client.Call
	for _, caller := range callers {
		calls = append(calls, f.dial(caller, "", client.DialOptions{}))
		<-time.After(timing.QueueJoinInterval)
	}
	for _, call := range calls {
		require.NotZero(b, waitForFirstStatus(call).Position, "the call has the result %v", call.GetResult())
	}
	server.Kill()
	server.start()
	restartTime := time.Now()
	<-time.After(90 * time.Second)
	server.SendSignal(syscall.SIGSTOP)
	<-time.After(45 * time.Second)
	server.SendSignal(syscall.SIGCONT)
	var status hotline.Status
	var progress []string
	for index := 0; index == 0 || status.Queue.ReconnectingCount > 0; index++ {
		<-time.After(5 * time.Second)
		reportTime := time.Now()
		f.setState([]client.OperatorState{client.OperatorSignedOut, client.OperatorPaused}[index%2], operators[0])
		reportDelay := time.Since(reportTime)
		status = server.waitForStatus(func(hotline.Status) bool { return true })
		progress = append(progress, fmt.Sprintf("%.0f s: %d, %.1f s", time.Since(restartTime).Seconds(), status.Queue.ReconnectingCount, reportDelay.Seconds()))
	}
	b.Logf("the reconnecting callers and the delay of an operator's report: %q; refusals %v", progress, f.countRefusals())
	b.ReportMetric(time.Since(restartTime).Seconds(), "recovery-s")
	require.Equal(b, len(calls), status.Queue.WaitingCount)
	require.Zero(b, status.Counters.AbandonedCount)
}
