package client

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"filippo.io/age"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
)

// The records of a profile.
const (
	keyFileName         = "identity.key"
	membershipFileName  = "membership.pem"
	bootstrapFileName   = "bootstrap.pem"
	directoryFileName   = "directory.cbor"
	stateFileName       = "state.json"
	portalLinksFileName = "portal-links.txt"
	// pendingFileName exists while an encrypted profile may have unencrypted records. It is encrypted
	// itself, so that only the holder of the secret can make the profile adopt a record. During a change of
	// the secret it holds the previous record key.
	pendingFileName = "encryption-pending"
	// incompleteFileName marks a directory as a profile while it may have records but no key file: during its
	// creation and its wipe.
	incompleteFileName = "profile-incomplete"
)

// The records that a program keeps through [Profile.GetStorage].
const (
	// ApplicationRecord is the application's own.
	ApplicationRecord = "application.dat"
	// ContactsRecord, SIPPasswordRecord and SIPStateRecord have the formats of the mist command.
	ContactsRecord    = "contacts.json"
	SIPPasswordRecord = "sip-password"
	SIPStateRecord    = "sip-state.json"
	// SIPStateCopyRecord replaces a damaged SIPStateRecord.
	SIPStateCopyRecord = "sip-state-copy.json"
)

// DirectoryRecord caches the network's signed directory. A program with several profiles may copy it between them.
const DirectoryRecord = directoryFileName

// dataRecordNames is every record that a recordStore writes, so none can escape encryption or a wipe.
var dataRecordNames = []string{
	ContactsRecord, membershipFileName, stateFileName, ApplicationRecord,
	SIPPasswordRecord, SIPStateRecord, SIPStateCopyRecord, bootstrapFileName, directoryFileName, portalLinksFileName,
}

// recordKeyBlockType includes the format version of an encrypted profile.
const recordKeyBlockType = "MIST RECORD KEY V1"

// maxRecordSize leaves room for the overhead of encryption.
const maxRecordSize = textfile.MaxSize / 2

// recordStore is the plaintext view of a Storage. In an encrypted profile, the Secret encrypts only the
// key file, which holds the private key and a random record key. That key encrypts every other record. Its
// public half is secret too, so nobody else can forge one.
type recordStore struct {
	backend Storage

	mutex sync.RWMutex
	// keyFile is the stored form of keyFileName.
	keyFile []byte
	// recordKey is nil in an unencrypted profile.
	recordKey *age.X25519Identity
	// isEncryptionPending is set while some records may be unencrypted or, if previousKey is not nil, encrypted under that.
	isEncryptionPending bool
	previousKey         *age.X25519Identity
	// completionErr is why openRecords could not complete a pending encryption.
	completionErr error
}

func (r *recordStore) Read(name string) ([]byte, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.readRecord(name)
}

func (r *recordStore) readRecord(name string) ([]byte, error) {
	contents, err := r.backend.Read(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, cmp.Or(r.checkKeyFile(), err) // A wiped record must not pass for one that was never written.
	case err != nil || (r.recordKey == nil || r.isEncryptionPending) && !hasAgeHeader(contents):
		return contents, err
	case !hasAgeHeader(contents):
		return nil, addLocation(r, name, ErrUnencryptedRecord)
	}
	for _, key := range []*age.X25519Identity{r.recordKey, r.previousKey} {
		if key == nil {
			continue
		}
		if plaintext, err := decryptBytes(contents, key); err == nil {
			return plaintext, nil
		}
	}
	return nil, cmp.Or(r.checkKeyFile(), addLocation(r, name, errors.New("encrypted record is corrupt, or belongs to another profile")))
}

func (r *recordStore) Write(name string, contents []byte) error {
	if err := checkRecordName(name); err != nil {
		return err
	}
	return r.replaceRecord(name, contents)
}

