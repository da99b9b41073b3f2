// Package tombstone keeps opaque records of displaced devices in the memory of a lighthouse group and on the disks of the spines, so that
// they outlast a loss of the group's disks. See journal/bugs/displaced-device-restores-itself.md.
package tombstone

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
)

const (
	indexSize  = 8
	tagSize    = 4
	tagOffset  = indexSize + crypt.SIVOverhead + eventSize
	weekOffset = tagOffset + tagSize
	recordSize = weekOffset + 2
	// maxRecordCount bounds the records of one lighthouse group.
	maxRecordCount = 1 << 14
	secondsPerWeek = 7 * 24 * 60 * 60
)

// deviceSecret finds and opens the records of one device. Deriving it needs the device's random ID, which no spine sees.
type deviceSecret crypt.Key

// deriveSecret returns the deviceSecret of the device of the identity id.
func deriveSecret(id *[32]byte, device uint64) deviceSecret {
	input := append(append(make([]byte, 0, 64), "mist/1 device"...), id[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(input, device))
}

// successorTag lets a lighthouse find out whether a device has displaced another. It has no byte of a deviceSecret.
type successorTag [tagSize]byte

func deriveSuccessorTag(id *[32]byte, device uint64) successorTag {
	secret := deriveSecret(id, device)
	return hashToTag(secret[:])
}

func hashToTag(input []byte) successorTag {
	hash := sha256.Sum256(input)
	return successorTag(hash[:])
}

// record holds the start of a deviceSecret, a sealed event of its device, a successorTag, and the week of the event. All
// members of a group build the same record.
type record [recordSize]byte

func buildRecord(id *[32]byte, device uint64, content event, wallTime time.Time) record {
	secret := deriveSecret(id, device)
	key := crypt.NewSIVKey((*crypt.Key)(&secret))
	sealed := key.Seal(slices.Clone(secret[:indexSize]), 0, codec.Append(nil, content.transcode))
	tag := hashToTag(slices.Concat(secret[:], sealed)) // Padding, so that a spine cannot tell the kinds apart.
	if content.kind == kindDisplacement {
		tag = deriveSuccessorTag(id, content.Successor)
	}
	return record(binary.BigEndian.AppendUint16(append(sealed, tag[:]...), uint16(wallTime.Unix()/secondsPerWeek)))
}

// isFromFutureWeek reports whether r states a week after the one that follows wallTime's.
func (r *record) isFromFutureWeek(wallTime time.Time) bool {
	return int64(binary.BigEndian.Uint16(r[weekOffset:])) > wallTime.Unix()/secondsPerWeek+1
}

// compareAges orders records by week. It is a total order, so all routers evict the same record.
func compareAges(a, b record) int {
	if order := bytes.Compare(a[weekOffset:], b[weekOffset:]); order != 0 {
		return order
	}
	return bytes.Compare(a[indexSize:], b[indexSize:])
}

// recordSet is sorted by bytes, so it keeps no order of arrival.
type recordSet []record

// findPrefix returns the index of the first record that is not below prefix.
func (s recordSet) findPrefix(prefix []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(s, prefix, func(r record, prefix []byte) int { return bytes.Compare(r[:len(prefix)], prefix) })
}

// selectPrefix returns the records that start with prefix.
func (s recordSet) selectPrefix(prefix []byte) []record {
	start, _ := s.findPrefix(prefix)
	end := start
	for end < len(s) && bytes.HasPrefix(s[end][:], prefix) {
		end++
	}
	return s[start:end]
}

// insertRecord returns s with added, and without its oldest record if it would exceed maxRecordCount.
func (s recordSet) insertRecord(added record) recordSet {
	index, isFound := s.findPrefix(added[:])
	if isFound {
		return s
	}
	if s = slices.Insert(s, index, added); len(s) > maxRecordCount {
		s, _ = s.removeRecord(slices.MinFunc(s, compareAges))
	}
	return s
}

// removeRecord returns s without removed.
func (s recordSet) removeRecord(removed record) (remaining recordSet, isFound bool) {
	index, isFound := s.findPrefix(removed[:])
	if isFound {
		s = slices.Delete(s, index, index+1)
	}
	return s, isFound
}

func (s recordSet) hasSuccessor(tag successorTag) bool {
	for index := range s {
		if successorTag(s[index][tagOffset:]) == tag {
			return true
		}
	}
	return false
}

// findLatestEvent returns the latest event among the authentic records of secret, or the zero event.
func (s recordSet) findLatestEvent(secret deviceSecret) (latest event) {
	for _, candidate := range s.selectPrefix(secret[:indexSize]) {
		var found event
		key := crypt.NewSIVKey(new(crypt.Key(secret)))
		plaintext, isAuthentic := key.Open(make([]byte, 0, eventSize), 0, candidate[indexSize:tagOffset])
		if isAuthentic && codec.Parse(plaintext, found.transcode) && found.isAfter(&latest) {
			latest = found
		}
	}
	return latest
}
