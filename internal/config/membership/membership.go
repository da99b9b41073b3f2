// Package membership defines the two files that a member and the authority exchange: the request for
// a membership certificate, and the certificate. Both are PEM text, and neither is secret.
package membership

import (
	"cmp"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// CertificateBlockType labels the PEM block of a certificate file.
const CertificateBlockType = "MIST MEMBERSHIP CERTIFICATE"

const (
	requestBlockType = "MIST MEMBERSHIP REQUEST V1"
	requestLabel     = "mist/1 membership request"
	// optionalFieldsSeparator occurs in no UTF-8 text. Optional fields follow it in a request.
	optionalFieldsSeparator = "\xff"
	homeOptionType          = codec.OptionBit | 1
)

// Request asks for a certificate. Its encoding is a signature by the identity, the identity, the
// display name, and optional fields.
type Request struct {
	ID          identity.ID
	DisplayName string
	// HomeName is the region whose home the member has chosen, or empty for the global home.
	HomeName string
}

// EncodeRequest returns the contents of a request file.
func EncodeRequest(key *identity.PrivateKey, displayName, homeName string) ([]byte, error) {
	if err := cmp.Or(validateDisplayName(displayName), validateHomeName(homeName)); err != nil {
		return nil, err
	}
	id := key.GetID()
	body := slices.Concat(id[:], []byte(displayName))
	if homeName != "" {
		body = codec.AppendOption(append(body, optionalFieldsSeparator...), homeOptionType, []byte(homeName))
	}
	signature := ed25519.Sign(key[:], slices.Concat([]byte(requestLabel), body))
	return pem.EncodeToMemory(&pem.Block{Type: requestBlockType, Bytes: slices.Concat(signature, body)}), nil
}

// ParseRequest decodes a request file, and verifies that the holder of its identity made it.
func ParseRequest(contents []byte) (Request, error) {
	encoded, err := textfile.DecodePEM(contents, requestBlockType)
	if err != nil {
		return Request{}, err
	}
	if len(encoded) < ed25519.SignatureSize+len(identity.ID{}) {
		return Request{}, errors.New("membership request is truncated")
	}
	signature, body := encoded[:ed25519.SignatureSize], encoded[ed25519.SignatureSize:]
	displayName, options, _ := strings.Cut(string(body[len(identity.ID{}):]), optionalFieldsSeparator)
	homeName, _ := codec.FindOption([]byte(options), homeOptionType)
	request := Request{identity.ID(body), displayName, string(homeName)}
	if !ed25519.Verify(request.ID[:], slices.Concat([]byte(requestLabel), body), signature) {
		return Request{}, errors.New("membership request is corrupt: its signature does not match")
	}
	return request, cmp.Or(validateDisplayName(request.DisplayName), validateHomeName(request.HomeName))
}

func validateHomeName(name string) error {
	if err := topology.ValidateName(name); name != "" && err != nil {
		return fmt.Errorf("home: %w", err)
	}
	return nil
}

func validateDisplayName(displayName string) error {
	if !utf8.ValidString(displayName) {
		return fmt.Errorf("display name %q is not UTF-8; set the terminal's encoding to UTF-8", displayName)
	}
	if len(displayName) > identity.MaxDisplayNameSize {
		return fmt.Errorf("display name must be UTF-8 of at most %d bytes, and has %d", identity.MaxDisplayNameSize, len(displayName))
	}
	return nil
}

// EncodeCertificate returns the contents of a certificate file.
func EncodeCertificate(certificate *identity.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: CertificateBlockType, Bytes: certificate[:]})
}

// ParseCertificate decodes a certificate file. The caller verifies the certificate.
func ParseCertificate(contents []byte) (identity.Certificate, error) {
	encoded, err := textfile.DecodePEM(contents, CertificateBlockType)
	if err != nil {
		return identity.Certificate{}, err
	}
	if len(encoded) != identity.CertificateSize {
		return identity.Certificate{}, fmt.Errorf("membership certificate has %d bytes, expected %d", len(encoded), identity.CertificateSize)
	}
	return identity.Certificate(encoded), nil
}
