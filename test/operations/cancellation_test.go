package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
)

func TestDiskSnapshotDoesNotUndoACancellation(t *testing.T) {
	t.Parallel()
	for name, isRunning := range map[string]bool{"running issuer": true, "stopped issuer": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
			n.listIssuer(0)
			issuer, databasePath := n.startIssuer(), filepath.Join(n.Path, "issuer.db")
			code := n.inviteMember("Alice")
			issuer.Kill()
			findMarker := func() string {
				paths, err := filepath.Glob(databasePath + ".commit-*")
				require.NoError(t, err)
				return paths[0]
			}
			snapshotMarkerPath, snapshot := findMarker(), readFile(t, databasePath)
			if isRunning {
				issuer = n.startIssuer()
			}
			mustRunMist(t, n.getIssuerArguments("cancel", code)...)
			if isRunning {
				issuer.Kill()
			}

			require.NoError(t, os.Rename(findMarker(), snapshotMarkerPath))
			require.NoError(t, os.WriteFile(databasePath, snapshot, 0o600))
			issuer = n.startIssuer()
			require.Equal(t, 1, issuer.Wait(timeout))
			require.Contains(t, issuer.GetOutput(), "a lighthouse knows a transaction that the file lacks")
		})
	}
}
