//go:build unix

package textfile

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ErrLocked reports a directory that another process, or another part of this one, has locked.
var ErrLocked = errors.New("directory is in use by another process")

// LockDirectory takes an exclusive lock without waiting. Closing the file releases it.
func LockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		return directory, nil
	} else if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, errors.Join(fmt.Errorf("%s: %w", path, err), directory.Close())
}
