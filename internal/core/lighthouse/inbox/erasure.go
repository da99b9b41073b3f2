package inbox

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// erasureLog lets a member tell a call ID that it has erased from one that was never committed. It holds digests without
// identities. It is neither stored nor copied, and no change of a Store depends on it.
type erasureLog struct {
	// batches holds those of each step of the sweeps, the earliest first.
	batches [SweepStepCount][]erasureBatch
	// horizon is the position after which batches has every erasure.
	horizon Position
}

// erasureBatch holds the sorted digests of the call IDs that the entry at position has erased.
type erasureBatch struct {
	position Position
	digests  []uint64
}

func computeDigest(callID signaling.CallID) uint64 {
	digest := sha256.Sum256(callID[:])
	return binary.LittleEndian.Uint64(digest[:])
}

func (e *erasureLog) addBatch(slot int, position Position, digests []uint64) {
	if len(digests) > 0 {
		slices.Sort(digests)
		batches := &e.batches[slot%SweepStepCount]
		*batches = append(*batches, erasureBatch{position, digests})
	}
}

// HasErasedID reports whether the store has erased callID from the inbox of id, unless ForgetErasures has followed.
func (s *Store) HasErasedID(id *identity.ID, callID signaling.CallID) bool {
	digest := computeDigest(callID)
	return slices.ContainsFunc(s.erasures.batches[id.GetSlot()%SweepStepCount], func(batch erasureBatch) bool {
		_, found := slices.BinarySearch(batch.digests, digest)
		return found
	})
}

// MayHaveErasedID reports whether callID may have been erased from the inbox of id after position.
func (s *Store) MayHaveErasedID(id *identity.ID, callID signaling.CallID, position Position) bool {
	return position.IsBefore(s.erasures.horizon) || s.HasErasedID(id, callID)
}

// MarkSweepsUnknown must be called if the store includes the entries up to position without having applied them.
func (s *Store) MarkSweepsUnknown(position Position) {
	s.erasures.horizon = getLaterPosition(s.erasures.horizon, position)
}

// ForgetErasures discards the digests of the call IDs that the entries up to position have erased.
func (s *Store) ForgetErasures(position Position) {
	for step := range s.erasures.batches {
		s.erasures.batches[step] = slices.DeleteFunc(s.erasures.batches[step], func(batch erasureBatch) bool {
			if position.IsBefore(batch.position) {
				return false
			}
			s.MarkSweepsUnknown(batch.position)
			clear(batch.digests)
			return true
		})
	}
}
