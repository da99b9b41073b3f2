package storage

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestFailedSnapshotIsWrittenAfterTheRepair(t *testing.T) {
	path := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, os.Mkdir(path, 0o700)) // No file can replace a directory.
	synctest.Test(t, func(t *testing.T) {
		file := OpenSnapshotFile(path, slog.New(slog.DiscardHandler))
		defer file.Close()
		file.Save([]byte("snapshot"))
		synctest.Wait()
		require.ErrorContains(t, file.GetFailure(), path)
		require.NoError(t, os.Remove(path))
		time.Sleep(timing.SnapshotRetryInterval)
		synctest.Wait()
		require.NoError(t, file.GetFailure())
		require.Equal(t, "snapshot", string(file.Load()))
	})
}
