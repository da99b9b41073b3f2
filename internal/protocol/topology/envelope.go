package topology

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

const (
	// MaxDocumentSize bounds a signed view, directory or bootstrap file.
	MaxDocumentSize = 4 << 20

	// maxSuccessions bounds the signatures that one document can make its reader verify.
	maxSuccessions  = 256
	envelopeVersion = 1
	successionLabel = "mist/1 authority succession"
)

// ErrUntrusted reports a document that no trusted authority, and no successor of one, signed.
var ErrUntrusted = errors.New("not signed by a trusted authority")

// AuthorityKeyRecord is one authority key in the history of a network.
type AuthorityKeyRecord struct {
	PublicKey ed25519.PublicKey `cbor:"1,keyasint"`
	// Endorsement is the preceding key's signature of PublicKey. The first key has none.
	Endorsement []byte `cbor:"2,keyasint,omitempty"`
}

// IsEndorsedBy reports whether predecessor has signed the key.
func (s *AuthorityKeyRecord) IsEndorsedBy(predecessor ed25519.PublicKey) bool {
	return crypt.VerifyAuthoritySignature(predecessor, addLabel(successionLabel, s.PublicKey), s.Endorsement)
}

// Signer signs documents with the newest authority key. Every document carries the whole history,
// so a phone that was offline during any number of rotations can still verify it, and a retired
// private key can be destroyed.
type Signer struct {
	PrivateKey ed25519.PrivateKey
	// History lists the network's keys from the first to that of PrivateKey.
	History []AuthorityKeyRecord
}

// NewSigner returns the signer of a network's first authority key.
func NewSigner(privateKey ed25519.PrivateKey) Signer {
	return Signer{privateKey, []AuthorityKeyRecord{{PublicKey: getPublicKey(privateKey)}}}
}

// Endorse returns the signer of the key that succeeds s.
func (s Signer) Endorse(successor ed25519.PrivateKey) Signer {
	publicKey := getPublicKey(successor)
	endorsement := ed25519.Sign(s.PrivateKey, addLabel(successionLabel, publicKey))
	return Signer{successor, append(slices.Clone(s.History), AuthorityKeyRecord{publicKey, endorsement})}
}

// GetPublicKey returns the key that verifies the signer's documents.
func (s Signer) GetPublicKey() ed25519.PublicKey { return getPublicKey(s.PrivateKey) }

func getPublicKey(privateKey ed25519.PrivateKey) ed25519.PublicKey {
	return slices.Clone(ed25519.PublicKey(privateKey[ed25519.SeedSize:]))
}

func addLabel(label string, message []byte) []byte { return append([]byte(label+"\x00"), message...) }

// envelope is the encoding of every signed document.
type envelope struct {
	Version   uint8                `cbor:"1,keyasint"`
	History   []AuthorityKeyRecord `cbor:"2,keyasint"`
	Payload   []byte               `cbor:"3,keyasint"`
	Signature []byte               `cbor:"4,keyasint"`
}

func (s Signer) signDocument(label string, document any) ([]byte, error) {
	payload, err := cbor.Marshal(document)
	if err != nil {
		return nil, fmt.Errorf("encode document: %w", err)
	}
	signed, err := cbor.Marshal(envelope{envelopeVersion, s.History, payload, ed25519.Sign(s.PrivateKey, addLabel(label, payload))})
	if err != nil {
		return nil, fmt.Errorf("encode document: %w", err)
	}
	if len(signed) > MaxDocumentSize {
		return nil, fmt.Errorf("document has %d bytes, the limit is %d", len(signed), MaxDocumentSize)
	}
	return signed, nil
}

func decodeEnvelope(signed []byte) (*envelope, error) {
	if len(signed) > MaxDocumentSize {
		return nil, fmt.Errorf("document has %d bytes, the limit is %d", len(signed), MaxDocumentSize)
	}
	var decoded envelope
	if err := cbor.Unmarshal(signed, &decoded); err != nil {
		return nil, fmt.Errorf("document is malformed: %w", err)
	}
	if decoded.Version != envelopeVersion {
		return nil, fmt.Errorf("document has format version %d, expected %d", decoded.Version, envelopeVersion)
	}
	if count := len(decoded.History); count == 0 || count > maxSuccessions {
		return nil, fmt.Errorf("document has %d authority keys, expected 1 to %d", count, maxSuccessions)
	}
	for _, succession := range decoded.History {
		if len(succession.PublicKey) != ed25519.PublicKeySize {
			return nil, errMalformedAuthority
		}
	}
	return &decoded, nil
}

var errMalformedAuthority = errors.New("document has an authority key of the wrong length")

func (e *envelope) verify(label string, trusted []ed25519.PublicKey) error {
	return VerifyThroughHistory(e.History, addLabel(label, e.Payload), e.Signature, trusted)
}

// VerifyThroughHistory verifies a signature of the last key of history, and follows the endorsements back
// from it until it reaches a trusted key.
func VerifyThroughHistory(history []AuthorityKeyRecord, message, signature []byte, trusted []ed25519.PublicKey) error {
	for _, succession := range slices.Backward(history) {
		if !crypt.VerifyAuthoritySignature(succession.PublicKey, message, signature) {
			break
		}
		if slices.ContainsFunc(trusted, func(key ed25519.PublicKey) bool { return key.Equal(succession.PublicKey) }) {
			return nil
		}
		message, signature = addLabel(successionLabel, succession.PublicKey), succession.Endorsement
	}
	return ErrUntrusted
}

// FormatAuthorities returns the keys in a form that people can compare over another channel.
func FormatAuthorities(authorities []ed25519.PublicKey) string {
	var texts []string
	for _, authority := range authorities {
		texts = append(texts, base64.RawStdEncoding.EncodeToString(authority))
	}
	return strings.Join(texts, ", ")
}
