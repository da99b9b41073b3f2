package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestRevocationInTheCoreLeavesARegionalMemberOnlyTheKeysOfTheHomes(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	network.installRegionalBootstrap(profile, 1)
	network.storeDirectory(profile)
	network.directory.Version, network.directory.Revocations = 2, topology.Revocations{OldestVersion: 2, OldestPortalVersion: 1, OldestRegionalVersion: 1}
	network.installRegionalBootstrap(profile, 1)
	known := openRegionalProfile(t, profile)
	require.True(t, known.isComplete())
	require.Len(t, known.directory.Homes, 1)
	require.Empty(t, known.directory.Spines)
	require.Empty(t, known.directory.Lighthouses)

	profile.home.Store(new(topology.GlobalHome))
	known, err := profile.readKnownDirectory()
	require.NoError(t, err)
	require.False(t, known.isComplete())

	network.directory.Revocations = topology.Revocations{OldestVersion: 2} // An earlier release states no scope.
	network.installRegionalBootstrap(profile, 1)
	known = openRegionalProfile(t, profile)
	require.False(t, known.isComplete())
}
