//go:build unix

package textfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritePrivateReplacesTargetOfLink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(target, link))
	require.ErrorContains(t, WritePrivate(link, nil), "symbolic link")
	require.NoError(t, WritePrivate(target, []byte("old")))
	require.NoError(t, WritePrivate(link, []byte("new")))
	contents, err := os.ReadFile(target)
	require.NoError(t, err)
	require.Equal(t, "new", string(contents))
}

func TestWritePrivateRemovesOnlyAbandonedTemporaryFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	const abandoned, inUse, usersCopy = ".bundle1234567890123456789", ".bundle2234567890123456789", ".bundle20270109"
	for _, name := range []string{abandoned, inUse, usersCopy} {
		require.NoError(t, os.WriteFile(name, []byte("old keys"), 0o600))
	}
	lock, err := LockDirectory(inUse)
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, WritePrivate("bundle", []byte("new keys")))
	require.NoFileExists(t, abandoned)
	require.FileExists(t, inUse)
	require.FileExists(t, usersCopy)
}
