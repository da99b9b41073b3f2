package router

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

func TestLatestIssuerCheckpointSurvivesARestart(t *testing.T) {
	path, keys := filepath.Join(t.TempDir(), issuerCheckpointFile), enrollment.DeriveKeys(crypt.Key{1}, 0)
	none, first, second := enrollment.Checkpoint{}, keys.NewCheckpoint(1, 7), keys.NewCheckpoint(2, 7)
	var running, restarted issuerCheckpoint
	running.recordCheckpoint(keys.Channel, none, second)
	running.recordCheckpoint(keys.Channel, first, first)
	running.recordCheckpoint(keys.Channel, second, none)
	require.NoError(t, running.saveFile(path))
	restarted.loadFile(path)
	require.Equal(t, second, restarted.getCheckpoint(keys.Channel))

	newKey := crypt.LayerKey{2}
	require.Zero(t, restarted.getCheckpoint(newKey))
	restarted.recordCheckpoint(newKey, none, first)
	require.Equal(t, first, restarted.getCheckpoint(newKey))
}
