package registry

import (
	"encoding/binary"
	"math"
	"runtime"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A revocation row holds one entry of a revocation list, in the slot of the revoked identity. Its version is that of the list,
// followed by the entry's expiry in 16 bits. A later list can therefore change the expiry, and no list removes the row.

// revocationRowSuffix ends the identity of such a row. Nobody has a private key for it.
const revocationRowSuffix = "mist/4 revoked. "

func getRevocationRowID(hash []byte) (id identity.ID) {
	copy(id[:revocation.HashSize], hash)
	copy(id[len(id)-len(revocationRowSuffix):], revocationRowSuffix)
	return id
}

func (r *row) isRevocationRow() bool {
	return string(r[versionOffset-len(revocationRowSuffix):versionOffset]) == revocationRowSuffix
}

// getHashSlot is identity.ID.GetSlot for the start of an identity's hash.
func getHashSlot(hash []byte) int { return int(binary.BigEndian.Uint16(hash)) % topology.SlotCount }

// getSlot returns the slot with which a row moves.
func (r *row) getSlot() int {
	if r.isRevocationRow() {
		return getHashSlot(r[:])
	}
	return r.getID().GetSlot()
}

func getRevocationExpiry(rowVersion uint64) revocation.Day {
	return revocation.Day(rowVersion & math.MaxUint16)
}

// getVersion returns zero if the table has no row for id.
func (t *table) getVersion(id *identity.ID) uint64 {
	defer runtime.KeepAlive(t)
	if _, index, found := t.find(id[:]); found {
		return t.getRow(index).getVersion()
	}
	return 0
}

// installedList is the revocation list that a lighthouse holds.
type installedList struct {
	entries revocation.List
	version uint64
}

// revocationImport is a leader's pass over its list, which commits the entries that the table lacks for the group's slots. The rows
// join the mover's entries, so none follows the release of its slot.
type revocationImport struct {
	table *table
	mover *mover
	list  *installedList

	// listVersion and slotChangeCount are those at the start of the pass, and nextIndex is its position in the list.
	listVersion, slotChangeCount uint64
	nextIndex                    int
	// lastID and lastVersion are those of the latest proposed row. One chunk at a time leaves the links to registrations.
	lastID      identity.ID
	lastVersion uint64
	stepTime    clock.Time
}

func (i *revocationImport) isAwaitingCommit() bool {
	return i.table.getVersion(&i.lastID) < i.lastVersion && i.mover.ownership.isOwned(getHashSlot(i.lastID[:]))
}

// isComplete reports whether the table has every entry of the list for the slots that the group serves.
func (i *revocationImport) isComplete() bool {
	return i.listVersion == i.list.version && i.slotChangeCount == i.table.slotChangeCount && i.nextIndex == i.list.entries.Len() && i.lastVersion == 0
}

// advance requires a current leader, and returns when it must run again. It must also run after each applied entry.
func (i *revocationImport) advance(now clock.Time) clock.Time {
	if i.lastVersion != 0 && i.isAwaitingCommit() {
		return clock.Never
	}
	i.lastVersion = 0
	if i.isComplete() {
		return clock.Never
	}
	if now < i.stepTime {
		return i.stepTime
	}
	if i.listVersion != i.list.version || i.nextIndex == i.list.entries.Len() {
		i.listVersion, i.slotChangeCount, i.nextIndex = i.list.version, i.table.slotChangeCount, 0
	}
	i.proposeChunk()
	i.stepTime = now.Add(timing.RevocationImportInterval)
	return i.stepTime
}

func (i *revocationImport) proposeChunk() {
	end := min(i.nextIndex+scanRowCount, i.list.entries.Len())
	for rowCount := 0; i.nextIndex < end && rowCount < chunkRowCount; i.nextIndex++ {
		entry := i.list.entries.GetEntry(i.nextIndex)
		if !i.mover.mayChangeSlot(getHashSlot(entry[:])) {
			continue
		}
		id, version := getRevocationRowID(entry[:]), i.listVersion<<16|uint64(entry.GetExpiry())
		if stored := i.table.getVersion(&id); stored == 0 || stored < version && getRevocationExpiry(stored) != entry.GetExpiry() {
			queued := i.mover.reserveRows(1)
			queued.rows, i.lastID, i.lastVersion = appendRow(queued.rows, &id, &Binding{Version: version}), id, version
			rowCount++
		}
	}
}

// SetRevocations gives the replica a verified list, whose entries it commits whenever it leads. It retains list.
func (r *Replica) SetRevocations(list revocation.List, version uint64) {
	r.list, r.scheduler.hasWork = installedList{list, version}, true
}

// IsRevoked reports whether the replica's list or table has an entry for id. Under a lease the table has every entry that the
// group had committed for its slots when the lease was requested.
func (r *Replica) IsRevoked(id *identity.ID) bool {
	if r.store.table.revocationRowCount == 0 && len(r.list.entries) == 0 {
		return false
	}
	hash := id.Hash()
	rowID := getRevocationRowID(hash[:])
	return r.list.entries.Contains(hash) || r.store.table.getVersion(&rowID) != 0
}

// GetCommittedListVersion returns the version of the replica's list if it leads, has committed all entries of its slots, and takes part
// in no move, during which a slot may have no owner. Otherwise it returns zero.
func (r *Replica) GetCommittedListVersion() uint64 {
	progress := &r.ownership.progress
	if r.leadership == nil || !r.leadership.revocations.isComplete() || progress.Move != r.ownership.view.Move || progress.MovingSlotCount > 0 {
		return 0
	}
	return r.list.version
}
