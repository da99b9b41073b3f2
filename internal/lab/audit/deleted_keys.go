package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// A Go map consists of groups: a control byte for each slot, and then the slots, each a key and its value. A deletion
// clears the value, but not a key without pointers. See internal/runtime/maps/group.go in Go.
const (
	groupSlotCount               = 8
	controlEmpty, controlDeleted = 0x80, 0xfe
	slotAlignment, maxSlotSize   = 8, 128
	// minFreeSlotCount distinguishes the control bytes of a group from other data.
	minFreeSlotCount = 4
	identityKeySize  = 32
	// maxKeyZeroCount excludes pointers and counters. About one random key in 10¹⁰ has more zero bytes.
	maxKeyZeroCount = 6
	// An integer key below rowIndexLimit can be the index of an identity's row. minIndexSlotSize excludes the maps from a
	// sequence number to a pointer or a time, and minGroupIndexCount keys determine the slot size of a group.
	rowIndexLimit, minIndexSlotSize, minGroupIndexCount = 1 << 24, 24, 3
	// A finding needs that many distinct keys.
	minDeletedIdentityCount, minDeletedIndexCount = 2, 16
)

// deletedKeys holds the keys that one lighthouse has in the free slots of Go maps.
type deletedKeys struct{ identities, rowIndexes matchSet }

// checkDeletedKeys looks for identities and row indexes that a lighthouse has deleted from a Go map. They outlast its log,
// and so list the phones of the last burst of registrations, such as those of a stopped portal.
func (a *auditor) checkDeletedKeys(ctx context.Context, phones *testPhones, lighthouses []*target) error {
	var dumps []*dump
	for _, router := range lighthouses {
		if router.pid != 0 {
			dumps = append(dumps, &dump{target: router})
		}
	}
	state := newStateIndex(phones.all)
	err := phones.runTimersDuring(ctx, func() error {
		return forEach(ctx, dumps, func(ctx context.Context, d *dump) error { return a.reportDeletedKeys(ctx, d, state) })
	})
	if err == nil {
		a.result.addCheck("%d lighthouses for identities and row indexes among the deleted keys of Go maps", len(dumps))
	}
	return err
}

func (a *auditor) reportDeletedKeys(ctx context.Context, d *dump, state *stateIndex) error {
	var keys deletedKeys
	if err := d.readSource(ctx, Memory, func(chunk chunk) {
		a.patterns.findPatterns(chunk.data, func(number uint32, offset int) {
			if int(number/formsPerIdentity) < len(a.patterns.identities) {
				keys.addIdentityIfDeleted(chunk, offset)
			}
		})
		state.findPatterns(chunk.data, func(number uint32, offset int) {
			if state.owners[number].kind == stateIdentity {
				keys.addIdentityIfDeleted(chunk, offset+anchorSize-identityKeySize)
			}
		})
		keys.addRowIndexes(chunk)
	}); err != nil {
		return fmt.Errorf("memory of %s: %w", d.Name, err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if count := len(keys.identities.values); count >= minDeletedIdentityCount {
		a.result.addMatch(d.newFinding(Portals, count, keys.identities.example))
	}
	if count := len(keys.rowIndexes.values); count >= minDeletedIndexCount {
		a.result.addMatch(d.newFinding(Portals, count, keys.rowIndexes.example))
	}
	return nil
}

// parseFreeSlots returns a bit for each free slot of group, or zero if it does not start with control bytes.
func parseFreeSlots(group []byte) (freeSlots uint8) {
	for index, control := range group[:groupSlotCount] {
		if control == controlEmpty || control == controlDeleted {
			freeSlots |= 1 << index
		} else if control > controlEmpty {
			return 0
		}
	}
	if bits.OnesCount8(freeSlots) < minFreeSlotCount {
		return 0
	}
	return freeSlots
}

func isCleared(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

// isIdentityGroup reports whether slots, as far as they reach, can be those of a map with identity keys. That holds for a
// group's real slotSize, and rejects a larger one that extends the group over adjacent objects. An insertion takes the
// first free slot, so only free slots without a key follow the first slot without one.
func isIdentityGroup(slots []byte, slotSize int, freeSlots uint8) bool {
	hasPreviousKey := true
	for index := range min(groupSlotCount, len(slots)/slotSize) {
		slot, isFree := slots[index*slotSize:][:slotSize], freeSlots&(1<<index) != 0
		hasKey := hasPreviousKey && bytes.Count(slot[:identityKeySize], []byte{0}) <= maxKeyZeroCount
		if hasKey {
			slot = slot[identityKeySize:]
		}
		if isFree && !isCleared(slot) || !isFree && !hasKey {
			return false
		}
		hasPreviousKey = hasKey
	}
	return true
}

// isDeletedKey reports whether the identity at offset is in a free slot, by the smallest slot size that gives a valid group.
func isDeletedKey(data []byte, offset int) bool {
	for slotSize := identityKeySize + slotAlignment; slotSize <= maxSlotSize && offset+slotSize <= len(data); slotSize += slotAlignment {
		for index, start := 0, offset-groupSlotCount; index < groupSlotCount && start >= 0; index, start = index+1, start-slotSize {
			if freeSlots := parseFreeSlots(data[start:]); freeSlots != 0 && isIdentityGroup(data[start+groupSlotCount:], slotSize, freeSlots) {
				return freeSlots&(1<<index) != 0
			}
		}
	}
	return false
}

func (k *deletedKeys) addIdentityIfDeleted(chunk chunk, offset int) {
	if isDeletedKey(chunk.data, offset) {
		k.identities.add(value{name: string(chunk.data[offset:][:identityKeySize])}, func() string {
			return fmt.Sprintf("an identity as the deleted key of a Go map, at address %#x", chunk.offset+uint64(offset))
		})
	}
}

func (k *deletedKeys) addRowIndexes(chunk chunk) {
	for start := int(-chunk.offset % slotAlignment); start+groupSlotCount <= len(chunk.data); start += slotAlignment {
		freeSlots, slots := parseFreeSlots(chunk.data[start:]), chunk.data[start+groupSlotCount:]
		for slotSize := minIndexSlotSize; freeSlots != 0 && slotSize <= min(maxSlotSize, len(slots)/groupSlotCount); slotSize += slotAlignment {
			for _, key := range listDeletedIndexes(slots, slotSize, freeSlots) {
				k.rowIndexes.add(value{number: key}, func() string {
					return fmt.Sprintf("row indexes as the deleted keys of a Go map, at address %#x", chunk.offset+uint64(start))
				})
			}
		}
	}
}

// listDeletedIndexes returns the nonzero keys of freeSlots, or nil unless each of those has a row index and a cleared value.
func listDeletedIndexes(slots []byte, slotSize int, freeSlots uint8) (keys []uint32) {
	for ; freeSlots != 0; freeSlots &= freeSlots - 1 {
		slot := slots[bits.TrailingZeros8(freeSlots)*slotSize:][:slotSize]
		if key := binary.NativeEndian.Uint64(slot); key >= rowIndexLimit || !isCleared(slot[slotAlignment:]) {
			return nil
		} else if key != 0 {
			keys = append(keys, uint32(key))
		}
	}
	if len(keys) < minGroupIndexCount {
		return nil
	}
	return keys
}
