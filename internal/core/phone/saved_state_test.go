package phone

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
)

// The records of a suspension with one call in the earlier formats, as release 42c8ca2a encodes them.
const (
	format1Record = "01000000000000000100000000000000030000000000000002fffffff207b8a80001000000003b9aca00" +
		"000104000000000000000000000000000000ffffffffc465360001"
	format2Record = "02000000000000000100000000000000030000000000000002fffffff207b8a80001000000003b9aca0000010400000000000000000000" +
		"0000000000ffffffffc4653600010700000000000000000000000000000000000009000506080000000000000000000000000000000a0000000000000000000000" +
		"0000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000001ffffffff88ca6c00"
)

func newSavedState(format uint8) savedState {
	return savedState{
		format: format, device: 1, version: 3, tenure: 2, acknowledgedVersion: 3, digest: subscriptionDigest{7}, tokenID: 9,
		resumption: resumption{group: 5, generation: 6, secret: crypt.LayerKey{8}, handle: handle.Resume{10}},
	}
}

func decodeRecord(t require.TestingT, encoded string) []byte {
	record, err := hex.DecodeString(encoded)
	require.NoError(t, err)
	return record
}

func TestRecordOfEachFormatLoads(t *testing.T) {
	current := newSavedState(savedStateFormat)
	for encoded, expected := range map[string]savedState{
		format1Record: {format: 1, device: 1, version: 3, tenure: 2, acknowledgedVersion: 3},
		format2Record: newSavedState(2),
		hex.EncodeToString(codec.Append(nil, current.transcode)): current,
	} {
		record := decodeRecord(t, encoded)
		var parsed savedState
		require.True(t, parsed.parse(record))
		require.Equal(t, expected, parsed)
		for size := range record {
			require.False(t, new(savedState).parse(record[:size]), "a record that is truncated to %d bytes loads", size)
		}

		f := newFixture(t)
		require.NoError(t, f.phone.Wake(f.now, 1, record, 0))
		request := f.takeRequest()
		require.Equal(t, []uint64{3, 2}, []uint64{request.ExpectedVersion, request.HeldTenure})
		require.NotZero(t, request.ClaimNonce)
	}
}

func FuzzSavedState(f *testing.F) {
	current := newSavedState(savedStateFormat)
	f.Add(codec.Append(nil, current.transcode))
	f.Add(decodeRecord(f, format1Record))
	f.Add(decodeRecord(f, format2Record))
	f.Fuzz(func(t *testing.T, record []byte) {
		if parsed := new(savedState); parsed.parse(record) && parsed.format == savedStateFormat {
			require.Equal(t, record, codec.Append(nil, parsed.transcode))
		}
	})
}
