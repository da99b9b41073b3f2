package bridge

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
)

// storage is a mobile.Storage. It reads from a copy of the host's records, and waits for the host to store each change.
// The host excludes other processes.
type storage struct {
	sendMessage func(object)
	// records maps a name to its []byte.
	records  sync.Map
	isLocked atomic.Bool
	// writeMutex admits one write at a time, whose outcome arrives on writeResults.
	writeMutex   sync.Mutex
	writeResults chan error
}

func newStorage(sendMessage func(object)) *storage {
	return &storage{sendMessage: sendMessage, writeResults: make(chan error, 1)}
}

func (s *storage) loadRecords(records map[string][]byte) {
	for name, contents := range records {
		s.records.Store(name, contents)
	}
}

func (s *storage) HasRecord(name string) (bool, error) {
	_, exists := s.records.Load(name)
	return exists, nil
}

func (s *storage) ReadRecord(name string) ([]byte, error) {
	value, _ := s.records.Load(name)
	contents, _ := value.([]byte)
	return bytes.Clone(contents), nil
}

func (s *storage) WriteRecord(name string, contents []byte) error {
	return s.changeRecord(name, append([]byte{}, contents...))
}

func (s *storage) RemoveRecord(name string) error {
	if _, exists := s.records.Load(name); !exists {
		return nil
	}
	return s.changeRecord(name, nil)
}

// changeRecord removes the record if contents is nil.
func (s *storage) changeRecord(name string, contents []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.sendMessage(object{"write": object{"name": name, "contents": contents}})
	if err := <-s.writeResults; err != nil {
		return err
	}
	if contents == nil {
		s.records.Delete(name)
	} else {
		s.records.Store(name, contents)
	}
	return nil
}

// completeWrite ends the write in progress, which has failed unless errorText is empty.
func (s *storage) completeWrite(errorText string) {
	if errorText == "" {
		s.writeResults <- nil
	} else {
		s.writeResults <- errors.New(errorText)
	}
}

func (s *storage) AcquireLock() bool { return s.isLocked.CompareAndSwap(false, true) }
func (s *storage) ReleaseLock()      { s.isLocked.Store(false) }
