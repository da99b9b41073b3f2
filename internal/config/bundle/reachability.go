package bundle

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// CheckReachability reports the addresses in the topology that a router with config cannot serve or
// dial. Ports and unicast addresses may differ from the topology's, because a NAT may translate them.
func (b *Bundle) CheckReachability(config *Config) error {
	return errors.Join(b.checkPortalListeners(&config.Listen), b.checkLinkListener(config.Listen.Link), b.checkSourceAddress(config.SourceAddress))
}

// canExchangePackets reports whether a socket bound to local can serve or dial the published address.
func canExchangePackets(local, published netip.Addr) bool {
	if local.IsLoopback() && !published.IsLoopback() {
		return false
	}
	return local == netip.IPv6Unspecified() || local.Unmap().Is4() == published.Unmap().Is4()
}

// FindPortalEntry returns a zero entry unless the router is a portal that the directory lists, or an unlisted one. The URL of
// the latter lacks its secret path.
func (b *Bundle) FindPortalEntry() topology.PortalEntry {
	if unlisted := b.View.Unlisted; unlisted != nil {
		return topology.PortalEntry{
			ID: b.View.Self.ID, PublicKey: [32]byte(crypt.NewNoiseKey(b.StaticKey).Public), IsUnlisted: true,
			WebSocketURL: unlisted.WebSocketURL, WebSocketIP: unlisted.WebSocketIP, WebSocketKeepsTraces: unlisted.WebSocketKeepsTraces,
		}
	}
	if b.View.Portal != nil {
		return *b.View.Portal
	}
	if directory := b.record.directory; directory != nil { // A bundle with a cleartext directory has no View.Portal.
		for _, region := range directory.Regions {
			for _, entry := range region.Portals {
				if entry.ID == b.View.Self.ID {
					return entry
				}
			}
		}
	}
	return topology.PortalEntry{}
}

func (b *Bundle) checkPortalListeners(listen *Listen) error {
	entry := b.FindPortalEntry()
	for _, published := range entry.Addresses {
		if !slices.ContainsFunc(listen.UDP, func(local netip.AddrPort) bool { return canExchangePackets(local.Addr(), published.Addr()) }) {
			return newListenerError("listen.udp", listen.UDP, published)
		}
	}
	if entry.WebSocketURL != "" && !listen.WebSocket.IsValid() {
		return fmt.Errorf("listen.websocket: is not set, but the topology has websocket_url %q", entry.WebSocketURL)
	}
	return nil
}

func (b *Bundle) checkLinkListener(local netip.AddrPort) error {
	// A host name may resolve to either family, and a TCP listener on either wildcard accepts both.
	if published, err := netip.ParseAddrPort(b.View.Self.Address); err == nil && !local.Addr().IsUnspecified() && !canExchangePackets(local.Addr(), published.Addr()) {
		return newListenerError("listen.link", local, published)
	}
	return nil
}

func newListenerError(key string, value any, published netip.AddrPort) error {
	return fmt.Errorf(`%s: %s cannot receive traffic for the topology's address %s; "[::]:%d" serves every IPv4 and IPv6 address`, key, value, published, published.Port())
}

func (b *Bundle) checkSourceAddress(source netip.Addr) error {
	if !source.IsValid() || source.IsUnspecified() {
		return nil
	}
	for _, neighbor := range b.View.Neighbors {
		if published, err := netip.ParseAddrPort(neighbor.Address); err == nil && neighbor.Level >= b.View.Self.Level && !canExchangePackets(source, published.Addr()) {
			return fmt.Errorf("source_address: %s cannot reach %s at %s", source, neighbor.Name, published)
		}
	}
	return nil
}
