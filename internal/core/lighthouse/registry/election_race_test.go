package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestSuccessorThatSuspectsItsLeaderAcceptsTheHandover(t *testing.T) {
	g, leader, successor, lost := startRegisteredGroup(t)
	lost.crash()
	g.run(100 * time.Millisecond)
	term := leader.election.term
	successor.election.forgetLeader()
	successor.scheduler.hasWork = true
	successor.advance()
	require.Equal(t, raft.StatePreCandidate, successor.election.role)
	leader.Drain()
	leader.advance()
	require.Less(t, g.waitUntil(successor.IsLeader), timing.ReplicationRetryInterval)
	require.Equal(t, term+1, successor.election.term)
}

// The leader runs briefly between the pre-vote and the vote, and only the voter gets its output in time.
func TestElectionSucceedsAlthoughTheLeaderReturnsAfterThePreVote(t *testing.T) {
	for name, hasNewEntry := range map[string]bool{"heartbeat": false, "entry": true} {
		t.Run(name, func(t *testing.T) {
			g, leader, first, second := startRegisteredGroup(t)
			g.delay, leader.isPaused = 20*time.Millisecond, true
			isCandidate := func(m *testMember) bool { return m.election.role == raft.StateCandidate }
			g.waitUntil(func() bool { return isCandidate(first) || isCandidate(second) })
			if hasNewEntry {
				require.NoError(t, leader.consensus.raft.Propose(nil))
			} else {
				leader.consensus.raft.Tick()
			}
			g.delay, leader.isPaused, leader.scheduler.hasWork = time.Millisecond, false, true
			leader.Replica.group.receiveTime = leader.readClock()
			leader.advance()
			g.delay, leader.isPaused = 20*time.Millisecond, true
			require.Less(t, g.waitUntil(g.hasLeader), timing.MinElectionTimeout/2)
		})
	}
}
