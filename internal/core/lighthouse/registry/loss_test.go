package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/registrytest"
)

// claimAttempt claims an attempt that began at startTime for the current tenure, and reports whether the claim is granted.
func (g *testGroup) claimAttempt(identityNumber, callNumber int, startTime time.Duration) bool {
	g.t.Helper()
	leader, _, _ := g.getRoles()
	change := buildChange(inbox.Claim, callNumber, 7)
	binding, _ := leader.Lookup(new(makeID(identityNumber)))
	change.Tenure, change.Age, change.Deadline = binding.Tenure, g.now-startTime, leader.readClock().Add(timing.CoreLifetime)
	record := g.commitChange(identityNumber, change)
	require.Equal(g.t, signaling.RecordClaimed, record.State)
	return record.Nonce == 7
}

func (g *testGroup) listDisks() (disks []*registrytest.Storage) {
	for _, m := range g.members {
		disks = append(disks, m.disk.Clone(0))
	}
	return disks
}

// buildRestoration returns the request of a new process whose device has held version 2.
func (g *testGroup) buildRestoration(identityNumber int) Request {
	request := g.buildRequest(identityNumber, 2, 1)
	request.Incarnation, request.HeldVersion = 555, 2
	return request
}

func TestNewGroupGrantsItsFirstAttempt(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	require.True(t, g.claimAttempt(0, 1, g.now-ageRounding))
}

func TestAttemptOutlastsARestartOfAYoungGroup(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.run(2 * time.Second)
	startTime := g.now
	g.run(10 * time.Second)
	g.cutAllPower()
	require.True(t, g.claimAttempt(0, 1, startTime))
}

func TestAttemptFromBeforeALossOfAllDisksIsNotClaimedAgain(t *testing.T) {
	for _, isNewDevice := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint("new device ", isNewDevice, ", restart ", restarts), func(t *testing.T) {
				g := startTestGroup(t)
				g.populate(0, 1)
				g.run(time.Minute)
				startTime := g.now
				require.True(t, g.claimAttempt(0, 1, startTime))
				for _, m := range g.members {
					m.wipe()
				}
				if isNewDevice {
					g.run(ageRounding) // Nothing but the time shows this loss.
				}
				clear(g.oracle.identities)
				g.startAll()
				if isNewDevice {
					g.register(g.buildTakeover(0, 0, 2))
				} else {
					g.register(g.buildRestoration(0))
				}
				if restarts {
					g.run(10 * time.Second)
					g.cutAllPower()
				}
				require.False(t, g.claimAttempt(0, 1, startTime))
				g.run(3 * time.Second)
				require.True(t, g.claimAttempt(0, 2, g.now))
			})
		}
	}
}

// Only the restoration shows that the pending record of the backups has been claimed since.
func TestPendingRecordOfBackupsIsNotClaimedByARestoredBinding(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.run(time.Minute)
	startTime := g.now
	g.commitChange(0, buildChange(inbox.Append, 1, 0))
	g.run(time.Second)
	backups := g.listDisks()
	g.register(g.buildRequest(0, 1, 1))
	require.True(t, g.claimAttempt(0, 1, startTime))
	for _, m := range g.members {
		m.restore(backups[m.index])
	}
	clear(g.oracle.identities)
	g.startAll()
	g.register(g.buildRestoration(0))
	g.register(g.buildTakeover(0, 3, 2))
	require.False(t, g.claimAttempt(0, 1, startTime))

	// A later registration ends the rule, so that an attempt outlasts the next restart.
	g.run(timing.InboxIDRetention + time.Second)
	binding, _ := g.findLeader().Lookup(new(makeID(0)))
	g.register(g.buildRequest(0, binding.Version, 2))
	startTime = g.now
	g.cutAllPower()
	require.True(t, g.claimAttempt(0, 2, startTime))
}

func TestForcedRecoveryGrantsNoEarlierAttemptAndReportsNoneAsMissed(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		g := startTestGroup(t)
		g.populate(0, 1)
		g.run(time.Minute)
		startTime := g.now
		g.commitChange(0, buildChange(inbox.Append, 1, 0))
		g.commitChange(0, buildChange(inbox.Append, 2, 0))
		leader, follower, survivor := g.getRoles()
		g.run(time.Second)
		g.isolate(survivor)
		for callNumber := 1; callNumber <= 3; callNumber++ {
			require.True(t, g.claimAttempt(0, callNumber, startTime))
		}
		leader.wipe()
		follower.wipe()
		g.heal()
		survivor.restartByForce()
		g.startAll()
		g.verifyRecovery()
		if restarts {
			// Only the members that learn of the recovery from the group can lead afterward.
			for _, m := range g.members {
				m.wipe()
				m.start()
				g.verifyRecovery()
			}
			g.cutAllPower()
		}
		require.False(t, g.claimAttempt(0, 1, startTime))
		require.False(t, g.claimAttempt(0, 3, startTime))
		require.Equal(t, signaling.RecordClaimed, g.commitChange(0, buildChange(inbox.Miss, 2, 0)).State)

		g.run(time.Minute)
		require.True(t, g.claimAttempt(0, 4, g.now))
		g.commitChange(0, buildChange(inbox.Append, 5, 0))
		g.cutAllPower()
		require.Equal(t, signaling.RecordMissed, g.commitChange(0, buildChange(inbox.Miss, 5, 0)).State)
	}
}

func TestStepOfAllClocksDoesNotMisdateAForcedRecovery(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.run(timing.InboxIDRetention + time.Minute)
	startTime := g.now
	leader, follower, survivor := g.getRoles()
	g.isolate(survivor)
	require.True(t, g.claimAttempt(0, 1, startTime))
	leader.wipe()
	follower.wipe()
	g.heal()
	survivor.restartByForce()
	g.startAll()
	g.verifyRecovery()
	for _, m := range g.members {
		m.wallClockOffset = time.Hour
	}
	g.cutAllPower()
	require.False(t, g.claimAttempt(0, 1, startTime))

	g.run(timing.InboxIDRetention + time.Second)
	startTime = g.now
	g.cutAllPower()
	require.True(t, g.claimAttempt(0, 2, startTime), "an attempt does not outlast a restart after the recovery has settled")
}

// The group cannot tell this from a loss of power, which an attempt must outlast.
func TestAttemptIsNotClaimedAgainAfterAllDisksReturnToBackupsWithItsBinding(t *testing.T) {
	knownissue.ExpectFailure(t, "the attempt is claimed twice", func(t *testing.T) {
		g := startTestGroup(t)
		g.populate(0, 1)
		g.run(time.Minute)
		backups, startTime := g.listDisks(), g.now
		require.True(t, g.claimAttempt(0, 1, startTime))
		for _, m := range g.members {
			m.restore(backups[m.index])
		}
		clear(g.oracle.identities)
		g.startAll()
		g.verifyRecovery()
		leader, _, _ := g.getRoles()
		change := buildChange(inbox.Claim, 1, 8)
		binding, _ := leader.Lookup(new(makeID(0)))
		change.Tenure, change.Age, change.Deadline = binding.Tenure, g.now-startTime, leader.readClock().Add(timing.CoreLifetime)
		require.NotEqualValues(t, 8, g.commitChange(0, change).Nonce, "the attempt is claimed twice")
	})
}
