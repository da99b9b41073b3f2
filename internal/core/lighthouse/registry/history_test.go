package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/registrytest"
)

// startSecondHistory returns a group that has acknowledged a registration after the loss of all its disks, and
// copies of those disks, which have longer logs. With isForced they also have a higher recovery count.
func startSecondHistory(t *testing.T, isForced bool) (g *testGroup, backups []*registrytest.Storage) {
	g = startTestGroup(t)
	for number := range 10 {
		g.register(g.buildRequest(number, 0, 1))
	}
	if isForced {
		g.members[2].wipe()
		g.members[0].restartByForce()
		g.waitUntil(g.members[0].hasLease)
		g.startAll()
	}
	g.verifyRecovery()
	for _, m := range g.members {
		backups = append(backups, m.disk.Clone(0))
		m.wipe()
	}
	clear(g.oracle.identities)
	g.startAll()
	g.register(g.buildRequest(100, 0, 2))
	return g, backups
}

func TestDiskFromBeforeALossOfDataIsRefused(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		for _, restartsAll := range []bool{false, true} {
			for index := range memberCount {
				t.Run(fmt.Sprint("forced ", isForced, ", all restart ", restartsAll, ", member ", index), func(t *testing.T) {
					g, backups := startSecondHistory(t, isForced)
					restored := g.members[index]
					for _, backup := range []*registrytest.Storage{backups[index], newMemoryStorage(convertToFormat3(listRecords(t, backups[index]))...)} {
						for _, m := range g.members {
							if restartsAll {
								m.crash()
							}
						}
						restored.restore(backup)
						g.startAll()
						g.run(10 * time.Second)
						require.ErrorIs(t, restored.advanceErr, errOtherHistory)
						leader, _, _ := g.getRoles()
						g.oracle.checkDurability(leader)
						restored.wipe()
						restored.start()
						g.verifyRecovery()
					}
				})
			}
		}
	}
}

func TestTwoDisksFromBeforeALossOfDataDoNotOverruleTheThird(t *testing.T) {
	g, backups := startSecondHistory(t, true)
	g.members[2].crash()
	for _, m := range g.members[:2] {
		m.restore(backups[m.index])
	}
	g.startAll()
	g.requireWaiting(g.members...)
	g.members[0].wipe()
	g.members[1].wipe()
	g.members[2].restartByForce()
	g.startAll()
	g.verifyRecovery()
}

func TestEmptyMemberPassesNoRecoveryCountToAnotherHistory(t *testing.T) {
	g, backups := startSecondHistory(t, true)
	old, empty, current := g.members[0], g.members[1], g.members[2]
	old.restore(backups[0])
	empty.wipe()
	current.crash()
	old.start()
	empty.start()
	g.run(3 * time.Second)
	current.start()
	g.run(3 * time.Second)
	require.NoError(t, current.advanceErr)
	g.requireWaiting(g.members...)
	old.wipe()
	current.restartByForce()
	g.startAll()
	g.verifyRecovery()
}

// startWithTwoWrongClocks starts a group in which two wall clocks are off by offset. Each member's majority clock is its own
// until the group serves, and is then off by the returned value.
func startWithTwoWrongClocks(g *testGroup, offset time.Duration) (majorityOffset *time.Duration) {
	g.members[0].wallClockOffset, g.members[1].wallClockOffset = offset, offset
	for _, m := range g.members {
		m.start()
		readWallClock := m.buildEnvironment().ReadWallClock
		m.SetMajorityClock(func() time.Time {
			if majorityOffset == nil {
				return readWallClock()
			}
			return readWallClock().Add(*majorityOffset - m.wallClockOffset)
		})
	}
	g.waitUntil(g.isServing)
	return new(time.Duration)
}

func TestVersionFloorToleratesTwoWrongClocks(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{0, -time.Hour}, {time.Hour, 0}, {0, -2 * time.Minute}, {2 * time.Minute, 0}} {
		g := newTestGroup(t, 1)
		var floors [2]uint64
		for index, offset := range offsets {
			startWithTwoWrongClocks(g, offset)
			g.run(time.Second)
			leader, _, _ := g.getRoles()
			floors[index] = leader.GetVersionFloor(new(makeID(1)))
			g.run(time.Minute)
			for _, m := range g.members {
				m.wipe()
			}
		}
		require.Greater(t, floors[1], floors[0], "offsets %v: a version from before the loss outranks the takeover", offsets)
	}
}

