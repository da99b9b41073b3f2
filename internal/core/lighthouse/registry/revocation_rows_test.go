package registry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// buildList revokes the identities of makeID from first up to, but not including, end.
func buildList(first, end int, expiry revocation.Day) revocation.List {
	var entries []revocation.Entry
	for number := first; number < end; number++ {
		entries = append(entries, revocation.NewEntry(new(makeID(number)).Hash(), expiry))
	}
	return revocation.NewList(entries)
}

func (m *testMember) installList(list revocation.List, version uint64) {
	if m.Replica != nil && m.list.version != version {
		m.SetRevocations(list, version)
		m.wakeTime = m.group.now
	}
}

// commitList gives list only to the leader.
func (g *testGroup) commitList(list revocation.List, version uint64) {
	leader, _, _ := g.getRoles()
	leader.installList(list, version)
	g.waitUntil(func() bool { return leader.GetCommittedListVersion() == version })
}

func TestPairThatHasMissedAListLeavesItUncommitted(t *testing.T) {
	g := startTestGroup(t)
	leader, _, _ := g.getRoles()
	g.isolate(leader)
	leader.installList(buildList(0, 1, revocation.Never), 1)
	for range 1000 {
		g.run(10 * time.Millisecond)
		for _, m := range g.members {
			require.Zero(t, m.GetCommittedListVersion())
		}
	}
}

func TestMemberThatHasMissedACommittedListGetsNoLeaseWithoutItsEntries(t *testing.T) {
	const entryCount = 3*chunkRowCount + 1
	g := startTestGroup(t)
	leader, absent, _ := g.getRoles()
	g.isolate(absent)
	g.commitList(buildList(0, entryCount, revocation.Never), 1)
	g.run(5 * time.Second)
	g.heal()
	g.isolate(leader) // No connected member has the list.
	g.waitUntil(absent.hasLease)
	for number := range entryCount + 1 {
		require.Equal(t, number < entryCount, absent.IsRevoked(new(makeID(number))))
	}
	require.Zero(t, absent.store.table.bindingCount)
}

func TestLaterListRemovesNoRevocationBeforeItsExpiry(t *testing.T) {
	g := startTestGroup(t)
	today := revocation.GetDay(g.members[0].losses.readWallClock())
	g.commitList(buildList(0, 3, revocation.Never), 1)
	g.commitList(buildList(1, 3, today), 2)
	g.commitList(buildList(3, 4, revocation.Never), 3)
	requireRevoked := func(expected ...bool) {
		g.cutAllPower()
		for _, m := range g.members {
			m.installList(buildList(2, 3, today), 2)
		}
		g.run(2 * timing.RowErasureDelay)
		for _, m := range g.members {
			m.installList(nil, 4)
			for number, isRevoked := range expected {
				require.Equal(t, isRevoked, m.IsRevoked(new(makeID(number))), "identity %d", number)
			}
		}
	}
	requireRevoked(true, true, true, true)
	for _, m := range g.members {
		m.wallClockOffset = 48 * time.Hour
	}
	requireRevoked(true, false, true, true)
}

// installListUntilCommit keeps list installed at all members, and removes it as soon as both groups report its commit.
func (model *inboxModel) installListUntilCommit(list revocation.List, isCommitted *bool) {
	*isCommitted = !slices.ContainsFunc(model.groups, func(g *testGroup) bool {
		return !g.hasLeader() || g.findLeader().GetCommittedListVersion() != 1
	})
	for _, m := range slices.Concat(model.groups[0].members, model.groups[1].members) {
		if *isCommitted {
			m.installList(nil, 0)
		} else {
			m.installList(list, 1)
		}
	}
	if !*isCommitted {
		model.groups[0].schedule(10*time.Millisecond, func() { model.installListUntilCommit(list, isCommitted) })
	}
}

func TestCommittedListSurvivesMovesAndRandomFaults(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	const entryCount = 3000
	list := buildList(0, entryCount, revocation.Never)
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			model := startInboxModel(t, seed, 2)
			model.publishMove(1)
			isCommitted := false
			model.groups[0].schedule(time.Duration(seed%3)*40*time.Millisecond, func() { model.installListUntilCommit(list, &isCommitted) })
			model.runWithFaults(30 * time.Second)
			model.verifyRecords()
			require.True(t, isCommitted)
			ownerIndex := int(seed % 2)
			model.publishMove(ownerIndex)
			model.runWithFaults(20 * time.Second)
			model.verifyRecords()
			for number := range entryCount {
				id, expectedIndex := makeID(number), 0
				if id.GetSlot() < modelSlotCount {
					expectedIndex = ownerIndex
				}
				for index, g := range model.groups {
					require.Equal(t, index == expectedIndex, g.members[number%memberCount].IsRevoked(&id), "identity %d in group %d", number, index)
				}
			}
		})
	}
}
