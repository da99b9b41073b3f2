package client_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestMembersOfARemovedHomeAreNotOnline(t *testing.T) {
	t.Parallel()
	network, ctx := localphonetest.StartHomeNetwork(t), localphonetest.NewContext(t)
	options := client.Options{Region: network.Abroad.Name}
	running := localphonetest.StartPhone(t, network.NewRegionalProfile(t, "Amara"), options)
	starting := localphonetest.StartPhone(t, network.NewRegionalProfile(t, "Bola"), options)
	require.NoError(t, running.Login(ctx))
	publishDirectory(t, network.Cluster, func(spec *topologyfile.Spec) {
		spec.Routers = slices.DeleteFunc(spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Home != "" })
		spec.Homes = map[string]topologyfile.RegionalHomeSpec{network.Home.Name: {IsRemoved: true}}
	})
	running.ReportNetworkChange() // Its next keepalive would show the directory too.
	runInBackground(ctx, starting.Resume)
	isRemoved := func(status client.Status) bool { return errors.Is(status.Err, client.ErrUnknownHome) }
	require.Equal(t, client.StateReconnecting, waitForStatus(t, running, isRemoved).State)
	require.Equal(t, client.StateLoggingIn, waitForStatus(t, starting, isRemoved).State)
}
