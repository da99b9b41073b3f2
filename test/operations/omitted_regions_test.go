package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestPublicationNamesTheRegionsThatItsBootstrapFileLocksOut(t *testing.T) {
	d := newDeployment(t)
	for _, letter := range "abcdefghij" {
		d.addRegion(fmt.Sprintf("%c-region", letter))
	}
	publishTopology := func() string { return d.mustRunAuthority("publish", d.writeTopology(), "--output", d.path) }
	output := publishTopology()
	for _, stage := range []string{"add", "activate", "retire"} {
		require.NotContains(t, output, "lock out", "phones keep their portals before the stage %s", stage)
		d.mustRunAuthority("rotate", stage)
		output = publishTopology()
	}
	require.Contains(t, output, "mist authority issue-bootstrap --region")
	_, warning, _ := strings.Cut(output, "whose --region is one of: ")
	warning, _, _ = strings.Cut(warning, ".\n")
	bootstrap, err := pki.ParseBootstrap([]byte(d.readFile(authority.BootstrapFile)))
	require.NoError(t, err)
	var expected []string
	for _, router := range d.spec.Routers {
		isListed := slices.ContainsFunc(bootstrap.Regions, func(region topology.Region) bool { return region.Name == router.Group })
		if router.Level == topology.Portal && !isListed && !slices.Contains(expected, router.Group) {
			expected = append(expected, router.Group)
		}
	}
	require.ElementsMatch(t, expected, strings.Split(warning, ", "))
}
