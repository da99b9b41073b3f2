package main

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// keyFileName is the file of a profile that has its private key.
const keyFileName = "identity.key"

func openKeyFile(directory string) (int, error) {
	return unix.Open(filepath.Join(directory, keyFileName), unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
}

// markKeyHolder takes a shared lock on the key file in directory, which only the exit of this process releases.
// Without it, a wipe does not report this process as stopped.
func markKeyHolder(directory string) {
	if descriptor, err := openKeyFile(directory); err == nil {
		_ = unix.Flock(descriptor, unix.LOCK_SH)
	}
}

// watchKeyHolders returns a function that reports whether a process that has called markKeyHolder for directory still runs.
// It also works after the removal of the key file.
func watchKeyHolders(directory string) (hasHolder func() bool) {
	descriptor, err := openKeyFile(directory)
	return func() bool {
		if err != nil {
			return false
		}
		defer func() { _ = unix.Flock(descriptor, unix.LOCK_UN) }()
		return errors.Is(unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	}
}
