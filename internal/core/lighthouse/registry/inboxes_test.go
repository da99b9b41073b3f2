package registry

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/storage"
)

func makeCallID(number int) (callID signaling.CallID) {
	binary.BigEndian.PutUint64(callID[:], uint64(number))
	return callID
}

// buildBody returns the longest body, which only callID has.
func buildBody(callID signaling.CallID) []byte {
	return bytes.Repeat(slices.Concat([]byte("invite of a call"), callID[:]), signaling.MaxBodySize/32)
}

// buildChange returns a change for the first tenure of an identity.
func buildChange(operation inbox.Operation, callNumber int, nonce signaling.ClaimNonce) inbox.Change {
	change := inbox.Change{Operation: operation, Tenure: 1, Record: inbox.Record{CallID: makeCallID(callNumber), Nonce: nonce}}
	if operation != inbox.Acknowledge {
		change.Record.Body = buildBody(change.Record.CallID)
	}
	return change
}

func (m *testMember) propose(identityNumber int, change inbox.Change) bool {
	m.wakeTime = m.group.now
	return m.ProposeInboxChange(m.readClock(), new(makeID(identityNumber)), &change)
}

func (m *testMember) getRecord(identityNumber, callNumber int) inbox.Record {
	record, _ := m.LookupRecord(new(makeID(identityNumber)), makeCallID(callNumber))
	return record
}

func (m *testMember) encodeInboxes() []byte {
	encoded, _ := m.store.inboxes.AppendExport(nil, inbox.GetSlotRange(0, topology.SlotCount), 1<<40, 0)
	return encoded
}

// commitChange returns the record of change once that has reached the leader's handler.
func (g *testGroup) commitChange(identityNumber int, change inbox.Change) inbox.Record {
	g.t.Helper()
	leader, _, _ := g.getRoles()
	expectedCount := g.changeCount + 1
	require.True(g.t, leader.propose(identityNumber, change))
	g.waitUntil(func() bool { return g.changeCount == expectedCount })
	record, _ := leader.LookupRecord(new(makeID(identityNumber)), change.Record.CallID)
	return record
}

// fillInboxes appends recordCount records for each of identityCount identities, as fast as the leader admits them.
func (g *testGroup) fillInboxes(identityCount, firstCall, recordCount int) {
	leader, _, _ := g.getRoles()
	expectedCount := g.changeCount + identityCount*recordCount
	for index := range identityCount * recordCount {
		g.waitUntil(leader.HasInboxCapacity)
		require.True(g.t, leader.propose(index%identityCount, buildChange(inbox.Append, firstCall+index, 0)))
	}
	g.waitUntil(func() bool { return g.changeCount == expectedCount })
}

// requireEqualInboxes waits until all members have applied the same entries.
func (g *testGroup) requireEqualInboxes() {
	g.t.Helper()
	g.waitUntil(func() bool {
		return g.isServing() && !slices.ContainsFunc(g.members, func(m *testMember) bool {
			return m.store.getAppliedPosition() != inbox.Position(g.findLeader().store.getLastPosition())
		})
	})
	for _, m := range g.members[1:] {
		require.True(g.t, bytes.Equal(g.members[0].encodeInboxes(), m.encodeInboxes()), "the inboxes of member %d differ", m.index)
	}
}

func (g *testGroup) cutAllPower() {
	for _, m := range g.members {
		m.cutPower(0)
	}
	g.startAll()
}

func TestRecordSurvivesALossOfPower(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	start := g.now
	record := g.commitChange(0, buildChange(inbox.Claim, 1, 7))
	require.Less(t, g.now-start, timing.ProposalInterval+10*time.Millisecond)
	expected := inbox.Record{CallID: makeCallID(1), Sequence: 1, State: signaling.RecordClaimed, Nonce: 7, UnixMinute: 30_000_000, Body: buildBody(makeCallID(1))}
	require.Equal(t, expected, record)
	g.cutAllPower()
	require.Equal(t, expected, g.commitChange(0, buildChange(inbox.Claim, 1, 8)))
}

