package issuer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrOutdatedDatabase reports a database that may lack transactions, and so may accept a spent or canceled code.
var ErrOutdatedDatabase = errors.New("it may accept spent or canceled codes, and its roster may lack members; put the newest file back, or run `mist issuer recover`")

// marker is an empty file beside the database, whose name ends with the ID of the last transaction. A restored
// or deleted database is behind its marker. A copy of both is detected as well, because the database records
// the marker's inode and birth time, which a rename keeps and no copy does. See journal/online-issuer.md.
type marker struct {
	path          string
	transactionID int
}

func (d Database) getMarker(transactionID int) marker {
	return marker{fmt.Sprintf("%s.commit-%d", d, transactionID), transactionID}
}

// listMarkers returns more than one marker only after a restore into the same directory.
func (d Database) listMarkers() (markers []marker, err error) {
	entries, err := os.ReadDir(filepath.Dir(string(d)))
	for _, entry := range entries {
		suffix, isMarker := strings.CutPrefix(entry.Name(), filepath.Base(string(d))+".commit-")
		if transactionID, err := strconv.Atoi(suffix); isMarker && err == nil {
			markers = append(markers, d.getMarker(transactionID))
		}
	}
	return markers, err
}

func (d Database) hasMarker() bool {
	markers, _ := d.listMarkers() // Opening the database reports an unreadable directory.
	return len(markers) > 0
}

// readFileID has a zero birth time on a file system that has none.
func (m marker) readFileID() ([]byte, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, m.path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return nil, fmt.Errorf("statx %s: %w", m.path, err)
	}
	return fmt.Append(nil, status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}

// verifyTransactionID returns the markers, unless one or a lighthouse shows that the database that t has opened lacks transactions.
func (d Database) verifyTransactionID(t *transaction) ([]marker, error) {
	if t.metadata.Get(outdatedKey) != nil {
		return nil, errRefutedDatabase
	}
	markers, err := d.listMarkers()
	for _, m := range markers {
		if lastTransactionID := t.id - 1; m.transactionID > lastTransactionID {
			return nil, fmt.Errorf("the file ends with transaction %d of %d, so %w", lastTransactionID, m.transactionID, ErrOutdatedDatabase)
		}
	}
	return markers, err
}

// verifyMarker returns the marker of the database that t has opened, and creates one if it has never had any.
// The marker may be behind after a crash, but then no reply has left.
func (d Database) verifyMarker(t *transaction) (marker, error) {
	markers, err := d.verifyTransactionID(t)
	if err != nil {
		return marker{}, err
	}
	expectedID := t.metadata.Get(markerKey)
	if expectedID == nil && len(markers) == 0 {
		markers = []marker{d.getMarker(0)}
		if err := errors.Join(os.WriteFile(markers[0].path, nil, 0o600), d.syncDirectory()); err != nil {
			return marker{}, err
		}
	}
	for _, m := range markers {
		fileID, err := m.readFileID()
		if err != nil {
			return marker{}, err
		}
		if expectedID == nil || bytes.Equal(fileID, expectedID) {
			return m, t.metadata.Put(markerKey, fileID)
		}
	}
	return marker{}, fmt.Errorf("the file is a copy, so %w", ErrOutdatedDatabase)
}

func (d Database) advanceMarker(m marker, transactionID int) error {
	return errors.Join(os.Rename(m.path, d.getMarker(transactionID).path), d.syncDirectory())
}

func (d Database) removeMarkers() error {
	markers, err := d.listMarkers()
	for _, m := range markers {
		err = errors.Join(err, os.Remove(m.path))
	}
	return errors.Join(err, d.syncDirectory())
}

func (d Database) syncDirectory() error {
	directory, err := os.Open(filepath.Dir(string(d)))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
