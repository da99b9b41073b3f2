package localphonetest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

// HomeNetwork is a cluster with an issuer and two regions.
type HomeNetwork struct {
	*cluster.Cluster
	// Home is the region that has a home, and Abroad the other.
	Home, Abroad topology.Region
}

// StartHomeNetwork returns a ready network that is closed with the test.
func StartHomeNetwork(tb testing.TB) HomeNetwork {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), cluster.TopologyFile)
	require.NoError(tb, tomlfile.Write(path, map[string]topologyfile.Shape{"generate": {
		LighthouseGroups: 2, SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 2, RegionalSpineGroups: 1, RegionalLighthouseGroups: 1,
	}}))
	network := clustertest.Start(tb, cluster.Options{Topology: path, Partitionable: true, HasIssuer: true})
	directory, _, err := network.ReadDirectory()
	require.NoError(tb, err)
	return HomeNetwork{network, directory.Regions[0], directory.Regions[1]}
}

// NewRegionalProfile returns a new member of the regional home.
func (n HomeNetwork) NewRegionalProfile(tb testing.TB, displayName string) *client.Profile {
	tb.Helper()
	profile, err := client.CreateProfile(tb.TempDir())
	require.NoError(tb, err)
	require.NoError(tb, localphone.EnrollInHome(n.Manifest, profile, displayName, n.Home.Name))
	return profile
}

// CreateOffer returns an invitation code that offers the regional home.
func (n HomeNetwork) CreateOffer(tb testing.TB, displayName string) string {
	tb.Helper()
	code, err := n.CreateHomeInvitation(displayName, n.Home.Name)
	require.NoError(tb, err)
	return code
}

// CutHome cuts the links that leave the home's region, and returns the function that repairs them.
func (n HomeNetwork) CutHome(tb testing.TB) (healLinks func()) {
	tb.Helper()
	healLinks, err := n.IsolateRegion(n.Home.ID)
	require.NoError(tb, err)
	return healLinks
}
