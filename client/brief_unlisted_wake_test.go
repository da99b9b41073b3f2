package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestPhoneThatSuspendsAtOnceReturnsToListedPortals(t *testing.T) {
	t.Parallel()
	service, ctx := pushtest.Start(t), localphonetest.NewContext(t)
	_, firewall, profile := startCensoredNetwork(t, cluster.Options{PushServices: []string{service.URL}})
	phone := localphonetest.StartPhone(t, profile, firewall.getOptions())
	require.NoError(t, phone.Resume(ctx))
	key, err := phone.GetVAPIDKey()
	require.NoError(t, err)
	issued := service.Subscribe(key)
	subscription := client.PushSubscription{Endpoint: issued.Endpoint, PublicKey: issued.PublicKey, AuthSecret: issued.AuthSecret}
	require.NoError(t, phone.Suspend(ctx, subscription))
	// wakeBriefly returns whether the wake has started on unlisted portals.
	wakeBriefly := func() bool {
		require.NoError(t, phone.Close())
		firewall.unlistedCount.Store(0)
		phone = localphonetest.StartPhone(t, profile, firewall.getOptions())
		require.NoError(t, phone.Suspend(ctx, subscription))
		return firewall.unlistedCount.Load() > 0
	}

	t.Log("a check that fails ends, and so does one that finds portals which pass only probes")
	for _, passesProbes := range []bool{false, true} {
		firewall.passesProbes.Store(passesProbes)
		phone.ExpediteListedCheck()
		require.True(t, wakeBriefly())
	}

	firewall.isBlocking.Store(false)
	phone.ExpediteListedCheck()
	require.True(t, wakeBriefly())
	require.False(t, wakeBriefly())
}
