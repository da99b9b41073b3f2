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

func TestNoSearchProbeIsSentFromANewSourceAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &fakeSocket{closed: make(chan struct{})}
		sockets := Open(Config{ListenPacket: func() (net.PacketConn, error) { return socket, nil }, HandleNetworkChange: func() {}})
		defer sockets.Close()
		source := netip.MustParseAddr("192.0.2.1")
		sockets.watchSourceAddresses(make([]netip.AddrPort, 1), func(netip.AddrPort) netip.Addr { return source })
		for portal, expectsPacket := range []bool{true, false} {
			address := getAddress(1, portal, UDP4)
			(&search{sockets: sockets}).probeUDP(t.Context(), Route{Region: 1}, &topology.PortalEntry{Addresses: []netip.AddrPort{address}})
			_, isSent := socket.probed.Load(address)
			require.Equal(t, expectsPacket, isSent)
			source = source.Next()
		}
	})
}
