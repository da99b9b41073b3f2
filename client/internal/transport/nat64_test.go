package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/nat64"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/dnstest"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// nat64Examples are those of RFC 6052, section 2.4. No real socket receives these addresses.
var (
	examplePortal = netip.MustParseAddrPort("192.0.2.33:7400")
	nat64Examples = map[string]string{
		"2001:db8::/32":         "2001:db8:c000:221::",
		"2001:db8:100::/40":     "2001:db8:1c0:2:21::",
		"2001:db8:122::/48":     "2001:db8:122:c000:2:2100::",
		"2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100::",
		"2001:db8:122:344::/96": "2001:db8:122:344::192.0.2.33",
		"64:ff9b::/96":          "64:ff9b::192.0.2.33",
	}
)

var errNoRoute = &net.OpError{Err: os.NewSyscallError("connect", syscall.ENETUNREACH)}

// ipv6OnlySocket has no IPv4 route.
type ipv6OnlySocket struct{ *fakeSocket }

func (s ipv6OnlySocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	if netip.MustParseAddrPort(address.String()).Addr().Is4() {
		return 0, errNoRoute
	}
	return s.fakeSocket.WriteTo(packet, address)
}

// openIPv6Only returns Sockets that reach only translated.
func openIPv6Only(t *testing.T, resolver *net.Resolver, translated netip.AddrPort) *Sockets {
	socket := &fakeSocket{roundTrips: map[netip.AddrPort]time.Duration{translated: 1}, replies: make(chan []byte, 64), closed: make(chan struct{})}
	sockets := Open(Config{
		Resolver:     resolver,
		ListenPacket: func() (net.PacketConn, error) { return ipv6OnlySocket{socket}, nil },
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			if address != translated.String() {
				return nil, errNoRoute
			}
			return new(net.TCPConn), nil
		},
	})
	t.Cleanup(sockets.Close)
	return sockets
}

func TestIPv6OnlyPhoneReachesIPv4PortalThroughNAT64(t *testing.T) {
	for prefix, address := range nat64Examples {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			var queryCount atomic.Int32
			resolver, translated := dnstest.NewDNS64(netip.MustParsePrefix(prefix), &queryCount), netip.AddrPortFrom(netip.MustParseAddr(address), examplePortal.Port())
			sockets := openIPv6Only(t, resolver, translated)
			region := topology.Region{ID: 1, Portals: []topology.PortalEntry{{Addresses: []netip.AddrPort{examplePortal}}}}
			for range 2 {
				route, err := sockets.FindRoute(t.Context(), Query{Regions: []topology.Region{region}})
				require.NoError(t, err)
				require.Equal(t, UDP4, route.Kind)
			}
			require.EqualValues(t, 1, queryCount.Load())

			_, err := openIPv6Only(t, resolver, translated).dialTCP(t.Context(), "tcp", examplePortal.String())
			require.NoError(t, err)
		})
	}
}

func TestResolverIsAskedOnlyIfAGlobalIPv4AddressHasNoRoute(t *testing.T) {
	var queryCount atomic.Int32
	sockets := openIPv6Only(t, dnstest.NewDNS64(nat64.WellKnownPrefix, &queryCount), examplePortal)
	for _, address := range []string{examplePortal.String(), "127.0.0.1:7400", "[2001:db8::1]:7400", "portal.example:443"} {
		_, _ = sockets.dialTCP(t.Context(), "tcp", address)
	}
	require.Zero(t, queryCount.Load())
	require.False(t, nat64.IsNeeded(examplePortal.Addr(), syscall.ECONNREFUSED))
}

func TestNetworkWithoutNAT64KeepsItsError(t *testing.T) {
	resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, os.ErrClosed }}
	_, err := openIPv6Only(t, resolver, nat64.EmbedAddress(nat64.WellKnownPrefix, examplePortal)).dialTCP(t.Context(), "tcp", examplePortal.String())
	require.ErrorIs(t, err, syscall.ENETUNREACH)
}

func TestFailedSearchLooksUpTheNAT64PrefixAgain(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	t.Parallel()
	var queryCount atomic.Int32
	sockets := openIPv6Only(t, dnstest.NewDNS64(nat64.WellKnownPrefix, &queryCount), nat64.EmbedAddress(nat64.WellKnownPrefix, examplePortal))
	sockets.nat64 = nat64State{prefix: netip.MustParsePrefix("2001:db8::/32"), nextLookupTime: time.Now().Add(time.Hour)}
	query := Query{Regions: []topology.Region{{ID: 1, Portals: []topology.PortalEntry{{Addresses: []netip.AddrPort{examplePortal}}}}}}
	_, err := sockets.FindRoute(t.Context(), query)
	require.ErrorIs(t, err, ErrNoReply)
	_, err = sockets.FindRoute(t.Context(), query)
	require.NoError(t, err)
}
