package enrollment

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

func FuzzParseCheckpointFile(f *testing.F) {
	// Release 42c8ca2a has written this file.
	contents, err := hex.DecodeString("9fd67aa645c04c820000000000000006000000000000003cc471ba7f7937108896880f414e089459")
	require.NoError(f, err)
	keys := DeriveKeys(crypt.Key{1}, 0)
	require.Equal(f, keys.NewCheckpoint(6, 60), ParseCheckpointFile(contents, keys.Channel))
	require.Zero(f, ParseCheckpointFile(contents, DeriveKeys(crypt.Key{1}, 1).Channel))
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		if checkpoint := ParseCheckpointFile(contents, keys.Channel); checkpoint != (Checkpoint{}) {
			require.Equal(t, contents[checkpointKeyIDSize:], checkpoint[:])
		}
	})
}
