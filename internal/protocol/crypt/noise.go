package crypt

import (
	"io"
	"slices"

	"github.com/flynn/noise"
)

// NoiseSuite is 25519_ChaChaPoly_SHA256, with circl's X25519 in place of the slower default.
var NoiseSuite = noise.NewCipherSuite(curve{}, noise.CipherChaChaPoly, noise.HashSHA256)

// NewNoiseKey returns the X25519 key pair of a private key.
func NewNoiseKey(private Key) noise.DHKey {
	public := private.derivePublicKey()
	return noise.DHKey{Private: private[:], Public: public[:]}
}

// BlindPublicKey returns the product of an X25519 public key and factor. Without factor, nobody can link it to public.
// The result for a key of low order is zero, which every handshake refuses.
func BlindPublicKey(public []byte, factor Key) [PublicKeySize]byte {
	blinded, _ := factor.exchange([PublicKeySize]byte(public))
	return blinded
}

// BlindNoiseKey returns the key pair of BlindPublicKey, for NoiseSuite. Its private key is the two scalars, because X25519
// would clamp their product.
func BlindNoiseKey(key noise.DHKey, factor Key) noise.DHKey {
	public := BlindPublicKey(key.Public, factor)
	return noise.DHKey{Private: slices.Concat(key.Private, factor[:]), Public: public[:]}
}

type curve struct{}

func (curve) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var private Key
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return noise.DHKey{}, err
	}
	return NewNoiseKey(private), nil
}

func (curve) DH(private, public []byte) ([]byte, error) {
	if len(public) != PublicKeySize {
		return nil, errInvalidPublicKey
	}
	shared, isValid := (*Key)(private).exchange([PublicKeySize]byte(public))
	if factor := private[KeySize:]; isValid && len(factor) > 0 {
		shared, isValid = (*Key)(factor).exchange(shared)
	}
	if !isValid {
		return nil, errInvalidPublicKey
	}
	return shared[:], nil
}

func (curve) DHLen() int     { return PublicKeySize }
func (curve) DHName() string { return "25519" }
