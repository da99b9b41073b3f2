package client

import (
	"slices"
	"syscall"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ConfigureTCPSocket is the Control function for the [net.Dialer] of an application that sets Options.DialContext.
// It fixes the size of the receive window. A window that grows shows a seized portal for minutes that the phone
// was called.
func ConfigureTCPSocket(network, address string, socket syscall.RawConn) error {
	return transport.FixWindow(network, address, socket)
}

// isTraceable returns the value of Status.IsTraceable.
func (p *Phone) isTraceable() bool {
	if p.route.Kind != transport.WebSocket || p.sockets == nil {
		return false
	}
	attached := p.core.GetPortals()
	return slices.ContainsFunc(p.listRoutePortals(), func(portal topology.PortalEntry) bool {
		return slices.Contains(attached[:], portal.ID) && (portal.WebSocketKeepsTraces || !transport.CanFixWindow || p.sockets.HasIntermediary(&portal))
	})
}
