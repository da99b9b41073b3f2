package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/portallink"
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
	profile, network := copyFixture(t), newTestAuthority(t)
	network.installBootstrap(profile)
	require.NoError(t, profile.AddPortalLink(network.formatLink(1)+"\n"+network.formatLink(2)))
	requireBothLinks(t, profile)
}

func TestQuotedBootstrapFileIsInstalledFromOneLine(t *testing.T) {
	profile := copyFixture(t)
	contents := string(readTestFile(t, profile.getPath(bootstrapFileName)))
	// A text field of one line replaces each line break with a space.
	text := strings.ReplaceAll("> "+strings.ReplaceAll(contents, "\n", "\n> "), "\n", " ")
	require.NoError(t, profile.InstallBootstrap([]byte(text)), "the quoted file was refused")
}
