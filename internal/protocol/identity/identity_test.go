package identity

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

var (
	memberKey    = NewPrivateKey([32]byte(codectest.Repeat(0x01, 32)))
	authorityKey = ed25519.NewKeyFromSeed(codectest.Repeat(0x02, 32))
	authorities  = []ed25519.PublicKey{authorityKey.Public().(ed25519.PublicKey)}
)

func TestIdentityVectors(t *testing.T) {
	id := memberKey.GetID()
	require.Equal(t, "mist1rkeohxlubhyzl7ks3mwtzos5olfgocn7dwkbeg7toseadnapn5ophsl6", id.String())
	require.Equal(t, 1141, id.GetSlot())
	certificate, err := IssueCertificate(authorityKey, id, "Ada", time.Unix(1_900_000_000, 0))
	require.NoError(t, err)
	codectest.RequireVector(t, "Certificate", certificate[:])
}

func TestNoiseKeyPairMatches(t *testing.T) {
	key := memberKey.GetNoiseKey()
	require.Equal(t, crypt.NewNoiseKey(crypt.Key(key.Private)).Public, key.Public)
}

func TestParseAddressAcceptsPastedForms(t *testing.T) {
	address := memberKey.GetID().String()
	for _, pasted := range []string{
		address, strings.ToUpper(address), " " + address + "\r\n", "\u200e" + address[:20] + "\u00a0\n" + address[20:],
		"https://phone.example.org/#address=" + address + "&name=In%C3%A9s+E",
	} {
		id, err := ParseID(pasted)
		require.NoError(t, err, "%q", pasted)
		require.Equal(t, memberKey.GetID(), id)
	}
}

func TestParseAddressDetectsEverySubstitution(t *testing.T) {
	address := memberKey.GetID().String()
	for index := len(addressPrefix); index < len(address); index++ {
		for _, character := range "abcdefghijklmnopqrstuvwxyz01234567é" {
			if typed := address[:index] + string(character) + address[index+1:]; typed != address {
				_, err := ParseAddress(typed)
				require.ErrorContains(t, err, "typo", typed)
			}
		}
	}
	_, err := ParseAddress(address[:60])
	require.EqualError(t, err, "address has 60 characters, expected 61")
}

func TestCertificateCoversEveryByte(t *testing.T) {
	certificate, err := IssueCertificate(authorityKey, memberKey.GetID(), "أمينة", time.Unix(1_900_000_000, 0))
	require.NoError(t, err)
	require.True(t, certificate.Verify(authorities))
	require.Equal(t, "أمينة", certificate.GetDisplayName())
	require.False(t, certificate.Verify([]ed25519.PublicKey{memberKey[32:]}))
	for index := range certificate {
		modified := certificate
		modified[index] ^= 0x80
		require.False(t, modified.Verify(authorities), "byte %d", index)
		require.LessOrEqual(t, len(modified.GetDisplayName()), MaxDisplayNameSize)
	}
}

func TestIssueCertificateRejectsBadNames(t *testing.T) {
	_, err := IssueCertificate(authorityKey, ID{}, strings.Repeat("x", MaxDisplayNameSize+1), time.Now())
	require.ErrorContains(t, err, "the limit is 96")
	_, err = IssueCertificate(authorityKey, ID{}, "\xff", time.Now())
	require.ErrorContains(t, err, "UTF-8")
}

func FuzzParseAddress(f *testing.F) {
	f.Add(memberKey.GetID().String())
	f.Add(Address{memberKey.GetID(), 12}.String())
	f.Add("https://example.org/#address=" + memberKey.GetID().String() + "&name=A")
	f.Fuzz(func(t *testing.T, address string) {
		if id, err := FindAddress(address); err == nil {
			reparsed, err := ParseAddress(id.String())
			require.NoError(t, err)
			require.Equal(t, id, reparsed)
		}
	})
}
