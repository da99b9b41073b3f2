package scenario

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

var tapSeedCount = flag.Uint64("tap-seeds", 1, "number of networks for each fault in TestCallsBetweenSleepingPhonesRingInTimeFromTheTap")

// tapFaults select the routers that crash during the calls.
var tapFaults = map[string]func(network *simnet.Network, index int) []*simnet.Router{
	"none":          func(*simnet.Network, int) []*simnet.Router { return nil },
	"portal":        func(n *simnet.Network, index int) []*simnet.Router { return selectRouter(n, topology.Portal, index) },
	"relay":         func(n *simnet.Network, index int) []*simnet.Router { return selectRouter(n, topology.Relay, index) },
	"spine":         func(n *simnet.Network, index int) []*simnet.Router { return selectRouter(n, topology.Spine, index) },
	"callee-leader": func(n *simnet.Network, _ int) []*simnet.Router { return []*simnet.Router{n.GetLeader(1)} },
	"caller-leader": func(n *simnet.Network, _ int) []*simnet.Router { return []*simnet.Router{n.GetLeader(2)} },
	"one-each-level": func(n *simnet.Network, index int) []*simnet.Router {
		return slices.Concat(selectRouter(n, topology.Portal, index), selectRouter(n, topology.Relay, index), selectRouter(n, topology.Spine, index),
			[]*simnet.Router{n.GetLeader(topology.GroupID(1 + index%2))})
	},
}

func selectRouter(network *simnet.Network, level topology.Level, index int) []*simnet.Router {
	routers := network.GetLevel(level)
	return routers[index%len(routers):][:1]
}

// measureTapToRing returns, for each call, the time from the tap until both the ring and the ringback, less the push's delay.
func measureTapToRing(t *testing.T, seed uint64, fault string) []time.Duration {
	t.Helper()
	network, callers, callees := startCrashPairs(t, seed, true)
	for _, caller := range callers {
		require.NoError(t, caller.StartSuspension())
		network.Run(10 * time.Millisecond)
	}
	network.Run(10 * time.Second)
	network.Conditions.LinkLoss = 0.002
	const runTime = 20 * time.Second
	random, delays := rand.New(rand.NewPCG(seed, 1)), slices.Repeat([]time.Duration{runTime}, crashPairCount)
	for index, callee := range callees {
		callee.PushDelay = 300*time.Millisecond + time.Duration(random.ExpFloat64()*float64(500*time.Millisecond))
		network.Schedule(crashCallSpan*time.Duration(index)/crashPairCount, func() {
			callers[index].WakeToCall()
			call := startCall(t, callers[index], callee, simnet.CallOptions{DescriptionSize: 350})
			handleEvent := func(event *simnet.Event) {
				if (event.Kind == phone.EventRingback || event.Kind == phone.EventRing) && call.HasRung() && call.HasRingback() {
					delays[index] = event.Time - call.StartTime - callee.PushDelay
				}
			}
			callers[index].HandleEvent, callee.HandleEvent = handleEvent, handleEvent
		})
	}
	network.Run(crashCallSpan * 5 / 8)
	for _, victim := range tapFaults[fault](network, int(seed)) {
		victim.Crash()
	}
	network.Run(runTime)
	for index, delay := range delays {
		if delay > ringTarget {
			t.Logf("%s, seed %d: the call of caller-%d is late: %s", fault, seed, index, delay)
		}
	}
	return delays
}

// Every call depends on the crashed leader, and on the region and spine group of the other crashed routers.
func TestCallsBetweenSleepingPhonesRingInTimeFromTheTap(t *testing.T) {
	t.Parallel()
	for fault := range tapFaults {
		if testing.Short() && fault != "one-each-level" {
			continue
		}
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			var delays []time.Duration
			t.Cleanup(func() {
				require.NotEmpty(t, delays)
				slices.Sort(delays)
				timelyCount, _ := slices.BinarySearch(delays, ringTarget+1)
				t.Logf("%s: %d of %d calls are late; p50 %s, p99 %s, p99.9 %s", fault, len(delays)-timelyCount, len(delays),
					delays[len(delays)/2], delays[len(delays)*99/100], delays[len(delays)*999/1000])
				require.GreaterOrEqual(t, float64(timelyCount), 0.99*float64(len(delays)))
				require.Less(t, delays[len(delays)/2], 1350*time.Millisecond)
			})
			for seed := range *tapSeedCount {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					seedDelays := measureTapToRing(t, seed, fault)
					mutex.Lock()
					defer mutex.Unlock()
					delays = append(delays, seedDelays...)
				})
			}
		})
	}
}
