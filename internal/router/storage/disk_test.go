package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/core/node"
)

// testDisk is a Disk whose writes are awaited.
type testDisk struct {
	*Disk
	t       testing.TB
	woken   chan struct{}
	records [][]byte
	count   uint64
}

func openTestDisk(t testing.TB, directory string) (*testDisk, error) {
	d := &testDisk{t: t, woken: make(chan struct{}, 1)}
	var err error
	d.Disk, err = Open(directory, func() {
		select {
		case d.woken <- struct{}{}:
		default:
		}
	})
	if err != nil {
		return nil, err
	}
	d.count, err = d.Load(func(record []byte) error { d.records = append(d.records, bytes.Clone(record)); return nil })
	require.NoError(t, err)
	return d, nil
}

func mustOpenTestDisk(t testing.TB, directory string) *testDisk {
	d, err := openTestDisk(t, directory)
	require.NoError(t, err)
	return d
}

// write stores records with one sync.
func (d *testDisk) write(records ...[]byte) error {
	for _, record := range records {
		d.Append(record)
	}
	d.count += uint64(len(records))
	d.Sync()
	for ; ; <-d.woken {
		if durableIndex, err := d.Poll(); err != nil || durableIndex == d.count {
			return err
		}
	}
}

// writeDirectory returns a closed directory that holds records, each from a sync of its own.
func writeDirectory(t testing.TB, records ...[]byte) string {
	directory := t.TempDir()
	d := mustOpenTestDisk(t, directory)
	for _, record := range records {
		require.NoError(t, d.write(record))
	}
	require.NoError(t, d.Close())
	return directory
}

func readDirectory(t testing.TB, directory string) [][]byte {
	d := mustOpenTestDisk(t, directory)
	require.NoError(t, d.Close())
	return d.records
}

func makeRecords(count, size int) (records [][]byte) {
	for index := range count {
		records = append(records, bytes.Repeat([]byte{byte(index + 1)}, size))
	}
	return records
}

func getSegmentPath(directory string, firstIndex int) string {
	return filepath.Join(directory, fmt.Sprintf(segmentNameFormat, firstIndex))
}

func readFirstSegment(t testing.TB, directory string) []byte {
	data, err := os.ReadFile(getSegmentPath(directory, 1))
	require.NoError(t, err)
	return data
}

func writeFirstSegment(t testing.TB, data []byte) (directory string) {
	directory = t.TempDir()
	require.NoError(t, os.WriteFile(getSegmentPath(directory, 1), data, 0o600))
	return directory
}

func TestDiskCompactsAcrossSegments(t *testing.T) {
	records := makeRecords(8, segmentSize/2)
	directory := writeDirectory(t, records...)
	d := mustOpenTestDisk(t, directory)
	require.Equal(t, records, d.records)
	_, err := Open(directory, func() {})
	require.ErrorIs(t, err, textfile.ErrLocked)

	d.Compact(4)
	require.NoError(t, d.Close())
	require.Equal(t, records[3:], readDirectory(t, directory))
}

func TestInterruptedCompactionCompletes(t *testing.T) {
	records := makeRecords(3, 10)
	directory := writeDirectory(t, records...)
	data := readFirstSegment(t, directory)
	require.NoError(t, os.WriteFile(getSegmentPath(directory, 2)+compactedSuffix, data[len(data)/3:], 0o600))
	require.Equal(t, records[1:], readDirectory(t, directory))
}

func TestTornLastWriteIsDiscarded(t *testing.T) {
	records := makeRecords(3, 10)
	data := readFirstSegment(t, writeDirectory(t, records...))
	for size := len(data) * 2 / 3; size < len(data); size += 3 {
		for _, padding := range [][]byte{nil, make([]byte, 100)} {
			directory := writeFirstSegment(t, slices.Concat(data[:size], padding))
			d := mustOpenTestDisk(t, directory)
			require.Equal(t, records[:2], d.records)
			require.NoError(t, d.write(records[2]))
			require.NoError(t, d.Close())
			require.Equal(t, records, readDirectory(t, directory))
		}
	}
}

func TestHoleInTheLastWriteIsTorn(t *testing.T) {
	records := makeRecords(3, 10)
	directory := writeDirectory(t, records[0])
	d := mustOpenTestDisk(t, directory)
	require.NoError(t, d.write(records[1:]...))
	require.NoError(t, d.Close())
	data := readFirstSegment(t, directory)
	clear(data[len(data)/3 : len(data)/2])
	require.Equal(t, records[:1], readDirectory(t, writeFirstSegment(t, data)))
}

func TestDamageToSyncedDataIsRefused(t *testing.T) {
	data := readFirstSegment(t, writeDirectory(t, makeRecords(3, 10)...))
	for offset := range len(data) * 2 / 3 {
		damaged := bytes.Clone(data)
		damaged[offset] ^= 0x10
		directory := writeFirstSegment(t, damaged)
		_, err := openTestDisk(t, directory)
		require.ErrorIs(t, err, node.ErrCorruptData, "offset %d", offset)
		require.Equal(t, damaged, readFirstSegment(t, directory), "a refused file is left as it is")
	}
}

func TestMissingSegmentIsRefused(t *testing.T) {
	directory := writeDirectory(t, makeRecords(3, segmentSize)...)
	require.NoError(t, os.Remove(getSegmentPath(directory, 2)))
	_, err := openTestDisk(t, directory)
	require.ErrorIs(t, err, node.ErrCorruptData)
	require.ErrorContains(t, err, directory)
}

