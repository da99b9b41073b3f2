package mediarelay

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/turnclient"
)

func listenOnLoopback(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	t.Helper()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket, netip.MustParseAddrPort(socket.LocalAddr().String())
}

func TestLargeRTPPacketIsForwardedWhole(t *testing.T) {
	softphone, softphoneAddress := listenOnLoopback(t)
	peer, peerAddress := listenOnLoopback(t)
	socket, address := listenOnLoopback(t)
	relayed, _ := listenOnLoopback(t)
	c := &component{socket: socket, route: route{allocation: &turnclient.Allocation{Relayed: relayed}, softphone: softphoneAddress, peer: peerAddress}}
	go c.forwardToPeer("name")
	packet := make([]byte, 2572) // 20 ms of L16 in stereo at 32 kHz.
	packet[0] = 0x80
	_, err := softphone.WriteToUDPAddrPort(slices.Concat(packet, make([]byte, maxPacketSize)), address) // It is dropped.
	require.NoError(t, err)
	_, err = softphone.WriteToUDPAddrPort(packet, address)
	require.NoError(t, err)
	require.NoError(t, peer.SetReadDeadline(time.Now().Add(time.Minute)))
	size, err := peer.Read(make([]byte, 1<<16))
	require.NoError(t, err)
	require.Equal(t, len(packet), size, "the peer got %d bytes", size)
}

func TestSoftphoneThatDescribesAMappedPortIsAdmitted(t *testing.T) {
	var c component
	c.setDestinations(netip.MustParseAddrPort("192.0.2.1:61000"), netip.AddrPort{}, netip.MustParseAddr("127.0.0.1"))
	require.True(t, c.admitSource(netip.MustParseAddrPort("127.0.0.1:4000")), "the softphone's packets are dropped")
}

func TestOnlyTheSoftphonesHostSuppliesAMappedSource(t *testing.T) {
	var c component
	admit := func(source string) bool { return c.admitSource(netip.MustParseAddrPort(source)) }
	describe := func(address, host string) {
		c.setDestinations(netip.MustParseAddrPort(address), netip.AddrPort{}, netip.MustParseAddr(host))
	}
	describe("192.0.2.1:61000", "198.51.100.1")
	require.False(t, admit("127.0.0.1:4000"))
	require.False(t, admit("198.51.100.2:4000"))
	require.True(t, admit("198.51.100.1:4000"))
	require.False(t, admit("198.51.100.1:4002"), "the first source is final")

	describe("192.0.2.1:61002", "198.51.100.1")
	require.True(t, admit("198.51.100.1:4000"))
	require.True(t, admit("198.51.100.1:4002"), "a late packet from the former socket is not final")
	require.False(t, admit("198.51.100.1:4000"))

	describe("127.0.0.1:4004", "127.0.0.2")
	require.False(t, admit("127.0.0.2:4006"), "an address of this host is not mapped")
}

func TestMovedMediaReachesTheDescribedHost(t *testing.T) {
	pbx, desk := netip.MustParseAddrPort("198.51.100.1:4000"), netip.MustParseAddrPort("198.51.100.2:5000")
	for _, lateSource := range []netip.AddrPort{pbx, netip.AddrPortFrom(pbx.Addr(), 4100)} {
		var c component
		c.setDestinations(pbx, netip.AddrPort{}, pbx.Addr())
		c.setDestinations(desk, netip.AddrPort{}, pbx.Addr())
		c.admitSource(lateSource)
		if lateSource == pbx {
			require.Contains(t, c.getRoute().listSoftphoneDestinations(), desk, "a desk phone that sends nothing gets no media")
		}
		require.True(t, c.admitSource(desk))
		require.False(t, c.admitSource(lateSource))
		require.Equal(t, [2]netip.AddrPort{desk}, c.getRoute().listSoftphoneDestinations())
	}
}
