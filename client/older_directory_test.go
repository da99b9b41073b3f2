package client

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const regionalHome topology.Home = 7

// newRevokingAuthority returns an authority that records revocations, with regionalHome and two portals.
func newRevokingAuthority(t *testing.T) *testAuthority {
	a := newTestAuthority(t)
	d := &a.directory
	d.Revocations, d.Lighthouses = topology.Revocations{OldestVersion: 1}, append(d.Lighthouses, topology.GroupKey{ID: 99})
	d.Homes = []topology.HomeDirectory{{ID: regionalHome, Lighthouses: slices.Clone(d.Lighthouses), Slots: d.Slots}}
	d.Regions = []topology.Region{{ID: 1, Name: "de", Portals: []topology.PortalEntry{{ID: 1, PublicKey: [32]byte{1}}, {ID: 2, PublicKey: [32]byte{2}}}}}
	return a
}

// openRegionalProfile makes the results of profile those of a member of regionalHome.
func openRegionalProfile(t *testing.T, profile *Profile) knownDirectory {
	t.Helper()
	profile.home.Store(new(regionalHome))
	known, err := profile.readKnownDirectory()
	require.NoError(t, err)
	return known
}

// storeDirectory stores the present directory as a phone of regionalHome does, with its key.
func (a *testAuthority) storeDirectory(profile *Profile) {
	cache, err := a.signer.SignDirectory(&a.directory, nil)
	require.NoError(a.t, err)
	known := openRegionalProfile(a.t, profile)
	known.updateFallback(cache.Directory)
	require.NoError(a.t, profile.storage.Write(directoryFileName, cache.EncodeForProfile(known.anchor, known.fallback)))
}

func (a *testAuthority) replaceHomeKeys() {
	a.directory.Version++
	a.directory.Homes = slices.Clone(a.directory.Homes)
	home := &a.directory.Homes[0]
	home.Lighthouses = slices.Clone(home.Lighthouses)
	home.Lighthouses[0].Generation++
}

func (a *testAuthority) installRegionalBootstrap(profile *Profile, portals ...topology.RouterID) {
	bootstrap := a.directory.NewBootstrap(portals)
	bootstrap.OldestRegionalVersion = 1
	contents, err := a.signer.SignBootstrap(bootstrap)
	require.NoError(a.t, err)
	require.NoError(a.t, profile.InstallBootstrap(contents))
}

func listPortalIDs(regions []topology.Region) (ids []topology.RouterID) {
	for _, region := range regions {
		for _, portal := range region.Portals {
			ids = append(ids, portal.ID)
		}
	}
	return slices.Sorted(slices.Values(ids))
}

func revokeHome(home topology.Home) topology.Revocations {
	return topology.Revocations{OldestVersion: 1, Homes: []topology.HomeRevocation{{Home: home, Version: 2}}}
}

func revokePortal(keyByte byte) topology.Revocations {
	return topology.Revocations{OldestVersion: 1, Portals: []topology.PortalKeyDigest{topology.HashPortalKey([32]byte{keyByte})}}
}

func TestOlderDirectoryIsAcceptableUnlessARevocationConcernsTheMember(t *testing.T) {
	for name, testCase := range map[string]struct {
		revocations   topology.Revocations
		oldestVersion uint64
	}{
		"no revocation":   {topology.Revocations{OldestVersion: 1}, 1},
		"portal":          {revokePortal(2), 1},
		"another home":    {revokeHome(regionalHome + 1), 1},
		"global services": {revokeHome(topology.GlobalHome), 1},
		"own home":        {revokeHome(regionalHome), 2},
		"core":            {topology.Revocations{OldestVersion: 2}, 2},
	} {
		for _, hasDirectory := range []bool{false, true} {
			start := func() (*Profile, *testAuthority) {
				profile, network := copyFixture(t), newRevokingAuthority(t)
				if network.installRegionalBootstrap(profile, 1); hasDirectory {
					network.storeDirectory(profile)
				}
				network.replaceHomeKeys()
				network.directory.Revocations = testCase.revocations
				return profile, network
			}
			traveler, network := start()
			network.storeDirectory(traveler)
			require.Equal(t, testCase.oldestVersion, openRegionalProfile(t, traveler).directory.FallbackVersion, name)

			resident, network := start()
			network.installRegionalBootstrap(resident, 1)
			for range 2 {
				known := openRegionalProfile(t, resident)
				require.Equal(t, testCase.oldestVersion, known.directory.Version, name)
				require.Equal(t, hasDirectory && testCase.oldestVersion == 1, known.isComplete(), name)
				// A file from before the revocation does not undo it.
				network.directory.Version, network.directory.Revocations = 1, topology.Revocations{OldestVersion: 1}
				network.installRegionalBootstrap(resident, 1)
			}
		}
	}
}

func TestDirectoryOfAnEarlierReleaseHasNoFallback(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	network.directory.Revocations = topology.Revocations{}
	network.installRegionalBootstrap(profile, 1)
	network.replaceHomeKeys()
	network.storeDirectory(profile)
	require.Zero(t, openRegionalProfile(t, profile).directory.FallbackVersion)
}

