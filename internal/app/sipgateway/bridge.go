package sipgateway

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/app/sipgateway/mediarelay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxQueuedEventCount bounds each queue of a bridge.
const maxQueuedEventCount = 32

// The causes for which a bridge ends its call.
var (
	errByeReceived      = errors.New("the softphone hung up")
	errSoftphoneGone    = errors.New("the softphone does not respond, or no longer has the call")
	errStopped          = errors.New("the gateway has stopped")
	errNoAcknowledgment = errors.New("the softphone did not acknowledge the response")
	errNoAnswer         = errors.New("the ACK has no SDP answer")
	errWebRTCPeer       = errors.New("the peer uses WebRTC, which needs ICE from end to end: that takes --direct-media and a softphone with ICE and DTLS-SRTP")
	errSessionExpired   = errors.New("the softphone did not refresh the session")
)

// bridge joins a SIP dialog to a call. One goroutine owns it and runs one function for each state:
// waitForCallee or ringSoftphones, then relayCall, then sendBye.
type bridge struct {
	gateway *Gateway
	// tag is random and only the softphone knows it, so it authenticates the requests of the dialog.
	tag        string
	isIncoming bool
	call       *client.Call
	dialog     dialog
	translator translator
	liveness   liveness
	// pendingRequest is the softphone's INVITE or UPDATE that awaits the peer.
	pendingRequest *serverTransaction
	// pendingInvite is the gateway's INVITE that awaits a final response, or the answer for its ACK.
	pendingInvite *clientInvite
	// replacedFlows are those from which a REGISTER has moved the dialog since the last request on its current flow.
	replacedFlows []endpoint.Flow
	// endCause is set once the SIP side has ended the call.
	endCause error
	// hasRung is set once the caller of an incoming call has been told that it rings.
	hasRung bool
	// isUnshown marks an incoming call that no softphone has rung for, answered or declined. It is acknowledged only by its report.
	isUnshown bool

	requests       chan serverTransaction
	responses      chan inviteResponse
	probeResponses chan *sip.Response
	changes        chan softphoneChange

	// callTable.mutex guards the fields below.
	confirmedCall *client.Call
	storedCall    storedCall
}

func (g *Gateway) newBridge() *bridge {
	media := mediarelay.New(mediarelay.Config{Phone: g.phone, ListenAddress: g.address.Addr(), LocalAddress: g.config.LocalAddress, Logger: g.config.Logger})
	return &bridge{
		translator: translator{media: media, isDirect: g.config.DirectMedia},
		gateway:    g, tag: rand.Text(), requests: make(chan serverTransaction, maxQueuedEventCount), responses: make(chan inviteResponse),
		probeResponses: make(chan *sip.Response, maxQueuedEventCount), changes: make(chan softphoneChange, maxQueuedEventCount),
	}
}

// admitRequest applies RFC 3261, 12.2.2, and handles the methods that do not depend on the state. It
// reports true for an ACK, INVITE or UPDATE that the caller must handle.
func (b *bridge) admitRequest(t serverTransaction) bool {
	request := t.request
	switch {
	case !b.dialog.containsRequest(request):
		t.respondStatelessly(statusNoSuchCall)
		return false
	case request.IsAck():
		return true
	case request.CSeq().SeqNo < b.dialog.minRemoteSequence:
		t.respondError(errOutOfOrder)
		return false
	}
	b.dialog.minRemoteSequence = request.CSeq().SeqNo + 1
	b.liveness.recordActivity()
	flow := getAuthenticatedFlow(request)
	if flow.HasSameSocket(b.dialog.flow) {
		b.replacedFlows = nil // Each late request from those has a lower CSeq than this one.
	}
	b.followRequest(flow)
	t.SetFlow(flow)
	switch request.Method {
	case sip.INVITE, sip.UPDATE:
		if contact := request.Contact(); contact != nil {
			b.dialog.target = contact.Address
		}
		return t.checkSessionRequest()
	case sip.BYE:
		b.gateway.calls.setConfirmed(b, false)
		b.endCause = errByeReceived
		t.respond(statusOK)
	default:
		t.respondWithCapabilities()
	}
	return false
}

