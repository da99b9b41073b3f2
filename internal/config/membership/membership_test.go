package membership

import (
	"crypto/ed25519"
	"encoding/pem"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
)

func TestRequestProvesItsKey(t *testing.T) {
	key := identity.NewPrivateKey([32]byte{1})
	encoded, err := EncodeRequest(&key, "Зоя", "ke")
	require.NoError(t, err)
	request, err := ParseRequest(encoded)
	require.NoError(t, err)
	require.Equal(t, Request{key.GetID(), "Зоя", "ke"}, request)

	block, _ := pem.Decode(encoded)
	block.Bytes = append(block.Bytes, '!')
	_, err = ParseRequest(pem.EncodeToMemory(block))
	require.ErrorContains(t, err, "signature does not match")
	_, err = ParseCertificate(encoded)
	require.ErrorContains(t, err, "MIST MEMBERSHIP CERTIFICATE")
	_, err = EncodeRequest(&key, strings.Repeat("a", identity.MaxDisplayNameSize+1), "")
	require.ErrorContains(t, err, "at most 96 bytes")
	_, err = EncodeRequest(&key, "Зоя", "Кения")
	require.ErrorContains(t, err, "home: ")
}

func FuzzFiles(f *testing.F) {
	key := identity.NewPrivateKey([32]byte{1})
	request, err := EncodeRequest(&key, "name", "ke")
	require.NoError(f, err)
	certificate, err := identity.IssueCertificate(ed25519.PrivateKey(key[:]), key.GetID(), "name", time.Unix(1, 0))
	require.NoError(f, err)
	f.Add(request)
	f.Add(EncodeCertificate(&certificate))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if request, err := ParseRequest(contents); err == nil && request.ID == key.GetID() {
			require.Equal(t, "name", request.DisplayName)
		}
		if certificate, err := ParseCertificate(contents); err == nil {
			again, err := ParseCertificate(EncodeCertificate(&certificate))
			require.NoError(t, err)
			require.Equal(t, certificate, again)
		}
	})
}

func TestRequestSkipsSignedOptionalFields(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	body := slices.Concat(key[ed25519.SeedSize:], []byte("Alice\xff\x09\x02ab"))
	signature := ed25519.Sign(key, slices.Concat([]byte(requestLabel), body))
	request, err := ParseRequest(pem.EncodeToMemory(&pem.Block{Type: requestBlockType, Bytes: slices.Concat(signature, body)}))
	require.NoError(t, err)
	require.Equal(t, "Alice", request.DisplayName)
	_, err = ParseRequest(pem.EncodeToMemory(&pem.Block{Type: requestBlockType, Bytes: slices.Concat(signature, body[:len(body)-1])}))
	require.ErrorContains(t, err, "signature does not match")
}
