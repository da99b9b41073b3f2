package client

import (
	"slices"
	"syscall"

	"github.com/vanterra/mist/client/internal/transport"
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
	for _, region := range p.store.directory.Regions {
		for index := range region.Portals {
			portal := &region.Portals[index]
			if slices.Contains(attached[:], portal.ID) && (portal.WebSocketKeepsTraces || !transport.CanFixWindow || p.sockets.HasIntermediary(portal)) {
				return true
			}
		}
	}
	return false
}
