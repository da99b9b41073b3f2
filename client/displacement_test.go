package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestSupersededProfileNeedsALoginAfterItsGroupLosesAllDisks(t *testing.T) {
	t.Parallel()
	network, _ := startRegions(t, 1)
	ctx := localphonetest.NewContext(t)
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	holder := addDevice(t, bob)
	require.NoError(t, holder.Login(ctx))
	waitForState(t, bob, client.StateOffline)
	require.NoError(t, holder.Close())
	restartAfterDataLoss := func() {
		require.NoError(t, bob.Close())
		restart, err := network.Inject(cluster.ActionWipe, network.ListRouters(topology.Lighthouse)...)
		require.NoError(t, err)
		require.NoError(t, restart())
		bob.Phone = localphonetest.StartPhone(t, bob.Profile, client.Options{})
	}
	restartAfterDataLoss()
	require.ErrorIs(t, bob.Resume(localphonetest.NewContext(t)), client.ErrSuperseded)
	require.NoError(t, bob.Login(localphonetest.NewContext(t)))
	restartAfterDataLoss()
	require.NoError(t, bob.Resume(localphonetest.NewContext(t)))
}
