package registry

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/epoch"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// This is the move rule: the target of a move acquires a slot only after the source has committed its release,
// and has then sent all its rows and inboxes of the slot, and all its tombstones. A slot's moves run in the order of the view's history, and a
// group accepts messages about a slot only from the other party of a move.

// moveKind is the kind of a message between the leaders of two groups.
type moveKind uint8

const (
	// moveChunk carries rows from the source to the target.
	moveChunk moveKind = iota + 1
	// moveReceipt answers it.
	moveReceipt
	// moveQuery asks the other party for which of the slots it has finished the move.
	moveQuery
	// moveConfirmation names those.
	moveConfirmation
	// moveInboxChunk carries inboxes of released slots, and is otherwise like a moveChunk.
	moveInboxChunk
	// moveTombstoneChunk carries tombstones of any slot. Its receipt waits until a spine has confirmed them to the target.
	moveTombstoneChunk
)

// moveMessage is a frame between two groups. The body of a chunk follows it.
type moveMessage struct {
	Version uint8
	Kind    moveKind
	Move    topology.Move
	Slots   slotSet
	Chunk   chunkHeader
	// ReceiverID is the mover.id of the target's leader that has received the earlier chunks.
	ReceiverID uint64
	// IsReleased reports that the source has stopped serving the slots, and IsLast that no row follows the chunk.
	IsReleased, IsLast bool
	// SpineGroupCount is the number of spine groups that the source reaches.
	SpineGroupCount uint16
	// LossAge is the least time since the source's latest loss of claims for the slots, and at most timing.InboxIDRetention.
	LossAge time.Duration
}

// optionSourceTime precedes the last chunk of a move. It holds sourceReport.unixTime.
const optionSourceTime = codec.OptionBit | 0x03

// sourceReport is what the optional fields of a move's last chunk say. Its zero value says nothing.
type sourceReport struct {
	// continuityAge is the time in which the source has certainly lost no claim of the slots.
	continuityAge time.Duration
	// unixTime is the source's group.getExportedTime.
	unixTime uint32
}

func findSourceReport(payload []byte) sourceReport {
	return sourceReport{findContinuityReport(payload).Age, codec.GetUint32Option(payload, optionSourceTime)}
}

// moveEntry is a Raft entry that awaits its proposal: rows of codes, of revocations or of a move, and inboxes, and then a record for each of slots.
type moveEntry struct {
	rows, inboxes []byte
	// tombstones is nil unless the entry holds them.
	tombstones *tombstoneImport
	slots      []int
	records    []slotRecord
	// rowCount includes the records.
	rowCount int
}

// mover is a leader's part in moves. The next leader starts again from the committed records.
type mover struct {
	environment node.Environment
	scheduler   *scheduler
	ownership   *ownership
	table       *table
	group       *group
	spineLinks  *spineLinks
	losses      *lossHorizon
	// id is a random name for this term of leadership.
	id uint64

	// entries are proposed in order, so a record commits only after the rows before it.
	entries []moveEntry
	// proposedVersions holds the latest version of each slot that this leader has put in entries.
	proposedVersions map[int]uint64
	exports          []*slotExport
	// confirmedMoves holds, for each slot that the group keeps for its return, the outgoing move that the target has confirmed. It needs no export.
	confirmedMoves map[int]topology.Move
	// receipts wait until the queue of entries is short, which paces the source.
	receipts   []moveMessage
	reviewTime clock.Time
	// tombstoneImports holds the chunks of tombstones that have no receipt yet, and exportedTombstones what each target has confirmed.
	tombstoneImports   []*tombstoneImport
	exportedTombstones map[topology.Move]tombstone.Exported
	// slotChangeCount is the table's after the latest applied entry.
	slotChangeCount uint64
	frame           []byte
}

