package issuer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// databaseFormat is stored as the sequence number of the bucket of members. Format 2 adds the marker, and format 3 the
// cancellations and the baseline.
const databaseFormat = 3

var (
	errDamagedDatabase = errors.New("the file is damaged; move it away, put the newest backup in its place if there is one, and run `mist issuer recover`")

	// noRosterEntry is the value of a member who was recorded without a roster key.
	noRosterEntry = []byte{0}

	invitationsBucket   = []byte("invitations")
	cancellationsBucket = []byte("cancellations")
	metadataBucket      = []byte("metadata")
	// The keys of transaction.metadata: the file ID of the marker, and the date of the last loss of transactions.
	markerKey, recoveryDateKey = []byte("marker"), []byte("recovery date")
)

// Database is the path of a bbolt file. It is open, and locked, only during a transaction, so that the
// operator's commands work beside a running issuer.
type Database string

type transaction struct {
	id int
	// invitations maps enrollment.Secret.GetID to an expiry and a sealed enrollment.Record.
	invitations checksumBucket
	// members maps hashMember to a roster entry or noRosterEntry.
	members  checksumBucket
	metadata *bbolt.Bucket
	// cancellations maps enrollment.Secret.GetID to an expiry, followed by a rowState unless that is rowPending.
	cancellations *bbolt.Bucket
}

// runTransaction returns nil once the changes of operation are durable.
func (d Database) runTransaction(operation func(*transaction) error) error {
	return d.lockFile(0, func(file *bbolt.DB) error {
		return d.commitTransaction(file, func(t *transaction) error {
			if err := t.verifyChecksum(); err != nil {
				return err
			}
			return operation(t)
		})
	})
}

// commitUnchecked is runTransaction without checkSize and verifyChecksum, whose time grows with the file. A server uses it after Prepare.
func (d Database) commitUnchecked(operation func(*transaction) error) error {
	return d.lockUnchecked(0, func(file *bbolt.DB) error { return d.commitTransaction(file, operation) })
}

func (d Database) commitTransaction(file *bbolt.DB, operation func(*transaction) error) error {
	var current marker
	var transactionID int
	if err := file.Update(func(underlying *bbolt.Tx) error {
		t, err := openBuckets(underlying)
		if err != nil {
			return err
		}
		current, err = d.verifyMarker(t)
		if err != nil {
			return err
		}
		transactionID = t.id
		if err := operation(t); err != nil {
			return err
		}
		return t.updateChecksum()
	}); err != nil {
		return err
	}
	return d.advanceMarker(current, transactionID)
}

// Prepare checks that the database is usable and current. It creates one unless the directory has had one.
func (d Database) Prepare() (isNew bool, err error) {
	creationFlag := 0
	if _, err := os.Stat(string(d)); errors.Is(err, os.ErrNotExist) && !d.hasMarker() {
		creationFlag = os.O_CREATE
	}
	return creationFlag != 0, d.lockFile(creationFlag, func(file *bbolt.DB) error {
		return d.commitTransaction(file, (*transaction).verifyChecksum)
	})
}

// Recover makes an outdated, copied or missing database usable. Unless isNewest is set, it deletes all
// invitations, because any of them may have been redeemed or canceled since. It refuses isNewest if a marker or the checksum disproves it.
func (d Database) Recover(isNewest bool, now time.Time) (deletedCount int, err error) {
	creationFlag := os.O_CREATE
	if isNewest {
		creationFlag = 0
	}
	err = d.lockFile(creationFlag, func(file *bbolt.DB) error {
		if err := file.Update(func(underlying *bbolt.Tx) error {
			t, err := openBuckets(underlying)
			if err != nil {
				return err
			}
			if isNewest {
				_, err := d.verifyTransactionID(t)
				if err == nil {
					err = t.verifyChecksum()
				}
				return errors.Join(err, t.metadata.Delete(markerKey))
			}
			deletedCount = t.invitations.Stats().KeyN
			return errors.Join(t.metadata.Delete(outdatedKey), t.metadata.Delete(baselineKey), t.metadata.Delete(historyKey), t.metadata.Delete(markerKey),
				t.metadata.Put(recoveryDateKey, []byte(now.UTC().Format(time.DateOnly))), underlying.DeleteBucket(invitationsBucket))
		}); err != nil {
			return err
		}
		if err := d.removeMarkers(); err != nil {
			return err
		}
		return d.commitTransaction(file, (*transaction).verifyChecksum)
	})
	return deletedCount, err
}

// useFile converts the panics and memory faults with which bbolt reacts to a damaged page into errDamagedDatabase.
func (d Database) useFile(creationFlag int, options *bbolt.Options, use func(*bbolt.DB, *os.File) error) (err error) {
	var underlying *os.File
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			// The memory mapping remains, and would keep the lock after Close.
			err = errors.Join(fmt.Errorf("%w (%v)", errDamagedDatabase, cause), unix.Flock(int(underlying.Fd()), unix.LOCK_UN), underlying.Close())
		}
	}()
	_, statErr := os.Stat(string(d))
	options.Timeout = timing.IssuerLockTimeout
	options.OpenFile = func(path string, flags int, mode os.FileMode) (_ *os.File, err error) {
		underlying, err = openFile(path, flags&^os.O_CREATE|creationFlag, mode)
		return underlying, err
	}
	file, err := bbolt.Open(string(d), 0o600, options)
	switch {
	case err == nil:
		return errors.Join(use(file, underlying), file.Close())
	case errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum):
		return fmt.Errorf("%w (%w)", errDamagedDatabase, err)
	case creationFlag != 0 && underlying != nil && errors.Is(statErr, os.ErrNotExist) && !errors.Is(err, bolterrors.ErrTimeout):
		// This call created the file, and could not write its first pages.
		return errors.Join(err, os.Remove(string(d)))
	case strings.Contains(err.Error(), "file size too small"): // bbolt has no sentinel for this.
		return fmt.Errorf("%w (%w)", errDamagedDatabase, err)
	}
	return err
}

