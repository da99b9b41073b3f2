package enrollment

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// CodeRowSize is the length of an encoded CodeRow.
	CodeRowSize = 16 + 16 + 8 + 4
	// MaxCodeRowCount is the number of rows that fit in a RowMessage.
	MaxCodeRowCount = 25
	// CodeRowSuffix ends the result of RowKey.GetRowID. Nobody has a private key for such an identity.
	CodeRowSuffix = "mist/4 code row."

	// The first byte of a datagram with a RowMessage.
	rowsMarker, pollMarker = 0x10, 0x11

	secondsPerDay = 24 * 60 * 60
)

// RowKey names the row of one code. Only the issuer can derive it from the code's ID.
type RowKey [16]byte

// GetRowID returns the name of the row in a group's table, which also selects its slot. It starts with a hash, so that no
// key gives it the prefix of a member's identity.
func (k RowKey) GetRowID() (id identity.ID) {
	digest := sha256.Sum256(append([]byte(CodeRowSuffix), k[:]...))
	copy(id[copy(id[:], digest[:16]):], CodeRowSuffix)
	return id
}

// GetSlot returns the slot whose group commits the row.
func (k RowKey) GetSlot() int {
	id := k.GetRowID()
	return id.GetSlot()
}

// CodeRow states that a code is spent or canceled. A group commits only the first row for each Key. Without the issuer's
// keys it shows neither the code, nor the identity, nor which of the two has happened.
type CodeRow struct {
	Key RowKey
	// Holder is a keyed hash of the identity that has redeemed the code, or of the zero identity for a cancellation.
	Holder [16]byte
	// Tag keeps a lighthouse from inventing a row that refuses a code.
	Tag [8]byte
	// ExpiryDay is the number of the day after the code's expiry, from the Unix epoch.
	ExpiryDay uint32
}

// NewCodeRow returns the row that gives the code with codeID to holder.
func (k *Keys) NewCodeRow(codeID [16]byte, holder identity.ID, expiry time.Time) CodeRow {
	key, hash := k.rowKey.Derive("code row key", codeID[:]), k.rowKey.Derive("code row holder", slices.Concat(codeID[:], holder[:]))
	row := CodeRow{Key: RowKey(key[:]), Holder: [16]byte(hash[:]), ExpiryDay: uint32(expiry.Unix()/secondsPerDay + 1)}
	row.Tag = k.computeRowTag(&row)
	return row
}

func (k *Keys) computeRowTag(row *CodeRow) [8]byte {
	tag := k.rowKey.Derive("code row tag", slices.Concat(row.Key[:], row.Holder[:]))
	return [8]byte(tag[:])
}

// VerifyCodeRow reports whether the Key and Holder of row are a result of NewCodeRow.
func (k *Keys) VerifyCodeRow(row *CodeRow) bool {
	expected := k.computeRowTag(row)
	return hmac.Equal(expected[:], row.Tag[:])
}

// GetExpiry returns the start of ExpiryDay.
func (r *CodeRow) GetExpiry() time.Time { return time.Unix(int64(r.ExpiryDay)*secondsPerDay, 0) }

func (r *CodeRow) transcode(c *codec.Codec) {
	c.Array(r.Key[:])
	c.Array(r.Holder[:])
	c.Array(r.Tag[:])
	codec.Uint32(c, &r.ExpiryDay)
}

// Append appends the encoding to destination.
func (r *CodeRow) Append(destination []byte) []byte { return codec.Append(destination, r.transcode) }

// ParseCodeRow is the inverse of [CodeRow.Append].
func ParseCodeRow(encoded [CodeRowSize]byte) (row CodeRow) {
	codec.Parse(encoded[:], row.transcode) // Every value of this size is valid.
	return row
}

// SlotSet has one bit for each slot.
type SlotSet [topology.SlotCount / 8]byte

// Add sets the bit of slot.
func (s *SlotSet) Add(slot int) { s[slot/8] |= 1 << (slot % 8) }

// Contains reports whether the bit of slot is set.
func (s *SlotSet) Contains(slot int) bool { return s[slot/8]&(1<<(slot%8)) != 0 }

// RowMessage is a datagram between the issuer and the leader of a lighthouse group. A replay of one is harmless, because a
// committed row never changes.
type RowMessage struct {
	// Slots is nil unless the message is a leader's poll. It holds the slots that the group serves.
	Slots *SlotSet
	// Rows has at most MaxCodeRowCount elements: proposals from the issuer (crypt.Downlink), or committed rows from a leader.
	Rows []CodeRow
}

func deriveRowMessageKey(channelKey crypt.LayerKey, marker byte) crypt.LayerKey {
	return channelKey.Derive("code row message", []byte{marker})
}

// Seal returns the datagram.
func (m *RowMessage) Seal(channelKey crypt.LayerKey, direction crypt.Direction) []byte {
	marker, plaintext := byte(rowsMarker), []byte(nil)
	if m.Slots != nil {
		marker, plaintext = pollMarker, m.Slots[:]
	} else {
		for index := range m.Rows {
			plaintext = m.Rows[index].Append(plaintext)
		}
	}
	key := deriveRowMessageKey(channelKey, marker)
	return key.Seal([]byte{marker}, direction, plaintext)
}

// Open overwrites m and reports whether sealed is authentic and well formed. It does not retain sealed.
func (m *RowMessage) Open(sealed []byte, channelKey crypt.LayerKey, direction crypt.Direction) bool {
	*m = RowMessage{}
	if len(sealed) == 0 || sealed[0] != rowsMarker && sealed[0] != pollMarker {
		return false
	}
	key := deriveRowMessageKey(channelKey, sealed[0])
	plaintext, isAuthentic := key.Open(nil, direction, sealed[1:])
	if sealed[0] == pollMarker {
		if isAuthentic && len(plaintext) == len(SlotSet{}) {
			m.Slots = (*SlotSet)(plaintext)
		}
		return m.Slots != nil
	}
	if !isAuthentic || len(plaintext)%CodeRowSize != 0 || len(plaintext) > MaxCodeRowCount*CodeRowSize {
		return false
	}
	for encoded := range slices.Chunk(plaintext, CodeRowSize) {
		m.Rows = append(m.Rows, ParseCodeRow([CodeRowSize]byte(encoded)))
	}
	return true
}
