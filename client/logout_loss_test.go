package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestLoggedOutProfileDisplacesNoDeviceAfterItsGroupLosesAllDisks(t *testing.T) {
	t.Parallel()
	network, _ := startRegions(t, 1)
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	holder := addDevice(t, bob)
	require.NoError(t, bob.Logout(localphonetest.NewContext(t)))
	require.NoError(t, bob.Close())
	restart, err := network.Inject(cluster.ActionWipe, network.ListRouters(topology.Lighthouse)...)
	require.NoError(t, err)
	require.NoError(t, restart())
	require.NoError(t, holder.Resume(localphonetest.NewContext(t)))
	bob.Phone = localphonetest.StartPhone(t, bob.Profile, client.Options{})
	require.ErrorIs(t, bob.Resume(localphonetest.NewContext(t)), client.ErrSuperseded)
	require.NoError(t, bob.Login(localphonetest.NewContext(t)))
}
