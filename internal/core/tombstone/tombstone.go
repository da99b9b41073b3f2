// Package tombstone keeps opaque records of displaced devices in the memory of a lighthouse group and on the disks of the spines, so that
// they outlast a loss of the group's disks. See journal/bugs/displaced-device-restores-itself.md.
package tombstone

import (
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
	// maxRecordCount bounds the records that one lighthouse group has built, and maxImportedCount those that moves have brought it.
	maxRecordCount   = 1 << 14
	maxImportedCount = 3 * maxRecordCount
	// importedFlag marks the latter in the field of the week.
	importedFlag   = 1 << 15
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
	return record(binary.BigEndian.AppendUint16(append(sealed, tag[:]...), uint16(wallTime.Unix()/secondsPerWeek)&^importedFlag))
}

// recordIndex is the part that all records of a device share.
type recordIndex [indexSize]byte

func (r *record) getIndex() recordIndex { return recordIndex(r[:]) }

func (r *record) getWeek() uint16 { return binary.BigEndian.Uint16(r[weekOffset:]) &^ importedFlag }

func (r *record) isImported() bool { return binary.BigEndian.Uint16(r[weekOffset:])&importedFlag != 0 }

func (r *record) withWeekField(field uint16) record {
	changed := *r
	binary.BigEndian.PutUint16(changed[weekOffset:], field)
	return changed
}

// openEvent returns the zero event unless r is an authentic record of secret.
func (r *record) openEvent(secret deviceSecret) (opened event) {
	key := crypt.NewSIVKey(new(crypt.Key(secret)))
	plaintext, isAuthentic := key.Open(make([]byte, 0, eventSize), 0, r[indexSize:tagOffset])
	if !isAuthentic || !codec.Parse(plaintext, opened.transcode) {
		return event{}
	}
	return opened
}

func encodeRecords(records []record) []byte {
	encoded := make([]byte, 0, len(records)*recordSize)
	for index := range records {
		encoded = append(encoded, records[index][:]...)
	}
	return encoded
}

// decodeRecords ignores a partial record at the end of encoded.
func decodeRecords(encoded []byte) (records []record) {
	for ; len(encoded) >= recordSize; encoded = encoded[recordSize:] {
		records = append(records, record(encoded))
	}
	return records
}

// isFromFutureWeek reports whether r states a week after the one that follows wallTime's.
func (r *record) isFromFutureWeek(wallTime time.Time) bool {
	return int64(r.getWeek()) > wallTime.Unix()/secondsPerWeek+1
}