// openFile gives a file that root creates to the owner of its directory, who runs the service. It creates none through a symbolic link.
func openFile(path string, flags int, mode os.FileMode) (*os.File, error) {
	if flags&os.O_CREATE == 0 || os.Geteuid() != 0 {
		return os.OpenFile(path, flags, mode)
	}
	var directory unix.Stat_t
	if err := unix.Stat(filepath.Dir(path), &directory); err != nil {
		return nil, &os.PathError{Op: "stat", Path: filepath.Dir(path), Err: err}
	}
	file, err := os.OpenFile(path, flags|os.O_EXCL, mode)
	if errors.Is(err, os.ErrExist) {
		return os.OpenFile(path, flags&^os.O_CREATE, mode)
	} else if err != nil {
		return nil, err
	}
	if err := file.Chown(int(directory.Uid), int(directory.Gid)); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return file, nil
}

// checkSize refuses a file that is shorter than its pages claim. It accepts a missing or empty one, which bbolt initializes.
func (d Database) checkSize() error {
	if information, err := os.Stat(string(d)); err != nil || information.Size() == 0 {
		return nil //nolint:nilerr // Opening the database reports the error.
	}
	return d.useFile(0, &bbolt.Options{ReadOnly: true}, func(file *bbolt.DB, underlying *os.File) error {
		return file.View(func(t *bbolt.Tx) error {
			information, err := underlying.Stat() // A transaction may have extended the file before the lock was granted.
			if err != nil {
				return err
			}
			size := t.Size()
			if size <= information.Size() {
				statistics := t.Cursor().Bucket().Stats()
				size = int64(statistics.BranchAlloc + statistics.LeafAlloc)
			}
			if size > information.Size() {
				return fmt.Errorf("%w (it has %d of %d bytes)", errDamagedDatabase, information.Size(), size)
			}
			return nil
		})
	})
}

func (d Database) lockFile(creationFlag int, use func(*bbolt.DB) error) error {
	if err := d.checkSize(); err != nil {
		return fmt.Errorf("database %s: %w", d, err)
	}
	return d.lockUnchecked(creationFlag, use)
}

func (d Database) lockUnchecked(creationFlag int, use func(*bbolt.DB) error) error {
	err := d.useFile(creationFlag, new(bbolt.Options), func(file *bbolt.DB, _ *os.File) error { return use(file) })
	_, statErr := os.Stat(string(d))
	isMissing := errors.Is(err, os.ErrNotExist) && statErr != nil && creationFlag == 0
	switch {
	case isMissing && d.hasMarker():
		err = fmt.Errorf("the file is lost, and if a backup replaces it, %w", ErrOutdatedDatabase)
	case isMissing:
		err = errors.New("the file does not exist; select the one that `mist issuer serve` has created")
	}
	if err != nil {
		return fmt.Errorf("database %s: %w", d, err)
	}
	return nil
}

func openBuckets(underlying *bbolt.Tx) (*transaction, error) {
	invitations, invitationsErr := underlying.CreateBucketIfNotExists(invitationsBucket)
	members, membersErr := underlying.CreateBucketIfNotExists([]byte("members"))
	metadata, metadataErr := underlying.CreateBucketIfNotExists(metadataBucket)
	cancellations, cancellationsErr := underlying.CreateBucketIfNotExists(cancellationsBucket)
	if err := errors.Join(invitationsErr, membersErr, metadataErr, cancellationsErr); err != nil {
		return nil, err
	}
	t := &transaction{underlying.ID(), checksumBucket{Bucket: invitations}, checksumBucket{Bucket: members}, metadata, cancellations}
	if format := members.Sequence(); format > databaseFormat {
		return nil, fmt.Errorf("format %d is newer than this program's, %d", format, databaseFormat)
	} else if format != 0 && format < databaseFormat {
		if err := t.convertFromFormat2(); err != nil {
			return nil, err
		}
	}
	return t, members.SetSequence(databaseFormat)
}

func decodeNumbers(encoded []byte) (numbers []uint64) {
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		numbers = append(numbers, binary.BigEndian.Uint64(encoded))
	}
	return numbers
}

func (t *transaction) putNumbers(key []byte, numbers ...uint64) error {
	var encoded []byte
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return t.metadata.Put(key, encoded)
}

// ReadRoster returns the encrypted roster entries, and the date of the last recovery that may have lost some, or "".
func (d Database) ReadRoster() (entries [][]byte, recoveryDate string, err error) {
	err = d.runTransaction(func(t *transaction) error {
		recoveryDate = string(t.metadata.Get(recoveryDateKey))
		return t.members.ForEach(func(_, entry []byte) error {
			if len(entry) > len(noRosterEntry) {
				entries = append(entries, slices.Clone(entry))
			}
			return nil
		})
	})
	return entries, recoveryDate, err
}

// getInvitation returns nil for an unknown secret.
func (t *transaction) getInvitation(secret *enrollment.Secret) (record *enrollment.Record, expiry []byte) {
	id, key := secret.GetID(), secret.GetRecordKey()
	invitation := t.invitations.Get(id[:])
	if len(invitation) < expirySize {
		return nil, nil
	}
	record = new(enrollment.Record)
	if plaintext, isIntact := key.OpenStored(nil, crypt.Uplink, invitation[expirySize:]); !isIntact || !record.Parse(plaintext) {
		return nil, nil
	}
	return record, invitation[:expirySize]
}
