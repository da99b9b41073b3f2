package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Each call has a record and two registrations, as between sleeping phones.
func TestSlowDisksCauseNoRefusalBelowTheDesignLoad(t *testing.T) {
	const callCount, callInterval = 4000, time.Second / 400
	g, leader, _, _ := startRegisteredGroup(t)
	g.syncDelay = 1200 * time.Millisecond // A write waits for one fsync of 600 ms, and then needs its own.
	refusalCount := 0
	for number := range callCount {
		if leader.HasInboxCapacity() {
			leader.submit(g.buildRequest(2+2*number, 0, 1))
			leader.submit(g.buildRequest(3+2*number, 0, 1))
			leader.propose(2+2*number, buildChange(inbox.Append, number, 0))
		} else {
			refusalCount++
		}
		g.run(callInterval)
	}
	require.True(t, leader.IsLeader())
	require.Zero(t, refusalCount, "the leader refuses calls for its disk")
	require.LessOrEqual(t, leader.leadership.registrar.commitLatency, g.syncDelay+timing.ProposalInterval)
}

func TestSmallProposalsFillThePipelineOfStalledDisks(t *testing.T) {
	g := startTestGroup(t)
	leader, first, second := g.getRoles()
	first.isDiskStalled, second.isDiskStalled = true, true
	const requestCount = maxUncommittedBatchCount + 10
	for number := range requestCount {
		require.True(t, leader.submit(g.buildRequest(number, 0, 1)))
		g.run(timing.ProposalInterval)
	}
	registrar := leader.leadership.registrar
	require.Len(t, registrar.uncommitted, maxUncommittedBatchCount)
	first.isDiskStalled = false
	g.waitUntil(func() bool { return len(g.results) == requestCount })
	require.Zero(t, registrar.uncommittedSize)
}
