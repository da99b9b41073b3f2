package scenario

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

var crashSeedCount = flag.Uint64("crash-seeds", 1, "number of networks for each crash in TestWakesRingInTimeAcrossACrash")

const (
	crashPairCount = 200
	// The calls start at even intervals during crashCallSpan, and the router crashes at crashTime.
	crashCallSpan, crashTime = 4 * time.Second, 3 * time.Second
)

// startCrashPairs returns callers, and callees of lighthouse group 1, on lossy wide-area links.
func startCrashPairs(t *testing.T, seed uint64, isAsleep bool) (network *simnet.Network, callers, callees []*simnet.Phone) {
	t.Helper()
	shape := simnet.DefaultShape
	shape.SpinesPerGroup, shape.SpineGroups, shape.Regions, shape.RelaysPerRegion = 3, 1, 1, 3
	network = simnet.New(simnet.Config{Shape: shape, Seed: seed})
	addWideAreaDelays(network)
	network.Conditions.AccessDelay, network.Conditions.AccessJitter, network.Conditions.Loss = 50*time.Millisecond, 40*time.Millisecond, 0.01
	network.Run(15 * time.Second)
	for index := range crashPairCount {
		caller, callee := network.AddPhoneInGroup(fmt.Sprint("caller-", index), 2), network.AddPhoneInGroup(fmt.Sprint("callee-", index), 1)
		callers, callees = append(callers, caller), append(callees, callee)
		caller.Login()
		callee.Login()
		network.Run(10 * time.Millisecond)
	}
	network.Run(10 * time.Second)
	for _, callee := range callees {
		if isAsleep {
			require.NoError(t, callee.StartSuspension())
		}
		network.Run(10 * time.Millisecond)
	}
	network.Run(10 * time.Second)
	return network, callers, callees
}

// countLateRingbacks returns the number of attempts that miss ringTarget plus the delay of their push.
func countLateRingbacks(t *testing.T, seed uint64, isAsleep bool, listVictims func(*simnet.Network) []*simnet.Router) int {
	t.Helper()
	network, callers, callees := startCrashPairs(t, seed, isAsleep)
	random, lateCount := rand.New(rand.NewPCG(seed, 1)), crashPairCount
	for index, callee := range callees {
		if isAsleep {
			callee.PushDelay = 200*time.Millisecond + time.Duration(random.ExpFloat64()*float64(800*time.Millisecond))
		}
		network.Schedule(crashCallSpan*time.Duration(index)/crashPairCount, func() {
			call := startCall(t, callers[index], callee, simnet.CallOptions{DescriptionSize: []int{450, 450, 450, 450, 1200}[index%5]})
			callers[index].HandleEvent = func(event *simnet.Event) {
				if event.Kind == phone.EventRingback && event.Time-call.StartTime <= ringTarget+callee.PushDelay {
					lateCount--
				}
			}
		})
	}
	network.Run(crashTime)
	victims := listVictims(network)
	victims[int(seed)%len(victims)].Crash()
	network.Run(15 * time.Second)
	return lateCount
}

// Every call here depends on the crashed lighthouse's group, and a third of them on the crashed router of
// another level. Without timing.WakeSchedule, a leader's crash makes 9% of them late.
func TestWakesRingInTimeAcrossACrash(t *testing.T) {
	t.Parallel()
	requireRingsInTimeAcrossACrash(t, true)
}

// An awake phone's ring waits for a commit, and so for an election.
func TestAwakePhonesRingInTimeAcrossACrash(t *testing.T) {
	t.Parallel()
	requireRingsInTimeAcrossACrash(t, false)
}

func requireRingsInTimeAcrossACrash(t *testing.T, isAsleep bool) {
	t.Helper()
	const maxLateShare = 0.03
	for name, listVictims := range map[string]func(*simnet.Network) []*simnet.Router{
		"leader": func(n *simnet.Network) []*simnet.Router { return []*simnet.Router{n.GetLeader(1)} },
		"follower": func(n *simnet.Network) []*simnet.Router {
			return slices.DeleteFunc(n.GetGroup(topology.Lighthouse, 1), func(member *simnet.Router) bool { return member == n.GetLeader(1) })
		},
		"portal": func(n *simnet.Network) []*simnet.Router { return n.GetLevel(topology.Portal) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lateCount, callCount := 0, int(*crashSeedCount)*crashPairCount
			for seed := range *crashSeedCount {
				lateCount += countLateRingbacks(t, seed, isAsleep, listVictims)
			}
			t.Logf("%d of %d ringbacks are late", lateCount, callCount)
			require.LessOrEqual(t, float64(lateCount), maxLateShare*float64(callCount))
		})
	}
}
