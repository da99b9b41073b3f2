package transport

import (
	"context"
	"net"
	"net/netip"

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

// watchSourceAddresses reports a network change when one of destinations gets a new source address.
// Losing the route is not a change, because the same address may return.
func (s *Sockets) watchSourceAddresses(destinations []netip.AddrPort, findSource func(netip.AddrPort) netip.Addr) {
	sources := make([]netip.Addr, len(destinations))
	for index, destination := range destinations {
		sources[index] = findSource(destination)
	}
	unchanged, reportChange := context.WithCancel(s.ctx)
	s.checkSourceAddresses = func() bool {
		for index, destination := range destinations {
			if source := findSource(destination); source.IsValid() && source != sources[index] {
				reportChange()
			}
		}
		return unchanged.Err() == nil
	}
	s.goroutines.Go(func() {
		for sleep(unchanged, timing.SourceAddressInterval) {
			s.checkSourceAddresses()
		}
		if s.ctx.Err() == nil {
			s.config.HandleNetworkChange()
		}
	})
}

// FindSourceAddresses returns the address that the system would send from to reach each of destinations.
func FindSourceAddresses(destinations []netip.AddrPort) (sources []netip.Addr) {
	for _, destination := range destinations {
		sources = append(sources, findSourceAddress(destination))
	}
	return sources
}
