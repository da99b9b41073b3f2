package registry

import (
	"bytes"
	"math"
	"slices"

	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// tombstoneExport is the part of a slotExport that copies the source's tombstones.
type tombstoneExport struct {
	// chunks is nil unless the export's round carries them. The target has exported once that round is complete.
	chunks   [][]byte
	exported tombstone.Exported
	// hasListed and hasListedAfterRelease are set once the respective round has started.
	hasListed, hasListedAfterRelease bool
}

// advanceTombstoneExport must be called between two rounds of export. It reports whether the target has every tombstone that the next
// step needs, and otherwise starts their round. A member that has restarted first waits for its links to the spines, and fetches the tombstones.
func (m *mover) advanceTombstoneExport(now clock.Time, export *slotExport, isReleased bool) bool {
	t := &export.tombstones
	if t.chunks != nil {
		m.exportedTombstones[export.move], t.chunks = t.exported, nil
	}
	if t.hasListed && t.hasListedAfterRelease == isReleased {
		return true
	}
	if m.group.epochs.IsAwaitingAnswers(now, m.losses.isFounder) || !m.group.tombstones.FetchRecords(now) {
		return false
	}
	t.hasListed, t.hasListedAfterRelease = true, isReleased
	t.chunks, t.exported = m.group.tombstones.ListChunks(m.exportedTombstones[export.move])
	if t.chunks != nil {
		export.round, m.scheduler.hasWork = newTransfer(m.environment.Random, len(t.chunks), timing.MoveRetryInterval), true
	}
	return t.chunks == nil
}

// tombstoneImport is a chunk whose receipt waits for its commit, and for a spine.
type tombstoneImport struct {
	receipt moveMessage
	chunk   []byte
	// entryIndex is zero if the chunk needs no entry, and math.MaxUint64 until that is proposed.
	entryIndex uint64
}

func (m *mover) importTombstones(receipt *moveMessage, chunk []byte) {
	if slices.ContainsFunc(m.tombstoneImports, func(pending *tombstoneImport) bool { return pending.receipt == *receipt }) {
		return
	}
	pending := &tombstoneImport{receipt: *receipt, chunk: bytes.Clone(chunk)}
	if m.group.tombstones.NeedsChunk(chunk) {
		pending.entryIndex = math.MaxUint64
		m.entries = append(m.entries, moveEntry{tombstones: pending})
	}
	m.tombstoneImports = append(m.tombstoneImports, pending)
}

// finishTombstoneImports queues the receipts that are due.
func (m *mover) finishTombstoneImports(now clock.Time) {
	m.tombstoneImports = slices.DeleteFunc(m.tombstoneImports, func(pending *tombstoneImport) bool {
		if m.ownership.store.state.AppliedIndex < pending.entryIndex || m.group.tombstones.IsDeliveringChunk(pending.chunk) {
			m.scheduler.requestAdvance(now, now.Add(timing.MoveRetryInterval)) // No event reports the end of the wait for a silent spine.
			return false
		}
		m.receipts = append(m.receipts, pending.receipt)
		return true
	})
}
