package registry

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/registrytest"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

var modelSeedCount = flag.Uint64("inbox-seeds", 6, "the number of random schedules of each inbox model test")

const (
	modelIdentityCount = 60
	// modelSlotCount is the number of slots that a move takes, and that hold the identities of the model.
	modelSlotCount = 96
)

// inboxModel proposes random changes to one or two groups, and checks what their leaders show against everything shown before.
type inboxModel struct {
	t      *testing.T
	groups []*testGroup
	// identityNumbers are in the slots that move.
	identityNumbers []int
	calls           []*modelCall
	callsByID       map[signaling.CallID]*modelCall
	backups         map[*testMember]*registrytest.Storage
}

// modelCall is the latest that a leader has shown of one record.
type modelCall struct {
	number, identityNumber int
	startTime              time.Duration
	state                  signaling.RecordState
	// nonce is that of the only claim.
	nonce          signaling.ClaimNonce
	isAcknowledged bool
}

func startInboxModel(t *testing.T, seed uint64, groupCount int) *inboxModel {
	model := &inboxModel{t: t, callsByID: map[signaling.CallID]*modelCall{}, backups: map[*testMember]*registrytest.Storage{}}
	for index := range groupCount {
		g := newTestGroup(t, 2*seed+uint64(index))
		g.jitter, g.syncDelay, g.handleChange = 20*time.Millisecond, 10*time.Millisecond, model.checkChange
		for memberIndex := range g.routers {
			g.routers[memberIndex].Group = topology.GroupID(1 + index)
		}
		model.groups = append(model.groups, g)
	}
	if groupCount == 2 {
		model.groups[0].partner, model.groups[1].partner = model.groups[1], model.groups[0]
	}
	for _, g := range model.groups {
		g.startAll()
	}
	for number := 0; len(model.identityNumbers) < modelIdentityCount; number++ {
		if id := makeID(number); id.GetSlot() < modelSlotCount {
			model.identityNumbers = append(model.identityNumbers, number)
			model.groups[0].register(model.groups[0].buildRequest(number, 0, 1))
		}
	}
	model.run(time.Second)
	return model
}

// run advances the groups in turn, by less than the delay between them.
func (model *inboxModel) run(duration time.Duration) {
	for end := model.groups[0].now + duration; model.groups[0].now < end; {
		limit := model.groups[0].now + partnerDelay
		for _, g := range model.groups {
			g.run(limit - g.now)
		}
	}
}

func (model *inboxModel) checkChange(m *testMember, id *identity.ID, callID signaling.CallID) {
	call := model.callsByID[callID]
	if !m.ownership.isOwned(id.GetSlot()) {
		return
	}
	record, _ := m.LookupRecord(id, callID)
	require.GreaterOrEqual(model.t, record.State, call.state, "the state of call %d has fallen", call.number)
	call.state = record.State
	if record.State == signaling.RecordClaimed {
		require.Contains(model.t, []signaling.ClaimNonce{0, record.Nonce}, call.nonce, "call %d is claimed twice", call.number)
		call.nonce = record.Nonce
	}
}

// findOwner returns the leader that serves the identity, or nil.
func (model *inboxModel) findOwner(identityNumber int) *testMember {
	for _, g := range model.groups {
		if leader := g.findLeader(); leader != nil && leader.ownership.isOwned(new(makeID(identityNumber)).GetSlot()) {
			return leader
		}
	}
	return nil
}