func TestChangeIsVoidWithoutItsBinding(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	require.Zero(t, g.commitChange(1, buildChange(inbox.Append, 1, 0)), "an unknown identity has no inbox")

	leader, follower, _ := g.getRoles()
	require.False(t, follower.propose(0, buildChange(inbox.Append, 1, 0)))
	require.True(t, leader.submit(g.buildTakeover(0, 1, 2)))
	require.Zero(t, g.commitChange(0, buildChange(inbox.Claim, 1, 7)), "the claim follows a takeover in the same entry")

	oversized := buildChange(inbox.Append, 1, 0)
	oversized.Record.Body = make([]byte, signaling.MaxBodySize+1)
	require.False(t, leader.propose(0, oversized))
}

func TestWakeClaimsInItsOwnCommitAndIsAnsweredFirst(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.commitChange(0, buildChange(inbox.Append, 1, 0))
	leader, follower, _ := g.getRoles()
	leader.invite(0) // The fence delays the acknowledgment.
	follower.isPaused = true
	g.handleProposal = func(m *testMember, request *Request, previous *Binding) {
		require.EqualValues(t, 101, previous.Incarnation)
		require.True(t, m.propose(0, buildChange(inbox.Claim, 1, request.ClaimNonce)))
	}
	resultCount, lastIndex := len(g.results), leader.store.getLastPosition().Index
	g.handleChange = func(*testMember, *identity.ID, signaling.CallID) { require.Len(t, g.results, resultCount+1) }
	wake := g.buildRequest(0, 1, 1)
	wake.Incarnation, wake.HeldVersion, wake.HeldTenure, wake.ClaimNonce = 555, 1, 1, 7
	start := g.now
	require.Equal(t, Committed, g.commit(wake).Outcome)
	require.Less(t, g.now-start, timing.ProposalInterval+10*time.Millisecond)
	require.EqualValues(t, 7, leader.getRecord(0, 1).Nonce)
	require.Equal(t, lastIndex+1, leader.store.getLastPosition().Index)
	require.Equal(t, 2, g.changeCount)
}

func TestResponseDelaysTheFenceWithoutItsExactTime(t *testing.T) {
	clearTimes := map[clock.Time]bool{}
	g := startTestGroup(t)
	g.populate(0, 1)
	leader, _, _ := g.getRoles()
	for range 100 {
		g.run(39 * time.Millisecond)
		_, found := leader.LookupForResponse(leader.readClock(), new(makeID(0)))
		require.True(t, found)
		usage, _ := leader.usage.get(0)
		require.GreaterOrEqual(t, usage.inviteClearTime, leader.readClock().Add(timing.CoreLifetime+timing.FenceMargin))
		clearTimes[usage.inviteClearTime] = true
	}
	require.LessOrEqual(t, len(clearTimes), 3)
	require.Greater(t, g.register(g.buildRequest(0, 1, 1)), timing.CoreLifetime)
}

func TestChangesAreRefusedBeforeRegistrations(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 100)
	leader, first, second := g.getRoles()
	first.isDiskStalled, second.isDiskStalled = true, true
	acceptedCount := 0
	fillQueue := func(operation inbox.Operation, hasRoom func() bool) {
		startCount := acceptedCount
		for ; hasRoom() && leader.propose(acceptedCount%100, buildChange(operation, acceptedCount, 7)); acceptedCount++ {
			g.run(time.Microsecond)
		}
		require.Greater(t, acceptedCount, startCount+100)
	}
	fillQueue(inbox.Append, leader.HasInboxCapacity)
	fillQueue(inbox.Append, leader.IsLeader)
	fillQueue(inbox.Claim, leader.IsLeader)

	// Each wake finds room for a full inbox of claims, and no entry exceeds a frame.
	g.handleProposal = func(m *testMember, request *Request, _ *Binding) {
		for range inbox.MaxRecordCount {
			require.True(t, m.ProposeInboxChange(m.readClock(), &request.Identity, new(buildChange(inbox.Claim, acceptedCount, 7))))
			acceptedCount++
		}
	}
	require.True(t, leader.HasRoom(false))
	for number := range 100 {
		require.True(t, leader.submit(g.buildRequest(number, 1, 1)))
	}
	first.isDiskStalled = false
	g.waitUntil(func() bool { return g.oracle.acknowledgmentCount == 200 && g.changeCount == acceptedCount })
}

