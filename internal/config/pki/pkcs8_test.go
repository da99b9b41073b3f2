package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzPKCS8AgreesWithX509(f *testing.F) {
	encoded := encodePKCS8(ed25519.NewKeyFromSeed([]byte("a seed that has thirty-two bytes")))
	withAttributes := append([]byte{0x30, encoded[1] + 2}, append(encoded[2:], 0xa0, 0)...)
	x25519 := append([]byte(nil), encoded...)
	x25519[11]--
	for _, seed := range [][]byte{encoded, withAttributes, x25519, encoded[:len(encoded)-1]} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		key, isValid := parsePKCS8(input)
		parsed, _ := x509.ParsePKCS8PrivateKey(input)
		expectedKey, isEd25519 := parsed.(ed25519.PrivateKey)
		if !isEd25519 {
			require.False(t, isValid && input[4] == 0 && input[3] == 1, "only an invalid version may differ")
			return
		}
		require.True(t, isValid || len(input) > len(encoded), "only excess bytes in the algorithm may differ")
		if isValid {
			require.Equal(t, expectedKey, key)
			expectedEncoding, err := x509.MarshalPKCS8PrivateKey(key)
			require.NoError(t, err)
			require.Equal(t, expectedEncoding, encodePKCS8(key))
		}
	})
}
