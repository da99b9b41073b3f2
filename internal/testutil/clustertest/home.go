package clustertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// WriteHomeTopology returns the path of a small topology with two regions, of which the first has a home.
func WriteHomeTopology(tb testing.TB) string {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), "topology.toml")
	require.NoError(tb, os.WriteFile(path, []byte(`
[generate]
lighthouse_groups = 2
spine_groups = 1
spines_per_group = 2
regions = 2
relays_per_region = 2
portals_per_region = 2
regional_spine_groups = 1
regional_lighthouse_groups = 1
`), 0o600))
	return path
}
