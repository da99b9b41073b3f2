package issuer

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Only root can give the directory away. For any other user the test checks that the database stays that user's.
func TestRecoveredDatabaseBelongsToTheOwnerOfItsDirectory(t *testing.T) {
	directory, expectedUserID := t.TempDir(), os.Geteuid()
	if expectedUserID == 0 {
		expectedUserID = 65534
		require.NoError(t, os.Chown(directory, expectedUserID, expectedUserID))
	}
	path := filepath.Join(directory, "issuer.db")
	_, err := Database(path).Recover(false, time.Now())
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, expectedUserID, info.Sys().(*syscall.Stat_t).Uid)
}
