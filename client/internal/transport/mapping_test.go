package transport

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestNoMappingProbeIsSentFromANewSourceAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lastSocket *fakeSocket
		sockets := Open(Config{
			ListenPacket: func() (net.PacketConn, error) {
				lastSocket = &fakeSocket{closed: make(chan struct{})}
				return lastSocket, nil
			},
			HandleNetworkChange: func() {},
		})
		defer sockets.Close()
		source := netip.MustParseAddr("192.0.2.1")
		sockets.watchSourceAddresses(make([]netip.AddrPort, 1), func(netip.AddrPort) netip.Addr { return source })
		for portal, expectsPacket := range []bool{true, false} {
			address := getAddress(1, portal, UDP4)
			require.True(t, sockets.SendMappingProbe(UDP4, &topology.PortalEntry{Addresses: []netip.AddrPort{address}}, nil))
			_, isSent := lastSocket.probed.Load(address)
			require.Equal(t, expectsPacket, isSent)
			source = source.Next()
		}
	})
}
