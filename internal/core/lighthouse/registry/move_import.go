package registry

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxReceiptCount bounds the chunks that a leader has queued and not answered. It drops further ones.
const maxReceiptCount = 8 * transferWindow

// importChunk queues the rows of a chunk, and after the last one the acquisition of its slots.
func (m *mover) importChunk(now clock.Time, chunk *moveMessage, rows []byte) {
	rowCount := 0
	for incoming := range iterateRows(rows) {
		if !incoming.isBinding() || !chunk.Slots.contains(incoming.getID().GetSlot()) {
			m.environment.Metrics.CountDrop("registry_malformed")
			return
		}
		rowCount++
	}
	if !m.mayImport(chunk) {
		m.confirmMove(now, chunk)
		return
	}
	// This record ends any earlier slotErased before the first row arrives.
	for slot := range chunk.Slots.iterateSlots() {
		m.proposeSlotState(slot, chunk.Move, slotReleased)
	}
	if rowCount > 0 {
		entry := m.reserveRows(rowCount)
		entry.rows = append(entry.rows, rows...)
	}
	if chunk.IsLast && chunk.ReceiverID == m.id {
		for slot := range chunk.Slots.iterateSlots() {
			m.proposeSlotState(slot, chunk.Move, slotAcquired)
		}
		return
	}
	m.receipts = append(m.receipts, moveMessage{Kind: moveReceipt, Move: chunk.Move, Chunk: chunk.Chunk, ReceiverID: m.id})
}

func (m *mover) mayImport(chunk *moveMessage) bool {
	for slot := range chunk.Slots.iterateSlots() {
		if m.getLatestVersion(slot) > getSlotVersion(chunk.Move.Version, slotReleased) {
			return false
		}
	}
	// A spine has no link to a new group until it has the new topology. One member of its group suffices as a detour.
	reachesSpines := chunk.IsReleased || m.spineLinks.groupCount >= chunk.SpineGroupCount
	return reachesSpines && len(m.receipts) < maxReceiptCount && m.isNextMove(chunk.Move, &chunk.Slots)
}

func (m *mover) sendReceipts(now clock.Time) {
	if len(m.entries) > maxUncommittedBatchCount {
		return
	}
	for index := range m.receipts {
		m.sendMessage(now, &m.receipts[index], nil)
	}
	m.receipts = nil
}

// settleSlots ends the fence of the acquired slots whose previous owner is clear.
func (m *mover) settleSlots(now clock.Time) {
	hasFence := false
	for slot := range topology.SlotCount {
		record := m.table.getSlotRecord(slot)
		if record.getState() != slotAcquired {
			continue
		}
		hasFence = true
		if clearTime := m.startFence(now, record); now >= clearTime {
			m.proposeSlotState(slot, topology.Move{Version: record.getMove(), Target: record.owner}, slotSettled)
		}
	}
	if !hasFence {
		clear(m.clearTimes)
	}
}

// getMoveClearTime returns the time from which nothing that another group sent to id is alive.
func (m *mover) getMoveClearTime(now clock.Time, id *identity.ID) clock.Time {
	if !m.ownership.hasMoves() {
		return distantPast
	}
	return m.startFence(now, m.table.getSlotRecord(id.GetSlot()))
}

// startFence returns when the previous owner of a slot is clear, counted from the first call for its entry.
// That group committed its release before now, so each of its later leases includes the release.
func (m *mover) startFence(now clock.Time, record slotRecord) clock.Time {
	if record.getState() != slotAcquired {
		return distantPast
	}
	if _, isStarted := m.clearTimes[record.entryIndex]; !isStarted {
		m.clearTimes[record.entryIndex] = computeLeaseClearTime(now)
	}
	return m.clearTimes[record.entryIndex]
}
