package accessnet

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/poll"
	"github.com/vanterra/mist/internal/router/udp"
)

var (
	oldAddress, newAddress = netip.MustParseAddr("127.40.0.1"), netip.MustParseAddr("127.40.0.2")
	probe                  = (&access.Packet{Kind: access.PacketProbe, ID: 7}).Append(nil)
)

// fixture is one phone that has sent a packet to one portal.
type fixture struct {
	*Network
	portal         *udp.Socket
	now            clock.Time
	deliveredCount int
}

func openSocket(t *testing.T, address string) *udp.Socket {
	socket, err := udp.Listen(netip.MustParseAddrPort(address))
	require.NoError(t, err)
	t.Cleanup(socket.Close)
	return socket
}

func newFixture(t *testing.T, settings workload.Network) *fixture {
	f := &fixture{portal: openSocket(t, "127.0.0.1:0")}
	settings.NATTimeout = 30 * time.Second
	f.Network = New(openSocket(t, "0.0.0.0:0"), settings, rand.New(rand.NewPCG(1, 2)), func(uint32, []byte) { f.deliveredCount++ })
	f.now = clock.Now()
	f.SetAddress(0, oldAddress)
	f.TrackAttachment(0, 7, true)
	f.sendProbe()
	return f
}

func (f *fixture) sendProbe() {
	f.Send(f.now, 0, &topology.PortalEntry{Addresses: []netip.AddrPort{f.portal.Address}}, probe)
}

// receiveProbe reports whether a packet from source to destination is delivered at once.
func (f *fixture) receiveProbe(source netip.AddrPort, destination netip.Addr) bool {
	before := f.deliveredCount
	f.Receive(f.now, &udp.Datagram{Remote: source, Local: destination, Payload: (&access.Packet{Kind: access.PacketProbeReply, ID: 7}).Append(nil)})
	return f.deliveredCount > before
}

func TestPortalSeesThePhonesAddress(t *testing.T) {
	f := newFixture(t, workload.Network{})
	f.socket.Flush()
	poller, err := poll.New()
	require.NoError(t, err)
	defer poller.Close()
	require.NoError(t, poller.Add(f.portal.Descriptor))
	require.NotEmpty(t, poller.Wait(f.now.Add(time.Minute)))
	datagrams, _ := f.portal.Receive()
	require.Equal(t, oldAddress, datagrams[0].Remote.Addr())
}

func TestInboundPacketNeedsALiveMappingForItsPortal(t *testing.T) {
	f := newFixture(t, workload.Network{})
	require.False(t, f.receiveProbe(netip.MustParseAddrPort("127.0.0.2:1"), oldAddress))
	f.now = f.now.Add(29 * time.Second)
	require.True(t, f.receiveProbe(f.portal.Address, oldAddress))
	f.now = f.now.Add(2 * time.Second)
	require.False(t, f.receiveProbe(f.portal.Address, oldAddress), "an inbound packet refreshed the mapping")
	f.sendProbe()
	require.True(t, f.receiveProbe(f.portal.Address, oldAddress))
}

func TestRoamKillsTheOldAddress(t *testing.T) {
	f := newFixture(t, workload.Network{})
	f.SetAddress(0, newAddress)
	require.False(t, f.receiveProbe(f.portal.Address, newAddress))
	f.sendProbe()
	require.False(t, f.receiveProbe(f.portal.Address, oldAddress))
	require.True(t, f.receiveProbe(f.portal.Address, newAddress))
}

func TestRoamLosesThePacketsInFlight(t *testing.T) {
	f := newFixture(t, workload.Network{Delay: time.Second})
	f.receiveProbe(f.portal.Address, oldAddress)
	f.SetAddress(0, newAddress)
	f.ReleasePackets(f.now.Add(time.Minute), 10)
	require.Zero(t, f.deliveredCount)
}

func TestLossDuplicationDelayAndJitter(t *testing.T) {
	const packetCount, expectedCount = 10_000, 10_000 * 0.8 * 1.1
	f := newFixture(t, workload.Network{Loss: 0.2, Duplicate: 0.1, Delay: time.Second, Jitter: 2 * time.Second})
	for range packetCount {
		f.receiveProbe(f.portal.Address, oldAddress)
	}
	f.ReleasePackets(f.now.Add(time.Second-1), 2*packetCount)
	require.Zero(t, f.deliveredCount)
	f.ReleasePackets(f.now.Add(2*time.Second), 2*packetCount)
	require.InEpsilon(t, expectedCount/2, f.deliveredCount, 0.05)
	f.ReleasePackets(f.now.Add(3*time.Second+2*time.Millisecond), 2*packetCount)
	require.InEpsilon(t, expectedCount, f.deliveredCount, 0.02)
	require.Equal(t, f.now.Add(time.Minute), f.GetNextRelease(f.now.Add(time.Minute)))
}

func TestRateSpacesPacketsAndDropsBeyondTheBuffer(t *testing.T) {
	const bytesPerSecond, packetCount = 8000, 1000
	size := bottleneck.HeaderSize + len(probe)
	f := newFixture(t, workload.Network{RateKbit: 8 * bytesPerSecond / 1000})
	for range packetCount {
		require.False(t, f.receiveProbe(f.portal.Address, oldAddress))
	}
	f.ReleasePackets(f.now.Add(time.Second), packetCount)
	require.InDelta(t, bytesPerSecond/size, f.deliveredCount, 1)
	f.ReleasePackets(f.now.Add(10*time.Second), packetCount)
	require.InDelta(t, bottleneck.AccessBufferSize/size, f.deliveredCount, 1)
	require.EqualValues(t, (1+packetCount)*size, f.ByteCount)

	f.now = f.now.Add(10 * time.Second)
	for range bytesPerSecond / size {
		f.sendProbe()
	}
	f.ReleasePackets(f.now.Add(990*time.Millisecond), packetCount)
	require.Less(t, f.GetNextRelease(f.now.Add(time.Minute)), f.now.Add(time.Second), "the phone sends at the same rate")
}

func TestCutPathLosesBothDirections(t *testing.T) {
	f := newFixture(t, workload.Network{})
	f.IsPathCut = func(uint32, topology.RouterID) bool { return true }
	packetCount := f.PacketCount
	f.sendProbe()
	require.Equal(t, packetCount, f.PacketCount)
	require.False(t, f.receiveProbe(f.portal.Address, oldAddress))
	f.IsPathCut = nil
	require.True(t, f.receiveProbe(f.portal.Address, oldAddress))
}
