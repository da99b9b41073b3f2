package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// newAuthorityWithSecondRegion returns an authority whose region "fr" has the portals 3 and 4.
func newAuthorityWithSecondRegion(t *testing.T) *testAuthority {
	t.Helper()
	network := newRevokingAuthority(t)
	portals := []topology.PortalEntry{{ID: 3, PublicKey: [32]byte{3}}, {ID: 4, PublicKey: [32]byte{4}}}
	network.directory.Regions = append(network.directory.Regions, topology.Region{ID: 2, Name: "fr", Portals: portals})
	return network
}

func TestRestrictedNewMemberReportsThatItKnowsOnlyThePortalsOfTheFile(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		region   string
		portals  []topology.RouterID
		expected error
	}{
		"listed region":   {"fr", []topology.RouterID{1, 3}, ErrBootstrapPortalsUnreachable},
		"omitted region":  {"fr", []topology.RouterID{1}, ErrUnreachable},
		"no fixed region": {"", []topology.RouterID{1, 3}, ErrUnreachable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			profile := copyFixture(t)
			newAuthorityWithSecondRegion(t).installRegionalBootstrap(profile, test.portals...)
			running, err := Start(profile, Options{Region: test.region})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, running.Close()) })
			require.Equal(t, test.expected, waitForLoginError(t, running))
		})
	}
}

func TestRestrictedPhoneSearchesBeyondTheBlockedPortalsOfItsFile(t *testing.T) {
	for name, hasEndedPortals := range map[string]bool{"new member": false, "ended portals": true} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, "the search repeats only the blocked portal", func(t *testing.T) {
				t.Helper()
				profile, network := copyFixture(t), newAuthorityWithSecondRegion(t)
				if hasEndedPortals {
					network.installRegionalBootstrap(profile, 1)
					network.storeDirectory(profile)
					network.directory.Version, network.directory.Revocations = 2, topology.Revocations{OldestVersion: 2}
				}
				network.installRegionalBootstrap(profile, 1, 3)
				running, err := Start(profile, Options{Region: "fr"})
				require.NoError(t, err)
				require.NoError(t, running.Close())
				running.searchDelay = timing.SearchBackoff
				query, err := running.buildQuery()
				require.NoError(t, err)
				require.NotEqual(t, []topology.RouterID{3}, listPortalIDs(query.Regions), "the search repeats only the blocked portal")
			})
		})
	}
}
