package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestFallbackVersionIsThatOfTheLastRegistration(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	network.directory.Homes[0].Spines = []topology.GroupKey{{ID: 98}}
	network.installRegionalBootstrap(profile, 1)
	network.storeDirectory(profile)
	for range 2 {
		network.directory.Version++
		network.storeDirectory(profile)
		require.Zero(t, openRegionalProfile(t, profile).directory.FallbackVersion)
	}
	network.replaceHomeKeys()
	network.storeDirectory(profile)
	require.EqualValues(t, 1, openRegionalProfile(t, profile).directory.FallbackVersion)
}

func TestRunningPhoneDropsTheKeysThatANewFileRevokes(t *testing.T) {
	for _, revocations := range []topology.Revocations{revokeHome(topology.GlobalHome), {OldestVersion: 2}} {
		profile, network := copyFixture(t), newRevokingAuthority(t)
		network.installRegionalBootstrap(profile, 1)
		network.storeDirectory(profile)
		running, err := Start(profile, Options{})
		require.NoError(t, err)
		running.store.home = topology.GlobalHome
		require.True(t, running.store.isComplete())
		network.directory.Version, network.directory.Revocations = 2, revocations
		network.installRegionalBootstrap(profile, 1)
		running.reloadBootstrap()
		require.NoError(t, running.Close())
		require.False(t, running.store.isComplete())
		running.store.setCache(running.store.cache) // The key of the stored directory may still arrive.
		require.False(t, running.store.isComplete())
		require.EqualValues(t, 2, running.store.directory.Version)
	}
}

func TestPhoneWithoutADirectoryAvoidsTheRevokedPortalsOfItsLinks(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	network.directory.RevokedPortals = []topology.PortalKeyDigest{{9}}
	network.installRegionalBootstrap(profile, 1)
	require.Equal(t, network.directory.RevokedPortals, openRegionalProfile(t, profile).directory.RevokedPortals)
}

func TestFileFromBeforeARevocationOfUnknownScopeAddsNoPortal(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	older := *network
	network.directory.Version, network.directory.Revocations.OldestVersion = 2, 2
	network.installRegionalBootstrap(profile, 1)
	older.installRegionalBootstrap(profile, 2)
	require.Equal(t, []topology.RouterID{1}, listPortalIDs(openRegionalProfile(t, profile).directory.Regions))
}

func TestFileOfALostPublicationEndsOnlyTheDirectoriesBeforeTheRecovery(t *testing.T) {
	first, second := topology.Recovery{Sequence: 100, Version: 1}, topology.Recovery{Sequence: 200, Version: 1}
	for name, testCase := range map[string]struct {
		earlier, current topology.Recovery
		expected         uint64
	}{
		"no recovery":                {expected: 5},
		"lost publication":           {current: first, expected: 2},
		"lost after a recovery":      {first, second, 2},
		"same history":               {first, first, 5},
		"replay of an older history": {second, first, 5},
		"recovered publication":      {current: topology.Recovery{Sequence: 100, Version: 5}, expected: 5},
	} {
		for _, revocations := range []topology.Revocations{{OldestVersion: 5}, {OldestVersion: 1, Homes: []topology.HomeRevocation{{Home: regionalHome, Version: 5}}}} {
			profile, network := copyFixture(t), newRevokingAuthority(t)
			for _, file := range []topology.Bootstrap{
				{Version: 5, Revocations: revocations, Recovery: testCase.earlier},
				{Version: 2, Revocations: topology.Revocations{OldestVersion: 1}, Recovery: testCase.current},
			} {
				file.Authorities, file.Regions, file.OldestVersion = network.directory.Authorities, network.directory.Regions, 1
				contents, err := network.signer.SignBootstrap(&file)
				require.NoError(t, err)
				require.NoError(t, profile.InstallBootstrap(contents))
			}
			require.Equal(t, testCase.expected, openRegionalProfile(t, profile).directory.Version, name)
		}
	}
}

func TestRetiredRegionKeepsNoRevokedPortal(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	network.directory.Revocations = revokePortal(2)
	network.directory.Regions = append(network.directory.Regions, topology.Region{ID: 2, Name: "fr", Portals: []topology.PortalEntry{{ID: 3}}})
	network.installRegionalBootstrap(profile, 3)
	running, err := Start(profile, Options{})
	require.NoError(t, err)
	require.NoError(t, running.Close())
	region := network.directory.Regions[0]
	running.options.Region, running.retiredRegion = region.Name, &retiredRegion{Region: region}
	usable, err := running.findUsableRegion()
	require.NoError(t, err)
	require.Equal(t, []topology.RouterID{1}, listPortalIDs([]topology.Region{*usable}))
	require.Equal(t, []topology.RouterID{1, 3}, listPortalIDs(running.getPermittedDirectory().Regions))
}
