package client

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/vanterra/mist/internal/config/textfile"
)

// Storage holds the records of one [Profile], by name. The default is a directory with a file for each
// record. An application can supply its own, which must be safe for concurrent use and excluded from backups.
type Storage interface {
	// Read returns the contents of a record, or an error that matches [io/fs.ErrNotExist].
	Read(name string) ([]byte, error)
	// Write creates or replaces a record atomically. It returns when the change would survive a power loss.
	Write(name string, contents []byte) error
	// Remove removes a record, as durably as Write. A missing record is no error.
	Remove(name string) error
	// Lock takes the storage's exclusive lock without waiting, or returns an error that matches
	// ErrProfileInUse. The lock must end with its process.
	Lock() (io.Closer, error)
}

// directoryStorage is the Storage in the directory at this path.
type directoryStorage string

func (d directoryStorage) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directoryStorage) Read(name string) ([]byte, error) {
	contents, err := textfile.ReadBinary(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		// The target of a dangling link may be on a volume that is not mounted, so the record must not pass for missing.
		if _, linkErr := d.resolvePath(name); linkErr != nil {
			return nil, fmt.Errorf("%s: the target of the symbolic link is missing", d.getPath(name))
		}
	}
	return contents, err
}

func (d directoryStorage) Write(name string, contents []byte) error {
	return writeConditionally(d, name, contents, func() error { return nil })
}

// resolvePath follows a symbolic link to a record. The target of a link to one of the network's public files is not
// part of the profile, because other profiles may share it.
func (d directoryStorage) resolvePath(name string) (string, error) {
	if name == bootstrapFileName || name == directoryFileName {
		return d.getPath(name), nil
	}
	return textfile.ResolveLink(d.getPath(name))
}

// wipeMutex orders a wipe of an application's Storage with the writes of this process.
var wipeMutex sync.RWMutex

// writeConditionally writes a record if checkProfile succeeds, so that no record outlasts a concurrent wipe. In a
// directory the check follows the creation of the temporary file: a later wipe removes either that file or the record.
func writeConditionally(storage Storage, name string, contents []byte, checkProfile func() error) error {
	if directory, ok := storage.(directoryStorage); ok {
		path, err := directory.resolvePath(name)
		if err == nil {
			err = textfile.ReplacePrivate(path, contents, checkProfile)
		}
		if err != nil {
			return cmp.Or(checkProfile(), err)
		}
		return nil
	}
	wipeMutex.RLock()
	defer wipeMutex.RUnlock()
	if err := checkProfile(); err != nil {
		return err
	}
	err := storage.Write(name, contents) // A write that fails may have taken effect too.
	// wipeMutex does not cover another process. Its wipe removes the key file first, so it either shows here or removes this record.
	if checkErr := checkProfile(); errors.Is(checkErr, ErrProfileChanged) {
		if _, keyErr := storage.Read(keyFileName); errors.Is(keyErr, fs.ErrNotExist) {
			return errors.Join(checkErr, storage.Remove(name))
		}
	}
	return err
}

// endConcurrentWrites returns when no call of writeConditionally that has already passed its check can still replace a record.
func endConcurrentWrites(storage Storage) error {
	if directory, ok := storage.(directoryStorage); ok {
		return directory.eraseTemporaryFiles()
	}
	wipeMutex.Lock()
	defer wipeMutex.Unlock()
	return nil
}

func (d directoryStorage) Remove(name string) error { return textfile.Remove(d.getPath(name)) }

func (d directoryStorage) Lock() (io.Closer, error) {
	lock, err := textfile.LockDirectory(string(d))
	if errors.Is(err, textfile.ErrLocked) {
		return nil, fmt.Errorf("%s: %w", d, ErrProfileInUse)
	}
	return lock, err
}

// addLocation prefixes err with the path or name of a record, or with the directory if name is empty.
func addLocation(storage Storage, name string, err error) error {
	if records, ok := storage.(*recordStore); ok {
		storage = records.backend
	}
	if directory, ok := storage.(directoryStorage); ok {
		name = directory.getPath(name)
	}
	if name == "" {
		return err
	}
	return fmt.Errorf("%s: %w", name, err)
}
