package registry

import (
	"bytes"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxReceiptCount bounds the chunks that a leader has queued and not answered. It drops further ones.
const maxReceiptCount = 8 * transferWindow

// countChunkRows returns the number of rows in the body of a chunk, and whether it holds only tombstones, or rows or inboxes of the chunk's slots.
func countChunkRows(chunk *moveMessage, body []byte) (rowCount int, isValid bool) {
	if chunk.Kind == moveInboxChunk {
		return 0, inbox.AreInboxesValid(body, func(key inbox.Key) bool { return chunk.Slots.contains(int(key.Slot)) })
	}
	if chunk.Kind == moveTombstoneChunk {
		return 0, tombstone.IsChunkValid(body)
	}
	if !areRowsValid(body) {
		return 0, false
	}
	for incoming := range iterateRows(body) {
		if !incoming.belongsToSlot() || !chunk.Slots.contains(incoming.getSlot()) {
			return 0, false
		}
		rowCount++
	}
	return rowCount, true
}

// importChunk queues the body of a chunk, and after the last one the acquisition of its slots.
func (m *mover) importChunk(now clock.Time, chunk *moveMessage, body []byte, source sourceReport) {
	rowCount, isValid := countChunkRows(chunk, body)
	if !isValid {
		m.environment.Metrics.CountDrop("registry_malformed")
		return
	}
	if !m.mayImport(chunk) {
		m.eraseReturningSlots(chunk)
		m.confirmMove(now, chunk)
		return
	}
	// This record ends any earlier slotErased before the first row arrives.
	for slot := range chunk.Slots.iterateSlots() {
		m.proposeSlotState(slot, chunk.Move, slotReleased)
	}
	receipt := moveMessage{Kind: moveReceipt, Move: chunk.Move, Chunk: chunk.Chunk, ReceiverID: m.id}
	if chunk.Kind == moveTombstoneChunk {
		m.importTombstones(&receipt, body)
		return
	}
	if rowCount > 0 {
		entry := m.reserveRows(rowCount)
		entry.rows = append(entry.rows, body...)
	} else if len(body) > 0 {
		m.entries = append(m.entries, moveEntry{inboxes: bytes.Clone(body)})
	}
	if chunk.IsLast && chunk.ReceiverID == m.id {
		for slot := range chunk.Slots.iterateSlots() {
			m.acquireSlot(now, slot, chunk.Move, chunk.LossAge, source)
		}
		return
	}
	m.receipts = append(m.receipts, receipt)
}

// eraseReturningSlots finishes the outgoing moves of the slots that chunk brings back. Its retransmission is then imported.
func (m *mover) eraseReturningSlots(chunk *moveMessage) {
	for slot := range chunk.Slots.iterateSlots() {
		if returning, isReturning := m.ownership.findReturningMove(slot); isReturning && returning == chunk.Move {
			outgoing, _ := m.ownership.findNextMove(slot)
			m.proposeSlotState(slot, outgoing, slotErased)
		}
	}
}

func (m *mover) mayImport(chunk *moveMessage) bool {
	for slot := range chunk.Slots.iterateSlots() {
		if m.getLatestVersion(slot) > getSlotVersion(chunk.Move.Version, slotReleased) {
			return false
		}
	}
	// Spines that lack the new topology have no link to a new group. One member of each spine group suffices as a detour.
	reachesSpines := chunk.IsReleased || m.spineLinks.groupCount >= chunk.SpineGroupCount
	return reachesSpines && len(m.receipts)+len(m.tombstoneImports) < maxReceiptCount && m.isNextMove(chunk.Move, &chunk.Slots)
}

// maxQueuedImportCount is the number of entries that may await their proposal before the source gets no more receipts.
const maxQueuedImportCount = 4

func (m *mover) sendReceipts(now clock.Time) {
	if len(m.entries) > maxQueuedImportCount {
		return
	}
	for index := range m.receipts {
		m.sendMessage(now, &m.receipts[index], nil)
	}
	m.receipts = nil
}

// settleSlots ends the fence of the acquired slots whose previous owner is clear.
func (m *mover) settleSlots(now clock.Time) {
	for slot := range topology.SlotCount {
		if record := m.table.getSlotRecord(slot); record.getState() == slotAcquired && now >= m.getSourceClearTime(slot) {
			m.proposeSlotState(slot, topology.Move{Version: record.getMove(), Target: record.owner}, slotSettled)
		}
	}
}

// getMoveClearTime returns the time from which nothing that another group sent to id is alive.
func (m *mover) getMoveClearTime(id *identity.ID) clock.Time {
	if !m.ownership.hasMoves() {
		return distantPast
	}
	return m.getSourceClearTime(id.GetSlot())
}

// getSourceClearTime returns when the previous owner of slot is clear. That group committed its release before this member
// had the acquisition, so each of its later leases includes the release. No election moves that time.
func (m *mover) getSourceClearTime(slot int) clock.Time {
	if m.table.getSlotRecord(slot).getState() != slotAcquired {
		return distantPast
	}
	return computeLeaseClearTime(m.losses.getAcquisitionTime(slot))
}
