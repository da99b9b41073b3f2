package registry

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/registrytest"
)

const (
	waitTimeout = time.Minute
	never       = time.Duration(clock.Never)
)

// testGroup is three replicas in virtual time. Its oracle checks every invite and result.
type testGroup struct {
	t       testing.TB
	random  *crypt.Random
	now     time.Duration
	events  []testEvent
	routers []topology.Router
	members []*testMember
	oracle  oracle
	results []Result
	// changeCount counts the calls of the inbox handler. The two functions may be nil.
	changeCount    int
	handleChange   func(m *testMember, id *identity.ID, callID signaling.CallID)
	handleProposal func(m *testMember, request *Request, previous *Binding)

	// partner is the other group of the network, or nil. slotMaps holds the maps after the first, in which group 1 has every slot.
	partner  *testGroup
	slotMaps []topology.SlotMapVersion

	// Frames are reordered if jitter is not zero. isBlocked is indexed by sender and receiver.
	delay, jitter, syncDelay time.Duration
	isBlocked                [memberCount][memberCount]bool

	// A frame is lost if it exceeds maxFrameSize, unless that is zero.
	maxFrameSize                    int
	frameCount, oversizedFrameCount int

	// bitRate limits each member's outgoing bits per second, unless it is zero. idleTimes holds when each has sent its queue.
	bitRate   int
	idleTimes [memberCount]time.Duration
}

type testEvent struct {
	time time.Duration
	run  func()
}

// testMember is one machine. It implements node.Network.
type testMember struct {
	node.Network
	*Replica
	group           *testGroup
	index           int
	disk            *registrytest.Storage
	log             bytes.Buffer
	clockOffset     clock.Time
	wallClockOffset time.Duration
	driftPPM        int64
	startTime       time.Duration
	wakeTime        time.Duration
	isPaused        bool
	// heldInput is what arrived during a pause.
	heldInput                []func()
	isDiskStalled, isSyncing bool
	// silentSince is indexed by peer, and is never if the peer is answering.
	silentSince [memberCount]time.Duration
	queueDelay  time.Duration
	stallDelay  time.Duration
	// leaderStallDelay is added to stallDelay while the member leads.
	leaderStallDelay time.Duration
	idleShare        float64
	// isQuarantined makes the links to this member unhealthy, although they carry its frames.
	isQuarantined bool
	advanceErr    error
	// distance adds to the delay of each frame from or to this member.
	distance  time.Duration
	syncCount int
}

// newTestGroup returns a group whose members have not been started.
func newTestGroup(t testing.TB, seed uint64) *testGroup {
	var seedBytes [32]byte
	binary.BigEndian.PutUint64(seedBytes[:], seed)
	g := &testGroup{t: t, random: crypt.NewSeededRandom(seedBytes), delay: time.Millisecond, syncDelay: time.Millisecond}
	g.oracle = oracle{group: g, identities: map[identity.ID]*identityRecord{}}
	for index := range memberCount {
		g.routers = append(g.routers, topology.Router{ID: topology.RouterID(index + 1), Name: fmt.Sprint("member-", index), Level: topology.Lighthouse, Group: 1})
		g.members = append(g.members, &testMember{group: g, index: index, disk: &registrytest.Storage{Manual: true}})
	}
	return g
}

// startTestGroup returns a group whose members hold leases.
func startTestGroup(t testing.TB) *testGroup {
	g := newTestGroup(t, 1)
	g.startAll()
	g.waitUntil(g.isServing)
	return g
}

func (g *testGroup) startAll() {
	for _, m := range g.members {
		if m.Replica == nil {
			m.start()
		}
	}
}

func (g *testGroup) schedule(delay time.Duration, run func()) {
	event := testEvent{g.now + delay, run}
	g.events = slices.Insert(g.events, sort.Search(len(g.events), func(i int) bool { return g.events[i].time > event.time }), event)
}

// step runs the next event or timer, unless it is after limit.
func (g *testGroup) step(limit time.Duration) bool {
	next := testEvent{time: never}
	for _, m := range g.members {
		if m.isRunning() && m.wakeTime < next.time {
			next = testEvent{m.wakeTime, m.advance}
		}
	}
	if len(g.events) > 0 && g.events[0].time <= min(next.time, limit) {
		next, g.events = g.events[0], g.events[1:]
	}
	if next.time > limit {
		g.now = limit
		return false
	}
	g.now = max(g.now, next.time)
	next.run()
	return true
}

func (g *testGroup) run(duration time.Duration) {
	for limit := g.now + duration; g.step(limit); {
		continue
	}
}

