package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The oracle fails any acknowledgment that comes too early. These tests set up each clause of the
// fence, and also require that it waits no longer than it must.

// startRegisteredGroup returns a group in which identity 1 has had version 1 for a long time.
func startRegisteredGroup(t *testing.T) (g *testGroup, leader, first, second *testMember) {
	g = startTestGroup(t)
	g.register(g.buildRequest(1, 0, 1))
	g.run(2 * fenceWindow)
	leader, first, second = g.getRoles()
	return g, leader, first, second
}

// runUntilRoundTime advances the group until LookupForResponse rounds off less than a millisecond of the member's clock.
func (m *testMember) runUntilRoundTime() {
	const step = timing.FrameLifetime - timing.CoreLifetime
	for time.Duration(m.readClock())%step >= time.Millisecond {
		m.group.run(time.Millisecond / 2)
	}
}

func requireDuration(t *testing.T, expected, actual time.Duration) {
	t.Helper()
	require.InDelta(t, expected, actual, float64(promptDelay), "expected %v, actual %v", expected, actual)
}

func TestFenceWaitsForEachMembersInvites(t *testing.T) {
	for index := range memberCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			g, _, _, _ := startRegisteredGroup(t)
			leader := g.findLeader()
			g.moveLeadership(g.members[index])
			g.members[index].runUntilRoundTime()
			inviteTime := g.now
			require.EqualValues(t, 1, g.members[index].invite(1))
			g.moveLeadership(leader)
			g.run(inviteTime + 2*time.Second - g.now)
			start, roam := g.now, g.buildRequest(1, 1, 1)
			require.Equal(t, Committed, g.commit(roam).Outcome)
			require.Less(t, g.now-start, promptDelay)

			g.run(time.Second)
			require.EqualValues(t, 2, leader.invite(1), "invites to the new version do not extend the fence")
			g.register(roam)
			requireDuration(t, fenceWindow-2*time.Second, g.now-start)
		})
	}
}

func TestFenceWaitsForAcknowledgmentsToEarlierTenures(t *testing.T) {
	g, _, _, _ := startRegisteredGroup(t)
	requireDuration(t, tombstone.DeliveryDelay, g.register(g.buildTakeover(1, 1, 2)))
	require.Less(t, g.register(g.buildRequest(1, 2+DeviceVersionGap, 2)), promptDelay, "a roam keeps the tenure")
	requireDuration(t, fenceWindow, g.register(g.buildTakeover(1, 3+DeviceVersionGap, 1)))
}

func TestFollowerRoutesNoInviteAndDelaysNoAcknowledgment(t *testing.T) {
	g, _, silent, _ := startRegisteredGroup(t)
	g.isolate(silent)
	require.Less(t, g.register(g.buildRequest(1, 1, 1)), promptDelay)
	require.EqualValues(t, 1, silent.readVersion(1))
	require.Zero(t, silent.invite(1))

	g.heal()
	g.waitUntil(func() bool { return silent.readVersion(1) == 2 })
	g.moveLeadership(silent)
	require.EqualValues(t, 2, silent.invite(1))
}

func TestFenceOutlastsASilentLeadersLease(t *testing.T) {
	g, silent, _, _ := startRegisteredGroup(t)
	silent.isPaused = true
	g.isolate(silent)
	roam := g.buildRequest(1, 1, 1)
	require.Equal(t, Committed, g.commit(roam).Outcome)
	start := g.now
	require.Less(t, g.register(g.buildRequest(2, 0, 1)), promptDelay, "a first registration has no fence")
	g.register(roam)
	require.InDelta(t, timing.ReadLease+fenceWindow, g.now-start, float64(time.Second))
	require.Less(t, g.register(g.buildRequest(1, 2, 1)), promptDelay, "a member without a lease delays nothing")
}

func TestMemberThatCannotApplyStopsDelayingTheFence(t *testing.T) {
	g, _, stalled, _ := startRegisteredGroup(t)
	stalled.isDiskStalled = true
	version := uint64(1)
	for ; stalled.hasLease(); version++ { // The leader stops sending when too much is unacknowledged.
		require.Less(t, version, uint64(4*maxInflightAppends))
		g.commit(g.buildRequest(1, version, 1))
	}
	g.run(time.Minute)
	require.Less(t, g.register(g.buildRequest(1, version, 1)), promptDelay)
	require.LessOrEqual(t, len(stalled.store.deferredActions), maxDeferredCount)
}

