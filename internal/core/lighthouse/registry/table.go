package registry

import (
	"bytes"
	"hash/maphash"
	"runtime"
	"slices"

	"github.com/vanterra/mist/internal/core/hugepage"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// maxBindingCount bounds the table. Bindings are never evicted, so new identities are refused.
	maxBindingCount = 1 << 24
	pageRowCount    = hugepage.Size / rowIndex(rowSize)
	// firstPageRowCount is small, so that a small table takes little memory.
	firstPageRowCount = 2 * chunkRowCount
)

// rowIndex is a row's position in one replica's table. It never changes while the process runs.
type rowIndex uint32

// table holds the newest committed row of each identity.
//
// A page is unmapped when the table becomes unreachable, so no pointer into a page may outlive a method, and
// each method keeps the table alive until it is done.
type table struct {
	seed maphash.Seed
	// indexes is keyed by a hash of the identity. Colliding identities take consecutive keys.
	indexes map[uint32]rowIndex
	pages   []*hugepage.Array[row]
	// pushTokens has an entry for each binding that has a token. No stored row has a flag for it.
	pushTokens tokenIndex
	// leasePeriod numbers, from 1, the periods in which the replica has held a lease without a gap.
	leasePeriod uint64
	// These counts exclude slot rows and erased rows.
	bindingCount, codeRowCount, revocationRowCount int
	// slots indexes the slot rows, and is nil until there is one.
	slots           *[topology.SlotCount]slotRecord
	slotChangeCount uint64
	// maxSlotFloor is the highest slotRecord.versionFloor.
	maxSlotFloor uint64
	// mayHaveRestoredRows is set by a row with flagRestored, and reset by a restorationScan.
	mayHaveRestoredRows bool
}

func newTable() *table {
	return &table{seed: maphash.MakeSeed(), indexes: map[uint32]rowIndex{}, leasePeriod: 1}
}

func (t *table) getRowCount() int { return len(t.indexes) }

func (t *table) getSize() int {
	return t.getRowCount()*rowSize + t.pushTokens.count*push.SealedTokenSize
}

// lookup returns the binding of id, or the zero Binding.
func (t *table) lookup(id *identity.ID) (Binding, rowIndex, bool) {
	defer runtime.KeepAlive(t)
	_, index, found := t.find(id[:])
	if !found {
		return Binding{}, 0, false
	}
	return t.getBinding(index), index, true
}

// LookupPrefix is Lookup for the identity that starts with prefix.
func (r *Replica) LookupPrefix(prefix [handle.PrefixSize]byte) (identity.ID, Binding, bool) {
	t := r.store.table
	defer runtime.KeepAlive(t)
	_, index, found := t.find(prefix[:])
	if !found {
		return identity.ID{}, Binding{}, false
	}
	return *t.getRow(index).getID(), t.getBinding(index), true
}

func (t *table) getBinding(index rowIndex) Binding {
	binding := t.getRow(index).getBinding()
	if entry := t.pushTokens.get(index); entry != nil {
		binding.PushToken, binding.Presence = &entry.token, t.getPresence(entry, &binding)
	}
	return binding
}

// change describes the effect of table.merge.
type change struct {
	isNewVersion, isNewTenure bool
	// displaced is the route of the tenure that a takeover has ended, unless its phone was suspended.
	displaced Route
	// displacedDevice is the device of the previous version if it differs, and otherwise zero.
	displacedDevice uint64
	// versionGap is the difference from the previous version of a binding, or zero if there was none.
	versionGap uint64
	// isLogin is set if the row's device was not logged in before, and isLogout if a logout has replaced a stored binding.
	isLogin, isLogout bool
}

