package registry

import (
	"encoding/binary"
	"iter"
	"runtime"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// slotState is a group's step in one move of a slot.
type slotState uint64

const (
	// slotReleased keeps the rows of a slot and does not serve it. The source of a move has stopped serving,
	// or its target has begun to receive rows.
	slotReleased slotState = iota
	// slotErased follows once another group has acquired the slot.
	slotErased
	// slotAcquired serves the slot, while what its previous owner sent may still be alive.
	slotAcquired
	// slotSettled serves the slot.
	slotSettled
	slotStateCount
)

// slotRowSuffix follows the slot in the identity of a row that holds a slotRecord. Nobody has a private
// key for such an identity. As a row, the record is replicated, transferred and stored like a binding.
const slotRowSuffix = "mist/2 ownership of this slot."

// scanRowCount bounds the identities that one step of the event loop hashes.
const scanRowCount = 16 * chunkRowCount

// slotRecord is what a group has committed about one slot. It is zero until the group takes part in a move of the slot.
type slotRecord struct {
	// version is a result of getSlotVersion.
	version uint64
	// owner is the group that most probably serves the slot.
	owner topology.GroupID
	// recoveryCount and entryIndex name the entry that held the record.
	recoveryCount uint32
	entryIndex    uint64
	// versionFloor is the least version of a takeover in the slot.
	versionFloor uint64
	// lossTime is the Unix time of the latest loss of claims by an earlier owner, or zero.
	lossTime uint32
	// continuityTime is the Unix time after which no earlier owner has lost a claim, even without knowing it, or zero.
	continuityTime uint32
}

func getSlotVersion(move uint64, state slotState) uint64 {
	return move*uint64(slotStateCount) + uint64(state)
}

func (s slotRecord) getMove() uint64 { return s.version / uint64(slotStateCount) }

func (s slotRecord) getState() slotState { return slotState(s.version) % slotStateCount }

func appendSlotRow(buffer []byte, slot int, record slotRecord) []byte {
	var id identity.ID
	binary.BigEndian.PutUint16(id[:], uint16(slot))
	copy(id[2:], slotRowSuffix)
	fields := Binding{
		Version: record.version, Tenure: record.versionFloor, Device: uint64(record.owner), Incarnation: uint64(record.recoveryCount), RequestID: record.entryIndex,
	}
	binary.BigEndian.PutUint32(fields.Route.Key[:], record.lossTime)
	binary.BigEndian.PutUint32(fields.Route.Key[4:], record.continuityTime)
	return appendRow(buffer, &id, &fields)
}

// getSlotRecord decodes a slot row.
func (r *row) getSlotRecord() slotRecord {
	fields := r.getBinding()
	return slotRecord{
		version: fields.Version, versionFloor: fields.Tenure, owner: topology.GroupID(fields.Device), recoveryCount: uint32(fields.Incarnation),
		entryIndex: fields.RequestID, lossTime: binary.BigEndian.Uint32(fields.Route.Key[:]), continuityTime: binary.BigEndian.Uint32(fields.Route.Key[4:]),
	}
}

func (r *row) isSlotRow() bool { return string(r[2:versionOffset]) == slotRowSuffix }

// getRecordedSlot returns the slot that a slot row describes.
func (r *row) getRecordedSlot() int { return int(binary.BigEndian.Uint16(r[:]) % topology.SlotCount) }

// belongsToSlot is true for the rows that move with their slot, and false for a slot row and an erased row.
func (r *row) belongsToSlot() bool { return r.getVersion() != 0 && !r.isSlotRow() }

func (r *row) isBinding() bool { return r.belongsToSlot() && !r.isCodeRow() && !r.isRevocationRow() }

// indexSlotRow must be called after each change of a slot row.
func (t *table) indexSlotRow(stored *row) {
	if t.slots == nil {
		t.slots = new([topology.SlotCount]slotRecord)
	}
	t.slots[stored.getRecordedSlot()] = stored.getSlotRecord()
	t.slotChangeCount++
	t.maxSlotFloor = max(t.maxSlotFloor, stored.getSlotRecord().versionFloor)
}

func (t *table) getSlotRecord(slot int) slotRecord {
	if t.slots == nil {
		return slotRecord{}
	}
	return t.slots[slot]
}

// scanSlotMembers calls visit for the rows that belong to a slot among scanRowCount rows from first, and returns the next row.
func (t *table) scanSlotMembers(first int, visit func(index rowIndex, slot int)) int {
	defer runtime.KeepAlive(t)
	end := min(first+scanRowCount, t.getRowCount())
	for index := rowIndex(first); index < rowIndex(end); index++ {
		if stored := t.getRow(index); stored.belongsToSlot() {
			visit(index, stored.getSlot())
		}
	}
	return end
}

// getKindCount returns the counter for the kind of a row that belongs to a slot.
func (t *table) getKindCount(r *row) *int {
	switch {
	case r.isCodeRow():
		return &t.codeRowCount
	case r.isRevocationRow():
		return &t.revocationRowCount
	default:
		return &t.bindingCount
	}
}

// eraseRow leaves a row of zeros, which no lookup matches.
func (t *table) eraseRow(index rowIndex) {
	defer runtime.KeepAlive(t)
	t.erasePushToken(index)
	*t.getKindCount(t.getRow(index))--
	clear(t.getRow(index)[:])
}

// slotSet has one bit for each slot.
type slotSet [topology.SlotCount / 8]byte

func (s *slotSet) add(slot int) { s[slot/8] |= 1 << (slot % 8) }

func (s *slotSet) contains(slot int) bool { return s[slot/8]&(1<<(slot%8)) != 0 }

func (s *slotSet) iterateSlots() iter.Seq[int] {
	return func(yield func(int) bool) {
		for slot := range topology.SlotCount {
			if s.contains(slot) && !yield(slot) {
				return
			}
		}
	}
}
