package storage

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// replaceSnapshots returns what a new process loads from path before it saves snapshots, and what it logs.
func replaceSnapshots(path string, snapshots ...string) (loaded, log string) {
	var output bytes.Buffer
	file := OpenSnapshotFile(path, slog.New(slog.NewTextHandler(&output, nil)))
	loaded = string(file.Load())
	for _, snapshot := range snapshots {
		file.Save([]byte(snapshot))
	}
	file.Close()
	return loaded, output.String()
}

func TestSnapshotFileKeepsTheLatestSnapshot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data", "snapshot")
	for _, expected := range []string{"", "third"} {
		loaded, log := replaceSnapshots(path, "first", "second", "third")
		require.Equal(t, expected, loaded)
		require.Empty(t, log)
	}
}

func TestDamagedSnapshotFileIsReportedAndReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "snapshot")
	replaceSnapshots(path, "snapshot")
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, damaged := range [][]byte{nil, intact[:envelopeSize-1], intact[:len(intact)-1], bytes.ToUpper(intact)} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		loaded, log := replaceSnapshots(path, "next")
		require.Empty(t, loaded)
		require.Contains(t, log, "the checksum is wrong")
		loaded, _ = replaceSnapshots(path)
		require.Equal(t, "next", loaded)
	}
}

func TestFailedSnapshotIsReported(t *testing.T) {
	_, log := replaceSnapshots(filepath.Join(os.DevNull, "snapshot"), "snapshot")
	require.Contains(t, log, "saving a snapshot failed")
}
