package registry

import (
	"maps"
	"runtime"
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// exportSlotCount bounds the slots of one move that are released and not yet acquired, and with them the
// rows that a new leader copies again before they are served.
const exportSlotCount = 64

// exportInboxSize bounds the inboxes of those slots, unless there is only one. They are sent while no group serves them.
const exportInboxSize = 2 << 20

// slotExport sends the rows of some slots to the leader of a move's target, in rounds. The first round
// copies them while the source serves. The source then releases the slots, sends their inboxes, and then the rows that
// have changed. A round of the tombstones that the target lacks precedes the release, and another follows it. No change follows the release, so the target may import the inboxes in any order, and repeatedly.
type slotExport struct {
	move  topology.Move
	slots slotSet
	// nextHop is that of the route to the target's leader. receiverID is its mover.id, or zero before its first receipt.
	nextHop    topology.RouterID
	receiverID uint64

	round transfer
	// indexes lists the rows of the round. The first round has all rows of the table.
	indexes []rowIndex
	// changed holds the rows of the slots that have changed since the round started.
	changed     map[rowIndex]struct{}
	isLastRound bool
	// inboxes holds the chunks of a round that has no rows, and is otherwise nil.
	inboxes        *inboxRanges
	hasSentInboxes bool
	tombstones     tombstoneExport
}

// startExport selects some of candidates, unless move has an export. Released slots go first, because nobody serves them.
func (m *mover) startExport(move topology.Move, candidates *slotSet) {
	if slices.ContainsFunc(m.exports, func(export *slotExport) bool { return export.move == move }) {
		return
	}
	slots := slices.Collect(candidates.iterateSlots())
	if released := slices.DeleteFunc(slices.Clone(slots), m.ownership.isOwned); len(released) > 0 {
		slots = released
	}
	export := &slotExport{move: move, changed: map[rowIndex]struct{}{}}
	inboxSize := 0
	for index, slot := range slots[:min(len(slots), exportSlotCount)] {
		inboxSize += m.ownership.store.inboxes.GetSlotSize(slot)
		if inboxSize > exportInboxSize && index > 0 {
			break
		}
		export.slots.add(slot)
	}
	indexes := make([]rowIndex, m.table.getRowCount())
	for index := range indexes {
		indexes[index] = rowIndex(index)
	}
	m.startRound(export, indexes)
	m.exports = append(m.exports, export)
}

// startRound sends at least one chunk, whose receipt shows that the target is ready.
func (m *mover) startRound(export *slotExport, indexes []rowIndex) {
	chunkCount := max((len(indexes)+chunkRowCount-1)/chunkRowCount, 1)
	export.round, export.indexes = newTransfer(m.environment.Random, chunkCount, timing.MoveRetryInterval), indexes
	export.inboxes = nil
	clear(export.changed)
}

// startInboxRound reports whether the slots of export have any inbox.
func (m *mover) startInboxRound(export *slotExport) bool {
	export.round, export.inboxes = newTransfer(m.environment.Random, 0, timing.MoveRetryInterval), &inboxRanges{}
	export.hasSentInboxes = true
	for slot := range export.slots.iterateSlots() {
		if m.ownership.store.inboxes.GetSlotSize(slot) > 0 {
			export.inboxes.addRange(&export.round, inbox.GetSlotRange(slot, slot+1))
		}
	}
	return !export.round.isComplete()
}

// advanceExports retransmits at once by a new route. If that leads to another leader, its receipt restarts the export.
func (m *mover) advanceExports(now clock.Time) {
	for _, export := range m.exports {
		if route, found := m.selectRoute(export.move); found {
			if route.Neighbor != export.nextHop {
				export.nextHop = route.Neighbor
				export.round.resetPath()
			}
			m.advanceExport(now, export)
		}
		m.scheduler.requestAdvance(now, now.Add(timing.MoveRetryInterval)) // No event reports a new route.
	}
}

func (m *mover) requestReview() { m.reviewTime, m.scheduler.hasWork = distantPast, true }

// advanceExport repeats the last chunk, which gets no receipt, until the target's confirmation ends the export.
func (m *mover) advanceExport(now clock.Time, export *slotExport) {
	isReleased := m.hasReleased(export)
	if export.round.isComplete() {
		if !isReleased && m.losses.getUnsettledLoss() != distantPast {
			return // A member of the target that restarts could date the loss only by its wall clock.
		}
		if !m.advanceTombstoneExport(now, export, isReleased) {
			return
		}
		if !isReleased {
			for slot := range export.slots.iterateSlots() {
				m.proposeSlotState(slot, export.move, slotReleased)
			}
			return
		}
		if export.hasSentInboxes || !m.startInboxRound(export) {
			m.startRound(export, slices.Sorted(maps.Keys(export.changed)))
			export.isLastRound = len(export.indexes) <= chunkRowCount
		}
	}
	m.scheduler.requestAdvance(now, export.round.sendDueChunks(now, func(header chunkHeader) int { return m.sendChunk(now, export, header) }))
}

// sendChunk returns the size of the chunk.
func (m *mover) sendChunk(now clock.Time, export *slotExport, header chunkHeader) int {
	message := &moveMessage{
		Kind: moveChunk, Move: export.move, Slots: export.slots, Chunk: header, ReceiverID: export.receiverID,
		IsReleased: m.hasReleased(export), IsLast: export.isLastRound, SpineGroupCount: m.spineLinks.groupCount, LossAge: timing.InboxIDRetention,
	}
	for slot := range export.slots.iterateSlots() {
		message.LossAge = min(message.LossAge, now.Sub(m.losses.getLatestLoss(now, slot)))
	}
	if chunks := export.tombstones.chunks; chunks != nil {
		message.Kind = moveTombstoneChunk
		return m.sendMessage(now, message, func(buffer []byte) []byte { return append(buffer, chunks[header.ChunkIndex]...) })
	}
	if export.inboxes == nil {
		indexes := export.indexes[int(header.ChunkIndex)*chunkRowCount:]
		return m.sendMessage(now, message, func(buffer []byte) []byte {
			return m.table.appendSlotMembers(buffer, indexes[:min(len(indexes), chunkRowCount)], &export.slots)
		})
	}
	message.Kind = moveInboxChunk
	lostMinute := m.losses.getLostMinute(now, m.losses.getRecoveryTime(now))
	return m.sendMessage(now, message, func(buffer []byte) []byte {
		return export.inboxes.appendChunk(&export.round, int(header.ChunkIndex), func(keys inbox.Range) ([]byte, inbox.Key) {
			return m.ownership.store.inboxes.AppendExport(buffer, keys, chunkSize, lostMinute)
		})
	})
}

// hasReleased reports whether the release of every slot of export is committed.
func (m *mover) hasReleased(export *slotExport) bool {
	for slot := range export.slots.iterateSlots() {
		if m.table.getSlotRecord(slot).getMove() < export.move.Version {
			return false
		}
	}
	return true
}

func (m *mover) handleReceipt(now clock.Time, receipt *moveMessage) {
	index := slices.IndexFunc(m.exports, func(export *slotExport) bool {
		return export.move == receipt.Move && export.round.id == receipt.Chunk.TransferID
	})
	if index < 0 {
		return
	}
	export := m.exports[index]
	if export.receiverID != 0 && export.receiverID != receipt.ReceiverID {
		m.exports = slices.Delete(m.exports, index, index+1)
		m.requestReview()
		return
	}
	export.receiverID = receipt.ReceiverID
	export.round.handleReceipt(now, receipt.Chunk)
}

// extendExports adds applied rows to the exports of their slots.
func (m *mover) extendExports(rows []byte) {
	if len(m.exports) == 0 {
		return
	}
	for changed := range iterateRows(rows) {
		slot := changed.getSlot()
		for _, export := range m.exports {
			if export.slots.contains(slot) && changed.belongsToSlot() {
				_, index, _ := m.table.find(changed.getID()[:])
				export.changed[index] = struct{}{}
			}
		}
	}
}

// appendSlotMembers appends the current rows at indexes that belong to slots.
func (t *table) appendSlotMembers(buffer []byte, indexes []rowIndex, slots *slotSet) []byte {
	defer runtime.KeepAlive(t)
	buffer = slices.Grow(buffer, len(indexes)*rowSize)
	for _, index := range indexes {
		if stored := t.getRow(index); stored.belongsToSlot() && slots.contains(stored.getSlot()) {
			buffer = t.appendStoredRow(buffer, index)
		}
	}
	return buffer
}
