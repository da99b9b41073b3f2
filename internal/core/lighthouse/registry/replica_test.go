package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// promptDelay bounds, in virtual time, an operation that waits for no timeout.
const promptDelay = 100 * time.Millisecond

func TestNewGroupServesWithoutWaiting(t *testing.T) {
	g := startTestGroup(t)
	require.Less(t, g.now, promptDelay)
	require.Less(t, g.register(g.buildRequest(1, 0, 1)), promptDelay)
	require.Less(t, g.register(g.buildRequest(1, 1, 1)), promptDelay)
	require.Len(t, g.results, 2, "the common case is one reply")
}

func TestCompareAndSwap(t *testing.T) {
	g := startTestGroup(t)
	first := g.buildRequest(1, 0, 1)
	require.Equal(t, Binding{isFirst: true, Version: 1, Tenure: 1, Device: 1, Incarnation: 101, RequestID: first.RequestID, Route: first.Route}, g.commit(first).Binding)

	roam := g.buildRequest(1, 1, 1)
	result := g.commit(roam)
	require.Equal(t, []uint64{2, 1}, []uint64{result.Binding.Version, result.Binding.Tenure})
	require.Zero(t, result.Displaced)

	leader, _, _ := g.getRoles()
	position := leader.store.getLastPosition()
	require.Equal(t, Conflict, g.commit(g.buildRequest(1, 1, 1)).Outcome)
	require.Equal(t, Conflict, g.commit(g.buildTakeover(1, 0, 2)).Outcome)
	require.Equal(t, Conflict, g.commit(g.buildRequest(2, 5, 1)).Outcome)
	require.Equal(t, Superseded, g.commit(g.buildRequest(1, 2, 2)).Outcome)
	require.Equal(t, Superseded, g.commit(g.buildRequest(1, 0, 2)).Outcome)
	require.Equal(t, Acknowledged, g.commit(roam).Outcome)
	require.Equal(t, position, leader.store.getLastPosition(), "refusals and retransmissions need no write")

	takeover := g.buildTakeover(1, 2, 2)
	result = g.commit(takeover)
	require.Equal(t, []uint64{3 + DeviceVersionGap, 3 + DeviceVersionGap}, []uint64{result.Binding.Version, result.Binding.Tenure})
	require.Equal(t, roam.Route, result.Displaced)
	require.Zero(t, g.commit(takeover).Displaced, "Displaced is reported once")
}

func TestLogoutKeepsVersionAndDevice(t *testing.T) {
	g := startTestGroup(t)
	g.register(g.buildRequest(1, 0, 1))
	g.run(2 * fenceWindow)
	g.findLeader().runUntilRoundTime()
	g.findLeader().invite(1)
	logout := g.buildRequest(1, 1, 1)
	logout.Logout = true
	require.Greater(t, g.register(logout), timing.FrameLifetime)
	result := g.commit(logout)
	require.Equal(t, Acknowledged, result.Outcome)
	require.Equal(t, Binding{Version: 2, Tenure: 2, Device: 1, RequestID: logout.RequestID}, result.Binding)
	require.Equal(t, Conflict, g.commit(g.buildRequest(1, 1, 2)).Outcome, "no device holds the identity")

	require.Equal(t, uint64(3), g.commit(g.buildRequest(1, 2, 1)).Binding.Tenure)
	require.Equal(t, Conflict, g.commit(logout).Outcome, "a late logout leaves the new binding intact")
}

func TestReplyTakesTheNewestTransmissionsRoute(t *testing.T) {
	g := startTestGroup(t)
	g.register(g.buildRequest(1, 0, 1))
	request := g.buildTakeover(1, 1, 2)
	require.Equal(t, Committed, g.commit(request).Outcome)
	retransmission := request
	retransmission.Route.SpineHandle[0]++
	require.Equal(t, Committed, g.commit(retransmission).Outcome)
	g.run(fenceWindow)
	result := g.results[len(g.results)-1]
	require.Equal(t, Acknowledged, result.Outcome)
	require.Equal(t, retransmission.Route, result.Request.Route)
	require.Equal(t, request.Route, result.Binding.Route)
}

func TestConcurrentRequestsForOneIdentityHaveOneWinner(t *testing.T) {
	g := startTestGroup(t)
	leader, _, _ := g.getRoles()
	require.True(t, leader.submit(g.buildTakeover(1, 0, 1)) && leader.submit(g.buildTakeover(1, 0, 2)))
	g.waitUntil(func() bool { return len(g.results) == 2 })
	require.Equal(t, []Outcome{Acknowledged, Conflict}, []Outcome{g.results[0].Outcome, g.results[1].Outcome})
}

