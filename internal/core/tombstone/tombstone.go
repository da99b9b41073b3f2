// Package tombstone keeps opaque records of displaced devices in the memory of a lighthouse group and of the spines, so that
// they outlast a loss of the group's disks. See journal/bug-displaced-device-restores-itself.md.
package tombstone

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

const (
	indexSize  = 8
	weekOffset = indexSize + crypt.SIVOverhead + 8
	recordSize = weekOffset + 2
	// maxRecordCount bounds the records of one lighthouse group.
	maxRecordCount = 1 << 14
	secondsPerWeek = 7 * 24 * 60 * 60
	// returnFlag marks a sealed version at which the device has replaced another one. Versions stay below it.
	returnFlag = 1 << 63
)

// deviceSecret finds and opens the records of one device. Deriving it needs the device's random ID, which no spine sees.
type deviceSecret crypt.Key

// deriveSecret returns the deviceSecret of the device of the identity id.
func deriveSecret(id *[32]byte, device uint64) deviceSecret {
	input := append(append(make([]byte, 0, 64), "mist/1 device"...), id[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(input, device))
}

// record holds the start of a deviceSecret, the sealed version at which its device was displaced or returned, and the week of
// that. All members of a group build the same record.
type record [recordSize]byte

func buildRecord(secret deviceSecret, version uint64, wallTime time.Time) record {
	key := crypt.NewSIVKey((*crypt.Key)(&secret))
	sealed := key.Seal(slices.Clone(secret[:indexSize]), 0, binary.BigEndian.AppendUint64(nil, version))
	return record(binary.BigEndian.AppendUint16(sealed, uint16(wallTime.Unix()/secondsPerWeek)))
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
		oldest := slices.MinFunc(s, compareAges)
		index, _ = s.findPrefix(oldest[:])
		s = slices.Delete(s, index, index+1)
	}
	return s
}

// findVersion returns the highest version among the authentic records of secret, or zero if that is a return.
func (s recordSet) findVersion(secret deviceSecret) (version uint64) {
	var returnVersion uint64
	for _, candidate := range s.selectPrefix(secret[:indexSize]) {
		key := crypt.NewSIVKey(new(crypt.Key(secret)))
		if plaintext, isAuthentic := key.Open(make([]byte, 0, 8), 0, candidate[indexSize:weekOffset]); isAuthentic {
			if value := binary.BigEndian.Uint64(plaintext); value&returnFlag != 0 {
				returnVersion = max(returnVersion, value&^returnFlag)
			} else {
				version = max(version, value)
			}
		}
	}
	if returnVersion > version {
		return 0
	}
	return version
}
