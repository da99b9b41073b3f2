package enrollment

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
)

func TestRowMessageOpensOnlyAsItWasSealed(t *testing.T) {
	keys := DeriveKeys(crypt.Key{1}, 0)
	row := keys.NewCodeRow([16]byte{1}, identity.ID{2}, time.Unix(2_000_000_000, 0))
	require.WithinRange(t, row.GetExpiry(), time.Unix(2_000_000_000, 0), time.Unix(2_000_000_000+secondsPerDay, 0))
	for _, expected := range []RowMessage{{}, {Slots: &SlotSet{7}}, {Rows: slices.Repeat([]CodeRow{row}, MaxCodeRowCount)}} {
		var actual RowMessage
		sealed := expected.Seal(keys.Channel, crypt.Uplink)
		require.LessOrEqual(t, len(sealed), MaxDatagramSize)
		require.True(t, actual.Open(sealed, keys.Channel, crypt.Uplink))
		require.Equal(t, expected, actual)
		require.False(t, actual.Open(sealed, keys.Channel, crypt.Downlink))
		sealed[0] ^= rowsMarker ^ pollMarker
		require.False(t, actual.Open(sealed, keys.Channel, crypt.Uplink))
	}
}

func FuzzRowMessage(f *testing.F) {
	f.Add(byte(rowsMarker), make([]byte, CodeRowSize))
	f.Add(byte(pollMarker), make([]byte, len(SlotSet{})))
	f.Fuzz(func(t *testing.T, marker byte, plaintext []byte) {
		var message RowMessage
		key := deriveRowMessageKey(crypt.LayerKey{}, marker)
		if sealed := key.Seal([]byte{marker}, crypt.Uplink, plaintext); message.Open(sealed, crypt.LayerKey{}, crypt.Uplink) {
			require.Len(t, message.Seal(crypt.LayerKey{}, crypt.Uplink), len(sealed))
			require.LessOrEqual(t, len(sealed), MaxDatagramSize)
		}
	})
}
