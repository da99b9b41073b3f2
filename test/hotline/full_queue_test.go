package hotline

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// bystanders are pairs of phones that call each other once a second.
type bystanders struct {
	mutex sync.Mutex
	// delays holds the time from each dial to both the ring and the ringback, or a minute.
	delays []time.Duration
}

func (y *bystanders) callRepeatedly(ctx context.Context, caller, callee localphonetest.Member) {
	for ticker := time.NewTicker(time.Second); ctx.Err() == nil; <-ticker.C {
		startTime, delay := time.Now(), time.Minute
		if call, err := caller.Dial(ctx, callee.GetAddress(), nil, client.DialOptions{Timeout: 5 * time.Second}); err == nil {
			select {
			case incoming, isOpen := <-callee.Incoming():
				select {
				case <-call.Ringing():
					delay = time.Since(startTime)
				case <-call.Done():
				}
				if isOpen {
					_ = incoming.Reject() // The attempt otherwise times out.
				}
			case <-call.Done():
			}
			<-call.Done()
		}
		y.mutex.Lock()
		y.delays = append(y.delays, delay)
		y.mutex.Unlock()
	}
}

func (f *fixture) logInMany(name string, count int) []localphonetest.Member {
	members := make([]localphonetest.Member, count)
	var logins errgroup.Group
	logins.SetLimit(100)
	for index := range members {
		profile := localphonetest.NewProfile(f.tb, f.network, fmt.Sprint(name, " ", index))
		members[index] = localphonetest.Member{Phone: localphonetest.StartPhone(f.tb, profile, client.Options{}), Profile: profile}
		logins.Go(func() error { return members[index].Login(f.tb.Context()) })
	}
	f.tb.Cleanup(func() { // Each phone may wait seconds for the hotline, which has stopped.
		var closures errgroup.Group
		for _, member := range members {
			closures.Go(member.Close)
		}
		require.NoError(f.tb, closures.Wait())
	})
	require.NoError(f.tb, logins.Wait())
	return members
}

// countRefusals sums the routers' refusals and drops for a quota or an inbox.
func (f *fixture) countRefusals() map[string]float64 {
	counts := map[string]float64{}
	for _, router := range f.network.GetRouters() {
		report, err := router.FetchStatus(f.tb.Context())
		require.NoError(f.tb, err)
		for name, count := range report.Metrics {
			if count > 0 && (strings.Contains(name, "_quota") || strings.Contains(name, "inbox_backlog") || strings.Contains(name, "attempts_full")) {
				counts[name] += count
			}
		}
	}
	return counts
}

// BenchmarkFullQueue takes 10 minutes. The callers and the other phones run in the benchmark's process.
func BenchmarkFullQueue(b *testing.B) {
	const pairCount, operatorCount, callDuration = 30, 30, 130 * time.Second
	f := newFixture(b, clustertest.Start(b, cluster.Options{Topology: "small"}))
	operators, callers, pairs := f.addOperators(operatorCount), f.logInMany("caller", timing.MaxQueueLength+200), f.logInMany("bystander", 2*pairCount)
	server := f.serve()
	f.setState(client.OperatorAvailable, operators...)
	var y bystanders
	for pair := range slices.Chunk(pairs, 2) {
		go y.callRepeatedly(b.Context(), pair[0], pair[1])
	}
	var mutex sync.Mutex
	var answeredIndexes []int
	for _, operator := range operators {
		go func() {
			for call := range operator.Incoming() {
				var index int
				_, _ = fmt.Sscan(string(call.GetPeerDescription()), &index) // The final check finds a wrong index.
				mutex.Lock()
				answeredIndexes = append(answeredIndexes, index)
				mutex.Unlock()
				_ = call.Answer(b.Context(), nil) // The final check finds a caller that has not connected.
				time.AfterFunc(callDuration+time.Duration(index%operatorCount)*time.Second, func() { _ = call.HangUp(b.Context()) })
			}
		}()
	}
	runPhase := func(name string, body func()) {
		startTime, previous := time.Now(), f.countRefusals()
		body()
		y.mutex.Lock()
		delays := slices.Sorted(slices.Values(y.delays))
		y.delays = nil
		y.mutex.Unlock()
		promptCount, _ := slices.BinarySearch(delays, 2*time.Second)
		refusals := f.countRefusals()
		maps.DeleteFunc(refusals, func(name string, count float64) bool {
			refusals[name] -= previous[name]
			return count == previous[name]
		})
		b.Logf("%s for %.0f s: %d of %d other calls rang in 2 s, median %s, p99 %s; refusals %v", name, time.Since(startTime).Seconds(),
			promptCount, len(delays), delays[len(delays)/2].Round(time.Millisecond), delays[len(delays)*99/100].Round(time.Millisecond), refusals)
		b.ReportMetric(100*float64(promptCount)/float64(len(delays)), name+"-ring-%")
	}

	var calls []*client.Call
	var isFull bool
	runPhase("empty", func() { <-time.After(time.Minute) })
	runPhase("filling", func() {
		for index, caller := range callers {
			call := f.dial(caller, fmt.Sprint(index), client.DialOptions{})
			if waitForFirstStatus(call); call.GetResult().Reason == client.ReasonQueueFull {
				isFull = true
				break
			}
			calls = append(calls, call)
			<-time.After(timing.QueueJoinInterval / 2)
		}
	})
	require.True(b, isFull)
	runPhase("full", func() { <-time.After(150 * time.Second) })
	runPhase("pause", func() { // The hotline's phone then moves to new portals.
		server.SendSignal(syscall.SIGSTOP)
		<-time.After(15 * time.Second)
		server.SendSignal(syscall.SIGCONT)
		<-time.After(time.Minute)
	})
	runPhase("restart", func() {
		server.Kill()
		server.start()
		<-time.After(2 * time.Minute)
		server.waitForStatus(func(s hotline.Status) bool { return s.Queue.ReconnectingCount == 0 })
	})
	mutex.Lock()
	defer mutex.Unlock()
	b.Logf("%d callers were answered, and the status is\n%s", len(answeredIndexes), server.runStatusCommand())
	for rank, index := range answeredIndexes {
		require.InDelta(b, rank, index, operatorCount-1)
	}
	for index, call := range calls {
		require.True(b, call.GetResult().Outcome == "" || slices.Contains(answeredIndexes, index), "caller %d has the result %v", index, call.GetResult())
	}
}
