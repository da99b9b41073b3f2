package inbox

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Store holds the inboxes of a group. Its zero value is empty.
type Store struct {
	// slots holds the nonempty inboxes of each slot, sorted by identity. It is nil until there is one.
	slots  *[topology.SlotCount][]slotEntry
	totals Totals
	// copied holds the positions of the ranges that are ahead of the applied entries.
	copied   positionMap
	erasures erasureLog
}

// slotEntry has the start of the inbox's identity, so that a search reads no other inbox. Each would miss the cache. The prefix
// is too short to name a member in an array that the slot has outgrown.
type slotEntry struct {
	*inbox
	prefix uint8
}

// Totals sums up a store.
type Totals struct {
	InboxCount, RecordCount, RetainedCount int
	// Size approximates the memory in bytes, and exceeds the size of a copy.
	Size int
}

func (t *Totals) add(b *inbox, sign int) {
	t.InboxCount += sign
	t.RecordCount += sign * len(b.records)
	t.RetainedCount += sign * len(b.retainedIDs)
	t.Size += sign * b.getSize()
}

// GetTotals returns the current totals.
func (s *Store) GetTotals() Totals { return s.totals }

// IsInitial reports whether the store has the contents of its zero value.
func (s *Store) IsInitial() bool { return s.totals.InboxCount == 0 && len(s.copied.steps) == 0 }

func (s *Store) getSlot(slot int) []slotEntry {
	if s.slots == nil {
		return nil
	}
	return s.slots[slot]
}

func (s *Store) findIndex(key *Key) (index int, found bool) {
	return slices.BinarySearchFunc(s.getSlot(int(key.Slot)), key.Identity, func(entry slotEntry, id identity.ID) int {
		if entry.prefix != id[0] {
			return cmp.Compare(entry.prefix, id[0])
		}
		return bytes.Compare(entry.identity[:], id[:])
	})
}

// findInbox returns the inbox of id, or nil.
func (s *Store) findInbox(id *identity.ID) *inbox {
	if s.totals.InboxCount == 0 {
		return nil
	}
	key := getKey(id)
	if index, found := s.findIndex(&key); found {
		return s.slots[key.Slot][index].inbox
	}
	return nil
}

// LookupRecord returns the record of id with callID. A retained ID has only its CallID, State and Nonce. The body is valid
// until the store changes.
func (s *Store) LookupRecord(id *identity.ID, callID signaling.CallID) (Record, bool) {
	if b := s.findInbox(id); b != nil {
		return b.lookup(callID)
	}
	return Record{}, false
}

// ListRecords returns the records of id by Sequence, without the retained IDs. The result is read-only, and valid until the store
// changes.
func (s *Store) ListRecords(id *identity.ID) []Record {
	if b := s.findInbox(id); b != nil {
		return b.records
	}
	return nil
}

// GetDroppedCount returns the number of calls whose records were evicted or have expired since the latest AcknowledgeDrops of id.
func (s *Store) GetDroppedCount(id *identity.ID) uint32 {
	if b := s.findInbox(id); b != nil {
		return b.droppedCount
	}
	return 0
}

// updateInbox passes the inbox at key, which may be empty, to update.
func (s *Store) updateInbox(key *Key, update func(*inbox)) {
	if s.slots == nil {
		s.slots = new([topology.SlotCount][]slotEntry)
	}
	index, found := s.findIndex(key)
	if found {
		s.totals.add(s.slots[key.Slot][index].inbox, -1)
	} else {
		s.slots[key.Slot] = slices.Insert(s.slots[key.Slot], index, slotEntry{&inbox{identity: key.Identity}, key.Identity[0]})
	}
	b := s.slots[key.Slot][index].inbox
	update(b)
	if b.isEmpty() {
		s.slots[key.Slot] = slices.Delete(s.slots[key.Slot], index, index+1)
	} else {
		s.totals.add(b, 1)
	}
}

// updateSlot passes each inbox of slot to update.
func (s *Store) updateSlot(slot int, update func(*Key, *inbox)) {
	if len(s.getSlot(slot)) == 0 {
		return
	}
	key := Key{Slot: uint16(slot)}
	s.slots[slot] = slices.DeleteFunc(s.slots[slot], func(entry slotEntry) bool {
		b := entry.inbox
		s.totals.add(b, -1)
		key.Identity = b.identity
		update(&key, b)
		if !b.isEmpty() {
			s.totals.add(b, 1)
		}
		return b.isEmpty()
	})
}

// lacksEntry reports whether the inbox at key has yet to apply the entry at position, which follows the applied ones.
func (s *Store) lacksEntry(key *Key, position Position) bool {
	return s.copied.getPosition(key).IsBefore(position)
}

// ApplyChanges applies a valid sequence of changes from the entry at position.
func (s *Store) ApplyChanges(position Position, data []byte) {
	var change LoggedChange
	parseSequence(data, change.transcode, func() {
		if key := getKey(&change.Identity); s.lacksEntry(&key, position) {
			s.updateInbox(&key, func(b *inbox) { b.applyChange(&change) })
		}
	})
}

// EraseSlot erases the inboxes of slot for the entry at position.
func (s *Store) EraseSlot(position Position, slot int) {
	var digests []uint64
	s.updateSlot(slot, func(key *Key, b *inbox) {
		if !s.lacksEntry(key, position) {
			return
		}
		for index := range b.records {
			digests = append(digests, computeDigest(b.records[index].CallID))
		}
		for _, retained := range b.retainedIDs {
			digests = append(digests, computeDigest(retained.callID))
		}
		*b = inbox{}
	})
	s.erasures.addBatch(slot, position, digests)
}

// MarkApplied must be called once the store includes every entry up to position.
func (s *Store) MarkApplied(position Position) {
	if !position.IsBefore(s.copied.latest) {
		s.copied = positionMap{}
	}
}