func newMover(group *group, scheduler *scheduler, ownership *ownership, losses *lossHorizon) *mover {
	return &mover{
		environment: group.environment, scheduler: scheduler, ownership: ownership, table: ownership.store.table, group: group, spineLinks: &group.spineLinks,
		id: drawNonzero(group.environment.Random), proposedVersions: map[int]uint64{}, losses: losses, reviewTime: distantPast,
		exportedTombstones: map[topology.Move]tombstone.Exported{}, confirmedMoves: map[int]topology.Move{},
	}
}

// advance requires a current leader with a lease.
func (m *mover) advance(now clock.Time) {
	if !m.ownership.hasMoves() {
		return
	}
	if now >= m.reviewTime {
		m.reviewTime = now.Add(timing.MoveReviewInterval)
		m.settleSlots(now)
		m.reviewMoves(now)
	}
	m.advanceExports(now)
	m.finishTombstoneImports(now)
	m.sendReceipts(now)
	m.scheduler.requestAdvance(now, m.reviewTime)
}

// reviewMoves asks the other party about each unfinished move, and starts the exports that are missing.
func (m *mover) reviewMoves(now clock.Time) {
	var queries []moveMessage
	for slot := range topology.SlotCount {
		move, found := m.ownership.findNextMove(slot)
		if !found {
			continue
		}
		if !move.HasSource() {
			m.acquireWithoutRows(now, slot, move)
			continue
		}
		if m.ownership.isOwned(slot) && m.table.getRowCount() == 0 {
			// The group may have lost its data, and with it the record of this release.
			m.proposeSlotState(slot, move, slotReleased)
		}
		queries = addQuery(queries, move, slot)
		if returning, isReturning := m.ownership.findReturningMove(slot); isReturning {
			queries = addQuery(queries, returning, slot)
		}
	}
	m.exports = slices.DeleteFunc(m.exports, func(export *slotExport) bool {
		return !m.isNextMove(export.move, &export.slots) || m.selectUnconfirmedSlots(export.move, &export.slots) != export.slots
	})
	if len(queries) == 0 {
		clear(m.exportedTombstones)
	}
	for index := range queries {
		query := &queries[index]
		m.sendMessage(now, query, nil)
		if slots := m.selectUnconfirmedSlots(query.Move, &query.Slots); query.Move.Source == m.ownership.view.Self.Group && slots != (slotSet{}) {
			m.startExport(query.Move, &slots)
		}
	}
}

// selectUnconfirmedSlots returns the slots for which confirmedMoves does not hold move.
func (m *mover) selectUnconfirmedSlots(move topology.Move, slots *slotSet) (unconfirmed slotSet) {
	for slot := range slots.iterateSlots() {
		if m.confirmedMoves[slot] != move {
			unconfirmed.add(slot)
		}
	}
	return unconfirmed
}

func addQuery(queries []moveMessage, move topology.Move, slot int) []moveMessage {
	index := slices.IndexFunc(queries, func(query moveMessage) bool { return query.Move == move })
	if index < 0 {
		index, queries = len(queries), append(queries, moveMessage{Kind: moveQuery, Move: move})
	}
	queries[index].Slots.add(slot)
	return queries
}

// isNextMove reports whether move is the next one of each of slots.
func (m *mover) isNextMove(move topology.Move, slots *slotSet) bool {
	for slot := range slots.iterateSlots() {
		if next, _ := m.ownership.findNextMove(slot); next != move {
			return false
		}
	}
	return true
}

func (m *mover) handleMessage(now clock.Time, from *topology.Router, message *moveMessage, body []byte, source sourceReport) {
	move, group := message.Move, m.ownership.view.Self.Group
	isIncoming := move.Source == from.Group && move.Target == group
	isOutgoing := move.Source == group && move.Target == from.Group
	switch {
	case !isIncoming && !isOutgoing:
		m.environment.Metrics.CountDrop("registry_other_move")
	case (message.Kind == moveChunk || message.Kind == moveInboxChunk || message.Kind == moveTombstoneChunk) && isIncoming:
		m.importChunk(now, message, body, source)
	case message.Kind == moveReceipt && isOutgoing:
		m.handleReceipt(now, message)
	case message.Kind == moveQuery:
		// A target queries only unfinished moves, so it has lost its data if it had confirmed this one.
		maps.DeleteFunc(m.confirmedMoves, func(slot int, confirmed topology.Move) bool { return confirmed == move && message.Slots.contains(slot) })
		m.confirmMove(now, message)
	case message.Kind == moveConfirmation:
		m.handleConfirmation(now, message)
	default:
		m.environment.Metrics.CountDrop("registry_malformed")
	}
}

