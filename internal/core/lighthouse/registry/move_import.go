package registry

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxReceiptCount bounds the chunks that a leader has queued and not answered. It drops further ones.
const maxReceiptCount = 8 * transferWindow

// importChunk queues the rows of a chunk, and after the last one the acquisition of its slots.
func (m *mover) importChunk(now clock.Time, chunk *moveMessage, options, rows []byte) {
	rowCount := 0
	for incoming := range iterateRows(rows) {
		if !incoming.isBinding() || !chunk.Slots.contains(incoming.getID().GetSlot()) {
			m.environment.Metrics.CountDrop("registry_malformed")
			return
		}
		rowCount++
	}
	if !m.mayImport(chunk, options) {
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

func (m *mover) mayImport(chunk *moveMessage, options []byte) bool {
	for slot := range chunk.Slots.iterateSlots() {
		if m.getLatestVersion(slot) > getSlotVersion(chunk.Move.Version, slotReleased) {
			return false
		}
	}
	reachesSpines := chunk.IsReleased || m.reachesSpinesOfSource(chunk, options)
	return reachesSpines && len(m.receipts) < maxReceiptCount && m.isNextMove(chunk.Move, &chunk.Slots)
}

// reachesSpinesOfSource is false while the spines lack the new topology, and so have no link to a new group. One member
// of each spine group suffices as a detour. A source of an earlier release counts only spines.
func (m *mover) reachesSpinesOfSource(chunk *moveMessage, options []byte) bool {
	value, _ := codec.FindOption(options, spineGroupOptionType)
	if groupCount, err := parseExact[uint16](value); err == nil {
		return m.spineLinks.groupCount >= groupCount
	}
	return m.spineLinks.healthyCount >= chunk.SpineCount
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
	return computeLeaseClearTime(m.restorations.getAcquisitionTime(slot))
}