// proposeChange starts an attempt, or changes one that is recent.
func (model *inboxModel) proposeChange() {
	g := model.groups[0]
	var call *modelCall
	if len(model.calls) > 0 {
		call = model.calls[len(model.calls)-1-g.random.IntN(1+g.random.IntN(len(model.calls)))]
	}
	if call == nil || g.random.IntN(3) == 0 || g.now-call.startTime > timing.MaxAttempt {
		call = &modelCall{number: len(model.calls), identityNumber: model.identityNumbers[g.random.IntN(modelIdentityCount)], startTime: g.now}
		model.calls, model.callsByID[makeCallID(call.number)] = append(model.calls, call), call
	}
	operation := []inbox.Operation{inbox.Append, inbox.Claim, inbox.Claim, inbox.Miss, inbox.Acknowledge}[g.random.IntN(5)]
	change := buildChange(operation, call.number, signaling.ClaimNonce(1+g.random.IntN(3)))
	change.Record.IsLowPriority = call.number%2 == 0
	if leader := model.findOwner(call.identityNumber); leader != nil && leader.propose(call.identityNumber, change) {
		call.isAcknowledged = call.isAcknowledged || operation == inbox.Acknowledge
	}
}

// injectFault harms one member, or cuts the power of all. It replaces a disk only while the others are current.
func (model *inboxModel) injectFault(g *testGroup) {
	m := g.members[g.random.IntN(memberCount)]
	isHealthy := g.isServing() && !slices.ContainsFunc(g.members, func(m *testMember) bool { return !m.rejoin.isDurable })
	g.heal()
	g.startAll()
	switch g.random.IntN(8) {
	case 0:
		g.isolate(m)
	case 1:
		m.cutPower(g.random.IntN(1 + m.disk.GetUnsyncedCount()))
	case 2:
		g.cutAllPower()
	case 3:
		model.backups[m] = m.disk.Clone(0)
	case 4:
		if isHealthy {
			m.wipe()
			m.start()
		}
	case 5:
		if backup := model.backups[m]; isHealthy && backup != nil {
			m.restore(backup)
			m.start()
		}
	case 6:
		// The power fails during a checkpoint, or during a snapshot.
		g.schedule(time.Duration(g.random.Int64N(int64(200*time.Millisecond))), func() {
			m.cutPower(g.random.IntN(1 + m.disk.GetUnsyncedCount()))
			m.start()
		})
		m.store.erasureTime, m.scheduler.hasWork = m.readClock(), true
	}
}

func (model *inboxModel) runWithFaults(duration time.Duration) {
	g := model.groups[0]
	for end := g.now + duration; g.now < end; model.run(partnerDelay) {
		model.proposeChange()
		if g.random.IntN(100) == 0 {
			model.injectFault(model.groups[g.random.IntN(len(model.groups))])
		}
	}
}

// verifyRecords requires that every record that a leader has shown is held with its body, acknowledged, or counted as dropped.
func (model *inboxModel) verifyRecords() {
	model.run(time.Second)
	for _, g := range model.groups {
		g.heal()
		g.startAll()
	}
	model.run(time.Minute)
	missingCounts, heldCount := map[int]uint32{}, 0
	for _, call := range model.calls {
		owner := model.findOwner(call.identityNumber)
		require.NotNil(model.t, owner)
		switch record := owner.getRecord(call.identityNumber, call.number); {
		case len(record.Body) > 0:
			require.True(model.t, bytes.Equal(buildBody(record.CallID), record.Body))
			model.checkChange(owner, new(makeID(call.identityNumber)), record.CallID)
			heldCount++
		case call.state != signaling.RecordNone && !call.isAcknowledged:
			missingCounts[call.identityNumber]++
		}
	}
	require.Greater(model.t, heldCount, modelIdentityCount)
	for number, missingCount := range missingCounts {
		owner := model.findOwner(number)
		require.GreaterOrEqual(model.t, owner.GetDroppedCount(new(makeID(number))), missingCount, "identity %d has lost a record", number)
	}
	for _, g := range model.groups {
		g.requireEqualInboxes()
	}
}

func TestInboxesMatchTheModelUnderRandomFaults(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			model := startInboxModel(t, seed, 1)
			model.runWithFaults(time.Duration(1+seed%3) * time.Minute)
			model.verifyRecords()
		})
	}
}

