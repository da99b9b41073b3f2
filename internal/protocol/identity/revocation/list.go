// Package revocation defines the list of revoked members, which the authority signs and only lighthouses
// can read.
package revocation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// HashSize makes a collision with any of 2^24 members take 2^88 key generations.
	HashSize  = 14
	entrySize = HashSize + 2

	// MaxEntryCount keeps a list within half of topology.MaxContentSize.
	MaxEntryCount = 4_000_000
)

// Day counts days since the Unix epoch.
type Day uint16

const (
	// Unsigned is the expiry of an entry that the authority has not published yet.
	Unsigned Day = 0
	// Never is the expiry of a permanent entry.
	Never Day = math.MaxUint16
)

// GetDay returns the day of instant, limited to the range from 1 to Never.
func GetDay(instant time.Time) Day { return Day(min(max(instant.Unix()/(24*60*60), 1), int64(Never))) }

// Entry is the start of an identity's hash, and the last Day on which a list must hold it.
type Entry [entrySize]byte

// NewEntry returns the entry for the result of identity.ID.Hash.
func NewEntry(hash [32]byte, expiry Day) Entry { return Entry(hash[:]).ReplaceExpiry(expiry) }

// GetExpiry returns the entry's last day.
func (e Entry) GetExpiry() Day { return Day(binary.BigEndian.Uint16(e[HashSize:])) }

// ReplaceExpiry returns a copy of e with expiry.
func (e Entry) ReplaceExpiry(expiry Day) Entry {
	binary.BigEndian.PutUint16(e[HashSize:], uint16(expiry))
	return e
}

// List is the concatenation of entries with distinct hashes, in ascending order. It is searched in its
// encoded form, and never modified.
type List []byte

// NewList sorts entries in place, and keeps the latest expiry of each hash.
func NewList(entries []Entry) List {
	slices.SortFunc(entries, func(a, b Entry) int { return bytes.Compare(a[:], b[:]) })
	list := make(List, 0, len(entries)*entrySize)
	for index, entry := range entries {
		if index+1 == len(entries) || !bytes.Equal(entry[:HashSize], entries[index+1][:HashSize]) {
			list = append(list, entry[:]...)
		}
	}
	return list
}

// Validate checks a list that was read from a file.
func (l List) Validate() error {
	if len(l)%entrySize != 0 {
		return errors.New("revocation list ends within an entry")
	}
	for index := 1; index < l.Len(); index++ {
		if bytes.Compare(l.getHash(index-1), l.getHash(index)) >= 0 {
			return errors.New("revocation list is not sorted")
		}
	}
	return nil
}

// Len returns the number of entries.
func (l List) Len() int { return len(l) / entrySize }

func (l List) getHash(index int) []byte { return l[index*entrySize:][:HashSize] }

// GetEntry returns the entry at index.
func (l List) GetEntry(index int) Entry { return Entry(l[index*entrySize:]) }

// All yields the entries in order.
func (l List) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for index := range l.Len() {
			if !yield(l.GetEntry(index)) {
				return
			}
		}
	}
}

// Contains reports whether the list has an entry for the result of identity.ID.Hash.
func (l List) Contains(hash [32]byte) bool {
	_, found := sort.Find(l.Len(), func(index int) int { return bytes.Compare(hash[:HashSize], l.getHash(index)) })
	return found
}

// CountMissing returns the number of entries of previous that expire after day, and that l lacks.
func (l List) CountMissing(previous List, day Day) (missingCount int) {
	index := 0
	for entry := range previous.All() {
		for index < l.Len() && bytes.Compare(l.getHash(index), entry[:HashSize]) < 0 {
			index++
		}
		if entry.GetExpiry() > day && (index == l.Len() || !bytes.Equal(l.getHash(index), entry[:HashSize])) {
			missingCount++
		}
	}
	return missingCount
}
