package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

const starvedDelay = 70 * time.Millisecond

// runRegistrations submits requests at interval to whichever member leads.
func (g *testGroup) runRegistrations(duration, interval time.Duration) {
	for end := g.now + duration; g.now < end; g.run(interval) {
		if leader := g.findLeader(); leader != nil {
			leader.submit(g.buildRequest(2+int(g.now/interval), 0, 1))
		}
	}
}

func TestStarvedLeaderHandsOverToTheMemberWithCPUTime(t *testing.T) {
	g, leader, starved, idle := startRegisteredGroup(t)
	leader.stallDelay, starved.stallDelay = starvedDelay, starvedDelay
	require.Less(t, g.waitUntil(idle.IsLeader), timing.LeaderStallConfirmationTime+2*timing.LeaseRenewalInterval)
	term := idle.election.term
	g.run(2 * timing.SlowTermMemory)
	require.Equal(t, term, idle.election.term)
	require.True(t, idle.IsLeader())
}

func TestStarvedLeaderHandsOverAtTheDesignLoad(t *testing.T) {
	g, leader, first, second := startRegisteredGroup(t)
	leader.stallDelay = starvedDelay
	g.runRegistrations(2*timing.LeaderStallConfirmationTime, time.Second/480)
	require.True(t, first.IsLeader() || second.IsLeader(), "the starved leader keeps its role")
}

// The idle shares are those of virtual machines with 60% and 5% of stolen time.
func TestLeaderWithShortStallsHandsOverToTheHostWithIdleCPUs(t *testing.T) {
	g, leader, starved, idle := startRegisteredGroup(t)
	leader.queueDelay, leader.idleShare, starved.idleShare, idle.idleShare = starvedDelay, 0.1, 0.1, 0.6
	g.runRegistrations(2*timing.LeaderStallConfirmationTime, 10*time.Millisecond)
	require.True(t, idle.IsLeader())
}

// On hosts with one CPU, each leader has the least idle time. Its queue is gone before it loses the role.
func TestLoadThatFillsEveryLeadersCPUGivesEachMemberOneTrial(t *testing.T) {
	g, leader, _, _ := startRegisteredGroup(t)
	term := leader.election.term
	for end := g.now + time.Minute; g.now < end; g.runRegistrations(time.Millisecond, time.Millisecond) {
		for _, m := range g.members {
			m.queueDelay, m.idleShare = 0, 0.7
			if m.IsLeader() {
				m.queueDelay, m.idleShare = starvedDelay, 0
			}
		}
	}
	require.Equal(t, term+memberCount-1, leader.election.term)
}

// pauseAtHandover stops leader in the step in which it starts a handover, with an entry that no follower has acknowledged.
func (g *testGroup) pauseAtHandover(leader *testMember) {
	g.delay, leader.stallDelay = 50*time.Millisecond, starvedDelay
	for number := 2; leader.IsLeader(); number++ {
		leader.submit(g.buildRequest(number, 0, 1))
		g.run(5 * time.Millisecond)
	}
	leader.isPaused = true
}

func TestHandoverNeedsNoFurtherStepOfTheLeader(t *testing.T) {
	g, leader, first, second := startRegisteredGroup(t)
	g.pauseAtHandover(leader)
	// The order to campaign and the vote take three delays.
	require.Less(t, g.waitUntil(func() bool { return first.election.isLeader() || second.election.isLeader() }), 4*g.delay)
}

func TestStallDoesNotCancelAHandoverThatNeedsTheLeadersVote(t *testing.T) {
	g, leader, successor, lost := startRegisteredGroup(t)
	lost.crash()
	term := leader.election.term
	g.pauseAtHandover(leader)
	leader.leadership.registrar.enqueue(new(g.buildRequest(1000, 0, 1)))
	leader.leadership.scheduleProposal(leader.readClock())
	g.run(timing.MinElectionTimeout + 20*time.Millisecond)
	leader.isPaused = false
	leader.advance() // The timer precedes the input.
	leader.resume()
	g.waitUntil(successor.IsLeader)
	require.Equal(t, term+1, successor.election.term)
}

