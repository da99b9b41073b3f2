// Package storage keeps a lighthouse's log of records, and the snapshots of a router.
package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/tidwall/wal"

	"github.com/vanterra/mist/internal/config/textfile"
)

// segmentSize bounds a file of the log. tidwall/wal keeps the last file in memory.
const segmentSize = 1 << 20

// Disk is the production registry.Storage: a tidwall/wal log that one goroutine writes.
type Disk struct {
	// directory holds the lock.
	directory textfile.DirectoryLock
	// syncDirectory makes the entries of directory durable.
	syncDirectory func() error

	log *wal.Log
	// lastSegmentSize is an upper bound. tidwall/wal starts no new segment while it is below segmentSize.
	lastSegmentSize int64

	wake   func()
	signal chan struct{}
	done   chan struct{}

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
	s := &Disk{wake: wake, signal: make(chan struct{}, 1), done: make(chan struct{})}
	if err := s.openLog(directory); err != nil {
		_ = s.directory.Close() // A nil file returns an error.
		return nil, fmt.Errorf("open registry data in %s: %w", directory, err)
	}
	go s.runWriter()
	return s, nil
}

func (s *Disk) openLog(directory string) (err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	s.directory, err = textfile.LockDirectory(directory)
	if err != nil {
		return err
	}
	s.syncDirectory = s.directory.Sync
	if err := repairSegments(directory); err != nil {
		return err
	}
	if err := s.openSegments(); err != nil {
		return err
	}
	s.durableIndex, err = s.log.LastIndex()
	return errors.Join(err, syncDirectories(directory))
}

// openSegments completes any compaction, and replaces log unless it fails.
func (s *Disk) openSegments() error {
	if err := s.removeObsoleteSegments(); err != nil {
		return err
	}
	log, err := wal.Open(s.directory.Name(), &wal.Options{SegmentSize: segmentSize, SegmentCacheSize: 1, NoCopy: true, DirPerms: 0o700, FilePerms: 0o600})
	if err != nil {
		return err
	}
	s.log = log
	return s.measureLastSegment()
}

func (s *Disk) measureLastSegment() error {
	segments, err := listSegments(s.directory.Name())
	if err != nil || len(segments) == 0 {
		return cmp.Or(err, os.ErrNotExist)
	}
	status, err := os.Stat(segments[len(segments)-1].path)
	if err == nil {
		s.lastSegmentSize = status.Size()
	}
	return err
}

// Load implements registry.Storage.
func (s *Disk) Load(visit func(record []byte) error) (uint64, error) {
	firstIndex, err := s.log.FirstIndex()
	for index := max(firstIndex, 1); err == nil && index <= s.durableIndex; index++ {
		var envelope []byte
		envelope, err = s.log.Read(index)
		if err == nil {
			err = visit(envelope[envelopeSize:]) // repairSegments has verified it.
		}
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", s.directory.Name(), err)
	}
	return s.durableIndex, s.log.ClearCache()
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

// Close completes the requested syncs and releases the directory. No other method may follow it.
func (s *Disk) Close() error {
	close(s.signal)
	<-s.done
	return errors.Join(s.failure, s.log.Close(), s.directory.Close())
}

// runWriter ends at the first error. After a failed fsync the kernel may have dropped the dirty pages,
// so a retry could succeed without the data.
func (s *Disk) runWriter() {
	defer close(s.done)
	for range s.signal {
		s.mutex.Lock()
		records, compactIndex := s.queue, s.compactIndex
		s.queue, s.compactIndex = nil, 0
		s.mutex.Unlock()

		err := s.writeRecords(records)
		if err == nil && compactIndex != 0 {
			err = s.compactLog(compactIndex)
		}
		if err != nil {
			s.publish(0, err)
			return
		}
	}
}

func (s *Disk) writeRecords(records [][]byte) error {
	if len(records) == 0 {
		return nil
	}
	firstIndex := s.durableIndex + 1 // Only this goroutine changes it.
	index, batch := firstIndex, &wal.Batch{}
	for _, record := range records {
		batch.Write(index, sealEnvelope(index, firstIndex, record))
		index++
		s.lastSegmentSize += int64(binary.MaxVarintLen32 + envelopeSize + len(record))
	}
	if err := s.log.WriteBatch(batch); err != nil {
		return err
	}
	// tidwall/wal does not sync the directory entry of a new file, and caches the previous one.
	if s.lastSegmentSize >= segmentSize {
		if err := errors.Join(s.syncDirectory(), s.log.ClearCache(), s.measureLastSegment()); err != nil {
			return err
		}
	}
	s.publish(uint64(len(records)), nil)
	return nil
}

func (s *Disk) publish(durableCount uint64, err error) {
	s.mutex.Lock()
	s.durableIndex += durableCount
	s.failure = err
	s.mutex.Unlock()
	s.wake()
}
