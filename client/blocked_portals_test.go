package client_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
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
