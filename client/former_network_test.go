package client

import (
	"crypto/ed25519"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// testAuthority signs the documents of a network that has the fixture's routers.
type testAuthority struct {
	t         *testing.T
	signer    topology.Signer
	directory topology.Directory
}

func newTestAuthority(t *testing.T) *testAuthority {
	a := &testAuthority{t, topology.NewSigner(pki.GenerateKey()), *openTestStore(t, copyFixture(t)).directory}
	a.directory.Version, a.directory.Authorities = 1, []ed25519.PublicKey{a.signer.GetPublicKey()}
	return a
}

// addKey keeps the earlier keys trusted unless retiresEarlier is set.
func (a *testAuthority) addKey(retiresEarlier bool) {
	if a.signer = a.signer.Endorse(pki.GenerateKey()); retiresEarlier {
		a.directory.Authorities = nil
	}
	a.directory.Authorities = append(a.directory.Authorities, a.signer.GetPublicKey())
}

func (a *testAuthority) installBootstrap(profile *Profile) {
	contents, err := a.signer.SignBootstrap(a.directory.NewBootstrap([]topology.RouterID{a.directory.Regions[0].Portals[0].ID}))
	require.NoError(a.t, err)
	require.NoError(a.t, profile.InstallBootstrap(contents))
}

func (a *testAuthority) addLink(profile *Profile, set portallink.SetID, authorities ...ed25519.PublicKey) {
	link, err := portallink.Sign(a.signer, &portallink.Contents{
		Set: set, OldestDirectoryVersion: 1, Region: portallink.RegionName{ID: 1, Name: "de"}, Portals: []portallink.Portal{{ID: 1, Host: "example.org"}},
	}, authorities...)
	require.NoError(a.t, err)
	require.NoError(a.t, profile.AddPortalLink(link.Format()))
}

// serveDirectory runs a phone on profile until it has downloaded and saved the next version. changes run after the phone's start.
func (a *testAuthority) serveDirectory(profile *Profile, changes ...func(*Phone)) {
	a.directory.Version++
	cache, err := a.signer.SignDirectory(&a.directory, nil)
	require.NoError(a.t, err)
	p, err := Start(profile, Options{})
	require.NoError(a.t, err)
	for _, change := range changes {
		change(p)
	}
	p.mutex.Lock()
	p.handleDirectoryEvent(0, &phone.Event{Kind: phone.EventDirectoryFetched, Version: a.directory.Version, Data: cache.GetSigned()})
	p.mutex.Unlock()
	require.NoError(a.t, p.Close())
	require.Equal(a.t, a.directory.Version, p.store.directory.Version, "the phone has refused the directory")
}

func requireLinkCount(t *testing.T, profile *Profile, expected int) {
	t.Helper()
	count, err := profile.CountPortalLinks()
	require.NoError(t, err)
	require.Equal(t, expected, count)
}

func TestProfileKeepsNothingOfItsFormerNetwork(t *testing.T) {
	profile, seized, next := copyFixture(t), newTestAuthority(t), newTestAuthority(t)
	seized.installBootstrap(profile)
	seized.addLink(profile, 1)
	// The attacker claims that the new network's key is its own.
	seized.directory.Authorities = append(seized.directory.Authorities, next.signer.GetPublicKey())
	seized.serveDirectory(profile)
	opened := openTestStore(t, profile)
	opened.state.Block.Set, opened.state.Suspension = 1, &savedRecord{Route: &savedRoute{Set: 1}}
	require.NoError(t, opened.writer.writeState(opened.state))

	seized.serveDirectory(profile, func(p *Phone) { next.installBootstrap(profile); p.reloadBootstrap() })
	next.addLink(profile, 2)
	opened = openTestStore(t, profile)
	record, err := profile.readPortalLinks()
	require.NoError(t, err)
	links := parsePortalLinks(record)
	require.Len(t, links, 1)
	require.EqualValues(t, 2, links[0].Set)
	require.Zero(t, opened.state.Block)
	require.Nil(t, opened.state.Suspension)
	_, err = profile.storage.Read(directoryFileName)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestLinksAndStateOutlastEveryReplacementOfTheAuthorityKey(t *testing.T) {
	profile, network := copyFixture(t), newTestAuthority(t)
	network.installBootstrap(profile)
	for set := range portallink.SetID(6) {
		network.serveDirectory(profile)
		network.addLink(profile, set+1)
		network.addKey(true)
	}
	opened := openTestStore(t, profile)
	requireLinkCount(t, profile, 6)
	opened.state.Block.Set = 1
	require.NoError(t, opened.writer.writeState(opened.state))

	network.installBootstrap(profile)
	require.EqualValues(t, 1, openTestStore(t, profile).state.Block.Set)
	requireLinkCount(t, profile, 6)
}

func TestPhoneThatJoinedByLinkTrustsARecoveredAuthority(t *testing.T) {
	for _, hasDirectory := range []bool{false, true} {
		profile, network := copyFixture(t), newTestAuthority(t)
		require.NoError(t, profile.storage.Remove(bootstrapFileName))
		backup := network.signer
		network.addKey(false)
		if hasDirectory { // A link of release 8bd45e4d names only its signer.
			network.addLink(profile, 1)
			network.serveDirectory(profile)
		} else {
			network.addLink(profile, 1, network.directory.Authorities...)
		}
		network.signer = backup
		network.serveDirectory(profile)
		require.True(t, openTestStore(t, profile).isComplete())
		network.addLink(profile, 2)
		network.serveDirectory(profile)
		requireLinkCount(t, profile, 2)
	}
}