func TestChangesShareTheCommitsOfLogins(t *testing.T) {
	const changesPerSecond = 2000
	g := startTestGroup(t)
	g.populate(0, 100)
	leader, _, _ := g.getRoles()
	firstIndex := leader.store.getLastPosition().Index
	for number := range 5 * changesPerSecond {
		require.True(t, leader.propose(number/2%100, buildChange([]inbox.Operation{inbox.Claim, inbox.Acknowledge}[number%2], number/2, 7)))
		g.run(time.Second / changesPerSecond)
	}
	require.LessOrEqual(t, leader.store.getLastPosition().Index-firstIndex, uint64(5*time.Second/timing.ProposalInterval+1))
}

func TestFullGroupEvictsAndStillGrantsClaims(t *testing.T) {
	const maxSize = 2 << 20
	g := startTestGroup(t)
	g.populate(0, 400)
	for _, m := range g.members {
		m.SetInboxLimits(inbox.Limits{Retention: time.Hour, MaxSize: maxSize, MaxRetainedCount: 1 << 20})
	}
	g.fillInboxes(400, 0, inbox.MaxRecordCount)
	leader, _, _ := g.getRoles()
	totals, droppedCount := leader.GetInboxTotals(), 0
	require.Less(t, totals.Size, maxSize+4*admissionChangeSize)
	for number := range 400 {
		droppedCount += int(leader.GetDroppedCount(new(makeID(number))))
	}
	require.Equal(t, 400*inbox.MaxRecordCount, totals.RecordCount+droppedCount)
	require.Equal(t, signaling.RecordClaimed, g.commitChange(0, buildChange(inbox.Claim, 0, 7)).State, "an evicted record")
	require.Equal(t, signaling.RecordClaimed, g.commitChange(0, buildChange(inbox.Claim, -1, 7)).State, "a new record")

	leader.SetInboxLimits(inbox.Limits{MaxSize: maxSize, MaxRetainedCount: totals.RetainedCount})
	require.False(t, leader.HasInboxCapacity())
}

func TestRecordExpiresAfterSevenDays(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.commitChange(0, buildChange(inbox.Miss, 1, 0))
	leader, _, _ := g.getRoles()
	lastIndex := leader.store.getLastPosition().Index
	advanceClocks := func(duration time.Duration) {
		for _, m := range g.members {
			m.wallClockOffset += duration
		}
		g.run(2*timing.InboxSweepPeriod + time.Second)
	}
	advanceClocks(timing.DefaultRecordRetention - 10*time.Minute)
	require.NotEmpty(t, leader.getRecord(0, 1).Body)
	require.Equal(t, lastIndex, leader.store.getLastPosition().Index, "an idle group writes nothing")
	advanceClocks(10 * time.Minute)
	require.Empty(t, leader.getRecord(0, 1).Body)
	require.EqualValues(t, 1, leader.GetDroppedCount(new(makeID(0))))
}

func TestCallIDOutlastsItsAttemptThroughElections(t *testing.T) {
	for _, electionInterval := range []time.Duration{time.Hour, timing.InboxSweepPeriod + 5*time.Second, 2*timing.InboxSweepPeriod + 5*time.Second} {
		g := startTestGroup(t)
		g.populate(0, 50)
		acknowledgmentTimes, electionTime := map[int]time.Duration{}, g.now+electionInterval
		for number := range 400 {
			acknowledgmentTimes[number] = g.now
			g.commitChange(number%50, buildChange(inbox.Acknowledge, number, 0))
			g.run(time.Second)
			if g.now > electionTime {
				electionTime += electionInterval
				g.cutAllPower()
			}
			leader, _, _ := g.getRoles()
			for earlier, acknowledgmentTime := range acknowledgmentTimes {
				isRetained := leader.getRecord(earlier%50, earlier).State == signaling.RecordAcknowledged
				age := g.now - acknowledgmentTime
				require.True(t, isRetained || age > timing.InboxIDRetention, "call %d is erased after %v", earlier, age)
				require.False(t, isRetained && age > 2*timing.InboxIDRetention && electionInterval == time.Hour, "call %d is kept for %v", earlier, age)
			}
		}
	}
}