func TestDeposedLeaderRefusesNothing(t *testing.T) {
	g := startTestGroup(t)
	g.register(g.buildRequest(1, 0, 1))
	oldLeader, _, _ := g.getRoles()
	oldLeader.isPaused = true
	g.isolate(oldLeader)
	require.Equal(t, Committed, g.commit(g.buildTakeover(1, 1, 2)).Outcome)
	oldLeader.resume()
	resultCount := len(g.results)
	require.True(t, oldLeader.hasLease() && oldLeader.submit(g.buildRequest(1, 2, 2)))
	g.run(time.Second)
	require.Len(t, g.results, resultCount)
}

func TestBacklogIsBounded(t *testing.T) {
	g := startTestGroup(t)
	leader, first, second := g.getRoles()
	require.False(t, first.submit(g.buildRequest(0, 0, 1)), "a follower accepts nothing")
	first.isDiskStalled, second.isDiskStalled = true, true
	acceptedCount := 0
	urgentCount := 0
	for ; leader.submit(g.buildRequest(acceptedCount, 0, 1)); acceptedCount++ {
		g.run(10 * time.Microsecond)
		if leader.HasRoom(true) && !leader.HasRoom(false) {
			urgentCount++
		}
	}
	require.Equal(t, pipelineCount, urgentCount)
	require.LessOrEqual(t, acceptedCount, maxQueuedCount+(maxUncommittedSize+chunkSize)/rowSize)
	g.run(time.Second)
	require.Greater(t, leader.GetServiceInterval(leader.readClock()), time.Second/pipelineCount)
	require.Empty(t, g.results, "nothing is reported before a majority has synced it")

	first.isDiskStalled = false
	g.waitUntil(func() bool { return len(g.results) == acceptedCount })
}

func TestIdleGroupSendsFewFrames(t *testing.T) {
	g := startTestGroup(t)
	frameCount := g.frameCount
	for range 600 {
		g.run(100 * time.Millisecond)
		require.True(t, g.isServing())
	}
	require.LessOrEqual(t, g.frameCount-frameCount, 60*16)
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	g := startTestGroup(t)
	g.register(g.buildRequest(1, 0, 1))
	g.commitChange(1, buildChange(inbox.Append, 1, 0))
	m := g.findLeader()
	g.run(promptDelay)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		id := makeID(1) // It would be a copy of an identity on the heap.
		_, hasRecord := m.LookupRecord(&id, makeCallID(1))
		_, isFound := m.Lookup(&id)
		isFound = isFound && hasRecord && len(m.ListRecords(&id)) == 1 && m.GetDroppedCount(&id) == 0
		_, isRouted := m.LookupForResponse(m.readClock(), &id)
		if _, err := m.Advance(m.readClock()); err != nil || !isFound || !isRouted {
			t.Fail()
		}
	}))
}

func TestNewRefusesAnotherGroupsData(t *testing.T) {
	m := startTestGroup(t).members[0]
	view := m.buildView()
	view.Self.Group, view.Neighbors[0].Group, view.Neighbors[1].Group = 2, 2, 2
	_, err := New(m.buildEnvironment(), view, m.disk.Clone(0))
	require.ErrorContains(t, err, "belongs to lighthouse group 1")

	view.Neighbors[0].Group = 1
	_, err = New(m.buildEnvironment(), view, m.disk.Clone(0))
	require.ErrorContains(t, err, "has 2 members, expected 3")
}

// FuzzHandleFrame sends arbitrary messages from outside a session, which must change nothing.
func FuzzHandleFrame(f *testing.F) {
	header := appendFixed(nil, &frameHeader{Version: protocolVersion})
	f.Add(appendMessage(header, kindHello, func(buffer []byte) []byte { return appendFixed(buffer, &hello{}) }))
	f.Add(appendMessage(header, kindChunk, func(buffer []byte) []byte { return append(buffer, make([]byte, 12+rowSize)...) }))
	f.Fuzz(func(t *testing.T, payload []byte) {
		g := startTestGroup(t)
		leader, sender, _ := g.getRoles()
		leader.HandleFrame(leader.readClock(), node.Frame{From: &g.routers[sender.index], Payload: payload})
		g.register(g.buildRequest(1, 0, 1))
	})
}