// merge stores incoming unless the table holds the same or a later version.
func (t *table) merge(incoming *row, token *push.SealedToken) (rowIndex, change) {
	defer runtime.KeepAlive(t)
	key, index, found := t.find(incoming.getID()[:])
	if !found {
		index = rowIndex(t.getRowCount())
		t.reserveRow(index)
		t.indexes[key] = index
	}
	stored := t.getRow(index)
	if found && stored.getVersion() >= incoming.getVersion() {
		if stored.getVersion() == incoming.getVersion() {
			t.completePushToken(index, token)
		}
		return index, change{}
	}
	effect := change{isNewVersion: true, isNewTenure: stored.getTenure() != incoming.getTenure()}
	if stored.isBinding() && incoming.isBinding() {
		effect.versionGap = incoming.getVersion() - stored.getVersion()
	}
	if effect.isNewTenure && effect.versionGap > TakeoverVersionGap {
		if previous := t.getBinding(index); previous.Presence != PresenceSuspended && previous.Incarnation != incoming.getBinding().Incarnation {
			effect.displaced = previous.Route
		}
	}
	if !incoming.isSlotRow() && stored.getDevice() != incoming.getDevice() {
		effect.displacedDevice = stored.getDevice()
	}
	if incoming.isBinding() {
		isLoggedIn := incoming.getBinding().Incarnation != 0
		effect.isLogin = isLoggedIn && (stored.getDevice() != incoming.getDevice() || stored.getBinding().Incarnation == 0)
		effect.isLogout = !isLoggedIn && stored.isBinding()
	}
	if !stored.belongsToSlot() && incoming.belongsToSlot() {
		*t.getKindCount(incoming)++
	}
	t.mergePushToken(index, incoming, token)
	*stored = *incoming
	stored[flagsOffset] &^= byte(flagTokenFollows | flagKeepsToken)
	t.mayHaveRestoredRows = t.mayHaveRestoredRows || stored.hasFlag(flagRestored)
	if stored.isSlotRow() {
		t.indexSlotRow(stored)
	}
	return index, effect
}

// getChunkCount returns the number of chunks that cover the table.
func (t *table) getChunkCount() int { return (t.getRowCount() + chunkRowCount - 1) / chunkRowCount }

// appendChunk appends the current rows of one chunk to buffer.
func (t *table) appendChunk(buffer []byte, chunkIndex int) []byte {
	defer runtime.KeepAlive(t)
	first := rowIndex(chunkIndex * chunkRowCount)
	end := min(first+chunkRowCount, rowIndex(t.getRowCount()))
	buffer = slices.Grow(buffer, int(end-first)*rowSize)
	for index := first; index < end; index++ {
		buffer = t.appendStoredRow(buffer, index)
	}
	return buffer
}

func (t *table) appendStoredRow(buffer []byte, index rowIndex) []byte {
	var token *push.SealedToken
	if entry := t.pushTokens.get(index); entry != nil {
		token = &entry.token
	}
	return t.getRow(index).append(buffer, token)
}

// find returns the key and row of the identity that starts with prefix, or the key that it would take.
func (t *table) find(prefix []byte) (key uint32, index rowIndex, found bool) {
	for key = uint32(maphash.Bytes(t.seed, prefix[:handle.PrefixSize])); ; key++ {
		index, found = t.indexes[key]
		if !found || bytes.HasPrefix(t.getRow(index).getID()[:], prefix) {
			return key, index, found
		}
	}
}

// locateRow returns the page and the offset of a row.
func locateRow(index rowIndex) (pageIndex, offset rowIndex) {
	if index < firstPageRowCount {
		return 0, index
	}
	return 1 + (index-firstPageRowCount)/pageRowCount, (index - firstPageRowCount) % pageRowCount
}

func (t *table) getRow(index rowIndex) *row {
	pageIndex, offset := locateRow(index)
	return &t.pages[pageIndex].Elements[offset]
}

// reserveRow adds a page if index, which follows the last row, starts one.
func (t *table) reserveRow(index rowIndex) {
	switch pageIndex, offset := locateRow(index); {
	case offset > 0:
	case pageIndex == 0:
		t.pages = append(t.pages, hugepage.NewArray[row](firstPageRowCount))
	default:
		t.pages = append(t.pages, hugepage.NewArray[row](int(pageRowCount)))
	}
}
