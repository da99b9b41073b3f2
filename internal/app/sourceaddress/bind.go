// Package sourceaddress selects the source address of a phone's sockets.
package sourceaddress

import (
	"context"
	"net"
	"net/netip"

	"github.com/vanterra/mist/client"
)

// BindSockets makes each new socket of a phone use the source address that getAddress returns, so that
// phones on one machine have different addresses.
func BindSockets(options *client.Options, getAddress func() netip.Addr) {
	options.ListenPacket = func() (net.PacketConn, error) {
		return net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(getAddress(), 0)))
	}
	options.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(getAddress(), 0)), Control: client.ConfigureTCPSocket}
		return dialer.DialContext(ctx, network, address)
	}
}
