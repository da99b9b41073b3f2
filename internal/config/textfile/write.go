//go:build !windows

package textfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// ReplacePrivate is [WritePrivate], but replaces a symbolic link itself. It calls checkPrecondition once the
// temporary file exists, and writes nothing if that fails.
func ReplacePrivate(path string, contents []byte, checkPrecondition func() error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	// A temporary file in the same directory keeps secrets out of the system's temporary directory.
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory.Name()), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It only removes the temporary file after a failure.
	// The lock tells removeAbandonedFiles that this writer is alive. Without support for locks, that removes nothing.
	if lock, err := LockDirectory(file.Name()); err == nil {
		defer lock.Close()
	}
	if err := checkPrecondition(); err != nil {
		return err
	}
	removeAbandonedFiles(directory, filepath.Base(path))
	if err := keepOwner(file.File, directory, path); err != nil {
		return err
	}
	if _, err := file.Write(contents); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return directory.Sync()
}

// keepOwner leaves a file that root replaces readable for its user. That user must also own the directory, because anybody can
// create a file in one such as /tmp.
func keepOwner(replacement, directory *os.File, path string) error {
	fileInfo, fileErr := os.Lstat(path)
	directoryInfo, directoryErr := directory.Stat()
	if os.Geteuid() != 0 || fileErr != nil || directoryErr != nil {
		return directoryErr
	}
	owner := fileInfo.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 || owner.Uid != directoryInfo.Sys().(*syscall.Stat_t).Uid {
		return nil
	}
	return replacement.Chown(int(owner.Uid), int(owner.Gid))
}

// minRandomDigits distinguishes the random suffix of a temporary file from a number or a date that a user has appended.
const minRandomDigits = 15

// removeAbandonedFiles removes the temporary files that killed writers of targetName have left, which may hold
// outdated keys. An empty one may belong to a writer that has not taken its lock yet.
func removeAbandonedFiles(directory *os.File, targetName string) {
	names, _ := directory.Readdirnames(0) // The write must not depend on this cleanup.
	for _, name := range names {
		if len(name) <= len(targetName)+minRandomDigits || !IsTemporaryName(name, targetName) {
			continue
		}
		path := filepath.Join(directory.Name(), name)
		if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
			continue
		}
		if lock, err := LockDirectory(path); err == nil {
			_, _ = os.Remove(path), lock.Close()
		}
	}
}

// Remove removes a file durably. A missing file is no error.
func Remove(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return directory.Sync()
}
