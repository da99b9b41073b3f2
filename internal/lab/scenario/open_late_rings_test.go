package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// countLateCallsBeforeTheRepairNotice calls across the border 1 s after the first phone has learned of a repair, and so before most others have.
func countLateCallsBeforeTheRepairNotice(t *testing.T, rotatesKeys bool) int {
	t.Helper()
	network := startUpdatingHomes(t)
	var pairs [][2]*simnet.Phone
	for range 24 {
		pairs = append(pairs, [2]*simnet.Phone{atHome.register(network, "caller"), globalOutside.register(network, "callee")})
	}
	network.Conditions.AccessDelay = 150 * time.Millisecond
	network.SetUplinkDelay(homeRegion, 90*time.Millisecond)
	network.Run(time.Minute)
	cut := network.CutRegion(homeRegion)
	if rotatesKeys {
		rotateAllKeysInCore(network)
	} else {
		network.Run(timing.KeyRetirementDelay)
	}
	cut.Repair()
	network.WaitUntil(func() bool {
		return slices.ContainsFunc(pairs, func(pair [2]*simnet.Phone) bool { return pair[0].IsHomeReachable(topology.GlobalHome) })
	})
	network.Run(time.Second)
	return countLateCalls(network, pairs, len(pairs), time.Millisecond)
}

func TestCallBeforeTheRepairNoticeRingsInTimeAfterARotationInTheCore(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "calls are late after the rotation", func(t *testing.T) {
		require.Zero(t, countLateCallsBeforeTheRepairNotice(t, false), "calls are late even without a rotation")
		require.Zero(t, countLateCallsBeforeTheRepairNotice(t, true), "calls are late after the rotation")
	})
}

// countLateCallsOfTwoMembers lets sleeping phones call through a group of which one follower has crashed. The other stalls if hasStalls is set.
func countLateCallsOfTwoMembers(t *testing.T, hasStalls bool) (lateCount int) {
	t.Helper()
	const stall, stallInterval, rampDuration = 500 * time.Millisecond, 800 * time.Millisecond, 10 * time.Second
	const callInterval, callCount = 60 * time.Millisecond, 50
	shape := simnet.DefaultShape
	shape.LighthouseGroups = 1
	network := simnet.Start(t, simnet.Config{Shape: shape})
	pairs := registerPairs(network, callCount)
	for _, pair := range pairs {
		require.NoError(t, pair[0].StartSuspension())
	}
	addWideAreaDelays(network)
	network.Conditions.AccessDelay = 165 * time.Millisecond
	leader := network.GetLeader(1)
	followers := slices.DeleteFunc(slices.Clone(network.GetGroup(topology.Lighthouse, 1)), func(member *simnet.Router) bool { return member == leader })
	followers[1].Crash()
	network.Run(30 * time.Second)
	for start := time.Duration(0); hasStalls && start < rampDuration+callCount*callInterval+ringTarget; start += stallInterval {
		network.Schedule(start, followers[0].Pause)
		network.Schedule(start+stall, followers[0].Resume)
	}
	network.Run(rampDuration)
	for _, pair := range pairs {
		pair[0].WakeToCall()
		call := pair[0].Call(pair[1])
		network.Schedule(ringTarget, func() {
			if !call.HasRingback() {
				lateCount++
			}
		})
		network.Run(callInterval)
	}
	network.Run(ringTarget)
	return lateCount
}

func TestCallsRingInTimeWhileOneOfTwoMembersStalls(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "calls are late during the stalls", func(t *testing.T) {
		require.Zero(t, countLateCallsOfTwoMembers(t, false), "calls are late even without stalls")
		require.Zero(t, countLateCallsOfTwoMembers(t, true), "calls are late during the stalls")
	})
}
