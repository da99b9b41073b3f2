package handle

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A wrapped Reply is the transit group's header, a block that holds the sender's group and the original's header and IV, and the
// original's ciphertext. It looks like any Reply of the transit group to all but that group.
const wrappedCiphertextOffset = headerSize + len(crypt.Block{})

// WrapReply returns the handle that leads through this group to original, which group has sealed.
func (k *Keyring) WrapReply(group topology.GroupID, original *Reply) (wrapped Reply) {
	var route crypt.Block
	binary.BigEndian.PutUint16(route[:], uint16(group))
	copy(route[2:], original[:Overhead])
	keys := &k.keys[k.activeIndex]
	wrapped[0], wrapped[1] = keys.generation, byte(k.getSealingEpoch(keys))
	route = keys.handleKeys[wrapped[1]].EncryptBlock(route)
	copy(wrapped[headerSize:], route[:])
	copy(wrapped[wrappedCiphertextOffset:], original[Overhead:])
	return wrapped
}

// UnwrapReply reverses WrapReply, and fails for a retired generation. It authenticates nothing: any other handle yields a
// random group, and a result that no group opens.
func (k *Keyring) UnwrapReply(wrapped *Reply) (group topology.GroupID, original Reply, ok bool) {
	index := k.findGeneration(GetGeneration(wrapped[:]))
	if index < 0 {
		return 0, original, false
	}
	route := k.keys[index].handleKeys[wrapped[1]].DecryptBlock(crypt.Block(wrapped[headerSize:]))
	copy(original[:], route[2:])
	copy(original[Overhead:], wrapped[wrappedCiphertextOffset:])
	// The spare bytes are lost. To the original's group, these are as random as they were.
	copy(original[SealedReplySize:], wrapped[headerSize:])
	return topology.GroupID(binary.BigEndian.Uint16(route[:])), original, true
}

// Attempt leads a caller's refreshes to the callee's lighthouse group, which finds the attempt by its call ID. That group
// issues its header and random bytes. A transit group wraps those like the start of a Reply, and so keeps no state.
type Attempt [wrappedCiphertextOffset]byte

// NewAttempt returns a handle that looks like a result of WrapAttempt to all but this group.
func (k *Keyring) NewAttempt(random *crypt.Random) (issued Attempt) {
	keys := &k.keys[k.activeIndex]
	issued[0], issued[1] = keys.generation, byte(k.getSealingEpoch(keys))
	random.Fill(issued[headerSize:])
	return issued
}

// WrapAttempt returns the handle that leads through this group to group, which has issued original.
func (k *Keyring) WrapAttempt(group topology.GroupID, original *Attempt) Attempt {
	var padded Reply
	copy(padded[:], original[:])
	padded = k.WrapReply(group, &padded)
	return Attempt(padded[:])
}

// UnwrapAttempt is UnwrapReply for a result of WrapAttempt.
func (k *Keyring) UnwrapAttempt(wrapped *Attempt) (group topology.GroupID, original Attempt, ok bool) {
	var padded Reply
	copy(padded[:], wrapped[:])
	group, padded, ok = k.UnwrapReply(&padded)
	copy(padded[Overhead:], padded[SealedReplySize:])
	return group, Attempt(padded[:]), ok
}
