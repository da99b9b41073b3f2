package textfile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// WritePrivate replaces a file atomically and durably. Only its owner can read it. If path is a symbolic link,
// it replaces the link's target.
func WritePrivate(path string, contents []byte) error {
	target, err := ResolveLink(path)
	if err != nil {
		return err
	}
	return ReplacePrivate(target, contents, func() error { return nil })
}

// ResolveLink returns the regular file to which the symbolic link at path leads, or path itself if it is no link.
func ResolveLink(path string) (string, error) {
	if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return path, nil //nolint:nilerr // The caller's own operation on path reports the error.
	}
	// Unlike EvalSymlinks, Stat is subject to the kernel's restrictions on links in world-writable directories.
	info, err := os.Stat(path)
	if err != nil {
		return "", fmt.Errorf("cannot follow a symbolic link: %w", err)
	}
	if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s: the target of the symbolic link is not a regular file", path)
	}
	return filepath.EvalSymlinks(path)
}
