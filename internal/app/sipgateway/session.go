package sipgateway

import (
	"bytes"
	"context"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// descriptionPair is the result of an offer/answer exchange.
type descriptionPair struct {
	softphone, peer []byte
}

// session is the state of a bridge whose dialog is confirmed. It never blocks outside relayCall's select,
// so a BYE takes effect whatever is pending. This file handles the softphone's requests, and exchange.go
// the exchanges that the gateway starts.
type session struct {
	*bridge
	// callDone is closed when the peer's side has ended, and then set to nil.
	callDone <-chan struct{}
	// isCallback is set if the dialog began with a hotline's callback.
	isCallback bool
	// atSoftphone and atPeer are the descriptions in effect at each side.
	atSoftphone, atPeer descriptionPair
	// atPeerBeforeAnswer is in effect again if the latest answer to the peer arrives too late.
	atPeerBeforeAnswer descriptionPair
	// hasPeerChosenDirections is set if the directions of atPeer.peer come from an offer that changed them. Those of an
	// answer may mirror the softphone's hold, also after the peer's gateway has repeated them in an offer.
	hasPeerChosenDirections bool
	accepted                *acceptedInvite
	timer                   sessionTimer
	timerDue                <-chan time.Time
	// refreshCount is the number of the gateway's refreshes since the timer started.
	refreshCount int
	exchanges
	restartDetector
}

// relayCall runs a connected call, and ends its dialog.
func (s *session) relayCall(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.liveness.recordActivity()
	_, statusChanged := s.gateway.phone.GetStatus()
	// A BYE must wait for the ACK (RFC 3261, 15).
	for s.endCause == nil && ctx.Err() == nil && (s.callDone != nil || s.accepted != nil) {
		if s.callDone != nil {
			s.startNextExchange(ctx)
		}
		s.mediaPort.setDescription(s.atSoftphone.softphone)
		s.translator.media.SetDescriptions(s.atSoftphone.softphone, s.atPeer.peer, s.dialog.flow.Address.Addr())
		s.gateway.calls.setConfirmed(s.bridge, !s.liveness.isVerifying && !s.needsRefresh)
		s.gateway.calls.setStoredCall(s.bridge, storedCall{Dialogs: []storedDialog{newStoredDialog(&s.dialog)}})
		var retransmit, acknowledgmentTimeout <-chan time.Time
		if s.accepted != nil {
			retransmit, acknowledgmentTimeout = s.accepted.retransmit, s.accepted.timeout
		}
		select {
		case t := <-s.requests:
			s.handleRequest(t)
		case <-s.requestTimeout:
			s.handleRequestTimeout()
		case event := <-s.responses:
			s.handleInviteResponse(ctx, event)
		case <-s.inviteTimeout:
			s.handleInviteTimeout()
		case offer := <-s.call.Offers():
			s.handlePeerOffer(ctx, offer)
		case <-s.call.Reverted():
			s.atPeer, s.hasPeerChosenDirections = s.atPeerBeforeAnswer, false
			s.requestCorrection(sideSoftphone)
		case handleResult := <-s.peerResult:
			s.peerResult = nil
			handleResult()
		case <-statusChanged:
			_, statusChanged = s.gateway.phone.GetStatus()
			s.translator.media.CheckAllocations()
		case <-s.translator.media.Losses():
			s.moveDue = time.After(time.Until(s.moveTime.Add(timing.TURNMoveInterval)))
		case <-s.moveDue:
			s.needsAllocations = true
		case <-s.retryDue:
			s.retryDue = nil
		case <-retransmit:
			s.retransmitSuccess()
		case <-acknowledgmentTimeout:
			s.endCause = errNoAcknowledgment
		case <-s.timerDue:
			s.handleSessionTimer()
		case change := <-s.changes:
			s.handleChange(change)
		case <-s.liveness.probeDue:
			s.sendProbe()
		case response := <-s.probeResponses:
			s.handleProbeResponse(response)
		case response := <-s.infoResponses:
			s.handleInfoResponse(response)
		case <-s.liveness.closureCheckDue:
			s.checkClosure()
		case <-s.liveness.timeout:
			s.endCause = errSoftphoneGone
		case <-s.callDone:
			s.callDone = nil
		case <-ctx.Done():
		}
	}
	s.endDialog(ctx)
}

func (s *session) endDialog(ctx context.Context) {
	if s.pendingRequest != nil {
		s.pendingRequest.respond(statusTerminated) // RFC 3261, 15.1.2.
	}
	if s.pendingInvite != nil {
		if s.isAnswerDue() {
			s.pendingInvite.sendAcknowledgment(rejectStreams(s.atSoftphone.softphone))
		}
		s.pendingInvite.abandon(false)
	}
	s.pendingRequest, s.pendingInvite = nil, nil
	s.sendBye(ctx)
	s.gateway.calls.setStoredCall(s.bridge, storedCall{})
}

func (s *session) handleRequest(t serverTransaction) {
	if !s.admitRequest(t) {
		return
	}
	if !t.request.IsAck() && !s.timer.isGatewayRefresher {
		s.startTimer(s.timer) // The softphone has refreshed, even if the peer delays or rejects its offer.
	}
	switch {
	case t.request.IsAck():
		s.handleAcknowledgment(t.request)
	case t.request.Method == sip.UPDATE && len(t.request.Body()) == 0:
		s.acceptRequest(t, nil)
	case s.pendingRequest != nil && !isClosed(s.requestCancelled), s.accepted != nil && s.accepted.isOffer:
		t.respond(statusInternalError, newRetryAfterHeader()) // RFC 3261, 14.2.
	case s.pendingInvite != nil:
		t.respond(statusRequestPending)
	default:
		cancelled := make(chan struct{})
		if t.request.IsInvite() {
			s.accepted = nil // The softphone has the 2xx, although its ACK is lost or late.
			t.respond(statusTrying)
		}
		if t.OnCancel(func(*sip.Request) { close(cancelled) }) {
			s.pendingRequest, s.requestCancelled, s.requestTimeout = &t, cancelled, time.After(timing.SIPRequestTimeout)
		}
	}
}

// processRequest responds to s.pendingRequest, or forwards its offer once no other operation awaits the
// peer. A session refresh, which has no offer or an unchanged one, does not depend on the network.
func (s *session) processRequest(ctx context.Context) {
	t := s.pendingRequest
	switch offer := t.request.Body(); {
	case isClosed(s.requestCancelled):
	case t == s.forwardedRequest:
		return
	case len(offer) > 0 && bytes.Equal(offer, s.atSoftphone.softphone):
		s.acceptRequest(*t, deriveAnswer(s.atSoftphone.peer, offer))
	case s.peerResult != nil && (len(offer) > 0 || s.peerOffer != nil):
		return
	case s.peerOffer != nil:
		t.respond(statusRequestPending)
	case len(offer) == 0:
		offer = s.atPeer.peer
		if !s.hasPeerChosenDirections {
			offer = removeHold(offer)
		}
		if s.acceptRequest(*t, offer) {
			s.atSoftphone.peer = offer
		}
	default:
		s.forwardedRequest = t
		s.sendUpdate(ctx, offer, func(err error) { s.completeRequest(t, err) })
		return
	}
	s.pendingRequest = nil
}

// completeRequest takes the result of the update that forwarded the offer of t.
func (s *session) completeRequest(t *serverTransaction, err error) {
	isPending := s.pendingRequest == t
	if isPending {
		s.pendingRequest = nil
	}
	switch {
	case err != nil && isPending:
		t.respondError(err)
	case err != nil:
	case isPending && s.acceptRequest(*t, s.atPeer.peer):
		s.atSoftphone = s.atPeer
	default: // The peer has applied an offer that was cancelled or has timed out.
		s.requestCorrection(sidePeer)
	}
}

func (s *session) handleRequestTimeout() {
	if s.pendingRequest != nil {
		s.pendingRequest.respondError(client.ErrUpdateTimeout)
		s.pendingRequest = nil
	}
}

// acceptRequest responds to an INVITE or UPDATE with 200. It reports false if a CANCEL came first.
func (s *session) acceptRequest(t serverTransaction, description []byte) bool {
	timer := parseSessionTimer(t.request)
	response := t.newResponse(statusOK, append(listCapabilities(s.dialog.newContact()), timer.listHeaders(t.request)...)...)
	if len(description) > 0 {
		setDescription(response, s.translator.translateForSoftphone(description))
	}
	if t.Respond(response) != nil {
		return false
	}
	s.startTimer(timer)
	if t.request.IsInvite() {
		s.accepted = &acceptedInvite{
			response: response, flow: s.dialog.flow, isOffer: len(t.request.Body()) == 0 && len(description) > 0,
			interval: sip.T1, retransmit: time.After(sip.T1), timeout: time.After(timing.SIPTransactionTimeout),
		}
	}
	return true
}

func (s *session) retransmitSuccess() {
	s.gateway.endpoint.SendMessage(s.accepted.response, s.dialog.flow)
	s.accepted.interval = min(2*s.accepted.interval, sip.T2)
	s.accepted.retransmit = time.After(s.accepted.interval)
}

func (s *session) handleAcknowledgment(request *sip.Request) {
	accepted := s.accepted
	if accepted == nil || request.CSeq().SeqNo != accepted.response.CSeq().SeqNo {
		return
	}
	s.accepted = nil
	// The CSeq of an ACK is that of its INVITE, so a later request from a new socket can overtake it.
	if flow := getAuthenticatedFlow(request); !flow.HasSameSocket(accepted.flow) {
		s.followRequest(flow)
	}
	if !accepted.isOffer {
		return
	}
	answer := getDescription(request)
	s.endCause = checkDescriptionSize(answer)
	if len(answer) == 0 {
		s.endCause = errNoAnswer
	}
	s.atSoftphone.softphone = answer
	s.requestCorrection(sidePeer)
}

func (s *session) startTimer(timer sessionTimer) {
	s.timer, s.timerDue, s.refreshCount = timer, timer.start(), 0
}

// handleSessionTimer spreads maxRefreshCount refreshes over the second half of the interval. The first
// that succeeds restarts the timer.
func (s *session) handleSessionTimer() {
	if !s.timer.isGatewayRefresher {
		s.endCause = errSessionExpired
		return
	}
	s.needsRefresh = true
	s.refreshCount++
	if s.refreshCount < maxRefreshCount {
		s.timerDue = time.After(s.timer.interval / 2 / maxRefreshCount)
	}
}

func (s *session) handleProbeResponse(response *sip.Response) {
	if isDialogGone(response) {
		s.endCause = errSoftphoneGone
		return
	}
	// Many softphones respond to OPTIONS without looking the dialog up. They cannot do so with a re-INVITE.
	s.needsRefresh = s.needsRefresh || s.liveness.isVerifying
	s.liveness.recordActivity()
	s.detectRestart(response)
}
