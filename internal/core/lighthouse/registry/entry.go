package registry

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/tombstone"
)

// sectionKind is the type of one part of a Raft entry. An entry is a sequence of sections in ascending order of their kinds, each
// framed like a message. A new kind of replicated state takes a new sectionKind.
type sectionKind uint8

const (
	// sectionRows is bindings, code rows, revocation rows and slot records.
	sectionRows sectionKind = iota + 1
	// sectionInboxChanges is a sequence of inbox.LoggedChange.
	sectionInboxChanges
	// sectionInboxSweep is an inbox.Sweep.
	sectionInboxSweep
	// sectionInboxImport is the inboxes of a chunk of a move.
	sectionInboxImport
	// sectionTombstones is the tombstones of a chunk of a move. Members keep them only in memory, and at the spines.
	sectionTombstones
)

// appendSection appends a section to the data of an entry, unless body is empty.
func appendSection(data []byte, kind sectionKind, body []byte) []byte {
	if len(body) == 0 {
		return data
	}
	return appendMessage(data, messageKind(kind), func(buffer []byte) []byte { return append(buffer, body...) })
}

// isEntryValid reports whether data is a sequence of valid sections.
func isEntryValid(data []byte) bool {
	for previous := sectionKind(0); len(data) > 0; {
		kind, body, rest, err := splitMessage(data)
		if err != nil || sectionKind(kind) <= previous || !isSectionValid(sectionKind(kind), body) {
			return false
		}
		previous, data = sectionKind(kind), rest
	}
	return true
}

func isSectionValid(kind sectionKind, body []byte) bool {
	switch kind {
	case sectionRows:
		return areRowsValid(body)
	case sectionInboxChanges:
		return inbox.AreChangesValid(body)
	case sectionInboxSweep:
		_, err := parseExact[inbox.Sweep](body)
		return err == nil
	case sectionInboxImport:
		return inbox.AreInboxesValid(body, func(inbox.Key) bool { return true })
	case sectionTombstones:
		return tombstone.IsChunkValid(body)
	default:
		return false
	}
}

// iterateSections yields the sections of a valid entry.
func iterateSections(entry *raftpb.Entry) iter.Seq2[sectionKind, []byte] {
	return func(yield func(sectionKind, []byte) bool) {
		for data := entry.GetData(); len(data) > 0; {
			kind, body, rest, _ := splitMessage(data)
			if !yield(sectionKind(kind), body) {
				return
			}
			data = rest
		}
	}
}

// getEntryRows returns the sectionRows of a valid entry, or nil.
func getEntryRows(entry *raftpb.Entry) []byte { return getEntrySection(entry, sectionRows) }

// getEntrySection returns the body of a section of a valid entry, or nil.
func getEntrySection(entry *raftpb.Entry, expected sectionKind) []byte {
	for kind, body := range iterateSections(entry) {
		if kind == expected {
			return body
		}
	}
	return nil
}

// applyToInboxes applies the next committed entry to the inboxes. Its effect depends on nothing in the table, whose rows may be
// ahead of the log.
func (s *store) applyToInboxes(entry *raftpb.Entry) {
	position := inbox.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	for kind, body := range iterateSections(entry) {
		switch kind {
		case sectionRows:
			s.eraseMovedInboxes(position, body)
		case sectionInboxChanges:
			s.inboxes.ApplyChanges(position, body)
		case sectionInboxSweep:
			sweep, _ := parseExact[inbox.Sweep](body)
			s.inboxes.ApplySweep(position, &sweep)
			s.state.SweepCursor = sweepCursor{IsKnown: true, NextStep: (sweep.Step + 1) % inbox.SweepStepCount}
		case sectionInboxImport:
			s.inboxes.ApplyImport(position, body)
		case sectionTombstones:
		}
	}
	s.inboxes.MarkApplied(position)
}

func (s *store) eraseMovedInboxes(position inbox.Position, rows []byte) {
	for row := range iterateRows(rows) {
		if row.isSlotRow() && row.getSlotRecord().getState() == slotErased {
			s.inboxes.EraseSlot(position, row.getRecordedSlot())
		}
	}
}
