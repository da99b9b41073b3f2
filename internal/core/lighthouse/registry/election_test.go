package registry

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestFailoverTakesOneElectionAndInterruptsNoLease(t *testing.T) {
	faults := map[string]func(*testMember){
		"crash":     (*testMember).crash,
		"pause":     func(m *testMember) { m.isPaused = true },
		"partition": func(m *testMember) { m.group.isolate(m) },
		"drain":     func(m *testMember) { m.Drain(); m.advance() },
		"full disk": func(m *testMember) { m.disk.Fail(errors.New("no space left on device")); m.advance() },
	}
	for name, injectFault := range faults {
		for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", roundTrip), func(t *testing.T) {
				var slowest time.Duration
				for phase := range 20 {
					g := newTestGroup(t, uint64(phase))
					g.delay = roundTrip / 2
					g.startAll()
					g.register(g.buildRequest(1, 0, 1))
					g.run(time.Second + time.Duration(phase)*53*time.Millisecond)
					leader, first, second := g.getRoles()
					term := leader.election.term
					injectFault(leader)
					slowest = max(slowest, g.waitUntil(func() bool {
						require.True(t, first.hasLease() && second.hasLease())
						return first.IsLeader() || second.IsLeader()
					}))
					require.Equal(t, term+1, first.election.term, "the vote was split")
				}
				t.Log("slowest failover:", slowest)
				require.Less(t, slowest, 500*time.Millisecond+5*roundTrip)
			})
		}
	}
}

func TestLeaderWithoutInputIsReplacedWithinASecond(t *testing.T) {
	for phase := range 20 {
		g, leader, first, second := startRegisteredGroup(t)
		g.run(time.Duration(phase) * 53 * time.Millisecond)
		g.isBlocked[first.index][leader.index], g.isBlocked[second.index][leader.index] = true, true
		leader.leadership.grantor.requestRound() // It repeats the heartbeats of an unanswered round.
		leader.scheduler.hasWork = true
		leader.advance()
		require.Less(t, g.waitUntil(func() bool { return first.IsLeader() || second.IsLeader() }), time.Second)
	}
}

func TestLeaderIsReplacedIfItCannotServe(t *testing.T) {
	for name, injectFault := range map[string]func(g *testGroup, leader, first, second *testMember){
		"stalled disk": func(_ *testGroup, leader, _, _ *testMember) { leader.isDiskStalled = true },
		"no input": func(g *testGroup, leader, first, second *testMember) {
			g.isBlocked[first.index][leader.index], g.isBlocked[second.index][leader.index] = true, true
		},
		"no two-way link": func(g *testGroup, leader, first, second *testMember) {
			g.isBlocked[leader.index][first.index], g.isBlocked[second.index][leader.index] = true, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, first, second := startRegisteredGroup(t)
			injectFault(g, leader, first, second)
			require.Equal(t, uint64(2), g.commit(g.buildRequest(1, 1, 1)).Binding.Version)
			g.waitUntil(func() bool { return first.IsLeader() || second.IsLeader() })
			require.False(t, leader.IsLeader())
		})
	}
}

func TestNoElectionWithoutCause(t *testing.T) {
	for name, configure := range map[string]func(g *testGroup, leader, follower *testMember){
		"one link is cut": func(g *testGroup, leader, follower *testMember) { g.isBlocked[leader.index][follower.index] = true },
		"slow disks":      func(g *testGroup, _, _ *testMember) { g.syncDelay = 500 * time.Millisecond },
		"overload": func(g *testGroup, _, _ *testMember) {
			g.jitter = 400 * time.Millisecond
			for _, m := range g.members {
				m.queueDelay = g.jitter / 2
			}
		},
		"a follower restarts": func(_ *testGroup, _, follower *testMember) { follower.crash(); follower.start() },
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, follower, _ := startRegisteredGroup(t)
			term := leader.election.term
			configure(g, leader, follower)
			for version := range uint64(20) {
				g.commit(g.buildRequest(1, version+1, 1))
				g.run(timing.LeaseRenewalInterval)
				require.True(t, leader.hasLease())
			}
			require.Equal(t, term, leader.election.term)
		})
	}
}

func TestNewGroupHoldsOneElection(t *testing.T) {
	for seed := range uint64(200) {
		g := newTestGroup(t, seed)
		g.jitter = 10 * time.Millisecond
		g.startAll()
		g.run(3 * time.Second)
		leader, _, _ := g.getRoles()
		require.Equal(t, leader.store.history.getFirstTerm()+1, leader.election.term, "seed %d", seed)
	}
}

func TestStarvedLeaderIsNotReplaced(t *testing.T) {
	g, leader, _, _ := startRegisteredGroup(t)
	term := leader.election.term
	for range 10 {
		leader.queueDelay = 150 * time.Millisecond
		g.run(time.Second)
		leader.queueDelay = 0
		g.run(time.Second)
		leader.isPaused = true
		g.run(600 * time.Millisecond)
		leader.resume()
	}
	require.Equal(t, term, leader.election.term)
}

func TestOneStalledDiskDelaysNoCommit(t *testing.T) {
	for index := range memberCount {
		g, _, _, _ := startRegisteredGroup(t)
		g.members[index].isDiskStalled = true
		for version := range uint64(10) {
			start := g.now
			require.Equal(t, version+2, g.commit(g.buildRequest(1, version+1, 1)).Binding.Version)
			require.Less(t, g.now-start, timing.CommitNoticeDelay+promptDelay)
			g.run(time.Second)
		}
	}
}

func TestElectionSucceedsOnSlowDisks(t *testing.T) {
	g, leader, _, _ := startRegisteredGroup(t)
	g.syncDelay = 900 * time.Millisecond
	g.register(g.buildRequest(2, 0, 1))
	term := leader.election.term
	leader.crash()
	g.register(g.buildRequest(1, 1, 1))
	require.Equal(t, term+1, g.findLeader().election.term)
}

func TestLeaderStaysWhileEveryDiskIsSlow(t *testing.T) {
	g, leader, _, _ := startRegisteredGroup(t)
	g.syncDelay = 600 * time.Millisecond
	term := leader.election.term
	g.register(g.buildRequest(2, 0, 1))
	leader.isDiskStalled = true // A compaction takes several fsyncs.
	g.register(g.buildRequest(3, 0, 1))
	g.run(4 * g.syncDelay)
	leader.isDiskStalled = false
	g.register(g.buildRequest(4, 0, 1))
	require.True(t, leader.IsLeader())
	require.Equal(t, term, leader.election.term)
}

func TestDrainingLeaderServesUntilAPeerIsReady(t *testing.T) {
	g, leader, first, second := startRegisteredGroup(t)
	first.Drain()
	second.crash()
	leader.Drain()
	g.commit(g.buildRequest(1, 1, 1))
	require.True(t, leader.IsLeader())
	second.start()
	g.waitUntil(second.IsLeader)
}

func TestLeaderResumesAfterAFailedHandover(t *testing.T) {
	g, leader, first, second := startRegisteredGroup(t)
	leader.Drain()
	leader.advance()
	first.Drain() // The successor starts draining before the handover reaches it.
	second.Drain()
	require.False(t, leader.IsLeader())
	require.Less(t, g.waitUntil(leader.IsLeader), timing.MinElectionTimeout+promptDelay)
}
