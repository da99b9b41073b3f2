// Package endpoint connects sipgo's parser and transaction state machines to a UDP and a TCP socket.
//
// Unlike sipgo's own transport and transaction layers, it delivers messages in order of arrival, bounds
// every table, and neither resolves nor connects to a host that a header names. See
// journal/sip-gateway-failures.md.
package endpoint

import (
	"errors"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	maxBindAttemptCount = 16
	// udpBufferSize holds the responses of all softphones to a burst of calls. The kernel may grant less.
	udpBufferSize = 4 << 20
)

// Handler receives each new request, one at a time, and must not wait for another message. transaction is
// nil for an ACK. Every other needs a final response, which may follow later.
type Handler func(request *sip.Request, transaction ServerTransaction)

// Endpoint sends and receives SIP messages at one address.
type Endpoint struct {
	address    netip.AddrPort
	udp        *net.UDPConn
	tcp        *net.TCPListener
	goroutines sync.WaitGroup

	// handlerMutex serializes the processing of requests.
	handlerMutex sync.Mutex
	handler      Handler

	// mutex guards the fields below.
	mutex    sync.Mutex
	isClosed bool
	// connections is ordered oldest first.
	connections        []*connection
	serverTransactions map[string]*serverTransaction
	clientTransactions map[string]*ClientTransaction
}

// discardLibraryLog is needed because sipgo logs whole messages, which name both parties.
var discardLibraryLog = sync.OnceFunc(func() { sip.SetDefaultLogger(slog.New(slog.DiscardHandler)) })

// Listen binds the sockets. Port 0 selects a free port.
func Listen(address netip.AddrPort) (*Endpoint, error) {
	discardLibraryLog()
	e := &Endpoint{serverTransactions: map[string]*serverTransaction{}, clientTransactions: map[string]*ClientTransaction{}}
	for attemptCount := 1; ; attemptCount++ {
		err := e.bindSockets(address)
		if err == nil {
			return e, nil
		}
		// The free TCP port that the kernel selects for port 0 may be in use for UDP.
		if address.Port() != 0 || attemptCount == maxBindAttemptCount {
			return nil, err
		}
	}
}

func (e *Endpoint) bindSockets(address netip.AddrPort) (err error) {
	e.tcp, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	e.address = netip.MustParseAddrPort(e.tcp.Addr().String())
	e.udp, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(e.address))
	if err != nil {
		return errors.Join(err, e.tcp.Close())
	}
	_ = e.udp.SetReadBuffer(udpBufferSize) // A smaller buffer only causes retransmissions.
	return nil
}

// GetAddress returns the address of both sockets.
func (e *Endpoint) GetAddress() netip.AddrPort { return e.address }

// Start receives messages until Close.
func (e *Endpoint) Start(handler Handler) {
	e.handler = handler
	e.goroutines.Go(e.readDatagrams)
	e.goroutines.Go(e.acceptConnections)
}

// Close ends every connection and transaction, and waits for their goroutines.
func (e *Endpoint) Close() {
	_, _ = e.udp.Close(), e.tcp.Close()
	var transactions []sip.Transaction
	e.mutex.Lock()
	e.isClosed = true
	for _, c := range e.connections {
		c.close()
	}
	for _, t := range e.serverTransactions {
		transactions = append(transactions, t)
	}
	for _, t := range e.clientTransactions {
		transactions = append(transactions, t.machine)
	}
	e.mutex.Unlock()
	for _, t := range transactions {
		t.Terminate()
	}
	e.goroutines.Wait()
}

// SendMessage sends message outside a transaction, without blocking. A failure is equivalent to a loss.
func (e *Endpoint) SendMessage(message sip.Message, flow Flow) {
	if data := []byte(message.String()); flow.Transport == UDP {
		_, _ = e.udp.WriteToUDPAddrPort(data, flow.Address)
	} else if c := e.getConnection(flow); c != nil {
		c.queueData(data)
	}
}

func (e *Endpoint) readDatagrams() {
	parser, buffer := newParser(), make([]byte, math.MaxUint16)
	for {
		size, source, err := e.udp.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(timing.SIPSocketRetryInterval)
			continue
		}
		message, err := parser.ParseSIP(buffer[:size])
		e.handleMessage(message, err, Flow{Transport: UDP, Address: source})
	}
}

// handleMessage takes the parser's results. With parseError, message is incomplete or nil.
func (e *Endpoint) handleMessage(message sip.Message, parseError error, source Flow) {
	switch message := message.(type) {
	case *sip.Request:
		restoreMethod(message)
		message.SetTransport(source.Transport)
		message.SetSource(source.Address.String())
		switch {
		case errors.Is(parseError, sip.ErrMessageTooLarge):
			e.refuseRequest(message, sip.StatusRequestEntityTooLarge, "Request Entity Too Large")
		case parseError != nil || !HasMandatoryHeaders(message) || message.CSeq().MethodName != message.Method:
			e.refuseRequest(message, sip.StatusBadRequest, "Bad Request")
		default:
			e.handleRequest(message)
		}
	case *sip.Response:
		if parseError == nil && HasMandatoryHeaders(message) {
			e.handleResponse(message)
		}
	}
}

// HasMandatoryHeaders holds for every message that the endpoint delivers.
func HasMandatoryHeaders(message sip.Message) bool {
	return message.Via() != nil && message.From() != nil && message.To() != nil && message.CallID() != nil && message.CSeq() != nil
}

func (e *Endpoint) refuseRequest(request *sip.Request, code int, reason string) {
	if !request.IsAck() && request.Via() != nil {
		e.SendMessage(sip.NewResponseFromRequest(request, code, reason, nil), GetFlow(request))
	}
}