// waitUntil returns the virtual time that condition took to hold.
func (g *testGroup) waitUntil(condition func() bool) time.Duration {
	g.t.Helper()
	start := g.now
	for !condition() {
		if !g.step(start + waitTimeout) {
			require.FailNow(g.t, "the condition did not hold within waitTimeout", "%s", g.describe())
		}
	}
	return g.now - start
}

func (g *testGroup) describe() (text string) {
	for _, m := range g.members {
		if m.Replica != nil {
			text += fmt.Sprintf("member %d: %+v %+v %+v log %v\n", m.index, m.store.state, *m.rejoin, *m.election, m.store.getLastPosition())
		}
	}
	return text
}

// findLeader returns a running member that accepts registrations, or nil.
func (g *testGroup) findLeader() *testMember {
	for _, m := range g.members {
		if m.isRunning() && m.IsLeader() {
			return m
		}
	}
	return nil
}

func (g *testGroup) hasLeader() bool { return g.findLeader() != nil }

// getRoles returns the leader and the two other members.
func (g *testGroup) getRoles() (leader, first, second *testMember) {
	g.waitUntil(g.hasLeader)
	leader = g.findLeader()
	return leader, g.members[(leader.index+1)%memberCount], g.members[(leader.index+2)%memberCount]
}

func (g *testGroup) isServing() bool {
	return g.hasLeader() && !slices.ContainsFunc(g.members, func(m *testMember) bool { return !m.hasLease() })
}

func (g *testGroup) isolate(m *testMember) {
	for other := range memberCount {
		g.isBlocked[m.index][other], g.isBlocked[other][m.index] = true, true
	}
	g.updateLinks()
}

func (g *testGroup) heal() {
	g.isBlocked = [memberCount][memberCount]bool{}
	g.updateLinks()
}

// updateLinks lets each member notice a change of its links, at once or after the link's timeout.
func (g *testGroup) updateLinks() {
	for _, m := range g.members {
		for index, other := range g.members {
			if other.isRunning() && !g.isBlocked[m.index][index] && !g.isBlocked[index][m.index] {
				m.silentSince[index] = never
			}
		}
		g.schedule(g.delay, m.advance)
	}
}

func (m *testMember) isRunning() bool { return m.Replica != nil && !m.isPaused }

func (m *testMember) hasLease() bool { return m.isRunning() && m.HasLease(m.readClock()) }

func (m *testMember) readClock() clock.Time {
	return m.clockOffset.Add(m.group.now + m.group.now*time.Duration(m.driftPPM)/1e6)
}

func (m *testMember) buildView() *topology.View {
	slots := slices.Repeat([]topology.GroupID{1}, topology.SlotCount)
	view := &topology.View{Self: m.group.routers[m.index], Slots: slots, Neighbors: slices.Delete(slices.Clone(m.group.routers), m.index, m.index+1)}
	if m.group.partner != nil {
		view.Neighbors = append(view.Neighbors, m.group.partner.routers...)
	}
	if maps, last := m.group.slotMaps, len(m.group.slotMaps)-1; last >= 0 {
		view.InitialSlots, view.IntermediateSlots, view.Move, view.Slots = slots, maps[:last], maps[last].Version, maps[last].Slots
	}
	return view
}

func (m *testMember) buildEnvironment() node.Environment {
	return node.Environment{
		Network: m, Random: m.group.random, Metrics: metrics.NewSet(), Logger: slog.New(slog.NewTextHandler(&m.log, nil)),
		GetIdleShare:  func() float64 { return m.idleShare },
		ReadWallClock: func() time.Time { return time.Unix(1_800_000_000, 0).Add(m.group.now + m.wallClockOffset) },
	}
}

func (m *testMember) start() { m.startOn(m.disk) }

func (m *testMember) startOn(storage Storage) {
	g := m.group
	replica, err := New(m.buildEnvironment(), m.buildView(), storage)
	require.NoError(g.t, err)
	replica.SetResultHandler(func(_ clock.Time, result *Result) {
		g.oracle.checkResult(result)
		g.results = append(g.results, *result)
	})
	replica.SetInboxHandler(func(_ clock.Time, id *identity.ID, callID signaling.CallID) {
		g.changeCount++
		if g.handleChange != nil {
			g.handleChange(m, id, callID)
		}
	})
	replica.SetProposalHandler(func(_ clock.Time, request *Request, previous, _ *Binding) {
		if g.handleProposal != nil {
			g.handleProposal(m, request, previous)
		}
	})
	m.Replica, m.startTime, m.wakeTime, m.advanceErr = replica, g.now, g.now, nil
	m.clockOffset = clock.Time(g.random.Int64N(1 << 50))
	g.updateLinks()
}