// publishMove assigns the slots of the model to the group at ownerIndex.
func (model *inboxModel) publishMove(ownerIndex int) {
	slots := slices.Repeat([]topology.GroupID{1}, topology.SlotCount)
	copy(slots, slices.Repeat([]topology.GroupID{topology.GroupID(1 + ownerIndex)}, modelSlotCount))
	for _, g := range model.groups {
		g.slotMaps = append(g.slotMaps, topology.SlotMapVersion{Version: uint64(len(g.slotMaps) + 1), Slots: slots})
		for _, m := range g.members {
			if m.Replica != nil {
				m.SetView(m.readClock(), m.buildView())
				m.wakeTime = g.now
			}
		}
	}
}

func TestInboxesMatchTheModelThroughMovesAndRandomFaults(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			model := startInboxModel(t, seed, 2)
			moveCount := 1 + int(seed%3)
			for index := range moveCount {
				model.runWithFaults(20 * time.Second)
				model.publishMove((index + 1) % 2)
			}
			model.runWithFaults(20 * time.Second)
			model.verifyRecords()
			require.Zero(t, model.groups[(moveCount+1)%2].members[0].GetInboxTotals(), "the source has kept an inbox")
		})
	}
}

// A chunk may already hold the inbox, and the erasure may precede the change.
func TestNoChangeFollowsTheReleaseOfItsSlot(t *testing.T) {
	model := startInboxModel(t, 1, 2)
	source, number := model.groups[0], model.identityNumbers[0]
	source.handleChange = nil
	model.publishMove(1)
	for source.findLeader().leadership.mover.mayEvaluate(new(makeID(number))) {
		require.Less(t, source.now, waitTimeout)
		model.run(partnerDelay)
	}
	require.Zero(t, source.commitChange(number, buildChange(inbox.Claim, 1, 7)))
}

func TestMoveKeepsAnAttemptUnlessItsSourceMayHaveLostTheClaim(t *testing.T) {
	for _, losesDisks := range []bool{false, true} {
		model := startInboxModel(t, 1, 2)
		source, target, number := model.groups[0], model.groups[1], model.identityNumbers[0]
		source.handleChange, target.handleChange = nil, nil
		model.run(time.Minute)
		startTime := source.now
		model.run(ageRounding + time.Second)
		if losesDisks {
			for _, m := range source.members {
				m.wipe()
			}
			clear(source.oracle.identities)
			source.startAll()
			source.register(source.buildTakeover(number, 0, 2))
		}
		model.publishMove(1)
		model.run(20 * time.Second)
		target.cutAllPower()
		require.Equal(t, !losesDisks, target.claimAttempt(number, 1, startTime))
	}
}

// partnerDelay is the least delay of a frame between two groups.
const partnerDelay = 20 * time.Millisecond

func (m *testMember) SelectRoute(node.Destination, node.Policy) (node.Route, bool) {
	if leader := m.group.partner.findLeader(); leader != nil {
		return node.Route{Neighbor: topology.RouterID(1 + leader.index)}, true
	}
	return node.Route{}, false
}

// Forward delivers a frame to the other group, and sometimes again much later.
func (m *testMember) Forward(route node.Route, _ wire.Class, _ clock.Time, payload []byte) bool {
	g, payload := m.group, bytes.Clone(payload)
	require.LessOrEqual(g.t, len(payload), node.MaxPayload)
	receiver := g.partner.members[route.Neighbor-1]
	deliver := func() {
		if receiver.isRunning() {
			receiver.HandleMoveFrame(receiver.readClock(), node.Frame{From: &g.routers[m.index], Payload: bytes.Clone(payload)})
			receiver.wakeTime = g.partner.now
		}
	}
	g.partner.schedule(partnerDelay+time.Duration(g.random.Int64N(int64(g.jitter)+1)), deliver)
	if g.random.IntN(4) == 0 {
		g.partner.schedule(time.Duration(g.random.Int64N(int64(timing.FrameLifetime))), deliver)
	}
	return true
}