// replaceRecord is Write, and also accepts stateFileName.
func (r *recordStore) replaceRecord(name string, contents []byte) error {
	if len(contents) > maxRecordSize || hasAgeHeader(contents) {
		return fmt.Errorf("record %s is an age file, or exceeds the limit of %d bytes", name, maxRecordSize)
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.writeRecord(r.recordKey, name, contents)
}

func (r *recordStore) Remove(name string) error {
	if err := checkRecordName(name); err != nil {
		return err
	}
	return r.backend.Remove(name)
}

func (r *recordStore) Lock() (io.Closer, error) { return r.backend.Lock() }

// checkRecordName refuses stateFileName, which belongs to the profileOwner.
func checkRecordName(name string) error {
	if name == stateFileName || !slices.Contains(dataRecordNames, name) {
		return fmt.Errorf("record name is %q, expected ApplicationRecord", name)
	}
	return nil
}

// checkKeyFile keeps a stale Profile from writing after another one has encrypted or wiped the storage.
func (r *recordStore) checkKeyFile() error {
	keyFile, err := r.backend.Read(keyFileName)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(keyFile, r.keyFile) {
		return addLocation(r, "", ErrProfileChanged)
	}
	return err
}

// checkProfile is checkKeyFile, and also covers a profile whose key file is yet to be written.
func (r *recordStore) checkProfile() error {
	if r.keyFile != nil {
		return r.checkKeyFile()
	}
	if directory, ok := r.backend.(directoryStorage); ok && !directory.hasFile(incompleteFileName) {
		return addLocation(r, "", ErrProfileChanged)
	}
	return nil
}

func (r *recordStore) writeRecord(recordKey *age.X25519Identity, name string, contents []byte) error {
	return r.writeRecordIf(recordKey, name, contents, r.checkProfile)
}

func (r *recordStore) writeRecordIf(recordKey *age.X25519Identity, name string, contents []byte, check func() error) (err error) {
	if recordKey != nil {
		contents, err = encryptBytes(contents, recordKey.Recipient())
		if err != nil {
			return err
		}
	}
	return writeConditionally(r.backend, name, contents, check)
}

func (r *recordStore) isEncrypted() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.recordKey != nil
}

func (r *recordStore) getCompletionError() error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.completionErr
}

// openRecords decrypts the key file, and tries to complete an interrupted encryption.
func openRecords(backend Storage, secret Secret) (*recordStore, ed25519.PrivateKey, error) {
	keyFile, err := backend.Read(keyFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, addLocation(backend, "", ErrNoIdentity)
	} else if err != nil {
		return nil, nil, err
	}
	privateKey, recordKey, err := parseKeyFile(keyFile, secret)
	if err != nil {
		return nil, nil, addLocation(backend, keyFileName, err)
	}
	r := &recordStore{backend: backend, keyFile: keyFile, recordKey: recordKey}
	if err := r.readPendingEncryption(); err != nil || !r.isEncryptionPending {
		return r, privateKey, err
	}
	// After a failure, as on a full disk or beside a running phone, every record stays readable, and the next open tries again.
	if lock, err := backend.Lock(); err == nil {
		defer lock.Close()
		r.completionErr = r.encryptRecords()
	} else {
		r.completionErr = err
	}
	return r, privateKey, r.checkKeyFile()
}

