package inbox

import (
	"bytes"
	"iter"
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Copy is all the inboxes of a range of keys, as of one position of the log.
type Copy struct {
	Position Position
	keys     Range
	// inboxes is an encoded sequence.
	inboxes []byte
}

func (p *Copy) transcode(c *codec.Codec) {
	codec.Uint64(c, &p.Position.Term)
	codec.Uint64(c, &p.Position.Index)
	p.keys.First.transcode(c)
	p.keys.End.transcode(c)
	c.Rest(&p.inboxes)
	c.Require(!p.keys.IsEmpty())
}

// ParseCopy decodes a result of AppendCopy. The copy aliases data.
func ParseCopy(data []byte) (parsed Copy, isValid bool) {
	isValid = codec.Parse(data, func(c *codec.Codec) { parsed.transcode(c) })
	return parsed, isValid && AreInboxesValid(parsed.inboxes, func(key Key) bool { return parsed.keys.contains(&key) })
}

// parseInboxes calls visit with each inbox of a sequence, whose bodies alias data.
func parseInboxes(data []byte, visit func(*Key, *inbox)) bool {
	var parsed inbox
	return parseSequence(data, func(c *codec.Codec) { parsed = inbox{}; parsed.transcode(c) }, func() { visit(new(getKey(&parsed.identity)), &parsed) })
}

// AreInboxesValid reports whether data is a sequence of inboxes whose keys isPermitted accepts.
func AreInboxesValid(data []byte, isPermitted func(Key) bool) bool {
	arePermitted := true
	isValid := parseInboxes(data, func(key *Key, _ *inbox) { arePermitted = arePermitted && isPermitted(*key) })
	return isValid && arePermitted
}

// iterateRange yields the inboxes of keys in order.
func (s *Store) iterateRange(keys Range) iter.Seq2[Key, *inbox] {
	return func(yield func(Key, *inbox) bool) {
		index, _ := s.findIndex(&keys.First)
		for slot := keys.First.Slot; slot < min(keys.End.Slot+1, topology.SlotCount); slot++ {
			for _, b := range s.getSlot(int(slot))[index:] {
				if key := (Key{slot, b.identity}); !keys.contains(&key) || !yield(key, b.inbox) {
					return
				}
			}
			index = 0
		}
	}
}

// GetSlotSize returns the Totals.Size of slot.
func (s *Store) GetSlotSize(slot int) (size int) {
	for _, b := range s.getSlot(slot) {
		size += b.getSize()
	}
	return size
}

// limitRange returns the end of the first part of keys whose inboxes fill maxSize. That part has at least one inbox, if keys has any.
func (s *Store) limitRange(keys Range, maxSize int) Key {
	size := 0
	for key, b := range s.iterateRange(keys) {
		isFirst := size == 0
		size += b.getSize()
		if size > maxSize && !isFirst {
			return key
		}
	}
	return keys.End
}

// AppendCopy appends a Copy of the first part of keys, of about maxSize bytes, and returns the end of that part. The store must
// have applied the entries up to applied, and no later one.
func (s *Store) AppendCopy(buffer []byte, applied Position, keys Range, maxSize int) (result []byte, end Key) {
	if index := s.copied.findNextStep(&keys.First); index < len(s.copied.steps) && keys.contains(&s.copied.steps[index].first) {
		keys.End = s.copied.steps[index].first
	}
	keys.End = s.limitRange(keys, maxSize)
	header := Copy{Position: getLaterPosition(applied, s.copied.getPosition(&keys.First)), keys: keys}
	return codec.Append(buffer, func(c *codec.Codec) {
		header.transcode(c)
		for _, b := range s.iterateRange(keys) {
			b.transcode(c)
		}
	}), keys.End
}

// MergeCopy replaces the inboxes of the copy's range, except those that are newer. Copies may therefore arrive in any order, and
// repeatedly. The store must have applied the entries up to applied, and no later one.
func (s *Store) MergeCopy(applied Position, incoming *Copy) {
	if incoming.Position.IsBefore(applied) {
		return
	}
	isReplaced := func(key *Key) bool { return !incoming.Position.IsBefore(s.copied.getPosition(key)) }
	var obsoleteKeys []Key
	for key := range s.iterateRange(incoming.keys) {
		if isReplaced(&key) {
			obsoleteKeys = append(obsoleteKeys, key)
		}
	}
	for index := range obsoleteKeys {
		s.updateInbox(&obsoleteKeys[index], func(b *inbox) { *b = inbox{} })
	}
	parseInboxes(incoming.inboxes, func(key *Key, parsed *inbox) {
		if isReplaced(key) {
			s.replaceInbox(key, parsed)
		}
	})
	s.MarkSweepsUnknown(incoming.Position)
	s.copied.raiseRange(&incoming.keys, incoming.Position)
	s.MarkApplied(applied)
}

func (s *Store) replaceInbox(key *Key, parsed *inbox) {
	for index := range parsed.records {
		parsed.records[index].Body = bytes.Clone(parsed.records[index].Body)
	}
	s.updateInbox(key, func(b *inbox) { *b = *parsed })
}

// AppendExport is like AppendCopy, but appends a sequence of inboxes for the log of another group. The pending records up to
// lostMinute may have rung in a lost history, and so are exported as claimed.
func (s *Store) AppendExport(buffer []byte, keys Range, maxSize int, lostMinute uint32) (result []byte, end Key) {
	keys.End = s.limitRange(keys, maxSize)
	return codec.Append(buffer, func(c *codec.Codec) {
		for _, b := range s.iterateRange(keys) {
			exported := *b
			exported.records = slices.Clone(b.records)
			for index := range exported.records {
				if record := &exported.records[index]; record.State == signaling.RecordPending && record.UnixMinute <= lostMinute {
					record.State = signaling.RecordClaimed
				}
			}
			exported.transcode(c)
		}
	}), keys.End
}

// ApplyImport stores the valid sequence of inboxes of the entry at position. Their retained IDs start a new retention, because
// the sweeps of two groups are not spaced from each other.
func (s *Store) ApplyImport(position Position, data []byte) {
	parseInboxes(data, func(key *Key, parsed *inbox) {
		for index := range parsed.retainedIDs {
			parsed.retainedIDs[index].sweepCount = 0
		}
		if s.lacksEntry(key, position) {
			s.replaceInbox(key, parsed)
		}
	})
}
