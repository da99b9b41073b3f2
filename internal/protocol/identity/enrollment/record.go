package enrollment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	maxNoteSize = 64
	homeSize    = 2
	rosterLabel = "mist/2 roster entry"
	// recordSize omits the home, as the records of earlier releases do.
	recordSize = len(identity.ID{}) + identity.MaxDisplayNameSize + maxNoteSize
)

// Record is the plaintext of a stored invitation, and of a roster entry.
type Record struct {
	// ID is zero until the invitation is redeemed.
	ID          identity.ID
	DisplayName string
	// Note tells members of one name apart. Only the roster shows it.
	Note string
	// Home is the offered one until the invitation is redeemed, and then the chosen one.
	Home topology.Home
}

// GetAddress returns the address of a member.
func (r *Record) GetAddress() identity.Address { return identity.Address{ID: r.ID, Home: r.Home} }

// Validate checks the text of an invitation.
func (r *Record) Validate() error {
	switch {
	case r.DisplayName == "" || len(r.DisplayName) > identity.MaxDisplayNameSize:
		return fmt.Errorf("display name has %d bytes, expected 1 to %d", len(r.DisplayName), identity.MaxDisplayNameSize)
	case len(r.Note) > maxNoteSize:
		return fmt.Errorf("note has %d bytes, the limit is %d", len(r.Note), maxNoteSize)
	case !utf8.ValidString(r.DisplayName) || !utf8.ValidString(r.Note) || strings.ContainsFunc(r.DisplayName+r.Note, unicode.IsControl):
		return fmt.Errorf("display name %q or note %q has a control character or invalid UTF-8", r.DisplayName, r.Note)
	default:
		return nil
	}
}

// Encode returns the fields, each padded with zeros to its limit.
func (r *Record) Encode() []byte {
	encoded := make([]byte, recordSize)
	copy(encoded, r.ID[:])
	copy(encoded[len(r.ID):recordSize-maxNoteSize], r.DisplayName)
	copy(encoded[recordSize-maxNoteSize:], r.Note)
	return binary.BigEndian.AppendUint16(encoded, uint16(r.Home))
}

// Parse overwrites r and reports whether source has the length of a record.
func (r *Record) Parse(source []byte) bool {
	if len(source) != recordSize && len(source) != recordSize+homeSize {
		return false
	}
	name, note := source[len(r.ID):recordSize-maxNoteSize], source[recordSize-maxNoteSize:recordSize]
	*r = Record{ID: identity.ID(source), DisplayName: string(bytes.TrimRight(name, "\x00")), Note: string(bytes.TrimRight(note, "\x00"))}
	if len(source) > recordSize {
		r.Home = topology.Home(binary.BigEndian.Uint16(source[recordSize:]))
	}
	return true
}

// SealRosterEntry encrypts the record to the authority's roster key.
func (r *Record) SealRosterEntry(publicKey [32]byte, random *crypt.Random) ([]byte, error) {
	return crypt.SealMessage(publicKey, rosterLabel, r.Encode(), random)
}

// OpenRosterEntry is the inverse of SealRosterEntry.
func (r *Record) OpenRosterEntry(privateKey *crypt.PrivateKey, sealed []byte) bool {
	plaintext, isAuthentic := privateKey.OpenMessage(rosterLabel, sealed)
	return isAuthentic && r.Parse(plaintext)
}
