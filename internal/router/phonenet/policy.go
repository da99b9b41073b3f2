package phonenet

import (
	"errors"
	"net/netip"

	"github.com/vanterra/mist/internal/protocol/topology"
)

var errWouldKeepTraces = errors.New("the portal cannot erase the traces of this WebSocket")

// tracePolicy refuses the WebSockets whose traces the portal cannot erase, unless the directory warns phones of that.
// A nil tracePolicy refuses none.
type tracePolicy struct {
	canRenewSockets bool
	// isPublic reports that phones reach the portal at a public address.
	isPublic bool
}

// SetPortalEntry applies the portal's own entry in the directory to new WebSockets.
func (s *Sockets) SetPortalEntry(entry *topology.PortalEntry) {
	w := s.webSockets
	if w != nil && entry.IsUnlisted {
		w.acceptor.secretPath.Store(new(topology.DeriveSecretPath(entry.PublicKey)))
	}
	switch {
	case w == nil:
	case entry.WebSocketKeepsTraces:
		w.acceptor.policy.Store(nil)
	default:
		w.acceptor.policy.Store(&tracePolicy{w.canRenewSockets, entry.HasPublicAddress()})
	}
}

// RefusesAllWebSockets reports whether the portal lacks the capabilities that its entry in the directory requires.
func (s *Sockets) RefusesAllWebSockets() bool {
	w := s.webSockets
	return w != nil && !w.canRenewSockets && w.acceptor.policy.Load() != nil
}

// permitsPeer takes a private or loopback peer of a public portal for a reverse proxy, whose own sockets keep the
// traces. prefix is an IPv4 address or an IPv6 /64.
func (p *tracePolicy) permitsPeer(prefix []byte) bool {
	if p == nil {
		return true
	}
	var padded [16]byte
	copy(padded[:], prefix)
	peer, isIPv4 := netip.AddrFromSlice(prefix)
	if !isIPv4 {
		peer = netip.AddrFrom16(padded)
	}
	return p.canRenewSockets && (!p.isPublic || topology.IsPublicAddress(peer))
}
