package topologyfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func loadShape(t *testing.T, extraKeys string) (*Spec, error) {
	t.Helper()
	const shape = "[generate]\nlighthouse_groups=1\nspine_groups=1\nspines_per_group=2\nregions=3\nrelays_per_region=2\nportals_per_region=2\n"
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(path, []byte(shape+extraKeys), 0o600))
	return LoadSpec(path)
}

func TestLargestRegionHasItsOwnPortalCount(t *testing.T) {
	spec, err := loadShape(t, "largest_region_portals=5")
	require.NoError(t, err)
	portalCounts := map[string]int{}
	for _, router := range spec.Routers {
		if router.Level == topology.Portal {
			portalCounts[strings.Split(router.Group, "-")[1]]++
		}
	}
	require.Equal(t, map[string]int{"1": 5, "2": 2, "3": 2}, portalCounts)
}

func TestShapeErrorsNameKeyAndCause(t *testing.T) {
	for keys, expected := range map[string]string{
		"largest_region_portals=1":                              "generate.largest_region_portals: is 1, expected 2",
		"regional_spine_groups=-1":                              "generate.regional_spine_groups: is -1, expected 0",
		"regional_lighthouse_groups=1":                          "expected both or neither to be 0",
		"regional_spine_groups=1\nregional_lighthouse_groups=1": "generate.lighthouse_groups: is 1, expected at least 2",
	} {
		_, err := loadShape(t, keys)
		require.ErrorContains(t, err, expected, keys)
	}
}
