package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestLeaderOnFullCPUsCommitsLessOften(t *testing.T) {
	const claimsPerSecond = 200
	countCommits := func(batchPeriod time.Duration) uint64 {
		g := startTestGroup(t)
		g.populate(0, 100)
		leader, _, _ := g.getRoles()
		leader.Replica.group.environment.GetBatchPeriod = func() time.Duration { return batchPeriod }
		firstIndex := leader.store.getLastPosition().Index
		for number := range claimsPerSecond {
			require.True(t, leader.propose(number%100, buildChange(inbox.Claim, number, 7)))
			g.run(time.Second / claimsPerSecond)
		}
		return leader.store.getLastPosition().Index - firstIndex
	}
	require.Greater(t, countCommits(0), uint64(30))
	require.LessOrEqual(t, countCommits(timing.MaxBatchPeriod), uint64(11))
}
