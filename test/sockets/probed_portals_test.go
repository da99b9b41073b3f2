package sockets

import (
	"context"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// A phone that drew its portals anew would connect to the third portal of its region in two of three starts.
func TestAttachmentsUseTheWebSocketsOfTheSearch(t *testing.T) {
	const startCount = 20
	network := clustertest.Start(t, cluster.Options{Topology: "small"})
	directory, _, err := network.ReadDirectory()
	require.NoError(t, err)
	region, thirdPortalCount, allAddresses := directory.Regions[0], 0, map[any]bool{}
	require.Len(t, region.Portals, 3)
	for range startCount {
		var addresses sync.Map
		profile := localphonetest.NewProfile(t, network, "Member")
		_, signed, err := network.ReadDirectory()
		require.NoError(t, err)
		require.NoError(t, profile.GetStorage().Write(client.DirectoryRecord, signed))
		phone := localphonetest.StartPhone(t, profile, client.Options{
			Region:       region.Name,
			ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission },
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				addresses.Store(address, true)
				return new(net.Dialer).DialContext(ctx, network, address)
			},
		})
		require.NoError(t, phone.Login(localphonetest.NewContext(t)))
		require.NoError(t, phone.Close())
		addressCount := 0
		for address := range addresses.Range {
			addressCount, allAddresses[address] = addressCount+1, true
		}
		thirdPortalCount += addressCount / 3
	}
	require.LessOrEqual(t, thirdPortalCount, startCount/4, "only a handshake that a busy machine delays may move to another portal")
	require.Len(t, allAddresses, 3, "the choice must stay random")
}
