package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func (g *testGroup) restartEach(stop func(*testMember)) {
	leader, first, second := g.getRoles()
	for _, m := range []*testMember{first, second, leader} {
		stop(m)
		m.start()
		g.waitUntil(g.isServing)
	}
}

// pastLosses each leave a serving group whose identities 0 and 1 have at most version 1.
var pastLosses = map[string]func(*testGroup){
	"all disks": func(g *testGroup) {
		for _, m := range g.members {
			m.wipe()
		}
		clear(g.oracle.identities)
		g.startAll()
		g.waitUntil(g.isServing)
	},
	"forced recovery": func(g *testGroup) {
		leader, follower, survivor := g.getRoles()
		leader.wipe()
		follower.wipe()
		survivor.restartByForce()
		g.startAll()
		g.waitUntil(g.isServing)
	},
}

func TestAttemptOutlastsRestartsLongAfterALoss(t *testing.T) {
	for lossName, loseData := range pastLosses {
		for name, restart := range map[string]struct {
			run func(*testGroup)
			// isRolling is false if the restart itself may be a loss, which a later restoration would show.
			isRolling bool
		}{
			"rolling restart": {func(g *testGroup) { g.restartEach((*testMember).crash) }, true},
			"empty disks":     {func(g *testGroup) { g.restartEach((*testMember).wipe) }, true},
			"power loss":      {(*testGroup).cutAllPower, false},
			"power loss with an empty disk at the next leader": {func(g *testGroup) {
				g.members[0].wipe()
				g.cutAllPower()
				for g.waitUntil(g.isServing); g.findLeader() != g.members[0]; g.waitUntil(g.isServing) {
					leader := g.findLeader()
					leader.Drain()
					g.waitUntil(func() bool { return g.hasLeader() && !leader.IsLeader() })
				}
			}, false},
		} {
			t.Run(lossName+", "+name, func(t *testing.T) {
				g := startTestGroup(t)
				g.populate(0, 2)
				g.run(time.Minute)
				loseData(g)
				clear(g.oracle.identities)
				g.register(g.buildRestoration(0))
				g.run(timing.InboxIDRetention + timing.RowErasureDelay + 10*time.Second)
				startTime := g.now
				g.commitChange(0, buildChange(inbox.Append, 3, 0))
				g.run(5 * time.Second)
				restart.run(g)
				require.True(t, g.claimAttempt(0, 1, startTime), "a binding that was restored long ago")
				require.Equal(t, signaling.RecordMissed, g.commitChange(0, buildChange(inbox.Miss, 3, 0)).State)
				g.register(g.buildRestoration(1))
				require.Equal(t, restart.isRolling, g.claimAttempt(1, 2, startTime), "a binding that is restored now")
			})
		}
	}
}

func TestRollingRestartKeepsARecentLoss(t *testing.T) {
	for name, loseData := range pastLosses {
		t.Run(name, func(t *testing.T) {
			g := startTestGroup(t)
			g.populate(0, 1)
			g.run(timing.InboxIDRetention + time.Minute)
			beforeLoss := g.now
			loseData(g)
			clear(g.oracle.identities)
			g.register(g.buildRestoration(0))
			g.run(10 * time.Second)
			afterLoss := g.now
			g.run(10 * time.Second)
			g.restartEach((*testMember).wipe)
			require.False(t, g.claimAttempt(0, 1, beforeLoss))
			require.True(t, g.claimAttempt(0, 2, afterLoss))
		})
	}
}

func TestMemberThatMissesTheRollbackOfBothPeersDoesNotVouchForIt(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.run(timing.InboxIDRetention + time.Minute)
	leader, follower, absent := g.getRoles()
	backups, startTime := g.listDisks(), g.now
	g.isolate(absent)
	g.register(g.buildRequest(0, 1, 1))
	require.True(t, g.claimAttempt(0, 1, startTime))
	for _, m := range []*testMember{leader, follower} {
		m.restore(backups[m.index])
	}
	clear(g.oracle.identities)
	g.heal()
	g.startAll()
	g.waitUntil(g.isServing)
	g.register(g.buildRestoration(0))
	require.False(t, g.claimAttempt(0, 1, startTime))
}

func TestLateRestorationReportsNoEarlierPendingRecordAsMissed(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.commitChange(0, buildChange(inbox.Append, 1, 0))
	g.run(time.Second)
	g.cutAllPower() // The group cannot tell this from a return to backups.
	g.run(10 * time.Minute)
	clear(g.oracle.identities)
	g.register(g.buildRestoration(0))
	g.run(time.Minute)
	require.Equal(t, signaling.RecordClaimed, g.commitChange(0, buildChange(inbox.Miss, 1, 0)).State)
}

func TestGroupAnnouncesTheTimeOfItsForcedRecovery(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.run(time.Hour)
	getLossAge := func(m *testMember) time.Duration {
		return m.readClock().Sub(m.Replica.group.epochs.GetLossTime(m.readClock()))
	}
	require.Greater(t, getLossAge(g.members[0]), timing.BindingRecoveryTime)
	pastLosses["forced recovery"](g)
	g.run(time.Minute)
	g.cutAllPower()
	g.waitUntil(g.isServing)
	for _, m := range g.members {
		require.InDelta(t, time.Minute, getLossAge(m), float64(3*time.Second))
	}
}
