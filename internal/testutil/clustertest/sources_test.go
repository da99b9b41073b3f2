package clustertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A dangling link matches the glob and fails the stat, like a file that another test has removed between the two.
func TestRemovedSourceDoesNotFailTheBuild(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "bin"), 0o700))
	require.NoError(t, os.Symlink("removed.go", filepath.Join(root, "bin", "generated.go")))
	require.NoError(t, markSourcesAsInputs(root))
}