// FuzzHandleMessage sends arbitrary messages within a session. Raft trusts its members, so Raft
// messages are only parsed.
func FuzzHandleMessage(f *testing.F) {
	f.Add(byte(kindRaft), []byte{0x08, 0x03, 0x20, 0x01})
	f.Add(byte(kindLeaseRequest), appendFixed(nil, &leaseRequest{}))
	f.Add(byte(kindLeaseGrant), appendFixed(nil, &leaseGrant{}))
	f.Add(byte(kindFenceReport), []byte{0, 0, 0, 0, 0, 0, 0, 2, 0, 0})
	f.Add(byte(kindChunk), make([]byte, 12+rowSize))
	emptyCopy, _ := new(inbox.Store).AppendCopy(make([]byte, 12), inbox.Position{}, inbox.GetSlotRange(0, 1), chunkSize)
	f.Add(byte(kindInboxChunk), emptyCopy)
	f.Add(byte(kindChunkReceipt), appendFixed(nil, &chunkHeader{}))
	f.Add(byte(kindSnapshotProgress), append(appendFixed(nil, &progressHeader{}), 0x08, 0x03, 0x20, 0x01))
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		if messageKind(kind) == kindRaft {
			if message, err := parseRaftMessage(body); err == nil {
				_, err = parseRaftMessage(appendRaftMessage(nil, message))
				require.NoError(t, err)
			}
			return
		}
		g := startTestGroup(t)
		leader, _, _ := g.getRoles()
		leader.submit(g.buildRequest(1, 0, 1))
		leader.advance()
		for _, m := range g.members {
			_ = m.handleMessage(m.readClock(), m.Replica.group.peers[0], messageKind(kind), body)
		}
		g.register(g.buildRequest(2, 0, 1))
	})
}

func TestRoamsShareCommitsUnderLoad(t *testing.T) {
	const roamCount, roamInterval = 1000, 10 * time.Millisecond
	g := startTestGroup(t)
	g.populate(0, roamCount)
	leader, _, _ := g.getRoles()
	firstIndex := leader.store.getLastPosition().Index
	for number := range roamCount {
		require.True(t, leader.submit(g.buildRequest(number, 1, 1)))
		g.run(roamInterval)
	}
	require.LessOrEqual(t, leader.store.getLastPosition().Index-firstIndex, uint64(roamCount*roamInterval/timing.ProposalInterval)+1)
	require.GreaterOrEqual(t, len(g.results), 2*roamCount-int(timing.ProposalInterval/roamInterval)-1)
	require.Less(t, g.register(g.buildRequest(roamCount, 0, 1)), 2*timing.ProposalInterval)

	for number := range fullBatchCount {
		require.True(t, leader.submit(g.buildRequest(number, 2, 1)))
	}
	leader.advance()
	require.Empty(t, leader.leadership.registrar.queue, "a full batch does not wait")
}

func TestManyRequestsForOneIdentityAreAllAnswered(t *testing.T) {
	g := startTestGroup(t)
	leader, _, _ := g.getRoles()
	for range 2 * fullBatchCount {
		require.True(t, leader.submit(g.buildRequest(1, 0, 1)))
	}
	g.waitUntil(func() bool { return len(g.results) == 2*fullBatchCount })
	require.Equal(t, 1, g.oracle.acknowledgmentCount)
}

func FuzzApplyEntry(f *testing.F) {
	change := inbox.LoggedChange{Change: buildChange(inbox.Claim, 1, 7), RecordLimit: 1}
	data := appendSection(nil, sectionRows, appendSlotRow(nil, 1, slotRecord{version: getSlotVersion(1, slotErased)}))
	data = appendSection(data, sectionInboxChanges, change.Append(nil))
	f.Add(appendSection(data, sectionInboxSweep, appendFixed(nil, &inbox.Sweep{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if isEntryValid(data) {
			s, entry := &store{table: newTable()}, &raftpb.Entry{Index: new(uint64(1)), Data: data}
			s.replayRows(getEntryRows(entry))
			s.markApplied(entry)
			require.GreaterOrEqual(t, s.inboxes.GetTotals().Size, 0)
		}
	})
}

func TestLeaderServesWithAQuarantinedPeerThatResponds(t *testing.T) {
	g, leader, lost, quarantined := startRegisteredGroup(t)
	lost.crash()
	quarantined.isQuarantined = true
	g.run(2 * timing.LeaseRenewalInterval)
	require.True(t, leader.IsLeader())
	require.Equal(t, signaling.RecordPending, g.commitChange(1, buildChange(inbox.Append, 1, 0)).State)
	quarantined.crash()
	g.run(promptDelay)
	require.False(t, leader.IsLeader())
}
