package audit

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentityInAnObjectAfterAMapGroupIsNotADeletedKey(t *testing.T) {
	// An empty map[uint64]uint64 has a group of 136 bytes, in the size class of 144 bytes.
	const objectSize, identityOffset = 144, 2 * 144
	memory := make([]byte, 16*objectSize)
	copy(memory, bytes.Repeat([]byte{controlEmpty}, groupSlotCount))
	copy(memory[objectSize:], bytes.Repeat([]byte{0xaa}, objectSize))
	copy(memory[identityOffset:], bytes.Repeat([]byte{0xbb}, identityKeySize))

	var keys deletedKeys
	keys.addIdentityIfDeleted(chunk{data: memory}, identityOffset)
	require.Empty(t, keys.identities.values)

	// Without the object in between, the same bytes are a valid group with 40-byte slots.
	clear(memory[objectSize:identityOffset])
	keys.addIdentityIfDeleted(chunk{data: memory}, identityOffset)
	require.Len(t, keys.identities.values, 1)
}
