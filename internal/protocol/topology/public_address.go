package topology

import (
	"net/netip"
	"slices"
)

// IsPublicAddress reports whether address is global unicast and not private.
func IsPublicAddress(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate()
}

// HasPublicAddress reports whether phones reach the portal at a public address.
func (e *PortalEntry) HasPublicAddress() bool {
	return IsPublicAddress(e.WebSocketIP) || slices.ContainsFunc(e.Addresses, func(address netip.AddrPort) bool { return IsPublicAddress(address.Addr()) })
}
