package crypt

import (
	"crypto/ecdh"
	"crypto/hpke"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/codec/codectest"
)

func TestLayerVectors(t *testing.T) {
	key := Key(codectest.Repeat(0x11, KeySize))
	derived := key.Derive("resumed key", codectest.Repeat(0x22, 16))
	codectest.RequireVector(t, "Derivation", derived[:])
	codectest.RequireVector(t, "Layer", key.Seal(nil, Uplink, []byte("mist"), NewSeededRandom([32]byte{})))
}

func TestLayerRejectsReflectionAndTruncation(t *testing.T) {
	key := Key{1}
	sealed := key.Seal(nil, Uplink, []byte("mist"), NewRandom())
	plaintext, opened := key.Open(nil, Uplink, sealed)
	require.True(t, opened)
	require.Equal(t, "mist", string(plaintext))

	_, opened = key.Open(nil, Downlink, sealed)
	require.False(t, opened)
	for size := range sealed {
		_, opened = key.Open(nil, Uplink, sealed[:size])
		require.False(t, opened, "size %d", size)
	}
}

func TestEncapsulationInteroperatesWithTheStandardLibrary(t *testing.T) {
	seed := Key{7}
	privateKey := NewPrivateKey(seed)
	encapsulation, key, err := Encapsulate(privateKey.Public, "test", NewRandom())
	require.NoError(t, err)
	decapsulated, opened := privateKey.Decapsulate(encapsulation, "test")
	require.True(t, opened)
	require.Equal(t, key, decapsulated)

	referenceKey, err := hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(seed[:])
	require.NoError(t, err)
	recipient, err := hpke.NewRecipient(encapsulation[:], referenceKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte("mist/1 test"))
	require.NoError(t, err)
	exported, err := recipient.Export("", KeySize)
	require.NoError(t, err)
	require.Equal(t, exported, key[:])
}

func TestLowOrderKeysAreRejected(t *testing.T) {
	_, opened := NewPrivateKey(Key{7}).Decapsulate(Encapsulation{}, "test")
	require.False(t, opened)
	_, err := NoiseSuite.DH(NewNoiseKey(Key{7}).Private, make([]byte, 32))
	require.Error(t, err)
}
