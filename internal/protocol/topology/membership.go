package topology

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"time"
)

// RevocationView is what a lighthouse's view says about the revocation list.
type RevocationView struct {
	// Key decrypts every version of the list.
	Key [16]byte `cbor:"1,keyasint,omitempty"`
	// ListVersion is that of the newest list when the view was signed, or zero.
	ListVersion uint64 `cbor:"2,keyasint,omitempty"`
	// OmittedCount is the number of revocations, expired ones included, that View.RevokedMembers lacks.
	OmittedCount uint64 `cbor:"3,keyasint,omitempty"`
	// OmitsOnlyExpired reports that OmittedCount is not zero, but View.RevokedMembers has every revocation in effect.
	OmitsOnlyExpired bool `cbor:"4,keyasint,omitempty"`
}

// IssuerView is what a lighthouse knows about the online issuer of memberships.
type IssuerView struct {
	// Address is a UDP address. The issuer is not a router.
	Address    netip.AddrPort `cbor:"1,keyasint,omitempty"`
	ChannelKey [16]byte       `cbor:"2,keyasint,omitempty"`
	// SigningKeys holds the trusted generations, oldest first. They sign only membership certificates.
	SigningKeys [][ed25519.PublicKeySize]byte `cbor:"3,keyasint,omitempty"`
}

// IssuerDirectory is what a phone knows about it.
type IssuerDirectory struct {
	// ExchangeKey is the HPKE key for invitation codes.
	ExchangeKey [32]byte `cbor:"1,keyasint,omitempty"`
	// Lifetime is that of new certificates.
	Lifetime    time.Duration                 `cbor:"2,keyasint,omitempty"`
	SigningKeys [][ed25519.PublicKeySize]byte `cbor:"3,keyasint,omitempty"`
}

// ListMemberSigners returns the keys that may sign a membership certificate.
func (v *View) ListMemberSigners() []ed25519.PublicKey {
	if v.Issuer == nil {
		return joinSigners(v.IssuerKeys, v.Authorities)
	}
	return joinSigners(v.Issuer.SigningKeys, v.Authorities)
}

// ListMemberSigners returns the keys that may sign a membership certificate.
func (d *Directory) ListMemberSigners() []ed25519.PublicKey {
	if d.Issuer == nil {
		return d.Authorities
	}
	return joinSigners(d.Issuer.SigningKeys, d.Authorities)
}

// joinSigners starts with the issuer's newest key, which signs most certificates.
func joinSigners(issuerKeys [][ed25519.PublicKeySize]byte, authorities []ed25519.PublicKey) []ed25519.PublicKey {
	signers := make([]ed25519.PublicKey, 0, len(issuerKeys)+len(authorities))
	for index := range slices.Backward(issuerKeys) {
		signers = append(signers, issuerKeys[index][:])
	}
	return append(signers, authorities...)
}
