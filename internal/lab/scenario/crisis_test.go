package scenario

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

var crisisSeedCount = flag.Uint64("crisis-seeds", 1, "number of networks for each fault in TestCallsRingInTimeAcrossTheFaultsOfACrisis")

const (
	crisisPairCount = 400
	// The calls start at even intervals during crisisCallSpan, and the routers crash at crisisFaultTime.
	crisisCallSpan, crisisFaultTime = 8 * time.Second, 3 * time.Second
)

// startCrisisNetwork returns one region of 20 portals on the links of workloads/country-crisis.toml.
func startCrisisNetwork(seed uint64) *simnet.Network {
	shape := simnet.DefaultShape
	shape.SpinesPerGroup, shape.Regions, shape.RelaysPerRegion, shape.PortalsPerRegion = 3, 1, 3, 20
	network := simnet.New(simnet.Config{Shape: shape, Seed: seed})
	addWideAreaDelays(network)
	network.Conditions.AccessDelay, network.Conditions.AccessJitter, network.Conditions.Loss = 50*time.Millisecond, 40*time.Millisecond, 0.01
	network.Run(15 * time.Second)
	return network
}

// addCrisisPhones returns count registered phones of a lighthouse group.
func addCrisisPhones(t *testing.T, network *simnet.Network, group topology.GroupID, count int, isAsleep bool) (phones []*simnet.Phone) {
	t.Helper()
	for index := range count {
		added := network.AddPhoneInGroup(fmt.Sprint("phone-", group, "-", index), group)
		phones = append(phones, added)
		added.Login()
		network.Run(5 * time.Millisecond)
	}
	network.Run(5 * time.Second)
	if isAsleep {
		for _, added := range phones {
			require.NoError(t, added.StartSuspension())
			network.Run(5 * time.Millisecond)
		}
		network.Run(5 * time.Second)
	}
	return phones
}

type crisisCase struct {
	listVictims                    func(*simnet.Network) []*simnet.Router
	isCallerAsleep, isCalleeAsleep bool
	maxLateShare                   float64
}

func listNearestSite(network *simnet.Network) []*simnet.Router { return network.GetSite(0) }

func listSixPortals(network *simnet.Network) []*simnet.Router {
	return network.GetLevel(topology.Portal)[:6]
}

// countLateCrisisCalls returns the number of attempts whose ring or ringback misses ringTarget plus the delay of their push.
func countLateCrisisCalls(t *testing.T, seed uint64, setting crisisCase) (lateCount int) {
	t.Helper()
	network := startCrisisNetwork(seed)
	callers, callees := addCrisisPhones(t, network, 2, crisisPairCount, setting.isCallerAsleep), addCrisisPhones(t, network, 1, crisisPairCount, setting.isCalleeAsleep)
	network.Conditions.LinkLoss = 0.001
	random, delays := rand.New(rand.NewPCG(seed, 1)), make([]time.Duration, crisisPairCount)
	getTapTime := func(index int) time.Duration { return crisisCallSpan * time.Duration(index) / crisisPairCount }
	for index, callee := range callees {
		delays[index], callee.PushDelay = time.Minute, 0
		if setting.isCalleeAsleep {
			callee.PushDelay = 400*time.Millisecond + time.Duration(random.ExpFloat64()*float64(time.Second))
		}
		network.Schedule(getTapTime(index), func() {
			if setting.isCallerAsleep {
				callers[index].WakeToCall()
			}
			call := startCall(t, callers[index], callee, simnet.CallOptions{DescriptionSize: 200})
			handleEvent := func(event *simnet.Event) {
				if (event.Kind == phone.EventRingback || event.Kind == phone.EventRing) && call.HasRung() && call.HasRingback() {
					delays[index] = event.Time - call.StartTime - callee.PushDelay
				}
			}
			callers[index].HandleEvent, callee.HandleEvent = handleEvent, handleEvent
		})
	}
	network.Run(crisisFaultTime)
	for _, victim := range setting.listVictims(network) {
		victim.Crash()
	}
	network.Run(20 * time.Second)
	for index, delay := range delays {
		if delay > ringTarget {
			lateCount++
			t.Logf("seed %d: the call at %s after the fault, with a push delay of %s, took %s", seed, getTapTime(index)-crisisFaultTime, callees[index].PushDelay.Round(time.Millisecond), delay.Round(time.Millisecond))
		}
	}
	return lateCount
}

