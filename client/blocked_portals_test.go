package client_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestNewPhoneReachesTheLastPortalIfTheOthersAreBlocked(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(path, []byte("[generate]\nlighthouse_groups = 1\nspine_groups = 1\nspines_per_group = 2\n"+
		"regions = 1\nrelays_per_region = 2\nportals_per_region = 3\n"), 0o600))
	network := clustertest.Start(t, cluster.Options{Topology: path})
	lastPortal, link := network.ListRouters(topology.Portal)[2], new(accessNetwork)
	link.setFilter(func(_ []byte, destination netip.AddrPort) (time.Duration, bool) {
		return 0, destination == lastPortal.Address
	})
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", options)
	startRinging(t, alice, bob, nil, client.DialOptions{})
}

// A phone that drew its portals at random would need several searches and handshakes, each with a timeout.
func TestNewBootstrapFileLeadsStraightToTheOnlyPortalThatIsNotBlocked(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(path, []byte("[generate]\nlighthouse_groups = 1\nspine_groups = 1\nspines_per_group = 2\n"+
		"regions = 1\nrelays_per_region = 2\nportals_per_region = 12\n"), 0o600))
	network := clustertest.Start(t, cluster.Options{Topology: path})
	member, openPortal := localphonetest.LogIn(t, network, "Alice", client.Options{}), network.ListRouters(topology.Portal)[5]
	require.NoError(t, member.Close())
	signer, err := network.ReadAuthority()
	require.NoError(t, err)
	bootstrap, _, err := signer.IssueBootstrap([]string{openPortal.Name}, nil)
	require.NoError(t, err)

	link, firstDestination := new(accessNetwork), new(atomic.Pointer[netip.AddrPort])
	link.setFilter(func(source []byte, destination netip.AddrPort) (time.Duration, bool) {
		var packet access.Packet
		if packet.Parse(source) && packet.Kind == access.PacketInitiation {
			firstDestination.CompareAndSwap(nil, &destination)
		}
		return 0, destination == openPortal.Address
	})
	options := link.getOptions()
	options.DialContext = refuseTCP
	phone := localphonetest.StartPhone(t, member.Profile, options)
	require.NoError(t, phone.InstallBootstrap(bootstrap))
	require.NoError(t, phone.Resume(localphonetest.NewContext(t)))
	require.Equal(t, openPortal.Address, *firstDestination.Load())
}

func TestFirstLoginGetsThePortalsFromItsHomeDuringACut(t *testing.T) {
	t.Parallel()
	network := localphonetest.StartHomeNetwork(t)
	profile := network.NewRegionalProfile(t, "Amara")
	network.CutHome(t)
	phone := localphonetest.StartPhone(t, profile, client.Options{Region: network.Home.Name})
	require.NoError(t, phone.Login(localphonetest.NewContext(t)))
	require.NoError(t, phone.Close())
	_, expected, err := network.ReadDirectory()
	require.NoError(t, err)
	cached, err := profile.GetStorage().Read(client.DirectoryRecord)
	require.NoError(t, err)
	require.Equal(t, expected, cached)
}
