package client_test

import (
	"testing"
	"time"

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
		restartSpines, err := network.Inject(cluster.ActionWipe, network.ListRouters(topology.Spine)...) // They hold tombstones.
		require.NoError(t, err)
		restart, err := network.Inject(cluster.ActionWipe, network.ListRouters(topology.Lighthouse)...)
		require.NoError(t, err)
		require.NoError(t, restartSpines())
		require.NoError(t, restart())
		bob.Phone = localphonetest.StartPhone(t, bob.Profile, client.Options{})
	}
	restartAfterDataLoss()
	require.ErrorIs(t, bob.Resume(localphonetest.NewContext(t)), client.ErrSuperseded)
	require.NoError(t, bob.Login(localphonetest.NewContext(t)))
	restartAfterDataLoss()
	require.NoError(t, bob.Resume(localphonetest.NewContext(t)))
}

func TestProfileThatWasClosedDuringATakeoverNeedsALoginAfterItsGroupLosesAllDisks(t *testing.T) {
	t.Parallel()
	network, _ := startRegions(t, 1)
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	holder := addDevice(t, bob)
	require.NoError(t, bob.Close())
	require.NoError(t, holder.Login(localphonetest.NewContext(t)))
	require.NoError(t, holder.Close())
	waitForTombstones := func(level topology.Level) {
		for _, router := range network.ListRouters(level) {
			require.Eventually(t, func() bool {
				report, err := router.FetchStatus(t.Context())
				return err == nil && report.Metrics[`mist_events_total{event="tombstones_received"}`] > 0
			}, time.Minute, 50*time.Millisecond)
		}
	}
	waitForTombstones(topology.Spine)
	restart, err := network.Inject(cluster.ActionWipe, network.ListRouters(topology.Lighthouse)...)
	require.NoError(t, err)
	require.NoError(t, restart())
	waitForTombstones(topology.Lighthouse)
	bob.Phone = localphonetest.StartPhone(t, bob.Profile, client.Options{})
	require.ErrorIs(t, bob.Resume(localphonetest.NewContext(t)), client.ErrSuperseded)
	require.NoError(t, bob.Login(localphonetest.NewContext(t)))
}
