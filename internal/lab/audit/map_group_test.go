package audit

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestIdentityInAnObjectAfterAMapGroupIsNotADeletedKey(t *testing.T) {
	// An empty map[uint64]uint64 has a group of 136 bytes, in the size class of 144 bytes. With slots of 40 or 56 bytes,
	// the second object after it starts at a slot.
	const objectSize, identityOffset = 144, 2 * 144
	for name, fillByte := range map[string]byte{"live": 0xaa, "erased": 0} {
		memory := make([]byte, 16*objectSize)
		copy(memory, bytes.Repeat([]byte{controlEmpty}, groupSlotCount))
		copy(memory[objectSize:], bytes.Repeat([]byte{fillByte}, objectSize))
		copy(memory[identityOffset:], bytes.Repeat([]byte{0xbb}, identityKeySize))

		var keys deletedKeys
		keys.addIdentityIfDeleted(chunk{data: memory}, identityOffset)
		require.Empty(t, keys.identities.values, "the object in between is %s", name)
	}
}

// smallMap is the start of the runtime's Map, which points directly to its group while it has only one.
type smallMap struct {
	count uint64
	seed  uintptr
	group *byte
}

func TestExactlyTheDeletedKeysOfAGoMapAreFound(t *testing.T) {
	type key [identityKeySize]byte
	const groupSize = groupSlotCount + groupSlotCount*(identityKeySize+slotAlignment)
	source := rand.NewChaCha8([32]byte{})
	random, table, deletedCount := rand.New(source), map[key]uint64{}, 0
	var inserted, live []key
	for range 200 {
		if len(live) < groupSlotCount && (len(live) == 0 || random.IntN(2) == 0) {
			var id key
			_, _ = source.Read(id[:]) // It never fails.
			table[id], inserted, live = 1, append(inserted, id), append(live, id)
		} else {
			index := random.IntN(len(live))
			delete(table, live[index])
			live[index], live = live[len(live)-1], live[:len(live)-1]
		}
		if groupSlotCount-len(table) < minFreeSlotCount {
			continue
		}
		group := unsafe.Slice((*smallMap)(reflect.ValueOf(table).UnsafePointer()).group, groupSize)
		for _, id := range inserted {
			if offset := bytes.Index(group, id[:]); offset >= 0 {
				var keys deletedKeys
				keys.addIdentityIfDeleted(chunk{data: group}, offset)
				require.Len(t, keys.identities.values, 1-int(table[id]), "key at offset %d of group %x", offset, group)
				deletedCount += len(keys.identities.values)
			}
		}
	}
	require.Positive(t, deletedCount)
}
