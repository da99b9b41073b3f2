package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestRestrictedPhoneSearchesOnlyItsRegionAfterARevocationAboveThePortals(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	regions := network.directory.Regions
	network.directory.Regions = []topology.Region{regions[0], {ID: 2, Name: "fr", Portals: []topology.PortalEntry{
		{ID: 3, PublicKey: [32]byte{3}}, {ID: 4, PublicKey: [32]byte{4}},
	}}}
	network.installRegionalBootstrap(profile, 1)
	network.storeDirectory(profile)
	network.directory.Version, network.directory.Regions = 2, regions
	network.directory.Revocations = revokePortal(4).Merge(topology.Revocations{OldestVersion: 2, OldestPortalVersion: 1})
	network.installRegionalBootstrap(profile, 1)
	running, err := Start(profile, Options{Region: "fr"})
	require.NoError(t, err)
	require.NoError(t, running.Close())
	require.False(t, running.store.isComplete())
	query, err := running.buildQuery()
	require.NoError(t, err)
	require.Equal(t, []topology.RouterID{3}, listPortalIDs(query.Regions))
}