func TestRevocationsOutlastTheReturnToAnOlderDirectory(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	const otherHome = regionalHome + 1
	network.directory.Homes = append(network.directory.Homes, network.directory.Homes[0])
	network.directory.Homes[1].ID = otherHome
	network.installRegionalBootstrap(profile, 1, 2)
	network.storeDirectory(profile)
	older, unlisted := *network, topology.PortalKeyDigest{9}
	network.replaceHomeKeys()
	network.directory.Revocations, network.directory.RevokedPortals = revokePortal(2).Merge(revokeHome(otherHome)), []topology.PortalKeyDigest{unlisted}
	network.storeDirectory(profile)
	older.storeDirectory(profile)

	directory := openRegionalProfile(t, profile).directory
	require.EqualValues(t, 1, directory.Version)
	require.Equal(t, []topology.RouterID{1}, listPortalIDs(directory.Regions))
	require.Contains(t, directory.RevokedPortals, unlisted)
	require.Equal(t, older.directory.Homes[:1], directory.Homes)

	network.storeDirectory(profile)
	require.Len(t, openRegionalProfile(t, profile).directory.Homes, 2)
}

func TestRegistrationEndsTheAcceptanceOfOlderDirectories(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	network.installBootstrap(profile)
	network.serveDirectory(profile)
	require.EqualValues(t, 1, openTestStore(t, profile).directory.FallbackVersion)
	network.serveDirectory(profile, func(p *Phone) {
		require.NoError(t, p.runStep(func(clock.Time) error { p.handleRegistered(); return nil }))
	})
	require.Zero(t, openTestStore(t, profile).directory.FallbackVersion)
	for range 2 {
		network.directory.Lighthouses[0].Generation++
		network.serveDirectory(profile)
		require.EqualValues(t, 2, openTestStore(t, profile).directory.FallbackVersion)
	}
}

func TestNoSourceOfPortalsKeepsARevokedOne(t *testing.T) {
	for name, testCase := range map[string]struct {
		revocations  topology.Revocations
		hasDirectory bool
		expected     []topology.RouterID
	}{
		"no revocation":            {topology.Revocations{OldestVersion: 1}, false, []topology.RouterID{1, 2, 3}},
		"earlier file":             {revokePortal(2), false, []topology.RouterID{1, 3}},
		"stored directory":         {revokePortal(2), true, []topology.RouterID{1, 3}},
		"unknown scope":            {topology.Revocations{OldestVersion: 2}, false, []topology.RouterID{3}},
		"directory, unknown scope": {topology.Revocations{OldestVersion: 2}, true, []topology.RouterID{3}},
		"file of an older release": {topology.Revocations{}, false, []topology.RouterID{3}},
	} {
		profile, network := copyFixture(t), newRevokingAuthority(t)
		if network.installRegionalBootstrap(profile, 1, 2); testCase.hasDirectory {
			network.storeDirectory(profile)
		}
		running, err := Start(profile, Options{})
		require.NoError(t, err)
		network.directory.Version, network.directory.Revocations = 2, testCase.revocations
		network.directory.Regions[0].Portals = []topology.PortalEntry{{ID: 3, PublicKey: [32]byte{3}}}
		network.installRegionalBootstrap(profile, 3)
		running.reloadBootstrap()
		require.NoError(t, running.Close())
		exported, err := profile.Export()
		require.NoError(t, err)
		imported, err := ImportProfile(t.TempDir(), exported)
		require.NoError(t, err)
		for _, known := range []knownDirectory{running.store.knownDirectory, openRegionalProfile(t, profile), openRegionalProfile(t, imported)} {
			require.Equal(t, testCase.expected, listPortalIDs(known.directory.Regions), name)
			require.Equal(t, testCase.expected, listPortalIDs(known.listBootstrapRegions()), name)
		}
	}
}

func TestPhoneWithoutTheDirectoryKeyAvoidsTheRevokedPortalOfItsFile(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	network.installRegionalBootstrap(profile, 1, 2)
	network.directory.Revocations, network.directory.Regions[0].Portals = revokePortal(2), network.directory.Regions[0].Portals[:1]
	network.serveDirectory(profile)
	require.Equal(t, []topology.RouterID{1}, listPortalIDs(openRegionalProfile(t, profile).directory.Regions))
}

func TestFileOfARetiredKeyRevokesNothing(t *testing.T) {
	profile, network := copyFixture(t), newRevokingAuthority(t)
	thief := *network
	thief.directory.Version, thief.directory.Revocations = 1000, topology.Revocations{OldestVersion: 1000}
	thief.installRegionalBootstrap(profile, 2)
	network.addKey(true)
	network.installRegionalBootstrap(profile, 1)
	directory := openRegionalProfile(t, profile).directory
	require.EqualValues(t, 1, directory.Version)
	require.Equal(t, []ed25519.PublicKey{network.signer.GetPublicKey()}, directory.Authorities)
	require.Equal(t, []topology.RouterID{1}, listPortalIDs(directory.Regions))
}
