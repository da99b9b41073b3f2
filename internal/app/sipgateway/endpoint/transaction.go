package endpoint

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/emiago/sipgo/sip"
)

const (
	// maxServerTransactionCount exceeds the 1,280 of the highest call rate, 20 a second: a call leaves two transactions for 32 s.
	maxServerTransactionCount = 4096
	// maxAdmittedTransactionCount is the number of client transactions from which HasCapacity is false. It admits 500 calls
	// in 32 s that each ring 16 softphones.
	maxAdmittedTransactionCount = 1 << 14
	// maxClientTransactionCount leaves room for a CANCEL and a BYE after each admitted INVITE.
	maxClientTransactionCount = 3 * maxAdmittedTransactionCount
	maxQueuedResponseCount    = 16
)

// ServerTransaction responds to one request.
type ServerTransaction interface {
	// Respond fails if the transaction has ended, or if a CANCEL has already caused a 487.
	Respond(response *sip.Response) error
	// OnCancel reports false if the CANCEL has already arrived.
	OnCancel(handleCancel sip.FnTxCancel) bool
	// SetFlow redirects the later responses.
	SetFlow(flow Flow)
	Terminate()
}

type serverTransaction struct {
	*sip.ServerTx
	writer *flowWriter
	// mutex orders Respond and CANCEL. sipgo would retransmit a response that follows its 487.
	mutex sync.Mutex
}

func (t *serverTransaction) SetFlow(flow Flow) { t.writer.flow.Store(&flow) }

func (t *serverTransaction) Respond(response *sip.Response) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.Err(); err != nil {
		return err
	}
	return t.ServerTx.Respond(response)
}

func (t *serverTransaction) handleCancel(request *sip.Request) {
	response := sip.NewResponseFromRequest(request, sip.StatusOK, "OK", nil)
	response.ReplaceHeader(sip.HeaderClone(t.Origin().To())) // Both responses have one tag (RFC 3261, 9.2).
	flow := GetFlow(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writer.endpoint.SendMessage(response, flow)
	if flow.Transport == TCP { // The connection of the INVITE may have closed.
		t.SetFlow(flow)
	}
	_ = t.Receive(request)
}

func (e *Endpoint) handleRequest(request *sip.Request) {
	e.handlerMutex.Lock()
	defer e.handlerMutex.Unlock()
	if request.IsCancel() {
		request.CSeq().MethodName = sip.INVITE // This selects the key of the transaction to cancel.
	}
	key, err := sip.ServerTxKeyMake(request)
	request.CSeq().MethodName = request.Method
	e.mutex.Lock()
	t := e.serverTransactions[key]
	e.mutex.Unlock()
	switch {
	case err != nil:
		e.refuseRequest(request, sip.StatusBadRequest, "Bad Request")
	case request.IsAck():
		if t != nil {
			_ = t.Receive(request)
		}
		e.handler(request, nil) // Some user agents reuse the branch in the ACK of a 2xx.
	case request.IsCancel() && t == nil:
		e.refuseRequest(request, sip.StatusCallTransactionDoesNotExists, "Call/Transaction Does Not Exist")
	case request.IsCancel():
		t.handleCancel(request)
	case t != nil:
		_ = t.Receive(request)
	default:
		t = e.addServerTransaction(key, request)
		if t != nil {
			e.handler(request, t)
		} else {
			e.refuseRequest(request, sip.StatusServiceUnavailable, "Service Unavailable")
		}
	}
}

// sipgo's timer for 100 Trying reads the request on another goroutine, while the handler adds its tag. The
// handlers respond to every INVITE at once, so the timer is not needed.
func init() { sip.Timer_1xx = sip.Timer_B }

func (e *Endpoint) addServerTransaction(key string, request *sip.Request) *serverTransaction {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed || len(e.serverTransactions) == maxServerTransactionCount {
		return nil
	}
	writer := e.newFlowWriter(GetFlow(request))
	t := &serverTransaction{ServerTx: sip.NewServerTx(key, request, writer, sip.DefaultLogger()), writer: writer}
	_ = t.Init() // It only starts a timer.
	t.OnTerminate(func(string, error) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.serverTransactions, key)
	})
	e.serverTransactions[key] = t
	return t
}

// ClientTransaction is a request that awaits its responses.
type ClientTransaction struct {
	machine *sip.ClientTx
	writer  *flowWriter
	// responses decouples the socket from machine.Receive, which can block for seconds.
	responses chan *sip.Response
	completed chan struct{}
	// hasFinalResponse is set before machine acknowledges the response.
	hasFinalResponse atomic.Bool
}

// HasCapacity reports whether a new dialog may start. The requests of existing dialogs have further capacity.
func (e *Endpoint) HasCapacity() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.clientTransactions) < maxAdmittedTransactionCount
}

