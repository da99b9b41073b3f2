package mediarelay

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/turnclient"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestServerThatIsDownDoesNotDelayTheAllocation(t *testing.T) {
	knownissue.ExpectFailure(t, "the allocation took", func(t *testing.T) {
		result := runServerSearch(t, 50*time.Millisecond, fakeServer{time.Minute, os.ErrDeadlineExceeded}, fakeServer{duration: 100 * time.Millisecond})
		require.GreaterOrEqual(t, result.serverIndex, 0)
		require.Less(t, result.duration, 2*time.Second, "the allocation took %s", result.duration)
	})
}

func listenOnLoopback(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	t.Helper()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket, netip.MustParseAddrPort(socket.LocalAddr().String())
}

func TestLargeRTPPacketIsForwardedWhole(t *testing.T) {
	knownissue.ExpectFailure(t, "the peer got 2048 bytes", func(t *testing.T) {
		softphone, softphoneAddress := listenOnLoopback(t)
		peer, peerAddress := listenOnLoopback(t)
		socket, address := listenOnLoopback(t)
		relayed, _ := listenOnLoopback(t)
		c := &component{socket: socket, route: route{allocation: &turnclient.Allocation{Relayed: relayed}, softphone: softphoneAddress, peer: peerAddress}}
		go c.forwardToPeer("name")
		packet := make([]byte, 2572) // 20 ms of L16 in stereo at 32 kHz.
		packet[0] = 0x80
		_, err := softphone.WriteToUDPAddrPort(packet, address)
		require.NoError(t, err)
		require.NoError(t, peer.SetReadDeadline(time.Now().Add(time.Minute)))
		size, err := peer.Read(make([]byte, 1<<16))
		require.NoError(t, err)
		require.Equal(t, len(packet), size, "the peer got %d bytes", size)
	})
}

func TestSoftphoneThatDescribesAMappedPortIsAdmitted(t *testing.T) {
	knownissue.ExpectFailure(t, "the softphone's packets are dropped", func(t *testing.T) {
		var c component
		c.setDestinations(netip.MustParseAddrPort("192.0.2.1:61000"), netip.AddrPort{})
		require.True(t, c.admitSource(netip.MustParseAddrPort("127.0.0.1:4000")), "the softphone's packets are dropped")
	})
}
