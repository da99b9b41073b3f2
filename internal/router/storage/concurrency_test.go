package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each sync of the compaction waits for one more write. A power cut then must leave all records that are durable.
func TestWritesContinueDuringACompaction(t *testing.T) {
	const storedCount = 3
	records := makeRecords(storedCount+2, 10)
	for firstIndex := 2; firstIndex <= storedCount; firstIndex++ {
		directory := writeDirectory(t, records[:storedCount]...)
		d := mustOpenTestDisk(t, directory)
		syncs := make(chan struct{})
		d.compactor.syncDirectory = func() error { syncs <- struct{}{}; syncs <- struct{}{}; return nil }
		syncedImage, err := readImage(directory)
		require.NoError(t, err)
		d.Compact(uint64(firstIndex))
		for _, record := range records[storedCount:] {
			<-syncs
			require.NoError(t, d.write(record))
			image, err := readImage(directory)
			require.NoError(t, err)
			lastName := filepath.Base(getSegmentPath(directory, storedCount+1))
			syncedImage[lastName] = image[lastName]
			for _, crashImage := range listCrashImages(syncedImage, image) {
				crashed := t.TempDir()
				for name, data := range crashImage {
					require.NoError(t, os.WriteFile(filepath.Join(crashed, name), data, 0o600))
				}
				require.Contains(t, [][][]byte{records[:d.count], records[firstIndex-1 : d.count]}, readDirectory(t, crashed))
			}
			syncedImage = image
			<-syncs
		}
		require.NoError(t, d.Close())
		require.Equal(t, records[firstIndex-1:], readDirectory(t, directory))
	}
}

func TestFailedCompactionIsPermanent(t *testing.T) {
	records := makeRecords(2, 10)
	directory := writeDirectory(t, records...)
	d := mustOpenTestDisk(t, directory)
	failure := errors.New("the sync failed")
	d.compactor.syncDirectory = func() error { return failure }
	d.Compact(2)
	<-d.woken
	require.ErrorIs(t, d.write(records[0]), failure)
	require.ErrorIs(t, d.Close(), failure)
	require.Equal(t, records[1:], readDirectory(t, directory))
}

func TestRecordOfANewSegmentIsNotDurableWithoutItsDirectoryEntry(t *testing.T) {
	d := mustOpenTestDisk(t, writeDirectory(t, makeRecords(1, segmentSize)...))
	failure := errors.New("the sync failed")
	d.syncDirectory = func() error { return failure }
	require.ErrorIs(t, d.write([]byte{2}), failure)
	durableIndex, _ := d.Poll()
	require.EqualValues(t, 1, durableIndex)
	require.ErrorIs(t, d.Close(), failure)
}

func TestTornFirstWriteOfASegmentIsDiscarded(t *testing.T) {
	records := [][]byte{make([]byte, segmentSize), {2}}
	directory := writeDirectory(t, records...)
	for _, size := range []int64{0, int64(envelopeSize)} {
		require.NoError(t, os.Truncate(getSegmentPath(directory, 2), size))
		d := mustOpenTestDisk(t, directory)
		require.Len(t, d.records, 1)
		require.NoError(t, d.write(records[1]))
		require.NoError(t, d.Close())
		require.Equal(t, records, readDirectory(t, directory))
	}
}

// The compactor replaces a segment even if the compaction keeps all of its records.
func TestRecordsFollowACompactionToTheStartOfTheLastSegment(t *testing.T) {
	records := [][]byte{make([]byte, segmentSize), {2}, {3}}
	directory := writeDirectory(t, records[:2]...)
	d := mustOpenTestDisk(t, directory)
	syncs := make(chan struct{}, 2)
	d.compactor.syncDirectory = func() error { syncs <- struct{}{}; return nil }
	d.Compact(2)
	<-syncs // The compactor has copied the segment.
	require.NoError(t, d.write(records[2]))
	require.NoError(t, d.Close())
	require.Equal(t, records[1:], readDirectory(t, directory))
}
