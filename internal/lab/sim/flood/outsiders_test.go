package flood

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/portal"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/udp"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

// recordingSocket keeps the packets that a portal sends.
type recordingSocket struct{ packets [][]byte }

func (s *recordingSocket) SendPacket(_ access.Endpoint, packet []byte) {
	s.packets = append(s.packets, slices.Clone(packet))
}

// The flood and the portal's core take turns in virtual time, so the machine's speed changes no count.
func TestHandshakeFloodExhaustsThePortalsQuotaAndAnswersItsCookies(t *testing.T) {
	const initiationCount, unprovenQuota = 1000, 600
	loopback, staticKey := netip.MustParseAddrPort("127.0.0.1:0"), crypt.Key{3}
	listener, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopback))
	require.NoError(t, err)
	defer listener.Close()
	socket, err := udp.Listen(loopback)
	require.NoError(t, err)
	defer socket.Close()

	address, replies := listener.LocalAddr().(*net.UDPAddr).AddrPort(), new(recordingSocket)
	network := nodetest.NewNetwork(topology.Router{ID: 1, Level: topology.Portal, Group: 1}, topology.Router{ID: 2, Level: topology.Relay, Group: 1})
	core := portal.New(network.NewEnvironment(), network.View, portal.Config{StaticKey: staticKey, Socket: replies})
	entry := topology.PortalEntry{ID: 1, PublicKey: crypt.ImportPrivateKey(staticKey).Public, Addresses: []netip.AddrPort{address}}
	flood := newOutsiders(&Config{
		Flood:      workload.Flood{Kind: workload.FloodHandshake, Sources: 1, PerSecond: 1000},
		Directory:  &topology.Directory{Regions: []topology.Region{{ID: 1, Portals: []topology.PortalEntry{entry}}}},
		GetAddress: func(int) netip.Addr { return netip.Addr{} }, SentCount: new(atomic.Int64),
	}, socket, crypt.NewSeededRandom([32]byte{1}))

	now, buffer, receivedCount, responseCount := clock.Time(time.Hour), make([]byte, udp.MaxPayload), int64(0), 0
	for range initiationCount + 1 { // The first call of advance sends nothing.
		now = now.Add(tick)
		_, err := core.Advance(now)
		require.NoError(t, err)
		for flood.advance(now); receivedCount < flood.SentCount.Load(); receivedCount++ {
			socket.Flush()
			require.NoError(t, listener.SetReadDeadline(time.Now().Add(time.Minute)))
			size, source, err := listener.ReadFromUDPAddrPort(buffer)
			require.NoError(t, err)
			core.HandlePacket(now, access.NewEndpoint(source, access.TransportUDP), buffer[:size])
			for _, payload := range replies.packets {
				var reply access.Packet
				require.True(t, reply.Parse(payload))
				if reply.Kind == access.PacketResponse {
					responseCount++
				}
				flood.handleDatagram(now, &udp.Datagram{Remote: address, Payload: payload})
			}
			replies.packets = nil
		}
	}
	require.Equal(t, initiationCount-unprovenQuota, network.GetCount(t, "cookie_required"))
	require.Equal(t, initiationCount, responseCount, "the portal must accept each initiation, at the latest with its cookie")
}
