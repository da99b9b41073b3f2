package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestRestrictedPhoneWaitsForAFileThatListsItsRegion(t *testing.T) {
	for _, retiresKey := range []bool{false, true} {
		profile, network := copyFixture(t), newRevokingAuthority(t)
		listSearchedPortals := func(searchDelay time.Duration) []topology.RouterID {
			running, err := Start(profile, Options{Region: "fr"})
			require.NoError(t, err)
			require.NoError(t, running.Close())
			running.searchDelay = searchDelay
			query, err := running.buildQuery()
			require.NoError(t, err)
			return listPortalIDs(query.Regions)
		}
		network.directory.Regions = append(network.directory.Regions, topology.Region{ID: 2, Name: "fr", Portals: []topology.PortalEntry{{ID: 3, PublicKey: [32]byte{3}}}})
		network.installRegionalBootstrap(profile, 1)
		require.Equal(t, []topology.RouterID{1}, listSearchedPortals(0), "the first login may use any region")

		network.storeDirectory(profile)
		network.addKey(retiresKey)
		network.directory.Version, network.directory.Revocations = 2, topology.Revocations{OldestVersion: 2}
		network.installRegionalBootstrap(profile, 1)
		require.Empty(t, listSearchedPortals(0), "retiresKey is %t", retiresKey)

		network.installRegionalBootstrap(profile, 1, 3)
		require.Equal(t, []topology.RouterID{3}, listSearchedPortals(0))
		require.Equal(t, []topology.RouterID{3}, listSearchedPortals(timing.SearchBackoff), "a failed search must add no region")
	}
}

func TestRestrictedPhoneWithoutPortalsSearchesNoRegionAndNamesTheCause(t *testing.T) {
	t.Parallel()
	// A file names each region with a home, even without its portals.
	for name, id := range map[string]topology.GroupID{"omitted region": 2, "region with a home": regionalHome.GetRegion()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			profile, network := copyFixture(t), newRevokingAuthority(t)
			region := topology.Region{ID: id, Name: "fr", Portals: []topology.PortalEntry{{ID: 3, PublicKey: [32]byte{3}}}}
			network.directory.Regions = append(network.directory.Regions, region)
			network.installRegionalBootstrap(profile, 1)
			network.storeDirectory(profile)
			network.directory.Version, network.directory.Revocations = 2, topology.Revocations{OldestVersion: 2}
			network.installRegionalBootstrap(profile, 1)

			running, err := Start(profile, Options{Region: "fr"})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, running.Close()) })
			err = waitForLoginError(t, running)
			require.ErrorIs(t, err, ErrRegionPortalsUnknown)
			require.ErrorIs(t, err, ErrUnreachable)
			require.NoError(t, running.Close())
			running.searchDelay = timing.SearchBackoff
			query, err := running.buildQuery()
			require.NoError(t, err)
			require.Empty(t, listPortalIDs(query.Regions))
		})
	}
}

func TestRestrictedPhoneReportsThatItKnowsOnlyThePortalsOfTheFile(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		region        string
		oldestVersion uint64
		expected      error
	}{
		"ended portals":   {"fr", 2, ErrBootstrapPortalsUnreachable},
		"no revocation":   {"fr", 1, ErrUnreachable},
		"no fixed region": {"", 2, ErrUnreachable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			profile, network := copyFixture(t), newRevokingAuthority(t)
			network.directory.Regions = append(network.directory.Regions, topology.Region{ID: 2, Name: "fr", Portals: []topology.PortalEntry{{ID: 3, PublicKey: [32]byte{3}}}})
			network.installRegionalBootstrap(profile, 1)
			network.storeDirectory(profile)
			network.directory.Version, network.directory.Revocations = 2, topology.Revocations{OldestVersion: test.oldestVersion}
			network.installRegionalBootstrap(profile, 1, 3)

			running, err := Start(profile, Options{Region: test.region})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, running.Close()) })
			err = waitForLoginError(t, running)
			require.Equal(t, test.expected, err)
			require.ErrorIs(t, err, ErrUnreachable)
		})
	}
}

func waitForLoginError(t *testing.T, running *Phone) error {
	t.Helper()
	go func() { _ = running.Login(t.Context()) }()
	status, changed := running.GetStatus()
	for ; status.Err == nil; status, changed = running.GetStatus() {
		<-changed
	}
	return status.Err
}