// cutPower stops the member and loses its unsynced writes, except the first keptCount.
func (m *testMember) cutPower(keptCount int) {
	m.Replica, m.isPaused, m.heldInput, m.isSyncing, m.isDiskStalled = nil, false, nil, false, false
	m.disk = m.disk.Clone(keptCount)
	m.group.updateLinks()
}

func (m *testMember) crash() { m.cutPower(m.disk.GetUnsyncedCount()) }

func (m *testMember) wipe() {
	m.crash()
	m.disk = &registrytest.Storage{Manual: true}
}

func (m *testMember) restore(backup *registrytest.Storage) {
	m.crash()
	m.disk = backup.Clone(0)
}

func (m *testMember) resume() {
	held := m.heldInput
	m.isPaused, m.heldInput = false, nil
	m.group.updateLinks()
	for _, deliver := range held {
		deliver()
	}
}

func (m *testMember) advance() {
	if !m.isRunning() {
		return
	}
	g, now := m.group, m.readClock()
	next, err := m.Advance(now)
	if err != nil {
		require.False(g.t, m.HasLease(now) || m.IsLeader(), "a failed replica is serving")
		m.cutPower(0)
		m.advanceErr = err
		return
	}
	if next <= now {
		require.FailNow(g.t, "Advance returned a time that is not after now")
	}
	m.wakeTime = g.now + min(next.Sub(now), time.Hour)
	if disk := m.disk; disk.IsSyncPending() && !m.isSyncing && !m.isDiskStalled {
		m.isSyncing = true
		m.syncCount++
		g.schedule(g.syncDelay, func() {
			if m.disk == disk {
				m.isSyncing = false
				disk.Complete()
				m.advance()
			}
		})
	}
}

// GetPeer imitates a link, which turns unhealthy only when it has unanswered frames.
func (m *testMember) GetPeer(id topology.RouterID) node.Peer {
	other := m.group.members[id-1]
	if other.Replica == nil {
		return node.Peer{}
	}
	isHealthy := m.group.now-m.silentSince[other.index] < timing.LinkSuspectTimeout
	return node.Peer{
		Connected: true, Healthy: isHealthy && !other.isQuarantined, Stalling: other.GetStallDelay() > timing.LinkSlownessTolerance, QueueDelay: other.queueDelay,
		Status: node.Status{Ready: other.IsComplete() && !other.election.isDraining}, PathCost: 2 * (m.distance + other.distance),
	}
}

func (m *testMember) GetStallDelay() time.Duration {
	if m.election.isLeader() {
		return m.stallDelay + m.leaderStallDelay
	}
	return m.stallDelay
}

func (m *testMember) GetConfirmationTime() clock.Time { return clock.Never }

func (m *testMember) GetQueueDelay() time.Duration { return m.queueDelay }

func (m *testMember) Send(to topology.RouterID, _ wire.Class, _ clock.Time, payload []byte) bool {
	g := m.group
	receiver, expiry, payload := g.members[to-1], g.now+timing.FrameLifetime, bytes.Clone(payload)
	if len(payload) > node.MaxPayload {
		require.FailNow(g.t, "a frame exceeds node.MaxPayload")
	}
	g.frameCount++
	if g.maxFrameSize > 0 && len(payload) > g.maxFrameSize {
		g.oversizedFrameCount++
		return true
	}
	isBlocked := g.isBlocked[m.index][receiver.index]
	if (isBlocked || g.isBlocked[receiver.index][m.index] || receiver.isPaused) && m.silentSince[receiver.index] == never {
		m.silentSince[receiver.index] = g.now
		g.schedule(timing.LinkSuspectTimeout, m.advance)
	}
	var deliver func()
	deliver = func() {
		if receiver.isPaused {
			receiver.heldInput = append(receiver.heldInput, deliver)
		} else if receiver.Replica != nil && g.now < expiry {
			receiver.HandleFrame(receiver.readClock(), node.Frame{From: &g.routers[m.index], Payload: bytes.Clone(payload)})
			receiver.wakeTime = g.now
		}
	}
	if !isBlocked {
		var queueDelay time.Duration
		if g.bitRate > 0 {
			g.idleTimes[m.index] = max(g.idleTimes[m.index], g.now) + time.Duration(8*len(payload))*time.Second/time.Duration(g.bitRate)
			queueDelay = g.idleTimes[m.index] - g.now
		}
		g.schedule(queueDelay+g.delay+m.distance+receiver.distance+time.Duration(g.random.Int64N(int64(g.jitter)+1)), deliver)
	}
	return true
}

// getPeer returns what m knows about other.
func (m *testMember) getPeer(other *testMember) *peer {
	return m.Replica.group.findPeer(m.group.routers[other.index].ID)
}

func (*testMember) GetClockDispute() node.ClockDispute { return node.ClockDispute{} }
