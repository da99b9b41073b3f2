package sipgateway

import (
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxDialogsPerInvite bounds the 2xx responses with distinct tags, which a forking proxy causes.
const maxDialogsPerInvite = 16

// clientInvite is an INVITE of the gateway (RFC 3261, 13.2). It outlives its call, so a softphone that
// responds late still gets its CANCEL, or its ACK and BYE.
type clientInvite struct {
	endpoint            *endpoint.Endpoint
	request             *sip.Request
	transaction         *endpoint.ClientTransaction
	transactionTime     time.Time
	isInitial, hasOffer bool
	// viaBranch identifies the transaction.
	viaBranch string
	// abandoned is closed when the call takes no more responses.
	abandoned chan struct{}

	mutex  sync.Mutex
	dialog dialog
	// cancelRequest is nil once it is sent or a final response has arrived.
	cancelRequest *sip.Request
	cancelHeaders []sip.Header
	// mayCancel is set once a CANCEL cannot overtake the INVITE.
	mayCancel, isCancelled bool
	// success is the first 2xx, until it is acknowledged.
	success *sip.Response
	// acknowledgments maps the tag of each 2xx to its ACK, which is nil for success.
	acknowledgments map[string]*sip.Request
}

// inviteResponse has a nil response if the transaction timed out.
type inviteResponse struct {
	invite   *clientInvite
	response *sip.Response
}

// sendInvite delivers the responses to b.responses. The first 2xx needs sendAcknowledgment or abandon.
func (b *bridge) sendInvite(d *dialog, offer []byte, headers ...sip.Header) *clientInvite {
	i := &clientInvite{
		endpoint: b.gateway.endpoint, isInitial: b.isIncoming && d.localSequence == 0, hasOffer: len(offer) > 0,
		abandoned: make(chan struct{}), acknowledgments: map[string]*sip.Request{},
	}
	i.request = d.newRequest(sip.INVITE, offer, append(listCapabilities(d.newContact()), headers...)...)
	i.dialog, i.cancelRequest = *d, d.newRequest(sip.CANCEL, nil)
	i.cancelRequest.Via().Params = i.request.Via().Params.Clone()
	i.viaBranch = getParameter(i.request.Via().Params, "branch")
	b.startInviteTransaction(i, d.flow, i.endpoint.SendRequest)
	return i
}

// transactionStarter is Endpoint.SendRequest or Endpoint.ResumeRequest.
type transactionStarter func(*sip.Request, endpoint.Flow, func(*sip.Response)) *endpoint.ClientTransaction

// startInviteTransaction may be called again after a timeout, to receive later responses to the request of i.
func (b *bridge) startInviteTransaction(i *clientInvite, flow endpoint.Flow, startTransaction transactionStarter) {
	i.transactionTime = time.Now()
	i.transaction = startTransaction(i.request.Clone(), flow, func(response *sip.Response) {
		if response == nil || i.handleResponse(response) {
			select {
			case b.responses <- inviteResponse{i, response}:
			case <-i.abandoned:
			}
		}
	})
}

// handleResponse reports whether the call must see response.
func (i *clientInvite) handleResponse(response *sip.Response) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if response.IsProvisional() {
		i.mayCancel = true
		i.sendCancelIfDue()
		return true
	}
	i.cancelRequest = nil
	tag := getTag(response.To().Params)
	switch acknowledgment, isKnown := i.acknowledgments[tag]; {
	case !response.IsSuccess():
		return true
	case acknowledgment != nil:
		i.endpoint.SendMessage(acknowledgment, i.dialog.flow)
	case isKnown || len(i.acknowledgments) == maxDialogsPerInvite:
	case len(i.acknowledgments) > 0 || isClosed(i.abandoned):
		i.refuseSuccess(response)
	default:
		i.success, i.acknowledgments[tag] = response, nil
		return true
	}
	return false
}

// sendAcknowledgment acknowledges the first 2xx. answer is empty unless that made the offer.
func (i *clientInvite) sendAcknowledgment(answer []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.acknowledgeSuccess(i.success, answer)
	i.success = nil
}

func (i *clientInvite) acknowledgeSuccess(response *sip.Response, answer []byte) dialog {
	d := i.dialog
	d.applySuccess(response, i.isInitial)
	acknowledgment := d.newRequest(sip.ACK, answer)
	i.acknowledgments[getTag(response.To().Params)] = acknowledgment
	i.endpoint.SendMessage(acknowledgment, d.flow)
	return d
}

// refuseSuccess acknowledges a 2xx that no call takes, and ends a dialog that it created (RFC 3261, 13.2.2.4).
func (i *clientInvite) refuseSuccess(response *sip.Response) {
	var answer []byte
	if !i.hasOffer {
		answer = rejectStreams(getDescription(response))
	}
	if d := i.acknowledgeSuccess(response, answer); i.isInitial {
		i.endpoint.SendRequest(d.newRequest(sip.BYE, nil), d.flow, ignoreResponse)
	}
}

func (i *clientInvite) sendCancelIfDue() {
	if i.isCancelled && i.mayCancel && i.cancelRequest != nil {
		for _, header := range i.cancelHeaders {
			i.cancelRequest.AppendHeader(header)
		}
		i.endpoint.SendRequest(i.cancelRequest, i.dialog.flow, ignoreResponse)
		i.cancelRequest = nil
	}
}

// abandon detaches the INVITE from its call. It must be called at most once. The CANCEL gets cancelHeaders.
//
// A later retransmission could ring a restarted softphone for a call that has ended. Without one, nothing repeats a
// lost provisional response, so the CANCEL waits for that (RFC 3261, 9.1) for at most one round trip.
func (i *clientInvite) abandon(shouldCancel bool, cancelHeaders ...sip.Header) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	close(i.abandoned)
	i.transaction.StopRetransmissions()
	i.isCancelled, i.cancelHeaders = shouldCancel, cancelHeaders
	i.sendCancelIfDue()
	time.AfterFunc(sip.T1, func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.mayCancel = true
		i.sendCancelIfDue()
	})
	if i.success != nil {
		i.refuseSuccess(i.success)
	}
	// After a provisional response the transaction has no timeout of its own.
	time.AfterFunc(timing.SIPTransactionTimeout, i.transaction.Terminate)
}

func (i *clientInvite) setFlow(flow endpoint.Flow) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.dialog.flow = flow
	i.transaction.SetFlow(flow)
}

func ignoreResponse(*sip.Response) {}

// acceptedInvite is an INVITE of the softphone whose 2xx is retransmitted until the ACK (RFC 3261, 13.3.1.4).
type acceptedInvite struct {
	response *sip.Response
	// flow is the dialog's when response was first sent.
	flow endpoint.Flow
	// isOffer is set if response makes the offer, so that the ACK has the answer.
	isOffer             bool
	interval            time.Duration
	retransmit, timeout <-chan time.Time
}
