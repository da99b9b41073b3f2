package client_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestPhoneInARegionWithoutSpinesSaysThatItIsCutOff(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	registered := localphonetest.LogIn(t, network, "Alice", client.Options{})
	starting := localphonetest.StartPhone(t, localphonetest.NewProfile(t, network, "Bob"), client.Options{})
	isIsolated := func(status client.Status) bool { return errors.Is(status.Err, client.ErrRegionIsolated) }
	network.Kill(network.ListRouters(topology.Spine)...)
	require.ErrorIs(t, waitForStatus(t, registered.Phone, isIsolated).Err, client.ErrUnreachable)
	result := runInBackground(ctx, starting.Resume)
	require.NotContains(t, waitForStatus(t, starting, isIsolated).Err.Error(), "no portal")

	require.NoError(t, network.Restart(network.ListRouters(topology.Spine)...))
	require.NoError(t, localphonetest.Receive(t, result))
	require.NoError(t, registered.WaitOnline(ctx))
}
