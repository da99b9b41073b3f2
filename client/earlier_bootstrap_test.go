package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestBootstrapFileKeepsThePortalsOfEarlierFilesOfItsNetwork(t *testing.T) {
	for _, hasDirectory := range []bool{false, true} {
		profile, network := copyFixture(t), newTestAuthority(t)
		listNewPortals := func(directory *topology.Directory) (portals []topology.RouterID) {
			for _, portal := range directory.Regions[0].Portals {
				if portal.ID >= 100 {
					portals = append(portals, portal.ID)
				}
			}
			return slices.Sorted(slices.Values(portals))
		}
		installPortal := func(signer *testAuthority, id topology.RouterID) {
			signer.directory.Version, signer.directory.Regions[0].Portals = 9, []topology.PortalEntry{{ID: id}}
			signer.installBootstrap(profile)
		}
		if network.installBootstrap(profile); hasDirectory {
			network.serveDirectory(profile)
		}
		installPortal(network, 100)
		running, err := Start(profile, Options{})
		require.NoError(t, err)
		installPortal(network, 101)
		installPortal(network, 102)
		running.reloadBootstrap()
		require.NoError(t, running.Close())
		require.Equal(t, []topology.RouterID{100, 101, 102}, listNewPortals(running.store.directory))
		require.Equal(t, []topology.RouterID{100, 101, 102}, listNewPortals(openTestStore(t, profile).directory))

		installPortal(newTestAuthority(t), 103)
		require.Equal(t, []topology.RouterID{103}, listNewPortals(openTestStore(t, profile).directory))
	}
}
