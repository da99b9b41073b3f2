package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A member chooses some bytes of a record, and can guess its index.
func TestTornWriteIsDiscardedAlthoughItsRecordsHoldAnEnvelope(t *testing.T) {
	const syncedCount = 2
	synced := makeRecords(syncedCount, 10)
	forged := slices.Concat(make([]byte, 20), []byte{byte(envelopeSize)}, sealEnvelope(syncedCount+3, syncedCount+3, nil), make([]byte, 200))
	directory := writeDirectory(t, synced...)
	syncedSize := len(readFirstSegment(t, directory))
	d := mustOpenTestDisk(t, directory)
	require.NoError(t, d.write(forged, forged))
	require.NoError(t, d.Close())
	data := readFirstSegment(t, directory)
	for size := syncedSize; size < len(data)-200; size += 7 {
		for _, padding := range [][]byte{nil, slices.Repeat([]byte{0xff}, 100)} {
			records := readDirectory(t, writeFirstSegment(t, slices.Concat(data[:size], padding)))
			require.Equal(t, synced, records[:syncedCount])
			require.Less(t, len(records), syncedCount+2)
		}
	}
}