func TestFenceAllowsForClockDrift(t *testing.T) {
	g := newTestGroup(t, 1)
	g.delay, g.syncDelay = time.Microsecond, time.Microsecond
	g.members[0].driftPPM, g.members[1].driftPPM, g.members[2].driftPPM = -clock.MaxDriftPPM, clock.MaxDriftPPM, clock.MaxDriftPPM
	g.startAll()
	g.register(g.buildRequest(1, 0, 1))
	g.run(time.Second / 2)
	slow := g.members[0]
	require.True(t, slow.IsLeader())
	slow.isPaused = true
	g.isolate(slow)
	roam := g.buildRequest(1, 1, 1)
	g.commit(roam)
	slow.resume()
	require.EqualValues(t, 1, slow.invite(1))
	for slow.invite(1) == 1 {
		g.run(100 * time.Microsecond)
	}
	g.register(roam)
}

func TestFenceCoversInvitesFromBeforeARestart(t *testing.T) {
	for index := range memberCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			g, _, _, _ := startRegisteredGroup(t)
			restarted := g.members[index]
			g.moveLeadership(restarted)
			require.EqualValues(t, 1, restarted.invite(1))
			restarted.crash()
			restarted.start()
			g.waitUntil(g.isServing)
			require.Greater(t, g.register(g.buildRequest(1, 1, 1)), timing.FrameLifetime)
		})
	}
}

func TestRestartAfterALongAbsenceDelaysNothing(t *testing.T) {
	g, _, restarted, _ := startRegisteredGroup(t)
	restarted.crash()
	g.run(10 * time.Second)
	restarted.start()
	g.waitUntil(restarted.hasLease)
	require.Less(t, g.register(g.buildRequest(1, 1, 1)), promptDelay)
}

func TestNewLeaderAssumesTheOldOneHoldsALease(t *testing.T) {
	g, oldLeader, _, _ := startRegisteredGroup(t)
	oldLeader.isPaused = true
	g.isolate(oldLeader)
	roam := g.buildRequest(1, 1, 1)
	require.Equal(t, Committed, g.commit(roam).Outcome)
	oldLeader.resume()
	require.EqualValues(t, 1, oldLeader.invite(1))
	for oldLeader.invite(1) == 1 {
		g.run(10 * time.Millisecond)
	}
	require.GreaterOrEqual(t, g.register(roam), fenceWindow-promptDelay)
}

// A takeover is committed, its fence is pending, and the new device roams or the leader
// changes.
func TestPendingFenceCarriesOver(t *testing.T) {
	for name, test := range map[string]struct{ roams, changesLeader bool }{
		"roam": {true, false}, "new leader": {false, true}, "roam at a new leader": {true, true},
	} {
		for index := range memberCount {
			t.Run(fmt.Sprint(name, " after an invite by member ", index), func(t *testing.T) {
				g, leader, _, _ := startRegisteredGroup(t)
				g.moveLeadership(g.members[index])
				g.members[index].runUntilRoundTime()
				require.EqualValues(t, 1, g.members[index].invite(1))
				start, request := g.now, g.buildTakeover(1, 1, 2)
				g.moveLeadership(leader)
				require.Equal(t, Committed, g.commit(request).Outcome)
				if test.changesLeader {
					leader.Drain()
					leader.advance()
					require.False(t, leader.IsLeader())
				}
				if test.roams {
					request = g.buildRequest(1, 2+DeviceVersionGap, 2)
				}
				g.register(request)
				requireDuration(t, fenceWindow, g.now-start)
			})
		}
	}
}

func TestUsageIsForgotten(t *testing.T) {
	g, leader, _, _ := startRegisteredGroup(t)
	leader.invite(1)
	g.run(2*fenceWindow + 3*timing.LeaseRenewalInterval)
	require.Zero(t, leader.usage.current.Len())
	require.Zero(t, leader.usage.previous.Len())
}
