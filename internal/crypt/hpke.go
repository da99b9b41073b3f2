package crypt

import (
	"fmt"

	"github.com/cloudflare/circl/hpke"
	"github.com/cloudflare/circl/kem"
)

var (
	hpkeSuite = hpke.NewSuite(hpke.KEM_X25519_HKDF_SHA256, hpke.KDF_HKDF_SHA256, hpke.AEAD_ChaCha20Poly1305)
	hpkeKEM   = hpke.KEM_X25519_HKDF_SHA256.Scheme()
)

// Encapsulation is an HPKE (RFC 9180) encapsulated key.
type Encapsulation [32]byte

// PrivateKey is the HPKE private key of a group.
type PrivateKey struct {
	key kem.PrivateKey
	// Public is the matching public key.
	Public [32]byte
}

// NewPrivateKey derives an HPKE key pair from seed.
func NewPrivateKey(seed Key) *PrivateKey {
	public, private := hpkeKEM.DeriveKeyPair(seed[:])
	return &PrivateKey{key: private, Public: [32]byte(must(public.MarshalBinary()))}
}

// Encapsulate sets up a fresh key with the holder of publicKey, as the export of an HPKE base-mode
// context whose info is the label.
func Encapsulate(publicKey [32]byte, label string, random *Random) (Encapsulation, Key, error) {
	recipient := must(hpkeKEM.UnmarshalBinaryPublicKey(publicKey[:]))
	encapsulation, context, err := must(hpkeSuite.NewSender(recipient, []byte(labelPrefix+label))).Setup(random)
	if err != nil {
		return Encapsulation{}, Key{}, fmt.Errorf("encapsulate %s key: %w", label, err)
	}
	return Encapsulation(encapsulation), Key(context.Export(nil, KeySize)), nil
}

// Decapsulate returns the key that Encapsulate set up. It costs one X25519 operation.
func (p *PrivateKey) Decapsulate(encapsulation Encapsulation, label string) (Key, bool) {
	context, err := must(hpkeSuite.NewReceiver(p.key, []byte(labelPrefix+label))).Setup(encapsulation[:])
	if err != nil {
		return Key{}, false
	}
	return Key(context.Export(nil, KeySize)), true
}
