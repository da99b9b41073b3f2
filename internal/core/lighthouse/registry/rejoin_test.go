package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// requireWaiting requires that members neither serve nor lead for a long time.
func (g *testGroup) requireWaiting(members ...*testMember) {
	g.t.Helper()
	for range 200 {
		g.run(100 * time.Millisecond)
		for _, m := range members {
			require.False(g.t, m.IsComplete() || m.hasLease() || m.IsLeader(), "member %d is serving", m.index)
		}
	}
}

func (m *testMember) restartByForce() {
	m.crash()
	_, err := ForceRecovery(m.disk)
	require.NoError(m.group.t, err)
	m.crash()
	m.start()
}

// commitOnTwoMembers returns a group in which only leader and follower hold version 2 of identity 1.
// The follower's disk has been replaced by one without that version.
func commitOnTwoMembers(t *testing.T, isWiped bool) (g *testGroup, leader, follower, lagging *testMember) {
	g, leader, follower, lagging = startRegisteredGroup(t)
	backup := follower.disk.Clone(0)
	g.isolate(lagging)
	g.register(g.buildRequest(1, 1, 1))
	if isWiped {
		follower.wipe()
	} else {
		follower.restore(backup)
	}
	return g, leader, follower, lagging
}

func TestNewGroupNeedsAllItsMembers(t *testing.T) {
	g := newTestGroup(t, 1)
	g.members[0].start()
	g.members[1].start()
	g.requireWaiting(g.members[:2]...)
	g.startAll()
	require.Less(t, g.waitUntil(g.isServing), promptDelay)
}

func TestNewGroupSurvivesAWipeAtAnyMoment(t *testing.T) {
	for step := range 40 {
		g := newTestGroup(t, 1)
		g.members[2].isDiskStalled = true
		g.startAll()
		g.run(time.Duration(step) * time.Millisecond / 2)
		g.members[2].cutPower(0)
		g.members[1].wipe()
		g.startAll()
		g.waitUntil(g.isServing)
	}
}

func TestStaleMemberFormsNoMajorityWithALaggingOne(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped ", isWiped), func(t *testing.T) {
			g, leader, follower, lagging := commitOnTwoMembers(t, isWiped)
			leader.crash()
			g.heal()
			follower.start()
			g.requireWaiting(follower)
			require.False(t, lagging.hasLease() || lagging.IsLeader())
			require.Contains(t, follower.log.String(), RecoverCommand)
			require.Contains(t, follower.log.String(), g.routers[leader.index].Name)

			leader.start()
			g.verifyRecovery()
		})
	}
}

func TestJoinedMemberVotesOnlyForALogThatReachesItsFloor(t *testing.T) {
	g, leader, follower, lagging := commitOnTwoMembers(t, false)
	g.isBlocked[lagging.index][follower.index] = false
	follower.start()
	g.waitUntil(func() bool { return follower.getPeer(leader).report != nil })
	g.isolate(leader)
	g.isBlocked[follower.index][lagging.index] = false
	g.requireWaiting(follower)
	require.NotNil(t, follower.consensus.raft, "the follower has both reports")
	require.False(t, lagging.IsLeader())
	g.heal()
	g.verifyRecovery()
}

// The wiped member may have voted for the leader, which the third member has not heard of.
func TestWipedMemberCastsNoSecondVote(t *testing.T) {
	g, leader, wiped, other := startRegisteredGroup(t)
	wiped.wipe()
	wiped.start()
	g.waitUntil(func() bool { return wiped.consensus.raft != nil })
	request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(leader.election.term), LogTerm: new(leader.election.term), Index: new(uint64(1000))}
	candidate := wiped.getPeer(other)
	require.NoError(t, wiped.handleRaftMessage(wiped.readClock(), candidate, appendRaftMessage(nil, request)))
	require.Equal(t, leader.election.term, wiped.consensus.raft.BasicStatus().GetTerm())
	require.NotEqual(t, candidate.getRaftID(), wiped.consensus.raft.BasicStatus().GetVote())
}

func TestDelayedHelloDoesNotRestoreAnEarlierBoot(t *testing.T) {
	g, leader, restarted, _ := startRegisteredGroup(t)
	peer := leader.getPeer(restarted)
	delayed := appendMessage(appendFixed(nil, &frameHeader{protocolVersion, restarted.Replica.group.boot, leader.Replica.group.boot, 0, memberStatus{}}), kindHello,
		func(buffer []byte) []byte { return appendFixed(buffer, &hello{Echo: peer.challenge}) })
	restarted.crash()
	restarted.start()
	g.waitUntil(g.isServing)
	require.NoError(t, leader.handleMessages(leader.readClock(), peer, delayed))
	require.Equal(t, restarted.Replica.group.boot, peer.boot)
}

func TestGroupRecoversFromPowerLossWithOneStaleDisk(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped ", isWiped), func(t *testing.T) {
			g, leader, _, lagging := commitOnTwoMembers(t, isWiped)
			leader.cutPower(0)
			lagging.cutPower(0)
			g.heal()
			g.startAll()
			require.Less(t, g.waitUntil(g.isServing), time.Second)
			g.verifyRecovery()
		})
	}
}

func TestEmptyReplacementUnblocksARestartedMember(t *testing.T) {
	g, leader, follower, _ := startRegisteredGroup(t)
	follower.wipe()
	leader.crash()
	leader.start()
	g.requireWaiting(leader)
	follower.start()
	g.verifyRecovery()
}