func TestAcknowledgedRecordIsErasedFromMemoryAndFiles(t *testing.T) {
	g := newTestGroup(t, 1)
	var directories []string
	var disks []*storage.Disk
	for _, m := range g.members {
		directories = append(directories, t.TempDir())
		disks = append(disks, m.mirrorToFiles(directories[m.index]))
	}
	g.populate(0, 1)
	const keptCall, acknowledgedCall = 0x1122334455667788, 0x2233445566778899
	g.commitChange(0, buildChange(inbox.Miss, keptCall, 0))
	g.commitChange(0, buildChange(inbox.Claim, acknowledgedCall, 7))
	g.commitChange(0, buildChange(inbox.Acknowledge, acknowledgedCall, 0))
	requireErased := func(erased []byte) {
		for _, m := range g.members {
			for name, dump := range map[string][]byte{
				"files":  readFiles(t, directories[m.index]),
				"memory": appendReachableBytes(nil, reflect.ValueOf(m.Replica), map[uintptr]bool{}),
			} {
				require.True(t, bytes.Contains(dump, buildBody(makeCallID(keptCall))), "the %s of member %d", name, m.index)
				require.False(t, bytes.Contains(dump, erased), "the %s of member %d", name, m.index)
			}
		}
	}
	g.run(timing.RowErasureDelay + timing.RowErasureDelayPerChunk + time.Second)
	requireErased(buildBody(makeCallID(acknowledgedCall))[:32])
	g.run(4*timing.InboxSweepPeriod + timing.RowErasureDelay)
	for _, disk := range disks {
		require.NoError(t, disk.Close())
	}
	requireErased(new(makeCallID(acknowledgedCall))[:])
}

// The inboxes are empty when the transfer starts, and exceed a frame when their first chunk is sent.
func TestSnapshotHoldsInboxesThatGrowDuringIt(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 4*chunkRowCount)
	leader, rebuilt, _ := g.getRoles()
	rebuilt.wipe()
	rebuilt.start()
	g.waitUntil(func() bool { return leader.leadership.snapshots.transfers[leader.getPeer(rebuilt).memberIndex] != nil })
	rebuilt.isDiskStalled = true
	g.fillInboxes(200, 0, inbox.MaxRecordCount)
	require.Zero(t, rebuilt.GetInboxTotals())
	rebuilt.isDiskStalled = false
	g.requireEqualInboxes()
	require.Equal(t, 200*inbox.MaxRecordCount, rebuilt.GetInboxTotals().RecordCount)
}

// The second member of a forced recovery has parts of a snapshot from a log that is lost.
func TestForcedRecoveryEndsAfterAnInterruptedSnapshot(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 100)
	g.fillInboxes(100, 0, 8)
	leader, rebuilt, survivor := g.getRoles()
	g.run(time.Second)
	backup := survivor.disk.Clone(0)
	g.fillInboxes(100, 1000, 8)
	rebuilt.wipe()
	rebuilt.start()
	g.waitUntil(func() bool { return rebuilt.GetInboxTotals().RecordCount > 0 })
	leader.crash()
	survivor.restore(backup)
	survivor.restartByForce()
	g.waitUntil(func() bool { return survivor.hasLease() && rebuilt.hasLease() })
	for number := range 100 {
		g.commitChange(number, buildChange(inbox.Acknowledge, number, 0))
	}
	g.run(time.Second)
	for number := range 100 {
		require.Equal(t, signaling.RecordAcknowledged, rebuilt.getRecord(number, number).State)
	}
}
