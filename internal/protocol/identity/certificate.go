package identity

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// MaxDisplayNameSize bounds a display name, in bytes of UTF-8.
	MaxDisplayNameSize = 96

	// A certificate with a regional home has its own version, because a reader of the first takes the home for a part of the expiry.
	globalCertificateVersion, regionalCertificateVersion = 1, 2

	certificateLabel = "mist/1 membership certificate"

	// The home and the expiry share 8 bytes, so that no encoding of a certificate is longer with a regional home.
	expiryBits, maxExpiry = 48, 1<<48 - 1

	idOffset        = 1
	homeOffset      = idOffset + len(ID{})
	expiryOffset    = homeOffset + 2
	nameOffset      = expiryOffset + expiryBits/8
	signatureOffset = nameOffset + 1 + MaxDisplayNameSize

	// CertificateSize is the length of every certificate, so that no message reveals a name's length.
	CertificateSize = signatureOffset + ed25519.SignatureSize
)

// Certificate is an authority's statement that an identity is a member, in its wire encoding. The
// bytes between the name and the signature are for optional fields: they are signed, and readers skip them.
type Certificate [CertificateSize]byte

// IssueCertificate signs a membership certificate with the global home.
func IssueCertificate(authority ed25519.PrivateKey, id ID, displayName string, expiry time.Time) (Certificate, error) {
	return IssueCertificateForAddress(authority, Address{ID: id}, displayName, expiry)
}

// IssueCertificateForAddress signs a membership certificate with the home of address.
func IssueCertificateForAddress(authority ed25519.PrivateKey, address Address, displayName string, expiry time.Time) (Certificate, error) {
	if len(displayName) > MaxDisplayNameSize {
		return Certificate{}, fmt.Errorf("display name has %d bytes, the limit is %d", len(displayName), MaxDisplayNameSize)
	}
	if !utf8.ValidString(displayName) {
		return Certificate{}, errors.New("display name is not valid UTF-8")
	}
	certificate := Certificate{getCertificateVersion(address.Home)}
	copy(certificate[idOffset:], address.ID[:])
	binary.BigEndian.PutUint64(certificate[homeOffset:], uint64(address.Home)<<expiryBits|uint64(min(max(expiry.Unix(), 0), maxExpiry)))
	certificate[nameOffset] = byte(len(displayName))
	copy(certificate[nameOffset+1:], displayName)
	copy(certificate[signatureOffset:], ed25519.Sign(authority, certificate.getSignedBytes()))
	return certificate, nil
}

func getCertificateVersion(home topology.Home) byte {
	if home == topology.GlobalHome {
		return globalCertificateVersion
	}
	return regionalCertificateVersion
}

// GetHome returns the home whose lighthouses serve the member.
func (c *Certificate) GetHome() topology.Home {
	return topology.Home(binary.BigEndian.Uint16(c[homeOffset:]))
}

// GetAddress returns the member's address.
func (c *Certificate) GetAddress() Address { return Address{ID: c.GetID(), Home: c.GetHome()} }

// GetID returns the member's identity.
func (c *Certificate) GetID() ID { return ID(c[idOffset:]) }

// GetExpiry returns the end of the membership. Lighthouses enforce it; phones do not, because their
// wall clocks may be wrong.
func (c *Certificate) GetExpiry() time.Time {
	return time.Unix(int64(binary.BigEndian.Uint64(c[homeOffset:])&maxExpiry), 0)
}

// GetDisplayName returns the member's name. It may hold control characters.
func (c *Certificate) GetDisplayName() string {
	return string(c[nameOffset+1:][:min(c[nameOffset], MaxDisplayNameSize)])
}

// Verify reports whether one of authorities signed the certificate.
func (c *Certificate) Verify(authorities []ed25519.PublicKey) bool {
	signed := c.getSignedBytes()
	return c[0] == getCertificateVersion(c.GetHome()) && slices.ContainsFunc(authorities, func(authority ed25519.PublicKey) bool {
		return crypt.VerifyAuthoritySignature(authority, signed, c[signatureOffset:])
	})
}

func (c *Certificate) getSignedBytes() []byte {
	return append([]byte(certificateLabel), c[:signatureOffset]...)
}
