package client

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func (a *testAuthority) formatLink(set portallink.SetID) string {
	link, err := portallink.Sign(a.signer, &portallink.Contents{
		Set: set, OldestDirectoryVersion: 1, Region: portallink.RegionName{ID: 1, Name: "de"}, Portals: []portallink.Portal{{ID: 1, Host: "example.org"}},
	})
	require.NoError(a.t, err)
	return link.Format()
}

func requireBothLinks(t *testing.T, profile *Profile) {
	t.Helper()
	count, err := profile.CountPortalLinks()
	require.NoError(t, err)
	require.Equal(t, 2, count, "the profile has %d of 2 links", count)
}

func TestEveryPortalLinkOfAMessageIsAdded(t *testing.T) {
	knownissue.ExpectFailure(t, "the profile has 1 of 2 links", func(t *testing.T) {
		profile, network := copyFixture(t), newTestAuthority(t)
		network.installBootstrap(profile)
		require.NoError(t, profile.AddPortalLink(network.formatLink(1)+"\n"+network.formatLink(2)))
		requireBothLinks(t, profile)
	})
}

func TestQuotedBootstrapFileIsInstalledFromOneLine(t *testing.T) {
	knownissue.ExpectFailure(t, "the quoted file was refused", func(t *testing.T) {
		profile := copyFixture(t)
		contents := string(readTestFile(t, profile.getPath(bootstrapFileName)))
		// A text field of one line replaces each line break with a space.
		text := strings.ReplaceAll("> "+strings.ReplaceAll(contents, "\n", "\n> "), "\n", " ")
		require.NoError(t, profile.InstallBootstrap([]byte(text)), "the quoted file was refused")
	})
}

// interleavedStorage calls beforeWrite before each write of the portal links.
type interleavedStorage struct {
	Storage
	beforeWrite func()
}

func (s interleavedStorage) Write(name string, contents []byte) error {
	if name == portalLinksFileName {
		s.beforeWrite()
	}
	return s.Storage.Write(name, contents)
}

// addLinkDuring adds link to profile, and runs operation, which stands for another process, just before the write.
func addLinkDuring(t *testing.T, profile *Profile, link string, operation func() error) (addErr error) {
	t.Helper()
	var operationErr error
	done := make(chan struct{})
	other, err := OpenProfileWith(ProfileOptions{Storage: interleavedStorage{directoryStorage(profile.GetDirectory()), sync.OnceFunc(func() {
		go func() { operationErr = operation(); close(done) }()
		select {
		case <-done:
		case <-time.After(30 * time.Second): // It expires only if operation waits for a lock of the writer.
		}
	})}})
	require.NoError(t, err)
	addErr = other.AddPortalLink(link)
	<-done
	require.NoError(t, operationErr)
	return addErr
}

func TestConcurrentAdditionsOfPortalLinksKeepBoth(t *testing.T) {
	knownissue.ExpectFailure(t, "the profile has 1 of 2 links", func(t *testing.T) {
		profile, network := copyFixture(t), newTestAuthority(t)
		network.installBootstrap(profile)
		second := network.formatLink(2)
		require.NoError(t, addLinkDuring(t, profile, network.formatLink(1), func() error { return profile.AddPortalLink(second) }))
		requireBothLinks(t, profile)
	})
}

func TestWriteDuringAWipeLeavesNoRecord(t *testing.T) {
	knownissue.ExpectFailure(t, "the record has outlasted the wipe", func(t *testing.T) {
		profile, network := copyFixture(t), newTestAuthority(t)
		network.installBootstrap(profile)
		wipeProfile := func() error { return WipeProfile(ProfileOptions{Directory: profile.GetDirectory()}) }
		_ = addLinkDuring(t, profile, network.formatLink(1), wipeProfile) // The wipe may make it fail.
		require.NoFileExists(t, profile.getPath(portalLinksFileName), "the record has outlasted the wipe")
	})
}
