// Package nat64 reaches IPv4 addresses from a network that has only IPv6.
package nat64

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
)

// A DNS64 resolver answers a query for discoveryName with discoveryAddresses inside its prefix (RFC 7050).
const discoveryName = "ipv4only.arpa."

var (
	discoveryAddresses = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}
	// WellKnownPrefix is that of RFC 6052, section 2.1.
	WellKnownPrefix = netip.MustParsePrefix("64:ff9b::/96")
)

// IsNeeded reports whether err shows that the system has no IPv4 route to destination. Only then does
// a phone ask its resolver.
func IsNeeded(destination netip.Addr, err error) bool {
	return err != nil && destination.Unmap().Is4() && destination.IsGlobalUnicast() &&
		slices.ContainsFunc(noRouteErrors, func(target error) bool { return errors.Is(err, target) })
}

// EmbedAddress returns the IPv6 form of an IPv4 destination (RFC 6052, section 2.2).
func EmbedAddress(prefix netip.Prefix, destination netip.AddrPort) netip.AddrPort {
	const reservedIndex = 8
	bytes, index := prefix.Masked().Addr().As16(), prefix.Bits()/8
	for _, octet := range destination.Addr().As4() {
		if index == reservedIndex {
			index++
		}
		bytes[index] = octet
		index++
	}
	return netip.AddrPortFrom(netip.AddrFrom16(bytes), destination.Port())
}

// findPrefix returns the prefix of the first answer that embeds one of discoveryAddresses.
func findPrefix(answers []netip.Addr) (netip.Prefix, bool) {
	for _, answer := range answers {
		for _, length := range []int{96, 64, 56, 48, 40, 32} {
			prefix := netip.PrefixFrom(answer, length).Masked()
			isEmbedded := func(address netip.Addr) bool {
				return EmbedAddress(prefix, netip.AddrPortFrom(address, 0)).Addr() == answer
			}
			if answer.Unmap().Is6() && slices.ContainsFunc(discoveryAddresses, isEmbedded) {
				return prefix, true
			}
		}
	}
	return netip.Prefix{}, false
}

// LookUpPrefix asks resolver for the network's prefix.
func LookUpPrefix(ctx context.Context, resolver *net.Resolver) (prefix netip.Prefix, found bool) {
	answers, _ := resolver.LookupNetIP(ctx, "ip6", discoveryName)
	return findPrefix(answers)
}