func (m *mover) confirmMove(now clock.Time, query *moveMessage) {
	confirmation := moveMessage{Kind: moveConfirmation, Move: query.Move}
	for slot := range query.Slots.iterateSlots() {
		if m.ownership.hasFinished(slot, query.Move) {
			confirmation.Slots.add(slot)
		}
	}
	if confirmation.Slots != (slotSet{}) {
		m.sendMessage(now, &confirmation, nil)
	}
}

// handleConfirmation makes a source erase the slots. A source finishes after its target, so a target that
// gets a confirmation has lost its data.
//
// A source keeps a slot that will return, until the first chunk of that move. If that move is confirmed instead, the source has been
// restored from before both, and has the only copy.
func (m *mover) handleConfirmation(now clock.Time, confirmation *moveMessage) {
	for slot := range confirmation.Slots.iterateSlots() {
		returning, isReturning := m.ownership.findReturningMove(slot)
		switch move, _ := m.ownership.findNextMove(slot); {
		case isReturning && returning == confirmation.Move:
			m.acquireWithoutRows(now, slot, returning)
		case move != confirmation.Move:
		case isReturning:
			m.proposeSlotState(slot, move, slotReleased)
			if m.confirmedMoves[slot] != move {
				m.confirmedMoves[slot] = move
				m.requestReview()
			}
		case move.Source == m.ownership.view.Self.Group:
			m.proposeSlotState(slot, move, slotErased)
		default:
			m.acquireWithoutRows(now, slot, move)
		}
	}
}

// acquireWithoutRows finishes an incoming move whose source has nothing to send. If the slot has moved on,
// its next owner may serve it already, so this group goes straight to that release.
func (m *mover) acquireWithoutRows(now clock.Time, slot int, incoming topology.Move) {
	for move := range m.ownership.history.IterateMoves(slot) {
		if move.Version > incoming.Version && move.HasSource() {
			m.proposeSlotState(slot, move, slotReleased)
			return
		}
	}
	m.acquireSlot(now, slot, incoming, 0, sourceReport{})
}

// acquireSlot queues the acquisition of a slot whose claims were last lost at least lossAge ago, as far as its source knows.
func (m *mover) acquireSlot(now clock.Time, slot int, move topology.Move, lossAge time.Duration, source sourceReport) {
	if record := m.proposeSlotState(slot, move, slotAcquired); record != nil {
		sourceFloor := min(uint64(source.unixTime)*DeviceVersionGap, getVersionFloor(m.losses.readWallClock().Add(epoch.MaxLeadTime)))
		record.versionFloor = max(record.versionFloor, m.group.getCurrentVersionFloor(), sourceFloor)
		record.lossTime, record.continuityTime = m.losses.getUnixTime(now, now.Add(-lossAge)), m.losses.getUnixTime(now, now.Add(-source.continuityAge))
	}
}

// selectRoute returns the route to the leader of the other party of move. It may be a detour through a follower.
func (m *mover) selectRoute(move topology.Move) (node.Route, bool) {
	return m.environment.Network.SelectRoute(node.NewGroupDestination(topology.Lighthouse, m.ownership.getOtherParty(move)), node.SelectLeader)
}

