package hotline

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

// BenchmarkRush reports what callers get who all dial within seconds.
func BenchmarkRush(b *testing.B) {
	for _, rush := range []struct {
		callerCount int
		interval    time.Duration
	}{{200, time.Millisecond}, {200, 10 * time.Millisecond}, {1000, 10 * time.Millisecond}} {
		b.Run(fmt.Sprint(rush.callerCount, "_every_", rush.interval), func(b *testing.B) {
			f := newFixture(b, clustertest.Start(b, cluster.Options{}))
			operators, callers := f.addOperators(1), f.logInMany("caller", rush.callerCount)
			f.serve()
			f.setState(client.OperatorPaused, operators...)
			var calls []*client.Call
			startTime := time.Now()
			for index, caller := range callers {
				<-time.After(time.Until(startTime.Add(time.Duration(index) * rush.interval)))
				calls = append(calls, f.dial(caller, "", client.DialOptions{Timeout: time.Minute}))
			}
			var positions []int
			results := map[client.Reason]int{}
			for _, call := range calls {
				status := waitForFirstStatus(call)
				if results[cmp.Or(call.GetResult().Reason, "queued")]++; status.Position > 0 {
					positions = append(positions, status.Position)
				}
			}
			maxDisplacement, sorted := 0, slices.Sorted(slices.Values(positions))
			for index, position := range positions {
				maxDisplacement = max(maxDisplacement, position-sorted[index], sorted[index]-position)
			}
			b.Logf("after %.1f s: %v, displaced by at most %d positions; refusals %v", time.Since(startTime).Seconds(), results, maxDisplacement, f.countRefusals())
		})
	}
}

// waitForFirstStatus returns the zero value if call has an outcome without one.
func waitForFirstStatus(call *client.Call) client.QueueStatus {
	status, changed := call.GetQueueStatus()
	if status.State == "" {
		select {
		case <-changed:
		case <-call.Decided():
		}
		status, _ = call.GetQueueStatus()
	}
	return status
}
