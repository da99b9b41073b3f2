package registry

import (
	"maps"
	"runtime"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// exportSlotCount bounds the slots of one move that are released and not yet acquired, and with them the
// rows that a new leader copies again before they are served.
const exportSlotCount = 64

// slotExport sends the rows of some slots to the leader of a move's target, in rounds. The first round
// copies them while the source serves. The source then releases the slots, and sends what has changed.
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
	for _, slot := range slots[:min(len(slots), exportSlotCount)] {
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
	clear(export.changed)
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
		if !isReleased {
			for slot := range export.slots.iterateSlots() {
				m.proposeSlotState(slot, export.move, slotReleased)
			}
			return
		}
		m.startRound(export, slices.Sorted(maps.Keys(export.changed)))
		export.isLastRound = len(export.indexes) <= chunkRowCount
	}
	m.scheduler.requestAdvance(now, export.round.sendDueChunks(now, func(header chunkHeader) int {
		indexes := export.indexes[int(header.ChunkIndex)*chunkRowCount:]
		return m.sendMessage(now, &moveMessage{
			Kind: moveChunk, Move: export.move, Slots: export.slots, Chunk: header, ReceiverID: export.receiverID,
			IsReleased: isReleased, IsLast: export.isLastRound, SpineCount: m.spineLinks.healthyCount,
		}, indexes[:min(len(indexes), chunkRowCount)])
	}))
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
		slot := changed.getID().GetSlot()
		for _, export := range m.exports {
			if export.slots.contains(slot) && changed.isBinding() {
				_, index, _ := m.table.find(changed.getID()[:])
				export.changed[index] = struct{}{}
			}
		}
	}
}

// appendBindings appends the current rows at indexes that are bindings of slots.
func (t *table) appendBindings(buffer []byte, indexes []rowIndex, slots *slotSet) []byte {
	defer runtime.KeepAlive(t)
	buffer = slices.Grow(buffer, len(indexes)*rowSize)
	for _, index := range indexes {
		if stored := t.getRow(index); stored.isBinding() && slots.contains(stored.getID().GetSlot()) {
			buffer = t.appendStoredRow(buffer, index)
		}
	}
	return buffer
}