func TestLeaderServesThroughTheStallsOfItsOnlyFollower(t *testing.T) {
	g, leader, follower, lost := startRegisteredGroup(t)
	lost.crash()
	follower.stallDelay, follower.isPaused = starvedDelay, true
	leader.submit(g.buildRequest(2, 0, 1))
	g.run(2 * timing.LinkSuspectTimeout)
	require.True(t, leader.IsLeader())
	require.LessOrEqual(t, g.waitUntil(func() bool { return !leader.IsLeader() }), timing.ReadLease)
}

func TestLeaderStaysIfNoSuccessorWouldBeFaster(t *testing.T) {
	for name, applyFault := range map[string]func(g *testGroup, leader, first, second *testMember){
		"all members are starved": func(_ *testGroup, leader, first, second *testMember) {
			leader.stallDelay, first.stallDelay, second.stallDelay = starvedDelay, starvedDelay/2, starvedDelay/2
		},
		"the load causes a queue on equal hosts": func(_ *testGroup, leader, first, second *testMember) {
			leader.queueDelay, leader.idleShare, first.idleShare, second.idleShare = 5*starvedDelay, 0.7, 0.95, 0.95
		},
		"all hosts lose most of their time": func(_ *testGroup, leader, first, second *testMember) {
			leader.queueDelay, leader.idleShare, first.idleShare, second.idleShare = 5*starvedDelay, 0.1, 0.1, 0.2
		},
		"the delay is tolerable": func(_ *testGroup, leader, _, _ *testMember) { leader.stallDelay = timing.LeaderStallTolerance },
		"the starvation is brief": func(g *testGroup, leader, _, _ *testMember) {
			for range 10 {
				leader.stallDelay = starvedDelay
				g.runRegistrations(timing.LeaderStallConfirmationTime/2, 10*time.Millisecond)
				leader.stallDelay = 0
				g.runRegistrations(timing.LeaderStallConfirmationTime, 10*time.Millisecond)
			}
		},
		"the followers report a common stall late": func(g *testGroup, leader, first, second *testMember) {
			leader.stallDelay = starvedDelay
			g.runRegistrations(timing.LeaderStallConfirmationTime/2, 10*time.Millisecond)
			first.stallDelay, second.stallDelay = starvedDelay, starvedDelay
		},
		"the only idle follower has a stalled disk": func(g *testGroup, leader, first, second *testMember) {
			first.isDiskStalled = true
			g.runRegistrations(2*timing.DiskStallTimeout, 100*time.Millisecond)
			leader.stallDelay, second.stallDelay = starvedDelay, starvedDelay
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, first, second := startRegisteredGroup(t)
			applyFault(g, leader, first, second)
			g.runRegistrations(10*time.Second, 100*time.Millisecond)
			require.NotContains(t, leader.log.String(), "handing over")
			require.True(t, leader.IsLeader())
		})
	}
}

// Equal CPU quotas have the same effect as a load that no member can carry.
func TestLoadThatSlowsEveryLeaderGivesEachMemberOneTrial(t *testing.T) {
	g, leader, _, _ := startRegisteredGroup(t)
	term := leader.election.term
	for index, m := range g.members {
		m.leaderStallDelay = starvedDelay * time.Duration(1+index)
	}
	g.runRegistrations(timing.SlowTermMemory-time.Second, 100*time.Millisecond)
	require.Equal(t, term+memberCount-1, leader.election.term)
}

func TestFormerLeaderIsASuccessorAgain(t *testing.T) {
	for name, test := range map[string]struct{ successorDelay, duration time.Duration }{
		"after a fast successor":    {0, timing.FastLeaderProofTime + timing.LeaseRenewalInterval},
		"after the memory's expiry": {starvedDelay, timing.SlowTermMemory},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, successor, starved := startRegisteredGroup(t)
			leader.stallDelay, starved.stallDelay = starvedDelay, starvedDelay
			g.waitUntil(successor.IsLeader)
			leader.stallDelay, successor.stallDelay = 0, test.successorDelay
			g.run(test.duration - time.Millisecond)
			require.True(t, successor.IsLeader())
			successor.stallDelay = starvedDelay
			require.Less(t, g.waitUntil(leader.IsLeader), timing.LeaderStallConfirmationTime+2*timing.LeaseRenewalInterval)
		})
	}
}
