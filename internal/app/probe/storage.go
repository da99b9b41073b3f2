package probe

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"sync"

	"github.com/vanterra/mist/client"
)

// memoryStorage is a client.Storage that needs no disk. The Prober runs one phone on it at a time.
type memoryStorage struct {
	mutex   sync.Mutex
	records map[string][]byte
	// handleDirectory, if set, is called when a phone has stored a directory.
	handleDirectory func(encoded []byte)
}

func newMemoryStorage(records map[string][]byte) *memoryStorage {
	storage := &memoryStorage{records: map[string][]byte{}}
	maps.Copy(storage.records, records)
	return storage
}

func (s *memoryStorage) Read(name string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	contents, exists := s.records[name]
	if !exists {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(contents), nil
}

func (s *memoryStorage) Write(name string, contents []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records[name] = bytes.Clone(contents)
	if name == client.DirectoryRecord && s.handleDirectory != nil {
		s.handleDirectory(contents)
	}
	return nil
}

func (s *memoryStorage) Remove(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.records, name)
	return nil
}

func (s *memoryStorage) Lock() (io.Closer, error) { return io.NopCloser(nil), nil }
