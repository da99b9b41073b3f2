package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// registerPairs returns count registered pairs of global members. Each caller is in region 1, and each callee in region 2.
func registerPairs(network *simnet.Network, count int) (pairs [][2]*simnet.Phone) {
	for index := range count {
		caller, callee := network.AddPhone(fmt.Sprint("caller-", index)), network.AddPhone(fmt.Sprint("callee-", index))
		callee.Region = 2
		caller.Login()
		callee.Login()
		network.Run(10 * time.Millisecond)
		pairs = append(pairs, [2]*simnet.Phone{caller, callee})
	}
	for _, p := range network.Phones {
		network.WaitUntil(p.IsRegistered)
	}
	return pairs
}

// countLateCalls starts callCount calls, interval apart, on pairs in turn. It returns the number without a ringback after ringTarget.
func countLateCalls(network *simnet.Network, pairs [][2]*simnet.Phone, callCount int, interval time.Duration) (lateCount int) {
	for index := range callCount {
		pair := pairs[index%len(pairs)]
		call := pair[0].Call(pair[1])
		network.Schedule(ringTarget, func() {
			if !call.HasRingback() {
				lateCount++
			}
			_ = call.Cancel() // A refused attempt has already ended.
		})
		network.Run(interval)
	}
	network.Run(ringTarget)
	return lateCount
}

// countLateCallsDuringStalls lets a leader run for 40% of the time. Its stalls grow slowly, so that each extends the election timeout.
func countLateCallsDuringStalls(t *testing.T, seed uint64, callCount int) int {
	t.Helper()
	const maxStall, callInterval, rampDuration = 500 * time.Millisecond, 60 * time.Millisecond, 20 * time.Second
	shape := simnet.DefaultShape
	shape.LighthouseGroups = 1
	network := simnet.Start(t, simnet.Config{Seed: seed, Shape: shape})
	pairs := registerPairs(network, 50)
	addWideAreaDelays(network)
	network.Run(time.Minute)
	leader, duration := network.GetLeader(1), rampDuration+time.Duration(callCount)*callInterval
	for start, stall := time.Duration(0), 100*time.Millisecond; start < duration; stall = min(stall+25*time.Millisecond, maxStall) {
		network.Schedule(start, leader.Pause)
		network.Schedule(start+stall, leader.Resume)
		start += stall * 5 / 3
	}
	network.Run(rampDuration)
	return countLateCalls(network, pairs, callCount, callInterval)
}

// Without a handover, with about half of the seeds an election happens to depose the leader.
func TestCallsRingInTimeWhileALeaderStalls(t *testing.T) {
	t.Parallel()
	const callCount = 200
	for seed := range uint64(10) {
		require.Less(t, countLateCallsDuringStalls(t, seed, callCount), callCount/20, "calls are late beside two idle followers")
	}
}