// sendMessage sends message, followed by what appendBody appends unless that is nil. It returns the size.
func (m *mover) sendMessage(now clock.Time, message *moveMessage, appendBody func([]byte) []byte) int {
	message.Version = protocolVersion
	m.frame = m.frame[:0]
	if message.IsLast {
		report := continuityReport{Age: maxContinuityAge}
		for slot := range message.Slots.iterateSlots() {
			report.Age = min(report.Age, now.Sub(m.losses.getSlotContinuityStart(now, slot)))
		}
		m.frame = codec.AppendUint32Option(appendContinuityReport(m.frame, report), optionSourceTime, m.group.getExportedTime(now))
	}
	m.frame = appendFixed(m.frame, message)
	if appendBody != nil {
		m.frame = appendBody(m.frame)
	}
	if route, found := m.selectRoute(message.Move); found {
		m.environment.Network.Forward(route, wire.ClassControl, now.Add(timing.FrameLifetime), m.frame)
	}
	clear(m.frame)
	return len(m.frame)
}

// getLatestVersion returns the version of the slot's latest record, committed or not.
func (m *mover) getLatestVersion(slot int) uint64 {
	return max(m.proposedVersions[slot], m.table.getSlotRecord(slot).version)
}

// proposeSlotState queues a record and returns it, or nil if the same or a later one is queued or committed.
func (m *mover) proposeSlotState(slot int, move topology.Move, state slotState) *slotRecord {
	version := getSlotVersion(move.Version, state)
	if version <= m.getLatestVersion(slot) {
		return nil
	}
	m.proposedVersions[slot] = version
	record := m.table.getSlotRecord(slot)
	record.version, record.owner = version, move.Target
	entry := m.reserveRows(1)
	entry.slots, entry.records = append(entry.slots, slot), append(entry.records, record)
	return &entry.records[len(entry.records)-1]
}

// reserveRows returns the last entry, which is a new one if the previous one has no room for rowCount rows.
func (m *mover) reserveRows(rowCount int) *moveEntry {
	if last := len(m.entries) - 1; last < 0 || m.entries[last].rowCount+rowCount > chunkRowCount {
		m.entries = append(m.entries, moveEntry{})
	}
	entry := &m.entries[len(m.entries)-1]
	entry.rowCount += rowCount
	return entry
}

func (m *mover) hasEntry() bool { return len(m.entries) > 0 }

// takeEntry returns the data of the oldest queued entry, which the caller proposes at entryIndex.
func (m *mover) takeEntry(entryIndex uint64) []byte {
	entry := m.entries[0]
	m.entries = slices.Delete(m.entries, 0, 1)
	for index, record := range entry.records {
		record.recoveryCount, record.entryIndex = m.ownership.store.state.RecoveryCount, entryIndex
		entry.rows = appendSlotRow(entry.rows, entry.slots[index], record)
	}
	data := appendSection(appendSection(nil, sectionRows, entry.rows), sectionInboxImport, entry.inboxes)
	if entry.tombstones != nil {
		entry.tombstones.entryIndex = entryIndex
		data = appendSection(data, sectionTombstones, entry.tombstones.chunk)
	}
	return data
}

// recordAppliedRows must be called after each applied entry, and reports whether a slot record has changed.
func (m *mover) recordAppliedRows(rows []byte) (hasSlotChanged bool) {
	m.extendExports(rows)
	if m.slotChangeCount == m.table.slotChangeCount {
		return false
	}
	m.slotChangeCount, m.reviewTime = m.table.slotChangeCount, distantPast
	return true
}

// mayEvaluate reports whether the leader may answer a request of id. No row or inbox change may follow the release of its slot in the log.
func (m *mover) mayEvaluate(id *identity.ID) bool {
	return !m.ownership.hasMoves() || m.mayChangeSlot(id.GetSlot())
}

// mayChangeSlot reports whether the group serves slot, and has not proposed its release.
func (m *mover) mayChangeSlot(slot int) bool {
	latest := slotRecord{version: m.getLatestVersion(slot)}
	return m.ownership.isOwned(slot) && (latest.version == 0 || latest.getState() >= slotAcquired)
}
