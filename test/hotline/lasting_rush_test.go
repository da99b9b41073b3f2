package hotline

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// rushResult is the outcome of one call of a rush.
type rushResult struct {
	client.Result
	hadPosition bool
}

// startRush starts a hotline whose ten operators take calls of 3 s, and callers who dial callsPerSecond. Both last until the test's end.
func (f *fixture) startRush(callsPerSecond int) <-chan rushResult {
	operators, callers := f.addOperators(10), f.logInMany("caller", 300)
	f.serve("--max-waiting", "50")
	f.setState(client.OperatorAvailable, operators...)
	ctx, results, ticker := f.tb.Context(), make(chan rushResult, len(callers)), time.NewTicker(time.Second/time.Duration(callsPerSecond))
	var goroutines sync.WaitGroup
	f.tb.Cleanup(goroutines.Wait)
	for _, operator := range operators {
		goroutines.Go(func() { answerShortCalls(ctx, operator) })
	}
	for _, caller := range callers {
		goroutines.Go(func() {
			for _, isActive := receiveUntilDone(ctx, ticker.C); isActive; _, isActive = receiveUntilDone(ctx, ticker.C) {
				call, err := caller.Dial(ctx, f.address, []byte("offer"), client.DialOptions{Timeout: 10 * time.Second})
				if err != nil {
					continue // The test has ended.
				}
				hadPosition := false
				for isWaiting := true; isWaiting; {
					status, statusChanged := call.GetQueueStatus()
					hadPosition = hadPosition || status.Position > 0
					select {
					case <-statusChanged:
					case <-call.Done():
						isWaiting = false
					case <-ctx.Done():
						return
					}
				}
				select {
				case results <- rushResult{call.GetResult(), hadPosition}:
				case <-ctx.Done():
				}
			}
		})
	}
	return results
}

func receiveUntilDone[T any](ctx context.Context, channel <-chan T) (value T, isReceived bool) {
	select {
	case value, isReceived = <-channel:
	case <-ctx.Done():
	}
	return value, isReceived && ctx.Err() == nil
}

func answerShortCalls(ctx context.Context, operator localphonetest.Member) {
	for {
		call, isReceived := receiveUntilDone(ctx, operator.Incoming())
		if !isReceived {
			return
		}
		if call.Answer(ctx, []byte("answer")) == nil {
			receiveUntilDone(ctx, time.After(3*time.Second))
			_ = call.HangUp(ctx) // Its only error is that of the context.
		}
	}
}

// countResults also requires that each caller with a position connects.
func countResults(t *testing.T, results <-chan rushResult, duration time.Duration) map[client.Result]int {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	counts := map[client.Result]int{}
	for result, isReceived := receiveUntilDone(ctx, results); isReceived; result, isReceived = receiveUntilDone(ctx, results) {
		require.True(t, !result.hadPosition || result.Outcome == client.OutcomeConnected, "a waiting caller has failed: %v", result)
		counts[result.Result]++
	}
	return counts
}

// A hotline that exceeds its quota loses referrals and batches too. The routers then drop over 200 of its frames in these 20 s.
func TestLastingRushKeepsTheHotlineWithinItsQuota(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	countDrops := func() float64 {
		counts := f.countRefusals()
		return counts[`mist_drops_total{reason="attachment_quota"}`] + counts[`mist_drops_total{reason="sender_quota"}`]
	}
	results := f.startRush(60)
	countResults(t, results, 15*time.Second) // The first burst may exceed the quota.
	burstDropCount := countDrops()
	counts := countResults(t, results, 20*time.Second)
	require.Less(t, countDrops()-burstDropCount, 50.0, "routers drop the hotline's frames")
	require.Positive(t, counts[client.Result{Outcome: client.OutcomeBusy, Reason: client.ReasonCalleeBusy}], "the hotline refuses no caller")
	require.Greater(t, counts[client.Result{Outcome: client.OutcomeConnected}], 20, "the operators get under a third of the calls that they can take")
}

func TestHotlineWithBusyOperatorsAdmitsTwentyCallersASecond(t *testing.T) {
	results := startFixture(t, cluster.Options{}).startRush(20)
	for range 20 * 120 {
		result := localphonetest.Receive(t, results)
		require.True(t, result.Outcome == client.OutcomeConnected || result.Reason == client.ReasonQueueFull, "a caller is not admitted: %v", result)
	}
}
