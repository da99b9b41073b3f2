package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// fakeSocket answers probes after the round-trip time of their destination, or never if it has none.
type fakeSocket struct {
	net.PacketConn
	roundTrips map[netip.AddrPort]time.Duration
	replies    chan []byte
	closed     chan struct{}
	// probed holds every destination.
	probed sync.Map
}

func (s *fakeSocket) WriteTo(source []byte, address net.Addr) (int, error) {
	destination := netip.MustParseAddrPort(address.String())
	s.probed.Store(destination, true)
	var packet access.Packet
	if roundTrip := s.roundTrips[destination]; roundTrip > 0 && packet.Parse(source) {
		packet.Kind = access.PacketProbeReply
		time.AfterFunc(roundTrip, func() { s.replies <- packet.Append(nil) })
	}
	return len(source), nil
}

func (s *fakeSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case reply := <-s.replies:
		return copy(buffer, reply), nil, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *fakeSocket) Close() error {
	close(s.closed)
	return nil
}

func getAddress(region, portal int, kind Kind) netip.AddrPort {
	if kind == UDP6 {
		return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(100*region+portal))
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(100*region+portal))
}

type searchResult struct {
	route            Route
	err              error
	duration         time.Duration
	hasProbedRegion3 bool
	dialCount        int32
}

// runSearch searches three regions of four portals, in virtual time and without real sockets.
func runSearch(t *testing.T, preferred topology.GroupID, getRoundTrip func(region, portal int, kind Kind) time.Duration) (result searchResult) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		socket := &fakeSocket{roundTrips: map[netip.AddrPort]time.Duration{}, replies: make(chan []byte, 1024), closed: make(chan struct{})}
		query := Query{Preferred: preferred}
		for region := 1; region <= 3; region++ {
			portals := make([]topology.PortalEntry, 4)
			for portal := range portals {
				portals[portal].WebSocketURL = "wss://" + getAddress(region, portal, UDP4).String()
				for _, kind := range []Kind{UDP4, UDP6} {
					address := getAddress(region, portal, kind)
					portals[portal].Addresses = append(portals[portal].Addresses, address)
					socket.roundTrips[address] = getRoundTrip(region, portal, kind)
				}
			}
			query.Regions = append(query.Regions, topology.Region{ID: topology.GroupID(region), Portals: portals})
		}
		var dialCount atomic.Int32
		sockets := Open(Config{
			ListenPacket: func() (net.PacketConn, error) { return socket, nil },
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				dialCount.Add(1)
				return nil, os.ErrPermission
			},
		})
		defer sockets.Close()
		startTime := time.Now()
		reply, err := sockets.FindRoute(t.Context(), query)
		result.route, result.err = reply.Route, err
		result.duration, result.dialCount = time.Since(startTime), dialCount.Load()
		for portal := range 4 {
			_, isProbed := socket.probed.Load(getAddress(3, portal, UDP4))
			result.hasProbedRegion3 = result.hasProbedRegion3 || isProbed
		}
	})
	return result
}

func overIPv4(milliseconds ...int) func(int, int, Kind) time.Duration {
	return func(region, _ int, kind Kind) time.Duration {
		if kind == UDP6 {
			return 0
		}
		return time.Duration(milliseconds[region-1]) * time.Millisecond
	}
}

func TestFindRoute(t *testing.T) {
	const millisecond = time.Millisecond
	require.Equal(t, searchResult{route: Route{Region: 2, Kind: UDP4}, duration: 20 * millisecond, hasProbedRegion3: true},
		runSearch(t, 0, overIPv4(90, 20, 25)), "the nearest region wins")
	require.Equal(t, searchResult{route: Route{Region: 1, Kind: UDP4}, duration: 30 * millisecond},
		runSearch(t, 1, overIPv4(30, 5, 5)), "a nearby previous region is kept, and no other is probed")
	require.Equal(t, searchResult{route: Route{Region: 3, Kind: UDP4}, duration: timing.ProbeHeadStart + 10*millisecond, hasProbedRegion3: true},
		runSearch(t, 1, overIPv4(80, 80, 10)), "a distant previous region is left")
	require.Equal(t, searchResult{route: Route{Region: 2, Kind: UDP4}, duration: 650 * millisecond, hasProbedRegion3: true},
		runSearch(t, 0, overIPv4(0, 650, 0)), "a satellite link needs no WebSocket")

	result := runSearch(t, 0, func(region, portal int, kind Kind) time.Duration {
		if region == 2 && portal == 3 && kind == UDP6 {
			return millisecond
		}
		return 0
	})
	require.Equal(t, Route{Region: 2, Kind: UDP6}, result.route, "later rounds reach every portal and both address families")

	result = runSearch(t, 0, overIPv4(0, 0, 0))
	require.ErrorIs(t, result.err, ErrNoReply)
	require.Equal(t, timing.SearchTimeout, result.duration)
	require.Positive(t, result.dialCount)
}

func TestNewSourceAddressIsNetworkChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var source atomic.Pointer[netip.Addr]
		var changeCount atomic.Int32
		sockets := Open(Config{
			ListenPacket:        func() (net.PacketConn, error) { return nil, os.ErrPermission },
			HandleNetworkChange: func() { changeCount.Add(1) },
		})
		defer sockets.Close()
		first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("198.51.100.1")
		source.Store(&first)
		sockets.watchSourceAddresses(make([]netip.AddrPort, 1), func(netip.AddrPort) netip.Addr { return *source.Load() })
		for _, step := range []struct {
			address       netip.Addr
			expectedCount int32
		}{{first, 0}, {netip.Addr{}, 0}, {first, 0}, {second, 1}} {
			source.Store(&step.address)
			time.Sleep(timing.SourceAddressInterval)
			synctest.Wait()
			require.Equal(t, step.expectedCount, changeCount.Load())
		}
	})
}

func TestNothingIsSentFromANewSourceAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, changes := &fakeSocket{closed: make(chan struct{})}, make(chan struct{}, 1)
		sockets := Open(Config{
			ListenPacket:        func() (net.PacketConn, error) { return socket, nil },
			HandleNetworkChange: func() { changes <- struct{}{} },
		})
		defer sockets.Close()
		source := netip.MustParseAddr("192.0.2.1")
		sockets.watchSourceAddresses(make([]netip.AddrPort, 1), func(netip.AddrPort) netip.Addr { return source })
		for portal, expectsPacket := range []bool{true, false} {
			sockets.Send(UDP4, &topology.PortalEntry{Addresses: []netip.AddrPort{getAddress(1, portal, UDP4)}}, nil)
			_, isSent := socket.probed.Load(getAddress(1, portal, UDP4))
			require.Equal(t, expectsPacket, isSent)
			source = source.Next()
		}
		synctest.Wait()
		require.Len(t, changes, 1)
	})
}

func TestNewSourceAddressTowardAProxyIsNetworkChange(t *testing.T) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	sockets := Open(Config{ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission }, HandleNetworkChange: func() {}})
	defer sockets.Close()
	var source atomic.Pointer[netip.Addr]
	source.Store(new(netip.MustParseAddr("192.0.2.1")))
	sockets.watchSourceAddresses([]netip.AddrPort{getAddress(1, 1, UDP4)}, func(destination netip.AddrPort) netip.Addr {
		if destination.String() != proxy.Addr().String() {
			return netip.Addr{} // The network has no route to a portal.
		}
		return *source.Load()
	})
	connection, err := sockets.dialTCP(t.Context(), "tcp", proxy.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.True(t, sockets.checkSourceAddresses())
	source.Store(new(source.Load().Next()))
	require.False(t, sockets.checkSourceAddresses())
}
