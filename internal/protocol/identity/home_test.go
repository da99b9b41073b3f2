package identity

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
)

func TestRegionalAddressShowsHomeUnderChecksum(t *testing.T) {
	address := Address{ID: memberKey.GetID(), Home: 12}
	text := address.String()
	require.True(t, strings.HasPrefix(text, "mist1r12_rkeohxlubhyzl7ks3mwtzos5olfgocn7dwkbeg7toseadnapn5o"), text)
	parsed, err := ParseAddress(" " + strings.ToUpper(text) + "\n")
	require.NoError(t, err)
	require.Equal(t, address, parsed)

	for _, home := range []string{"", "r13_", "r1_", "r012_", "r0_", "r_", "12_", "_", "r65548_", "r+12_", "r12_r12_"} {
		_, err := ParseAddress(strings.Replace(text, "r12_", home, 1))
		require.ErrorContains(t, err, "address has", home)
	}
}

func TestRegionalCertificateHasSizeOfGlobalOne(t *testing.T) {
	address, expiry := Address{ID: memberKey.GetID(), Home: 0xfffe}, time.Unix(1_900_000_000, 0)
	regional, err := IssueCertificateForAddress(authorityKey, address, "Ada", expiry)
	require.NoError(t, err)
	global, err := IssueCertificate(authorityKey, address.ID, "Ada", expiry)
	require.NoError(t, err)
	encoded := codec.Append(nil, regional.TranscodeCompact)
	require.Len(t, encoded, len(codec.Append(nil, global.TranscodeCompact)))

	var parsed Certificate
	require.True(t, codec.Parse(encoded, parsed.TranscodeCompact))
	parsed.RestoreID([32]byte(memberKey.GetNoiseKey().Public))
	require.True(t, parsed.Verify(authorities))
	require.Equal(t, address, parsed.GetAddress())
	require.Equal(t, expiry, parsed.GetExpiry())
	require.NotEqual(t, global[0], regional[0], "a reader of version 1 must reject it")
}
