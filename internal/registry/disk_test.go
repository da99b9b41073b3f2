package registry

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/registry/registrytest"
	"github.com/vanterra/mist/internal/textfile"
)

var writeFixture = flag.Bool("write-fixture", false, "create the data directory fixture of the current format version")

// testDisk is a DiskStorage whose writes are awaited.
type testDisk struct {
	*DiskStorage
	t       testing.TB
	woken   chan struct{}
	records [][]byte
	count   uint64
}

func openTestDisk(t testing.TB, directory string) (*testDisk, error) {
	d := &testDisk{t: t, woken: make(chan struct{}, 1)}
	var err error
	d.DiskStorage, err = OpenDiskStorage(directory, func() {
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

func TestDiskStorageCompactsAcrossSegments(t *testing.T) {
	records := makeRecords(8, segmentSize/2)
	directory := writeDirectory(t, records...)
	d := mustOpenTestDisk(t, directory)
	require.Equal(t, records, d.records)
	_, err := OpenDiskStorage(directory, func() {})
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
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		require.Equal(t, damaged, readFirstSegment(t, directory), "a refused file is left as it is")
	}
}

func TestMissingSegmentIsRefused(t *testing.T) {
	directory := writeDirectory(t, makeRecords(3, segmentSize)...)
	require.NoError(t, os.Remove(getSegmentPath(directory, 2)))
	_, err := openTestDisk(t, directory)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, directory)
}

func TestNewerFormatIsRefused(t *testing.T) {
	envelope := sealEnvelope(1, 1, nil)
	envelope[formatVersionOffset]++
	copy(envelope, appendFixed(nil, computeChecksum(1, envelope)))
	_, err := openTestDisk(t, writeFirstSegment(t, append([]byte{byte(len(envelope))}, envelope...)))
	require.ErrorContains(t, err, "format version 2")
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

func listRecords(t testing.TB, storage Storage) (records [][]byte) {
	_, err := storage.Load(func(record []byte) error { records = append(records, record); return nil })
	require.NoError(t, err)
	return records
}

func newMemoryStorage(records ...[]byte) *registrytest.Storage {
	storage := &registrytest.Storage{Manual: true}
	for _, record := range records {
		storage.Append(record)
	}
	storage.Sync()
	storage.Complete()
	return storage
}

const fixtureIdentityCount = 30

// buildFixtureRecords returns the disk of a rebuilt member, which has every kind of record.
func buildFixtureRecords(t testing.TB) [][]byte {
	g := startTestGroup(t)
	for number := range fixtureIdentityCount {
		g.commit(buildFixtureRequest(number, 0))
	}
	_, rebuilt, _ := g.getRoles()
	rebuilt.wipe()
	rebuilt.start()
	g.waitUntil(rebuilt.IsComplete)
	g.register(buildFixtureRequest(0, 1))
	return listRecords(t, rebuilt.disk)
}

func buildFixtureRequest(number int, expectedVersion uint64) Request {
	request := Request{Identity: makeID(number), ExpectedVersion: expectedVersion, Device: 7, Incarnation: 8, RequestID: 9 + expectedVersion}
	request.Route.SpineGroup, request.Route.SpineHandle[0], request.Route.Key[0] = 3, byte(number), 5
	return request
}

// Every directory in testdata must open in all later versions.
func TestDataDirectoryFixturesOpen(t *testing.T) {
	if *writeFixture {
		require.NoError(t, os.CopyFS(fmt.Sprint("testdata/data-v", formatVersion), os.DirFS(writeDirectory(t, buildFixtureRecords(t)...))))
	}
	for version := 1; version <= formatVersion; version++ {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(fmt.Sprint("testdata/data-v", version))))
		records := readDirectory(t, directory)
		g := newTestGroup(t, 1)
		g.members[0].disk, g.members[1].disk = newMemoryStorage(records...), newMemoryStorage(records...)
		g.startAll()
		g.waitUntil(g.isServing)
		for number := range fixtureIdentityCount {
			request := buildFixtureRequest(number, uint64(max(1-number, 0)))
			binding, _ := g.members[2].Lookup(&request.Identity)
			require.Equal(t, Binding{request.ExpectedVersion + 1, 1, 7, 8, request.RequestID, request.Route}, binding)
		}
	}
}

func TestLoadRefusesMissingRecords(t *testing.T) {
	g := startTestGroup(t)
	for number := range 3 {
		g.register(g.buildRequest(number, 0, 1))
	}
	records := listRecords(t, g.members[0].disk)
	for _, index := range []int{0, len(records) - 2} {
		_, err := loadStore(newMemoryStorage(slices.Delete(slices.Clone(records), index, index+1)...))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func FuzzLoadStore(f *testing.F) {
	records := buildFixtureRecords(f)
	for index := 1; index+1 < len(records); index++ {
		f.Add(records[0], records[index], records[index+1])
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		s, err := loadStore(newMemoryStorage(first, second, third))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.LessOrEqual(t, s.state.AppliedIndex, s.getLastPosition().Index)
	})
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