func TestForcedRecoveryWithoutAMember(t *testing.T) {
	for _, restartsBoth := range []bool{false, true} {
		t.Run(fmt.Sprint("both restart ", restartsBoth), func(t *testing.T) {
			g, lost, first, second := startRegisteredGroup(t)
			lost.crash()
			if restartsBoth {
				second.crash()
				second.start()
			}
			first.restartByForce()
			g.waitUntil(func() bool { return first.hasLease() && second.hasLease() })
			g.register(g.buildRequest(1, 1, 1))

			lost.start()
			g.waitUntil(func() bool { return lost.Replica == nil })
			require.ErrorIs(t, lost.advanceErr, errExcluded)

			first.crash()
			second.crash()
			first.start()
			second.start()
			g.requireWaiting(first, second) // The order was valid for one start.
			lost.wipe()
			lost.start()
			g.verifyRecovery()
		})
	}
}

func TestTwoLostDisksNeedForcedRecovery(t *testing.T) {
	g, leader, first, second := startRegisteredGroup(t)
	leader.wipe()
	first.wipe()
	g.startAll()
	g.requireWaiting(leader, first)
	_, err := ForceRecovery(first.disk.Clone(0))
	require.ErrorContains(t, err, "no complete copy")
	second.restartByForce()
	g.verifyRecovery()
}

func TestNeedlessForcedRecoveryExcludesNobody(t *testing.T) {
	g, leader, _, _ := startRegisteredGroup(t)
	leader.restartByForce()
	g.verifyRecovery()
	require.Zero(t, leader.store.state.RecoveryCount)
	require.False(t, leader.store.state.IsForced)
}

// A replica rebuilds during a storm, the transfer is interrupted, and then the leader
// crashes.
func TestInterruptedRebuildDuringAStorm(t *testing.T) {
	const identityCount = 3 * transferWindow * chunkRowCount
	g := startTestGroup(t)
	g.populate(0, identityCount)
	leader, rebuilding, survivor := g.getRoles()
	stormEnd, number := g.now+5*time.Second, identityCount
	var submitNext func()
	submitNext = func() {
		if m := g.findLeader(); m != nil {
			m.submit(g.buildRequest(number, 0, 1))
			number++
		}
		if g.now < stormEnd {
			g.schedule(time.Millisecond, submitNext)
		}
	}
	submitNext()
	waitForRows := func(rowCount int) {
		g.waitUntil(func() bool { return rebuilding.store.table.getRowCount() >= rowCount })
		require.False(t, rebuilding.IsComplete() || rebuilding.hasLease())
	}

	g.syncDelay = 30 * time.Millisecond
	rebuilding.wipe()
	rebuilding.start()
	waitForRows(identityCount / 2)
	rebuilding.cutPower(1)
	rebuilding.start()
	require.True(t, rebuilding.store.state.IsRebuilding)
	waitForRows(identityCount * 2 / 3)
	g.waitUntil(func() bool { return !survivor.store.getLastPosition().isBefore(rebuilding.rejoin.floor) })
	require.False(t, rebuilding.IsComplete())
	leader.crash()

	g.waitUntil(rebuilding.IsComplete)
	for number := range identityCount {
		require.EqualValues(t, 1, rebuilding.readVersion(number))
	}
	g.run(10 * time.Second)
	require.True(t, rebuilding.hasLease() && survivor.hasLease())
	g.oracle.checkDurability(rebuilding)
	g.oracle.checkDurability(survivor)
}

// A replica is partitioned or restored from an old disk, and an old REGISTER is replayed.
func TestOldVersionNeverWins(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		for index := range memberCount {
			t.Run(fmt.Sprint("restored ", isRestored, " member ", index), func(t *testing.T) {
				g, _, _, _ := startRegisteredGroup(t)
				stale, replayed := g.members[index], g.buildRequest(1, 1, 1)
				g.register(replayed)
				g.run(time.Second)
				backup := stale.disk.Clone(0)
				if !isRestored {
					g.isolate(stale)
					g.run(time.Second)
				}
				g.register(g.buildRequest(1, 2, 1))
				if isRestored {
					stale.restore(backup)
					stale.start()
				}
				require.False(t, stale.submit(replayed))
				require.Zero(t, stale.invite(1))
				if !isRestored {
					g.run(timing.ReadLease)
				}
				require.Zero(t, stale.readVersion(1))

				g.heal()
				g.waitUntil(stale.hasLease)
				require.EqualValues(t, 3, stale.readVersion(1))
				require.Equal(t, Conflict, g.commit(replayed).Outcome)
				g.verifyRecovery()
			})
		}
	}
}

func TestLogAndStorageStayBounded(t *testing.T) {
	g, leader, absent, _ := startRegisteredGroup(t)
	g.isolate(absent)
	for version := range uint64(1000) {
		g.commit(g.buildRequest(1, version+1, 1))
	}
	require.Less(t, leader.store.appliedSize, 2*minLogSize)
	storedSize := 0
	_, err := leader.disk.Load(func(record []byte) error { storedSize += len(record); return nil })
	require.NoError(t, err)
	require.Less(t, storedSize, 2*minCheckpointSize)

	g.heal()
	require.Less(t, g.waitUntil(absent.hasLease), 2*timing.LeaseRenewalInterval)
	require.EqualValues(t, 1001, absent.readVersion(1))
	for _, m := range g.members {
		m.cutPower(0)
	}
	g.startAll()
	g.verifyRecovery()
}

func TestForcedRecoveryCountsNoSlotRowAsABinding(t *testing.T) {
	g, leader, _, _ := startRegisteredGroup(t)
	leader.store.saveChunk(recordRows, appendSlotRow(nil, 1, slotRecord{version: 1}))
	g.run(time.Second)
	leader.crash()
	bindingCount, err := ForceRecovery(leader.disk)
	require.NoError(t, err)
	require.Equal(t, 1, bindingCount)
}
