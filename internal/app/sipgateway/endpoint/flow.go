package endpoint

import (
	"cmp"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/emiago/sipgo/sip"
)

// The transports, as a Via header names them.
const (
	UDP = "UDP"
	TCP = "TCP"
)

// Flow says how to reach a user agent. Its IP address is always the source of a message, so no header can
// direct the endpoint to another host.
type Flow struct {
	Transport string         `json:"transport"`
	Address   netip.AddrPort `json:"address"`
	// ListenPort is the port to connect to once the TCP connection from Address has closed. If it is zero,
	// the endpoint does not connect. Set it only for an authenticated user agent.
	ListenPort uint16 `json:"listen_port,omitempty"`
}

// GetFlow returns the flow for the responses to request (RFC 3261, 18.2.2, and RFC 3581).
func GetFlow(request *sip.Request) Flow {
	source, _ := netip.ParseAddrPort(request.Source()) // The endpoint formatted it.
	if via := request.Via(); request.Transport() == UDP && via != nil && !via.Params.Has("rport") {
		source = netip.AddrPortFrom(source.Addr(), uint16(cmp.Or(via.Port, sip.DefaultUdpPort)))
	}
	return Flow{Transport: request.Transport(), Address: source}
}

// HasSameSocket reports whether both flows end at one socket of the user agent.
func (f Flow) HasSameSocket(other Flow) bool {
	return f.Transport == other.Transport && f.Address == other.Address
}

// flowWriter is the sip.Connection of a transaction. It looks the connection up for each message, so a
// transaction outlives its TCP connection.
type flowWriter struct {
	endpoint *Endpoint
	flow     atomic.Pointer[Flow]
	// omittedRequest, unless nil, is not sent.
	omittedRequest atomic.Pointer[sip.Request]
}

func (e *Endpoint) newFlowWriter(flow Flow) *flowWriter {
	writer := &flowWriter{endpoint: e}
	writer.flow.Store(&flow)
	return writer
}

func (w *flowWriter) WriteMsg(message sip.Message) error {
	if message != sip.Message(w.omittedRequest.Load()) {
		w.endpoint.SendMessage(message, *w.flow.Load())
	}
	return nil
}

func (w *flowWriter) LocalAddr() net.Addr  { return w.endpoint.udp.LocalAddr() }
func (*flowWriter) Ref(int) int            { return 1 }
func (*flowWriter) TryClose() (int, error) { return 1, nil }
func (*flowWriter) Close() error           { return nil }
