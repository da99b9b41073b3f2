//go:build unix

package textfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWritePrivateRestrictsAnExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, WritePrivate(path, []byte("secret")))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestCloseUnlocksWhileAChildHoldsTheDescriptor(t *testing.T) {
	directory := t.TempDir()
	lock, err := LockDirectory(directory)
	require.NoError(t, err)
	inherited, err := unix.Dup(int(lock.Fd()))
	require.NoError(t, err)
	defer unix.Close(inherited)

	require.NoError(t, lock.Close())
	lock, err = LockDirectory(directory)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

// Only root can give the files away. For any other user the test checks that the file stays that user's.
func TestWritePrivateKeepsTheOwner(t *testing.T) {
	path, expectedUserID := filepath.Join(t.TempDir(), "file"), os.Geteuid()
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	getOwnerAfterWrite := func() int {
		require.NoError(t, WritePrivate(path, []byte("secret")))
		var status unix.Stat_t
		require.NoError(t, unix.Stat(path, &status))
		return int(status.Uid)
	}
	if expectedUserID == 0 {
		expectedUserID = 65534
		require.NoError(t, os.Chown(path, expectedUserID, -1))
		require.Zero(t, getOwnerAfterWrite(), "a file in the directory of another user")
		require.NoError(t, os.Chown(path, expectedUserID, -1))
		require.NoError(t, os.Chown(filepath.Dir(path), expectedUserID, -1))
	}
	require.Equal(t, expectedUserID, getOwnerAfterWrite())
}