func TestCallsRingInTimeAcrossTheFaultsOfACrisis(t *testing.T) {
	t.Parallel()
	shorttest.SkipUnlessSelected(t)
	for name, setting := range map[string]crisisCase{
		"site/sleeping":        {listNearestSite, true, true, 0.005},
		"site/awake-callee":    {listNearestSite, true, false, 0.02},
		"site/awake":           {listNearestSite, false, false, 0.005},
		"portals/awake-caller": {listSixPortals, false, true, 0.035},
		"portals/sleeping":     {listSixPortals, true, true, 0.035},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lateCount, callCount := 0, int(*crisisSeedCount)*crisisPairCount
			for seed := range *crisisSeedCount {
				lateCount += countLateCrisisCalls(t, seed, setting)
			}
			t.Logf("%d of %d calls are late", lateCount, callCount)
			require.LessOrEqual(t, float64(lateCount), setting.maxLateShare*float64(callCount))
		})
	}
}

func TestNewLeaderSpreadsThePushesOfWaitingAttempts(t *testing.T) {
	t.Parallel()
	const pairCount = 40
	network := startCrisisNetwork(0)
	callers, callees := addCrisisPhones(t, network, 2, pairCount, false), addCrisisPhones(t, network, 1, pairCount, true)
	countPushes := func() (count int) {
		for _, callee := range callees {
			count += callee.PushCount
		}
		return count
	}
	for index, callee := range callees {
		callee.PushDelay = time.Minute
		callers[index].Call(callee)
	}
	network.Run(timing.PushSchedule[0] + 2*time.Second)
	earlierCount := countPushes()
	network.GetLeader(1).Crash()
	network.Run(time.Second)
	require.Less(t, countPushes()-earlierCount, pairCount/2)
	network.Run(timing.PushSchedule[0])
	require.Equal(t, pairCount, countPushes()-earlierCount)
}

func TestClaimThatMeetsAnElectionNeedsNoRetransmission(t *testing.T) {
	t.Parallel()
	network := startCrisisNetwork(0)
	network.Conditions.Loss = 0
	caller, callee := addCrisisPhones(t, network, 2, 1, false)[0], addCrisisPhones(t, network, 1, 1, false)[0]
	call := caller.Call(callee)
	require.True(t, network.RunUntil(func() bool { return callee.ClaimCount > 0 }, time.Second))
	network.Run(100 * time.Millisecond)
	network.GetLeader(1).Crash()
	network.Drop(simnet.From(callee))
	require.True(t, network.RunUntil(call.HasRung, time.Second))
}

func TestNewLeaderSpreadsTheAcknowledgmentsThatWaitedForItsPredecessor(t *testing.T) {
	t.Parallel()
	const phoneCount = 20
	network := startCrisisNetwork(0)
	phones := addCrisisPhones(t, network, 1, phoneCount, true)
	network.GetLeader(1).Crash()
	var acknowledgmentTimes []time.Duration
	for _, sleeper := range phones {
		sleeper.HandleEvent = func(event *simnet.Event) {
			if event.Kind == phone.EventRegistered {
				acknowledgmentTimes = append(acknowledgmentTimes, event.Time)
			}
		}
		sleeper.Wake()
		network.Run(400 * time.Millisecond)
	}
	network.Run(10 * time.Second)
	require.Len(t, acknowledgmentTimes, phoneCount)
	require.Greater(t, acknowledgmentTimes[phoneCount-1]-acknowledgmentTimes[0], timing.AcknowledgmentSpread/2)
}