func TestNewerFormatIsRefused(t *testing.T) {
	envelope := sealEnvelope(1, 1, nil)
	envelope[formatVersionOffset]++
	copy(envelope, binary.BigEndian.AppendUint32(nil, computeChecksum(1, envelope)))
	_, err := openTestDisk(t, writeFirstSegment(t, append([]byte{byte(len(envelope))}, envelope...)))
	require.ErrorContains(t, err, fmt.Sprint("format version ", FormatVersion+1))
}

// A file size limit makes the kernel fail a write part of the way, as a full disk does.
func TestFullDiskIsReportedAndLosesNoSyncedRecord(t *testing.T) {
	records := [][]byte{{1}, make([]byte, 8*segmentSize)}
	directory := writeDirectory(t, records[0])
	d := mustOpenTestDisk(t, directory)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 4 * segmentSize, Max: limit.Max}))
	err := d.write(records[1])
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit))
	require.ErrorIs(t, err, unix.EFBIG)
	require.ErrorIs(t, d.write(records[1]), unix.EFBIG, "the error is permanent")
	require.ErrorIs(t, d.Close(), unix.EFBIG)
	require.Equal(t, records[:1], readDirectory(t, directory))
}

// The null device accepts a write and fails its fsync.
func TestFailedSyncIsNeverReportedAsDurable(t *testing.T) {
	directory := writeDirectory(t, []byte{1})
	d := mustOpenTestDisk(t, directory)
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer null.Close()
	require.NoError(t, unix.Dup3(int(null.Fd()), findDescriptor(t, getSegmentPath(directory, 1)), unix.O_CLOEXEC))
	require.ErrorContains(t, d.write([]byte{2}), "sync ")
	durableIndex, err := d.Poll()
	require.ErrorIs(t, err, unix.EINVAL)
	require.EqualValues(t, 1, durableIndex)
	require.ErrorIs(t, d.Close(), unix.EINVAL)
	require.Equal(t, [][]byte{{1}}, readDirectory(t, directory))
}

// After a failed fsync a record may be only in the page cache of its file, where a restarted process
// reads it. The test keeps that file open, and zeroes the record as the next reboot would.
func TestRecordOfAFailedSyncIsWrittenAgain(t *testing.T) {
	records := makeRecords(3, 10)
	directory := writeDirectory(t, records[:2]...)
	recordSize := len(readFirstSegment(t, directory)) / 2
	unsynced, err := os.OpenFile(getSegmentPath(directory, 1), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer unsynced.Close()

	d := mustOpenTestDisk(t, directory)
	require.Equal(t, records[:2], d.records)
	require.NoError(t, d.write(records[2]))
	require.NoError(t, d.Close())
	_, err = unsynced.WriteAt(make([]byte, recordSize), int64(recordSize))
	require.NoError(t, err)
	require.Equal(t, records, readDirectory(t, directory))
}

func TestOpenRemovesOnlyItsOwnTemporaryFiles(t *testing.T) {
	directory := writeDirectory(t, []byte{1})
	own, foreign := getSegmentPath(directory, 2)+compactedSuffix+temporarySuffix, filepath.Join(directory, "notes"+temporarySuffix)
	for _, path := range []string{own, foreign} {
		require.NoError(t, os.WriteFile(path, []byte{1}, 0o600))
	}
	require.Equal(t, [][]byte{{1}}, readDirectory(t, directory))
	require.NoFileExists(t, own)
	require.FileExists(t, foreign)
}

// findDescriptor returns the descriptor by which this process has path open.
func findDescriptor(t *testing.T, path string) int {
	var expected, actual unix.Stat_t
	require.NoError(t, unix.Stat(path, &expected))
	for descriptor := range 4096 {
		if unix.Fstat(descriptor, &actual) == nil && actual.Dev == expected.Dev && actual.Ino == expected.Ino {
			return descriptor
		}
	}
	require.FailNow(t, "no descriptor refers to "+path)
	return -1
}

func FuzzScanSegment(f *testing.F) {
	f.Add(readFirstSegment(f, writeDirectory(f, makeRecords(3, 10)...)))
	f.Fuzz(func(t *testing.T, data []byte) {
		intactSize, nextIndex, err := scanSegment(data, 1)
		if err != nil {
			return
		}
		hasLaterWrite(data[intactSize:], nextIndex)
		size, index, err := scanSegment(data[:intactSize], 1)
		require.NoError(t, err)
		require.Equal(t, []any{intactSize, nextIndex}, []any{size, index})
	})
}

func TestEveryNewSegmentIsFollowedByASyncOfTheDirectory(t *testing.T) {
	directory := writeDirectory(t, makeRecords(1, segmentSize/2)...)
	d := mustOpenTestDisk(t, directory)
	syncedCount, syncCount := 1, 0
	countSegments := func() int {
		segments, err := listSegments(directory)
		require.NoError(t, err)
		return len(segments)
	}
	d.syncDirectory = func() error {
		syncedCount, syncCount = countSegments(), syncCount+1
		return nil
	}
	for _, record := range makeRecords(40, segmentSize/10) {
		require.NoError(t, d.write(record))
		require.Equal(t, countSegments(), syncedCount)
	}
	require.Equal(t, syncedCount-1, syncCount, "other writes need no sync of the directory")
	require.Greater(t, syncCount, 2)
}
