package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

const maxPushDelay = 3 * time.Second

// wideAreaLoad is a network with the delays and losses of the crisis workloads, whose phones mostly sleep.
type wideAreaLoad struct {
	*simnet.Network
	random *rand.Rand
	pairs  [][2]*simnet.Phone
	// nextPairIndex is that of the next attempt.
	nextPairIndex int
}

// timedCall is an attempt whose verdict is known ringTarget plus its push's delay after its start.
type timedCall struct {
	*simnet.Call
	callee           *simnet.Phone
	wasCallerAsleep  bool
	pushDelay        time.Duration
	hasMissedTimeout bool
}

func startWideAreaLoad(config simnet.Config, pairCount int) *wideAreaLoad {
	l := &wideAreaLoad{Network: simnet.New(config), random: rand.New(rand.NewPCG(config.Seed, 1))}
	addWideAreaDelays(l.Network)
	l.Conditions.AccessDelay, l.Conditions.AccessJitter = 50*time.Millisecond, 40*time.Millisecond
	l.Run(15 * time.Second)
	for index := range pairCount {
		var pair [2]*simnet.Phone
		for side := range pair {
			pair[side] = l.addPhone(fmt.Sprintf("phone-%d-%d", index, side), config)
		}
		l.pairs = append(l.pairs, pair)
		l.Run(10 * time.Millisecond)
	}
	l.Run(15 * time.Second)
	l.Conditions.Loss, l.Conditions.LinkLoss = 0.01, 0.001
	return l
}

// addPhone logs in a phone that declines each call. With a probability of 90% it suspends when it is idle.
func (l *wideAreaLoad) addPhone(name string, config simnet.Config) *simnet.Phone {
	p := l.AddPhoneInGroup(name, topology.GroupID(1+l.random.IntN(config.Shape.LighthouseGroups)))
	p.Region = topology.GroupID(1 + l.random.IntN(config.Shape.Regions))
	isSleeper := l.random.IntN(10) > 0
	p.HandleEvent = func(event *simnet.Event) {
		if event.Kind == phone.EventRing {
			l.Schedule(2*time.Second, func() { _ = event.Call.Reject() }) // Its caller may have left.
		}
		l.Schedule(2500*time.Millisecond, func() {
			if isSleeper && p.IsPowered() && p.Events[len(p.Events)-1] == event {
				_ = p.StartSuspension() // A phone that is in a call has a later event.
			}
		})
	}
	p.Login()
	return p
}

// stallRouter makes router lose half of its time, in stalls of 20 to 500 ms, until the network's time is endTime.
func (l *wideAreaLoad) stallRouter(router *simnet.Router, endTime time.Duration) {
	if l.GetTime() >= endTime {
		return
	}
	drawDuration := func() time.Duration { return time.Duration(20+l.random.IntN(481)) * time.Millisecond }
	l.Schedule(drawDuration(), func() {
		router.Pause()
		l.Schedule(drawDuration(), func() {
			router.Resume()
			l.stallRouter(router, endTime)
		})
	})
}

// runCalls starts callCount attempts, interval apart.
func (l *wideAreaLoad) runCalls(callCount int, interval time.Duration) (calls []*timedCall) {
	for range callCount {
		caller, callee := l.pairs[l.nextPairIndex][0], l.pairs[l.nextPairIndex][1]
		l.nextPairIndex = (l.nextPairIndex + 1) % len(l.pairs)
		call := &timedCall{callee: callee, wasCallerAsleep: !caller.IsPowered()}
		callee.PushDelay = min(400*time.Millisecond+time.Duration(l.random.ExpFloat64()*float64(800*time.Millisecond)), maxPushDelay)
		pushCount := callee.PushCount
		if call.wasCallerAsleep {
			caller.WakeToCall()
		}
		var err error
		if call.Call, err = caller.StartCall(callee.Identity, simnet.CallOptions{DescriptionSize: 220}); err == nil {
			l.Schedule(ringTarget, func() {
				if callee.PushCount > pushCount {
					call.pushDelay = callee.PushDelay
				}
				l.Schedule(call.pushDelay, func() { call.hasMissedTimeout = !call.HasRung() || !call.HasRingback() })
			})
			calls = append(calls, call)
		}
		l.Run(interval)
	}
	return calls
}

// listLateCalls waits for the verdicts of calls.
func (l *wideAreaLoad) listLateCalls(calls []*timedCall) []*timedCall {
	l.Run(ringTarget + maxPushDelay)
	return slices.DeleteFunc(slices.Clone(calls), func(call *timedCall) bool { return !call.hasMissedTimeout })
}

// The group has two members, so each commit waits for the one that stalls. A leader that kept its role made a tenth of the calls late.
func TestCallsRingInTimeWhileASiteIsDownAndEveryLevelHasAStallingRouter(t *testing.T) {
	t.Parallel()
	shorttest.SkipUnlessSelected(t)
	const pairCount, callCount, callInterval = 250, 400, 40 * time.Millisecond
	shape := topologyfile.Shape{LighthouseGroups: 1, SpineGroups: 2, SpinesPerGroup: 3, Regions: 1, RelaysPerRegion: 3, PortalsPerRegion: 10}
	l := startWideAreaLoad(simnet.Config{Seed: simnet.SeedOffset, Shape: shape}, pairCount)
	for _, router := range l.GetSite(0) {
		router.Crash()
	}
	l.Run(15 * time.Second)
	endTime := l.GetTime() + time.Minute
	for _, router := range []*simnet.Router{l.GetLeader(1), l.GetGroup(topology.Spine, 1)[1], l.GetLevel(topology.Relay)[0], l.GetLevel(topology.Portal)[0]} {
		l.stallRouter(router, endTime)
	}
	l.runCalls(int(6*time.Second/callInterval), callInterval)
	calls := l.runCalls(callCount, callInterval)
	lateCount := len(l.listLateCalls(calls))
	t.Logf("%d of %d calls were late", lateCount, len(calls))
	require.Greater(t, len(calls), callCount*9/10)
	require.Less(t, lateCount, callCount/25)
	require.Empty(t, l.GetViolations())
}
