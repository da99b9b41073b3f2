// Package storage keeps a lighthouse's log of records, and the snapshots of a router.
package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/vanterra/mist/internal/config/textfile"
)

// segmentSize is the size from which the next write starts a new segment. A start and a compaction each copy one segment.
const segmentSize = 4 << 20

// Disk is the production registry.Storage. One goroutine appends to the last segment, with one fsync for all the records that are
// queued. Another one compacts the earlier segments, so no write waits for a compaction.
type Disk struct {
	// directory holds the lock.
	directory textfile.DirectoryLock
	// syncDirectory makes the entries of directory durable.
	syncDirectory func() error
	owner         fileOwner
	compactor     *compactor

	// file is the last segment, or nil if the next write starts a new one. It has fileSize bytes, from the record at fileFirstIndex on.
	file           *os.File
	fileFirstIndex uint64
	fileSize       int

	wake   func()
	signal chan struct{}
	// compactions holds the latest index of Compact that the compactor has not taken.
	compactions chan uint64
	goroutines  sync.WaitGroup

	mutex        sync.Mutex
	queue        [][]byte
	compactIndex uint64
	durableIndex uint64
	failure      error
}

// Open opens or creates the log in directory, and discards a torn last write. It calls
// wake, from another goroutine, whenever the result of Poll changes; wake must not block and must make
// the driver call Advance.
func Open(directory string, wake func()) (*Disk, error) {
	s := &Disk{wake: wake, signal: make(chan struct{}, 1), compactions: make(chan uint64, 1), compactor: &compactor{}}
	if err := s.openLog(directory); err != nil {
		_ = s.closeFiles() // A nil file returns an error.
		return nil, fmt.Errorf("open registry data in %s: %w", directory, err)
	}
	s.goroutines.Go(s.runWriter)
	s.goroutines.Go(s.runCompactor)
	return s, nil
}

func (s *Disk) openLog(directory string) (err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if s.directory, err = textfile.LockDirectory(directory); err != nil {
		return err
	}
	// Linux reports a failed fsync once for each open file, so the two goroutines must not share one.
	if s.compactor.directory, err = os.Open(directory); err != nil {
		return err
	}
	s.syncDirectory, s.compactor.syncDirectory = s.directory.Sync, s.compactor.directory.Sync
	if s.durableIndex, err = repairSegments(directory); err != nil {
		return err
	}
	if err := s.compactor.completeCompaction(); err != nil {
		return err
	}
	if err := s.openLastSegment(); err != nil {
		return err
	}
	return syncDirectories(directory)
}

// openLastSegment creates the first segment of an empty directory.
func (s *Disk) openLastSegment() error {
	segments, err := listSegments(s.directory.Name())
	if err != nil {
		return err
	}
	s.fileFirstIndex = 1
	if len(segments) > 0 {
		s.fileFirstIndex = segments[len(segments)-1].firstIndex
	}
	if s.file, err = os.OpenFile(formatSegmentPath(s.directory.Name(), s.fileFirstIndex), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return err
	}
	status, err := s.file.Stat()
	if err == nil {
		s.fileSize, s.owner = int(status.Size()), getOwner(status)
	}
	return err
}

// Load implements registry.Storage.
func (s *Disk) Load(visit func(record []byte) error) (uint64, error) {
	segments, err := listSegments(s.directory.Name())
	for index := 0; err == nil && index < len(segments); index++ {
		err = visitRecords(segments[index], visit)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", s.directory.Name(), err)
	}
	return s.durableIndex, nil
}

// Append implements registry.Storage.
func (s *Disk) Append(record []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, record)
}

// Sync implements registry.Storage.
func (s *Disk) Sync() {
	select {
	case s.signal <- struct{}{}:
	default:
	}
}

// Compact implements registry.Storage.
func (s *Disk) Compact(firstIndex uint64) {
	s.mutex.Lock()
	s.compactIndex = firstIndex
	s.mutex.Unlock()
	s.Sync()
}

// Poll implements registry.Storage.
func (s *Disk) Poll() (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.durableIndex, s.failure
}

// Close completes the requested syncs and compactions, and releases the directory. No other method may follow it.
func (s *Disk) Close() error {
	close(s.signal)
	s.goroutines.Wait()
	return errors.Join(s.failure, s.closeFiles())
}

func (s *Disk) closeFiles() error {
	return errors.Join(s.closeSegment(), s.compactor.directory.Close(), s.directory.Close())
}

func (s *Disk) closeSegment() (err error) {
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}

// runWriter ends at the first error. After a failed fsync the kernel may have dropped the dirty pages,
// so a retry could succeed without the data.
func (s *Disk) runWriter() {
	defer close(s.compactions)
	for range s.signal {
		s.mutex.Lock()
		records, compactIndex, err := s.queue, s.compactIndex, s.failure
		s.queue, s.compactIndex = nil, 0
		s.mutex.Unlock()

		if err == nil && len(records) > 0 {
			err = s.writeRecords(records)
		}
		if err == nil && compactIndex != 0 {
			err = s.requestCompaction(compactIndex)
		}
		if err != nil {
			s.publish(0, err)
			return
		}
	}
}

// writeRecords appends records to one segment, so a segment has a successor only once all of its records are durable.
func (s *Disk) writeRecords(records [][]byte) (err error) {
	firstIndex := s.durableIndex + 1 // Only this goroutine changes it.
	var directorySync sync.WaitGroup
	var directoryErr error
	if s.file == nil || s.fileSize >= segmentSize {
		if err := s.startSegment(firstIndex); err != nil {
			return err
		}
		directorySync.Go(func() { directoryErr = s.syncDirectory() })
	}
	size := 0
	for _, record := range records {
		size += binary.MaxVarintLen32 + envelopeSize + len(record)
	}
	data := make([]byte, 0, size)
	for offset, record := range records {
		data = appendEnvelope(binary.AppendUvarint(data, uint64(envelopeSize+len(record))), firstIndex+uint64(offset), firstIndex, record)
	}
	s.fileSize += len(data)
	if _, err = s.file.Write(data); err == nil {
		err = s.file.Sync()
	}
	directorySync.Wait()
	if err := errors.Join(err, directoryErr); err != nil {
		return err
	}
	s.publish(uint64(len(records)), nil)
	return nil
}

func (s *Disk) startSegment(firstIndex uint64) (err error) {
	if err := s.closeSegment(); err != nil {
		return err
	}
	s.fileFirstIndex, s.fileSize = firstIndex, 0
	s.file, err = createFile(formatSegmentPath(s.directory.Name(), firstIndex), os.O_EXCL, s.owner)
	return err
}

// requestCompaction closes the last segment if it holds the record at firstIndex, because the compactor replaces that segment.
func (s *Disk) requestCompaction(firstIndex uint64) error {
	if firstIndex > s.durableIndex {
		return fmt.Errorf("the log has no record %d to compact to", firstIndex)
	}
	if firstIndex >= s.fileFirstIndex {
		if err := s.closeSegment(); err != nil {
			return err
		}
	}
	select {
	case <-s.compactions:
	default:
	}
	s.compactions <- firstIndex
	return nil
}

// runCompactor ends at the first error.
func (s *Disk) runCompactor() {
	for firstIndex := range s.compactions {
		if err := s.compactor.compactLog(firstIndex); err != nil {
			s.publish(0, err)
			return
		}
	}
}

func (s *Disk) publish(durableCount uint64, err error) {
	s.mutex.Lock()
	s.durableIndex += durableCount
	s.failure = cmp.Or(s.failure, err)
	s.mutex.Unlock()
	s.wake()
}
