package client_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestPhoneThatWasAbsentDuringTheRemovalOfItsRegionReportsIt(t *testing.T) {
	knownissue.ExpectFailure(t, "the removal is not reported", func(t *testing.T) {
		t.Helper()
		network, regionNames := startRegions(t, 2)
		portals, link := network.ListRouters(topology.Portal), new(accessNetwork)
		options := link.getOptions()
		options.Region, options.DialContext = portals[0].GroupName, refuseTCP
		alice := localphonetest.LogIn(t, network, "Alice", options)
		require.NoError(t, alice.Close())
		retireRegion(t, network, options.Region)
		network.Kill(slices.DeleteFunc(portals, func(portal *cluster.Router) bool { return portal.GroupName != options.Region })...)

		var hasProbedOtherRegion atomic.Bool
		link.setFilter(func(_ []byte, destination netip.AddrPort) (time.Duration, bool) {
			if name, isPortal := regionNames[destination]; isPortal && name != options.Region {
				hasProbedOtherRegion.Store(true)
			}
			return 0, true
		})
		phone := localphonetest.StartPhone(t, alice.Profile, options)
		results := make(chan error, 1)
		go func() { results <- phone.Resume(t.Context()) }()
		status := waitForStatus(t, phone, func(status client.Status) bool { return status.Err != nil })
		require.False(t, hasProbedOtherRegion.Load())
		if status.State != client.StateOffline {
			require.ErrorIs(t, status.Err, client.ErrUnreachable)
			require.NoError(t, phone.SetRegion(""))
			require.NoError(t, localphonetest.Receive(t, results))
			require.True(t, hasProbedOtherRegion.Load())
		}
		require.ErrorIs(t, status.Err, client.ErrUnknownRegion, "the removal is not reported")
	})
}