// SendRequest starts a transaction for request, which needs a Via branch and a CSeq. Other goroutines call
// handleResponse with each response, including every further 2xx to an INVITE, or with nil if the
// transaction ends without a final one. After Close it has no effect.
func (e *Endpoint) SendRequest(request *sip.Request, flow Flow, handleResponse func(*sip.Response)) *ClientTransaction {
	return e.startTransaction(request, e.newFlowWriter(flow), handleResponse)
}

// ResumeRequest is SendRequest for a request that an earlier transaction or process has sent. Only RetransmitRequest sends it again.
func (e *Endpoint) ResumeRequest(request *sip.Request, flow Flow, handleResponse func(*sip.Response)) *ClientTransaction {
	writer := e.newFlowWriter(flow)
	writer.omittedRequest.Store(request)
	return e.startTransaction(request, writer, handleResponse)
}

func (e *Endpoint) startTransaction(request *sip.Request, writer *flowWriter, handleResponse func(*sip.Response)) *ClientTransaction {
	key, err := sip.ClientTxKeyMake(request)
	request.SetTransport(writer.flow.Load().Transport)
	t := &ClientTransaction{writer: writer, responses: make(chan *sip.Response, maxQueuedResponseCount), completed: make(chan struct{})}
	t.machine = sip.NewClientTx(key, request, t.writer, sip.DefaultLogger())
	t.machine.OnRetransmission(handleResponse)
	// Init starts its timers after it has sent the request, so an earlier response would not stop them.
	initialized := make(chan struct{})
	defer close(initialized)
	e.mutex.Lock()
	isAdmitted := err == nil && !e.isClosed && len(e.clientTransactions) < maxClientTransactionCount
	if isAdmitted {
		e.clientTransactions[key] = t
		e.goroutines.Go(func() {
			<-initialized
			t.receiveResponses()
			e.mutex.Lock()
			defer e.mutex.Unlock()
			if e.clientTransactions[key] == t { // A later transaction may repeat request.
				delete(e.clientTransactions, key)
			}
		})
	}
	if !e.isClosed {
		e.goroutines.Go(func() { t.deliverResponses(handleResponse) })
	}
	e.mutex.Unlock()
	if !isAdmitted || t.machine.Init() != nil {
		t.Terminate()
	}
	return t
}

func (t *ClientTransaction) receiveResponses() {
	for {
		select {
		case response := <-t.responses:
			t.machine.Receive(response)
		case <-t.machine.Done():
			return
		}
	}
}

func (t *ClientTransaction) deliverResponses(handleResponse func(*sip.Response)) {
	defer close(t.completed)
	for {
		select {
		case response := <-t.machine.Responses():
			handleResponse(response)
			if !response.IsProvisional() {
				return
			}
		case <-t.machine.Done():
			handleResponse(nil)
			return
		}
	}
}

// Completed returns a channel that is closed once the final response, or its absence, has been handled.
func (t *ClientTransaction) Completed() <-chan struct{} { return t.completed }

// Terminate ends the transaction without a message.
func (t *ClientTransaction) Terminate() { t.machine.Terminate() }

// SetFlow redirects the later messages of the transaction.
func (t *ClientTransaction) SetFlow(flow Flow) { t.writer.flow.Store(&flow) }

// RetransmitRequest repairs a loss on the previous flow, which no timer does for TCP. It has no effect after a
// final response, when the receiver could take the request for a new one.
func (t *ClientTransaction) RetransmitRequest() {
	if !t.hasFinalResponse.Load() {
		t.writer.endpoint.SendMessage(t.machine.Origin(), *t.writer.flow.Load())
	}
}

// StopRetransmissions prevents the transaction's timers from transmitting the request. The transaction still delivers its responses.
func (t *ClientTransaction) StopRetransmissions() { t.writer.omittedRequest.Store(t.machine.Origin()) }

func (e *Endpoint) handleResponse(response *sip.Response) {
	key, _ := sip.ClientTxKeyMake(response) // No transaction has the empty key.
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if t := e.clientTransactions[key]; t != nil {
		if !response.IsProvisional() {
			t.hasFinalResponse.Store(true)
		}
		select {
		case t.responses <- response:
		default:
		}
	}
}

// WaitForResponses returns once every client transaction has completed, or ctx has ended.
func (e *Endpoint) WaitForResponses(ctx context.Context) {
	for t := e.findPendingTransaction(); t != nil; t = e.findPendingTransaction() {
		select {
		case <-t.completed:
		case <-ctx.Done():
			return
		}
	}
}

func (e *Endpoint) findPendingTransaction() *ClientTransaction {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, t := range e.clientTransactions {
		select {
		case <-t.completed:
		default:
			return t
		}
	}
	return nil
}
