package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// startAtMinute returns at the start of minute, with one lighthouse group. Its leader is members[0].
func startAtMinute(t *testing.T, pairCount int) (network *simnet.Network, pairs [][2]*simnet.Phone, members []*simnet.Router, minute time.Time) {
	t.Helper()
	shape := simnet.DefaultShape
	shape.LighthouseGroups = 1
	network = simnet.Start(t, simnet.Config{Shape: shape})
	pairs = registerPairs(network, pairCount)
	minute = network.GetWallTime().Truncate(time.Minute).Add(time.Minute)
	network.Run(minute.Sub(network.GetWallTime()))
	members = slices.Clone(getLighthouses(network, pairs[0][1]))
	leaderIndex := slices.Index(members, network.GetLeader(pairs[0][1].Identity.Group))
	members[0], members[leaderIndex] = members[leaderIndex], members[0]
	return network, pairs, members, minute
}

func requireReportsAt(t *testing.T, network *simnet.Network, minute time.Time) {
	t.Helper()
	for _, call := range network.Calls {
		require.True(t, network.RunUntil(func() bool { return len(call.Reports) > 0 }, 9*time.Minute))
		require.WithinDuration(t, minute, call.Reports[0].Event.Time, 0, "call %d", call.Number)
	}
}

// The attempts start in the first seconds of a minute, and are committed two minutes later.
func TestReportHasTheMinuteOfAnAttemptThatMetNoLeader(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		t.Run(fmt.Sprint("running member ", index), func(t *testing.T) {
			t.Parallel()
			network, pairs, members, minute := startAtMinute(t, 6)
			members[(index+1)%3].CutPower()
			members[(index+2)%3].Pause()
			for _, pair := range pairs {
				pair[0].Call(pair[1])
				network.Run(300 * time.Millisecond)
			}
			network.Run(2 * time.Minute)
			members[(index+2)%3].Resume()
			requireReportsAt(t, network, minute)
		})
	}
}

// The leader is paused before it has proposed the records, and still leads two minutes later.
func TestReportHasTheMinuteOfAnAttemptWhoseLeaderWasPaused(t *testing.T) {
	t.Parallel()
	network, pairs, members, minute := startAtMinute(t, 8)
	members[1].CutPower()
	network.Run(20 * time.Second)
	deliveries := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	for _, pair := range pairs {
		pair[0].Call(pair[1])
		network.Run(150 * time.Millisecond)
	}
	members[0].Pause()
	network.Run(2 * time.Minute)
	deliveries.Remove()
	members[0].Resume()
	requireReportsAt(t, network, minute)
}