// readPendingEncryption sets isEncryptionPending and previousKey. It fails if it cannot read pendingFileName, which may have the only copy of that key.
func (r *recordStore) readPendingEncryption() error {
	if r.recordKey == nil {
		return nil
	}
	contents, err := r.backend.Read(pendingFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A record under another key belongs to an encryption that never replaced the key file.
	if encodedKey, err := decryptBytes(contents, r.recordKey); err == nil {
		r.isEncryptionPending = true
		if len(encodedKey) > 0 {
			if r.previousKey, err = age.ParseX25519Identity(string(encodedKey)); err != nil {
				return addLocation(r, pendingFileName, errors.New("malformed record key"))
			}
		}
	}
	return nil
}

func parseKeyFile(keyFile []byte, secret Secret) (ed25519.PrivateKey, *age.X25519Identity, error) {
	text, isEncrypted, err := secret.decryptText(keyFile)
	if err != nil {
		return nil, nil, err
	}
	privateKey, err := pki.ParseKey(text)
	if err != nil || secret.IsZero() {
		return privateKey, nil, err
	}
	if !isEncrypted {
		return nil, nil, ErrNotEncrypted
	}
	encoded, err := textfile.DecodePEM(text, recordKeyBlockType)
	if err != nil {
		return nil, nil, err
	}
	recordKey, err := age.ParseX25519Identity(string(encoded))
	return privateKey, recordKey, err
}

func encodeKeyFile(privateKey ed25519.PrivateKey, recordKey *age.X25519Identity, secret Secret) ([]byte, error) {
	text, err := pki.EncodeKey(privateKey)
	if err != nil || recordKey == nil {
		return text, err
	}
	return secret.encryptText(append(text, pem.EncodeToMemory(&pem.Block{Type: recordKeyBlockType, Bytes: []byte(recordKey.String())})...))
}

// commitKey writes records and then the key file, and encrypts the other records under a new key unless secret is zero.
// A crash before the key file is written leaves the previous profile, or none. It requires the storage's lock.
func (r *recordStore) commitKey(privateKey ed25519.PrivateKey, secret Secret, records map[string][]byte) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isEncryptionPending { // The records that an earlier call has left are readable only through the current pendingFileName.
		if err := r.encryptRecords(); err != nil {
			return err
		}
	}
	var recordKey *age.X25519Identity
	if !secret.IsZero() {
		recordKey, err = age.GenerateX25519Identity()
		if err != nil {
			return err
		}
	}
	keyFile, err := encodeKeyFile(privateKey, recordKey, secret)
	if err != nil {
		return err
	}
	if r.recordKey != nil {
		records[pendingFileName] = []byte(r.recordKey.String())
	} else if recordKey != nil {
		records[pendingFileName] = nil
	}
	for name, contents := range records {
		if err := r.writeRecord(recordKey, name, contents); err != nil {
			return err
		}
	}
	err = writeConditionally(r.backend, keyFileName, keyFile, r.checkProfile)
	if err != nil { // A write can fail after it has replaced the file.
		stored, readErr := r.backend.Read(keyFileName)
		if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) && recordKey != nil {
			return fmt.Errorf("%w, unless the key file is unchanged, which cannot be read: %w", ErrEncryptionIncomplete, err)
		} else if !bytes.Equal(stored, keyFile) {
			return err
		}
	}
	r.keyFile, r.recordKey, r.previousKey, r.isEncryptionPending = keyFile, recordKey, r.recordKey, recordKey != nil
	if recordKey == nil {
		return err
	}
	if err == nil {
		err = r.encryptRecords()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrEncryptionIncomplete, err)
	}
	return nil
}

// encryptRecords replaces each record that is unencrypted or under previousKey. It requires the storage's lock.
func (r *recordStore) encryptRecords() error {
	if err := endConcurrentWrites(r.backend); err != nil {
		return err
	}
	for _, name := range dataRecordNames {
		if err := r.encryptRecord(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := r.backend.Remove(pendingFileName); err != nil {
		return err
	}
	r.isEncryptionPending, r.previousKey, r.completionErr = false, nil, nil
	return nil
}

var errRecordReplaced = errors.New("another process has replaced the record")

// encryptRecord leaves a record that another process replaces meanwhile, which it can do only under the current key.
func (r *recordStore) encryptRecord(name string) error {
	stored, err := r.backend.Read(name)
	if err != nil {
		return err
	}
	plaintext, isReadable := stored, !hasAgeHeader(stored)
	if !isReadable && r.previousKey != nil {
		plaintext, err = decryptBytes(stored, r.previousKey)
		isReadable = err == nil
	}
	if !isReadable {
		return nil
	}
	err = r.writeRecordIf(r.recordKey, name, plaintext, func() error {
		current, err := r.backend.Read(name)
		if err == nil && !bytes.Equal(current, stored) {
			err = errRecordReplaced
		}
		return cmp.Or(r.checkProfile(), err)
	})
	if errors.Is(err, errRecordReplaced) {
		return nil
	}
	return err
}

// listRecordNames returns the key file first.
func listRecordNames() []string {
	return slices.Concat([]string{keyFileName}, dataRecordNames, []string{pendingFileName})
}
