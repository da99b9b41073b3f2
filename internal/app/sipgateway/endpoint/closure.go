package endpoint

import (
	"net"
	"net/netip"
	"slices"
)

// IsFlowClosed reports whether the user agent's end of flow is known to be closed, as after its exit. It is
// false for a user agent that only stalls, and for UDP to another host.
func (e *Endpoint) IsFlowClosed(flow Flow) bool {
	address := flow.Address.Addr()
	if flow.Transport == UDP {
		return (address.IsLoopback() || address == e.address.Addr()) && ProbeUDPPort(flow.Address) == nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return !slices.ContainsFunc(e.connections, func(c *connection) bool {
		return c.address == flow.Address || c.address == netip.AddrPortFrom(address, flow.ListenPort)
	})
}

// ProbeUDPPort binds and releases address. It returns nil if that is a free port of this host.
func ProbeUDPPort(address netip.AddrPort) error {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	return socket.Close()
}