func TestVersionFloorIsRightAsSoonAsAGroupWithTwoWrongClocksServes(t *testing.T) {
	g := startTestGroup(t)
	earlierFloor := g.members[0].GetVersionFloor(new(makeID(1)))
	g.run(time.Minute)
	for _, m := range g.members {
		m.wipe()
	}
	g.members[0].wallClockOffset, g.members[1].wallClockOffset = -time.Hour, -time.Hour
	for _, m := range g.members {
		m.start()
		m.SetMajorityClock(g.members[2].buildEnvironment().ReadWallClock)
	}
	g.waitUntil(g.isServing)
	leader, _, _ := g.getRoles()
	require.Greater(t, leader.GetVersionFloor(new(makeID(1))), earlierFloor, "a version from before the loss outranks the takeover")
}

// This group has no spines, like one whose spines have all lost their disks too. Nothing then remembers its earlier clock.
func TestVersionFloorToleratesAWrongMajorityOfClocks(t *testing.T) {
	knownissue.ExpectFailure(t, "a version from before the loss outranks the takeover", func(t *testing.T) {
		g := startTestGroup(t)
		earlierFloor := g.members[0].GetVersionFloor(new(makeID(1)))
		g.run(time.Minute)
		for _, m := range g.members {
			m.wipe()
		}
		*startWithTwoWrongClocks(g, -time.Hour) = -time.Hour
		g.run(time.Minute)
		require.Greater(t, g.members[0].GetVersionFloor(new(makeID(1))), earlierFloor, "a version from before the loss outranks the takeover")
	})
}

func TestVersionFloorDoesNotDateLogins(t *testing.T) {
	g := newTestGroup(t, 1)
	majorityOffset := startWithTwoWrongClocks(g, time.Hour)
	g.run(time.Minute)
	expected := g.members[0].GetVersionFloor(new(makeID(1)))
	for _, *majorityOffset = range []time.Duration{timing.VersionFloorTolerance / 2, -timing.VersionFloorTolerance / 2} {
		g.run(time.Minute)
		require.Equal(t, expected, g.members[0].GetVersionFloor(new(makeID(1))))
	}
}

func TestVersionFloorToleratesOneWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		g := newTestGroup(t, 1)
		expected := getVersionFloor(g.members[0].buildEnvironment().ReadWallClock())
		g.members[0].wallClockOffset = offset
		g.startAll()
		g.waitUntil(g.isServing)
		require.Equal(t, expected, g.members[0].GetVersionFloor(new(makeID(1))))
	}
}

func TestForcedRecoveryIgnoresTheReportOfAMemberThatHasFailedSince(t *testing.T) {
	for _, reportsToForced := range []bool{false, true} {
		t.Run(fmt.Sprint("the forced member has the report ", reportsToForced), func(t *testing.T) {
			g, absent, emptied, intact := commitOnTwoMembers(t, true)
			intact.crash()
			absent.crash()
			g.heal()
			emptied.start()
			absent.start()
			if reportsToForced {
				intact.restartByForce()
				emptied.crash()
			}
			g.run(2 * time.Second)
			absent.crash()
			if reportsToForced {
				emptied.start()
			} else {
				intact.restartByForce()
			}
			g.waitUntil(func() bool { return intact.hasLease() && emptied.hasLease() })
		})
	}
}

func TestForcedRecoveryEndsIfTheSecondMemberRestartsAtAnyStep(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		for _, isThirdEmpty := range []bool{false, true} {
			for step := range 40 {
				t.Run(fmt.Sprint("wiped ", isWiped, ", third member empty ", isThirdEmpty, ", step ", step), func(t *testing.T) {
					g, third, forced, second := startRegisteredGroup(t)
					third.wipe()
					second.crash()
					if isThirdEmpty {
						second.wipe()
						third.start()
					}
					second.start()
					forced.restartByForce()
					g.waitUntil(forced.consensus.isStarted)
					g.run(time.Duration(step) * g.delay / 2)
					second.cutPower(0)
					if isWiped {
						second.wipe()
					}
					if isThirdEmpty && !forced.IsComplete() {
						third.crash()
					}
					second.start()
					if isThirdEmpty {
						g.startAll()
					}
					g.waitUntil(func() bool { return forced.hasLease() && second.hasLease() })
					g.startAll()
					g.verifyRecovery()
				})
			}
		}
	}
}

// The absent member alone may have held a takeover, whose device must not outrank the next one.
func TestForcedRecoveryRaisesTheVersionFloor(t *testing.T) {
	g, absent, forced, second := startRegisteredGroup(t)
	g.run(time.Minute)
	absent.crash()
	lossFloor := getVersionFloor(forced.buildEnvironment().ReadWallClock())
	forced.restartByForce()
	g.waitUntil(func() bool { return forced.hasLease() && second.hasLease() })
	for _, m := range []*testMember{forced, second} {
		require.GreaterOrEqual(t, m.GetVersionFloor(new(makeID(1))), lossFloor)
	}
}