// followRequest moves the dialog to the flow of its latest request. CSeq orders the requests of a dialog, but not a request and
// a REGISTER, so a request from a flow that a REGISTER has replaced counts as the older message while the new flow is open.
func (b *bridge) followRequest(flow endpoint.Flow) {
	if !slices.ContainsFunc(b.replacedFlows, flow.HasSameSocket) || b.gateway.endpoint.IsFlowClosed(b.dialog.flow) {
		b.setFlow(flow)
	}
}

// setFlow moves the dialog and its pending transactions to the softphone's new address or connection.
func (b *bridge) setFlow(flow endpoint.Flow) {
	if flow.HasSameSocket(b.dialog.flow) {
		return
	}
	b.dialog.flow = flow
	if b.pendingRequest != nil {
		b.pendingRequest.SetFlow(flow)
	}
	if b.pendingInvite != nil {
		b.pendingInvite.setFlow(flow)
		b.pendingInvite.transaction.RetransmitRequest()
	}
}

func (b *bridge) handleChange(change softphoneChange) {
	if change.replacesFlow(b.dialog.flow) {
		b.replacedFlows = append(b.replacedFlows[max(0, len(b.replacedFlows)-maxQueuedEventCount):], b.dialog.flow)
		b.setFlow(change.binding.flow)
	}
	b.liveness.requestVerification()
}

func (b *bridge) sendProbe() {
	b.liveness.recordProbe()
	b.gateway.endpoint.SendRequest(b.dialog.newRequest(sip.OPTIONS, nil), b.dialog.flow, func(response *sip.Response) {
		if response != nil && !response.IsProvisional() {
			trySend(b.probeResponses, response)
		}
	})
}

// checkClosure ends the call of a silent softphone early only if its socket is closed. One that merely
// stalls keeps its call, whatever other softphones do.
func (b *bridge) checkClosure() {
	if b.gateway.endpoint.IsFlowClosed(b.dialog.flow) {
		b.endCause = errSoftphoneGone
	}
}

// sendBye ends the dialog, unless the softphone has done so. It waits for the response of a softphone that
// may still be there, so that the next call does not find it busy.
func (b *bridge) sendBye(ctx context.Context) {
	if errors.Is(b.endCause, errByeReceived) {
		return
	}
	var headers []sip.Header
	if b.endCause != nil {
		headers = append(headers, newWarningHeader(b.endCause.Error()))
	}
	transaction := b.gateway.endpoint.SendRequest(b.dialog.newRequest(sip.BYE, nil, headers...), b.dialog.flow, ignoreResponse)
	for timeout := time.After(timing.SIPResponseTimeout); b.endCause == nil; {
		select {
		case t := <-b.requests:
			if b.admitRequest(t) {
				t.respondStatelessly(statusNoSuchCall)
			}
		case change := <-b.changes:
			if change.replacesFlow(b.dialog.flow) {
				transaction.SetFlow(change.binding.flow)
				transaction.RetransmitRequest()
			}
		case <-transaction.Completed():
			return
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// hangUp waits for the peer's acknowledgment, because a quick redial could overtake the hang-up and get "busy".
// A crossed attempt has not rung, so no acknowledgment comes, and the peer's call waits for its entry in the callTable.
func (b *bridge) hangUp(ctx context.Context) {
	b.gateway.calls.setConfirmed(b, false)
	logger := b.gateway.config.Logger
	if b.endCause != nil && !errors.Is(b.endCause, errByeReceived) {
		logger.Warn("ending the call", "error", b.endCause)
	}
	if errors.Is(b.endCause, errStopped) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.SIPResponseTimeout)
	defer cancel()
	if b.call.GetEndReason() != client.ReasonCrossed && !b.isUnshown {
		_ = b.call.HangUp(ctx) // After the timeout the phone keeps retransmitting by itself.
	}
	logger.Info("call ended", "outcome", b.call.GetResult().Outcome, "reason", b.call.GetEndReason())
}

func (b *bridge) close() {
	defer b.translator.media.Close()
	b.gateway.calls.removeBridge(b)
	for range len(b.requests) {
		(<-b.requests).respondStatelessly(statusNoSuchCall)
	}
}
