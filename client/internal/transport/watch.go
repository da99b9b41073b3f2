package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/vanterra/mist/internal/protocol/nat64"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// findSourceAddress returns the address that the system would send from to reach destination, or the
// zero value if it has no route. It sends nothing.
func findSourceAddress(destination netip.AddrPort) netip.Addr {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
	if nat64.IsNeeded(destination.Addr(), err) { // Any NAT64 prefix shares the default IPv6 route.
		return findSourceAddress(nat64.EmbedAddress(nat64.WellKnownPrefix, destination))
	}
	if err != nil {
		return netip.Addr{}
	}
	defer connection.Close()
	source, _ := netip.ParseAddrPort(connection.LocalAddr().String())
	return source.Addr()
}

// watchedPath is a destination and the source address that it had at first.
type watchedPath struct {
	destination netip.AddrPort
	source      netip.Addr
}

// dialSystemSocket is the default of Config.DialContext.
func (s *Sockets) dialSystemSocket(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Control: FixWindow}).DialContext(ctx, network, address)
	if err == nil && s.watchConnection != nil {
		destination, _ := netip.ParseAddrPort(connection.RemoteAddr().String())
		s.watchConnection(destination)
	}
	return connection, err
}

// watchSourceAddresses reports a network change when one of destinations gets a new source address.
// Losing the route is not a change, because the same address may return.
func (s *Sockets) watchSourceAddresses(destinations []netip.AddrPort, findSource func(netip.AddrPort) netip.Addr) {
	var paths []watchedPath
	for _, destination := range destinations {
		paths = append(paths, watchedPath{destination, findSource(destination)})
	}
	// A network may route only to its proxy, whose address is known once the phone has connected to it.
	var firstConnection atomic.Pointer[watchedPath]
	s.watchConnection = func(destination netip.AddrPort) {
		firstConnection.CompareAndSwap(nil, &watchedPath{destination, findSource(destination)})
	}
	unchanged, reportChange := context.WithCancel(s.ctx)
	checkPath := func(path watchedPath) {
		if source := findSource(path.destination); source.IsValid() && source != path.source {
			reportChange()
		}
	}
	s.checkSourceAddresses = func() bool {
		for _, path := range paths {
			checkPath(path)
		}
		if path := firstConnection.Load(); path != nil {
			checkPath(*path)
		}
		return unchanged.Err() == nil
	}
	s.goroutines.Go(func() {
		for sleep(unchanged, timing.SourceAddressInterval) {
			if s.checkSourceAddresses() && s.hasMovedBehindProxy(paths, findSource) {
				reportChange()
			}
		}
		if s.ctx.Err() == nil {
			s.config.HandleNetworkChange()
		}
	})
}

// hasMovedBehindProxy reports whether paths have lost all their routes, and another address has one to a remote proxy.
func (s *Sockets) hasMovedBehindProxy(paths []watchedPath, findSource func(netip.AddrPort) netip.Addr) bool {
	var previousSources []netip.Addr
	for _, path := range paths {
		if s.findProxySource == nil || findSource(path.destination).IsValid() {
			return false
		}
		previousSources = append(previousSources, path.source)
	}
	if !slices.ContainsFunc(previousSources, netip.Addr.IsValid) {
		return false
	}
	source := s.findProxySource(s.ctx)
	return source.IsValid() && !source.IsLoopback() && !slices.Contains(previousSources, source)
}

// FindSourceAddresses returns the address that the system would send from to reach each of destinations.
func FindSourceAddresses(destinations []netip.AddrPort) (sources []netip.Addr) {
	if !hasIPSockets {
		return nil
	}
	for _, destination := range destinations {
		sources = append(sources, findSourceAddress(destination))
	}
	return sources
}