// stopUnnamedSecondHistory is like startSecondHistory, but both histories began in storage format 3, and the group is stopped.
func stopUnnamedSecondHistory(t *testing.T, format int) (g *testGroup, backup *registrytest.Storage) {
	g, backups := startSecondHistory(t, false)
	for _, m := range g.members {
		m.crash()
		m.restore(newMemoryStorage(convertToUnnamedHistory(listRecords(t, m.disk), format)...))
	}
	return g, newMemoryStorage(convertToUnnamedHistory(listRecords(t, backups[0]), format)...)
}

func TestDiskFromBeforeALossOfDataIsRefusedIfNeitherHistoryHadAnID(t *testing.T) {
	for _, format := range []int{3, 4} {
		for _, restartsAll := range []bool{false, true} {
			g, backup := stopUnnamedSecondHistory(t, format)
			g.startAll()
			g.verifyRecovery()
			if restartsAll {
				g.members[1].crash()
				g.members[2].crash()
			}
			g.members[0].restore(backup)
			g.startAll()
			g.run(10 * time.Second)
			require.ErrorIs(t, g.members[0].advanceErr, errOtherHistory, "the disk from before the loss was accepted")
			leader, _, _ := g.getRoles()
			g.oracle.checkDurability(leader)
		}
	}
}

func TestUpgradedGroupNamesItsHistoryDespiteACrashAtAnyStep(t *testing.T) {
	for crashedCount := 1; crashedCount <= memberCount; crashedCount++ {
		for step := range 60 {
			g, _ := stopUnnamedSecondHistory(t, 3)
			for _, m := range g.members {
				m.wallClockOffset = time.Duration((m.index+step)%memberCount) * time.Second
			}
			g.startAll()
			g.run(time.Duration(step) * g.delay)
			for _, m := range g.members[:crashedCount] {
				m.cutPower(step % 2)
			}
			g.startAll()
			g.verifyRecovery()
			for _, m := range g.members {
				require.NotZero(t, m.store.history)
				require.Equal(t, g.members[0].store.history, m.store.history)
			}
		}
	}
}

// That disk has the longest log and lacks rows of the others, like a current one with an incomplete table.
func TestDiskFromBeforeALossOfDataIsRefusedAtTheUpgradeIfNeitherHistoryHasAnID(t *testing.T) {
	knownissue.ExpectFailure(t, "the disk from before the loss was accepted", func(t *testing.T) {
		g, backup := stopUnnamedSecondHistory(t, 3)
		g.members[0].restore(backup)
		g.startAll()
		g.run(10 * time.Second)
		require.ErrorIs(t, g.members[0].advanceErr, errOtherHistory, "the disk from before the loss was accepted")
	})
}

// No forced recovery shows that the row of the first takeover is outdated.
func TestHolderRestoresItselfAfterAllDisksReturnToABackup(t *testing.T) {
	g := startTestGroup(t)
	g.register(g.buildTakeover(1, 0, 1))
	g.verifyRecovery()
	var backups []*registrytest.Storage
	for _, m := range g.members {
		backups = append(backups, m.disk.Clone(0))
	}
	g.register(g.buildTakeover(1, 1, 2))
	held, _ := g.findLeader().Lookup(new(makeID(1)))
	for _, m := range g.members {
		m.crash()
		m.restore(backups[m.index])
	}
	clear(g.oracle.identities)
	g.startAll()
	refresh := g.buildRequest(1, held.Version, 2)
	refresh.IsRefresh, refresh.HeldVersion, refresh.HeldTenure = true, held.Version, held.Tenure
	g.register(refresh)
}

// The member with the longest log has the only copy of the latest entries, although its peers agree with each other.
func TestCurrentDiskWithoutAHistoryIDOverrulesALaggingAndARestoredOne(t *testing.T) {
	g := startTestGroup(t)
	g.register(g.buildRequest(0, 0, 1))
	g.verifyRecovery()
	_, restored, lagging := g.getRoles()
	backup := restored.disk.Clone(0)
	g.isolate(lagging)
	g.register(g.buildRequest(0, 1, 1))
	g.run(2 * timing.RowErasureDelay)
	for _, m := range g.members {
		m.crash()
		m.restore(newMemoryStorage(convertToFormat3(listRecords(t, m.disk))...))
	}
	restored.restore(newMemoryStorage(convertToFormat3(listRecords(t, backup))...))
	g.heal()
	g.startAll()
	g.verifyRecovery()
}
