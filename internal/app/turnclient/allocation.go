// Package turnclient makes allocations on TURN servers (RFC 8656), over UDP, TCP or TLS.
package turnclient

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxAddressCount is the number of source addresses that a client tries after a 437 (RFC 8656, 7.4).
const maxAddressCount = 3

var errAllocationMismatch = errors.New("the server still has an allocation for the source address (437)")

// Allocation is one relayed address on a TURN server.
type Allocation struct {
	// Relayed exchanges packets with peers.
	Relayed net.PacketConn

	connection net.PacketConn
	client     *turn.Client
	done       chan struct{}
	closeOnce  sync.Once
}

// connectedSocket presents a connected UDP socket, which receives only from the server, as a net.PacketConn.
type connectedSocket struct{ *net.UDPConn }

func (s connectedSocket) WriteTo(packet []byte, _ net.Addr) (int, error) { return s.Write(packet) }

// connect returns an Allocation without a relayed address, and a context that ends with its connection or a 437.
func connect(ctx context.Context, server client.ICEServer, dialer Dialer) (*Allocation, context.Context, error) {
	connection, err := dialer.dialServer(ctx, server.URL)
	if err != nil {
		return nil, nil, err
	}
	a := &Allocation{connection: turn.NewSTUNConn(connection), done: make(chan struct{})}
	if socket, isUDP := connection.(*net.UDPConn); isUDP {
		a.connection = connectedSocket{socket}
	}
	a.client, err = turn.NewClient(&turn.ClientConfig{
		TURNServerAddr: connection.RemoteAddr().String(), Conn: a.connection, Username: server.Username, Password: server.Credential,
		LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard},
		// Both relays need the same IP version, and that of the phone's network would say where it is.
		RequestedAddressFamily: turn.RequestedAddressFamilyIPv4,
	})
	if err != nil {
		_ = connection.Close()
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		defer close(a.done)
		cancel(a.readConnection(cancel, dialer.reportResponse))
	}()
	return a, ctx, nil
}

// Allocate requests a relayed address. It connects directly if the allocation through a proxy fails at any stage, since
// many proxies permit only port 443 or only TLS. That reveals no more than UDP, which never uses a proxy.
func Allocate(ctx context.Context, server client.ICEServer, dialer Dialer) (a *Allocation, err error) {
	proxyDialer, proxyErr := dialer.selectProxy(server.URL)
	if proxyDialer.proxyURL != nil {
		a, proxyErr = allocateWithRetries(ctx, server, proxyDialer)
		if proxyErr == nil || ctx.Err() != nil {
			return a, proxyErr
		}
	}
	a, err = allocateWithRetries(ctx, server, dialer)
	if err != nil {
		return nil, errors.Join(proxyErr, err)
	}
	return a, nil
}

func allocateWithRetries(ctx context.Context, server client.ICEServer, dialer Dialer) (*Allocation, error) {
	for addressCount := 1; ; addressCount++ {
		a, err := allocateFromNewPort(ctx, server, dialer)
		if !errors.Is(err, errAllocationMismatch) || addressCount == maxAddressCount {
			return a, err
		}
	}
}

func allocateFromNewPort(ctx context.Context, server client.ICEServer, dialer Dialer) (*Allocation, error) {
	ctx, cancel := context.WithTimeout(ctx, dialer.getAllocationTimeout())
	defer cancel()
	a, ctx, err := connect(ctx, server, dialer)
	if err != nil {
		return nil, err
	}
	a.Relayed, err = a.client.AllocateWithContext(ctx)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		a.Close()
		return nil, err
	}
	return a, nil
}

func isAllocationMismatch(packet []byte) bool {
	if !stun.IsMessage(packet) || binary.BigEndian.Uint16(packet) != stun.NewType(stun.MethodAllocate, stun.ClassErrorResponse).Value() {
		return false
	}
	var message stun.Message
	var code stun.ErrorCodeAttribute
	return stun.Decode(packet, &message) == nil && code.GetFrom(&message) == nil && code.Code == stun.CodeAllocMismatch
}

// checkBinding returns nil if the server at url answers a STUN binding request, which needs no credential.
func checkBinding(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, timing.TURNAllocationTimeout)
	defer cancel()
	a, ctx, err := connect(ctx, client.ICEServer{URL: url}, Dialer{})
	if err != nil {
		return err
	}
	defer a.Close()
	_, err = a.client.PerformTransactionWithContext(stun.MustBuild(stun.TransactionID, stun.BindingRequest), a.client.TURNServerAddr(), false, ctx)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// IsForbiddenPeer reports whether err is the refusal of a peer's address, which only a live allocation gets.
func IsForbiddenPeer(err error) bool {
	refusal, isRefusal := errors.AsType[*stun.TurnError](err)
	return isRefusal && (refusal.ErrorCodeAttr.Code == stun.CodeForbidden || refusal.ErrorCodeAttr.Code == stun.CodePeerAddrFamilyMismatch)
}

// readConnection replaces turn.Client.Listen, which stops at the first malformed message.
func (a *Allocation) readConnection(cancelRequest context.CancelCauseFunc, reportResponse func()) error {
	for buffer := make([]byte, 1<<17); ; { // It holds the longest message of a stream.
		size, source, err := a.connection.ReadFrom(buffer)
		if err != nil {
			return err
		}
		reportResponse()
		if isAllocationMismatch(buffer[:size]) {
			cancelRequest(errAllocationMismatch) // turn.Client discards an unsigned 437, or hides its code.
		}
		_, _ = a.client.HandleInbound(buffer[:size], source)
	}
}

// GetAddress returns the relayed address.
func (a *Allocation) GetAddress() netip.AddrPort { return ConvertAddress(a.Relayed.LocalAddr()) }

// ConvertAddress converts a UDP address.
func ConvertAddress(address net.Addr) netip.AddrPort {
	udpAddress, _ := address.(*net.UDPAddr)
	return netip.AddrPortFrom(udpAddress.AddrPort().Addr().Unmap(), udpAddress.AddrPort().Port())
}

// CreatePermission repeats a refused request once, because the server may have replaced its nonce.
func (a *Allocation) CreatePermission(peer netip.AddrPort) error {
	startTime := time.Now()
	err := a.requestPermission(peer)
	if err != nil && time.Since(startTime) < timing.TURNAllocationTimeout {
		return a.requestPermission(peer)
	}
	return err
}

// requestPermission closes the connection after timing.TURNRequestTimeout. The timeout of turn.Client does not
// cover a write, which blocks once media has filled the send buffer of a dead TCP connection.
func (a *Allocation) requestPermission(peer netip.AddrPort) error {
	defer time.AfterFunc(timing.TURNRequestTimeout, func() { _ = a.connection.Close() }).Stop()
	return a.client.CreatePermission(net.UDPAddrFromAddrPort(peer))
}

// Done returns a channel that is closed when the connection to the server has failed or is closed.
func (a *Allocation) Done() <-chan struct{} { return a.done }

// IsOpen reports whether Done is still open.
func (a *Allocation) IsOpen() bool {
	select {
	case <-a.done:
		return false
	default:
		return true
	}
}

// Close releases the allocation without waiting for the server, at which it otherwise expires.
func (a *Allocation) Close() {
	a.closeOnce.Do(func() {
		_ = a.connection.SetWriteDeadline(time.Now().Add(timing.CloseTimeout)) // A stalled TCP connection blocks writes.
		if a.Relayed != nil {
			_ = a.Relayed.Close()
		}
		_ = a.connection.Close()
		<-a.done
		a.client.Close()
	})
}
