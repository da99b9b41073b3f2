package client

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// WipeProfile erases every record of a profile, the private key first. It needs no secret and no network,
// continues after a failure, and can be repeated after a crash. It keeps a directory's other files, and
// refuses a directory that holds neither a key file nor an interrupted import with ErrNoIdentity. It follows
// symbolic links to records, except those to the network's bootstrap file and directory.
//
// A running phone does not prevent the wipe, but has the key in memory, so WipeProfile returns ErrProfileInUse.
// If the profile is a directory, that phone closes itself within two seconds, and its Status.Err is
// ErrProfileChanged. An application with its own Storage must close the phone.
func WipeProfile(options ProfileOptions) error {
	storage, err := options.getStorage()
	if err != nil {
		return err
	}
	lock, lockErr := storage.Lock()
	if lockErr == nil {
		defer lock.Close()
	}
	if directory, ok := storage.(directoryStorage); ok {
		err = directory.eraseRecords()
	} else {
		// The key does not wait for a write in progress.
		err = storage.Remove(keyFileName)
		wipeMutex.Lock()
		defer wipeMutex.Unlock()
		err = errors.Join(err, removeRecords(storage))
	}
	if err == nil && errors.Is(lockErr, ErrProfileInUse) {
		return fmt.Errorf("the profile is wiped, but %w; it has the key in memory until it stops", ErrProfileInUse)
	}
	return err
}

// scheduleWipeCheck closes the phone once another process has wiped its profile.
func (p *Phone) scheduleWipeCheck() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return
	}
	p.wipeTimer = time.AfterFunc(timing.WipeCheckInterval, func() {
		if p.store.profile.isWiped() {
			_ = p.closeWithCause(ErrProfileChanged) // It fails only to release the lock of a directory that is gone.
		}
		p.reloadPortalLinks()
		p.reloadBootstrap()
		p.scheduleWipeCheck()
	})
}

func (p *Profile) isWiped() bool {
	p.storage.mutex.RLock()
	defer p.storage.mutex.RUnlock()
	return errors.Is(p.storage.checkKeyFile(), ErrProfileChanged)
}

// removeRecords removes the records of an application's Storage.
func removeRecords(storage Storage) (err error) {
	for _, name := range listRecordNames() {
		err = errors.Join(err, storage.Remove(name))
	}
	return err
}

func (d directoryStorage) hasFile(name string) bool {
	_, err := os.Lstat(d.getPath(name))
	return err == nil
}

// checkIsProfile looks for the files that mark a profile. Other programs have a state.json or a bootstrap.pem too.
func (d directoryStorage) checkIsProfile() error {
	for _, name := range []string{keyFileName, incompleteFileName, pendingFileName} {
		paths, err := listTemporaryFiles(d.getPath(name))
		if d.hasFile(name) || len(paths) > 0 {
			return nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("%s: %w, so nothing was wiped", d, ErrNoIdentity)
}

// eraseRecords destroys the key first, which also stops every writer. A marker stays until all else is gone, so
// that the wipe can be repeated.
func (d directoryStorage) eraseRecords() error {
	if err := d.checkIsProfile(); err != nil {
		return err
	}
	keyPath, err := d.resolvePath(keyFileName)
	if err == nil {
		overwriteFile(keyPath)
	}
	if d.Write(incompleteFileName, nil) != nil {
		// On a full disk the overwritten key file is the marker. The second pass below reports any error.
		_ = d.eraseDataRecords()
	}
	// A concurrent Encrypt may still rename a temporary file to the key file.
	if err := cmp.Or(d.eraseTemporaryFiles(), d.eraseRecord(keyFileName), d.eraseDataRecords()); err != nil {
		return err
	}
	return d.Remove(incompleteFileName)
}

// eraseDataRecords erases the temporary files first, so that none becomes a record afterward.
func (d directoryStorage) eraseDataRecords() error {
	err := errors.Join(d.eraseTemporaryFiles(), d.Remove(ContactsRecord+".lock"), d.Remove(networkLockFileName))
	for _, name := range dataRecordNames {
		err = errors.Join(err, d.eraseRecord(name))
	}
	return errors.Join(err, d.eraseRecord(pendingFileName))
}

// eraseRecord fails for a dangling link, whose target may be on a volume that is not mounted. It removes a link
// before its overwritten target, so that a crash leaves no such link.
func (d directoryStorage) eraseRecord(name string) error {
	path, err := d.resolvePath(name)
	if err != nil || !d.hasFile(name) {
		return err
	}
	overwriteFile(path)
	return errors.Join(d.Remove(name), textfile.Remove(path))
}

// overwriteFile reports no failure, since flash memory may keep the old blocks in any case.
func overwriteFile(path string) {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
		_ = os.Chmod(path, 0o600)
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			_, _ = file.Write(make([]byte, min(info.Size(), textfile.MaxSize)))
			_, _ = file.Sync(), file.Close()
		}
	}
}

// eraseTemporaryFiles erases the copies of records that a crash during a write has left, also beside a link's target.
func (d directoryStorage) eraseTemporaryFiles() (err error) {
	for _, name := range append(listRecordNames(), incompleteFileName) {
		paths, listErr := listTemporaryFiles(d.getPath(name))
		if target, linkErr := d.resolvePath(name); linkErr == nil && target != d.getPath(name) {
			targetPaths, targetErr := listTemporaryFiles(target)
			paths, listErr = append(paths, targetPaths...), cmp.Or(listErr, targetErr)
		}
		err = cmp.Or(err, listErr)
		for _, path := range paths {
			err = errors.Join(err, eraseTemporaryFile(path))
		}
	}
	return err
}

// eraseTemporaryFile first gives the file another temporary name. Its writer could otherwise replace a record with the zeros.
func eraseTemporaryFile(path string) error {
	claimedPath := path + "0"
	if os.Rename(path, claimedPath) != nil {
		return textfile.Remove(path) // The file is gone, or a full disk has refused the longer name.
	}
	overwriteFile(claimedPath)
	return textfile.Remove(claimedPath)
}

func listTemporaryFiles(targetPath string) (paths []string, err error) {
	entries, err := os.ReadDir(filepath.Dir(targetPath))
	for _, entry := range entries {
		if textfile.IsTemporaryName(entry.Name(), filepath.Base(targetPath)) {
			paths = append(paths, filepath.Join(filepath.Dir(targetPath), entry.Name()))
		}
	}
	return paths, err
}
