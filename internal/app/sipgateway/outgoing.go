package sipgateway

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/mediarelay"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// handleInvite starts a call for an authenticated INVITE outside a dialog.
func (g *Gateway) handleInvite(ctx context.Context, t serverTransaction) {
	switch contact := t.request.Contact(); {
	case !strings.EqualFold(t.request.Recipient.Scheme, "sip"):
		t.respond(statusUnsupportedScheme)
		return
	case contact == nil || contact.Address.Wildcard:
		t.respond(statusBadRequest, newWarningHeader("INVITE has no Contact header with a URI"))
		return
	case !t.checkSessionRequest():
		return
	}
	callee, isWithheld, err := g.resolveCallee(t.request)
	if err != nil {
		g.config.Logger.Warn("cannot call", "error", err)
		t.respond(statusNotFound, newWarningHeader(err.Error()))
		return
	}
	b := g.newBridge()
	t.respond(statusTrying)
	// sipgo copies the tag from the request into every response, also the 487 that it sends by itself.
	t.request.To().Params.Add("tag", b.tag)
	b.dialog, b.pendingRequest = newServerDialog(t.request, g.address), &t
	if !g.startGoroutine(func() { b.placeCall(ctx, t, callee, isWithheld) }) {
		t.respond(statusServiceUnavailable)
	}
}

// placeCall carries the softphone's INVITE into the overlay, and returns when the call has ended.
func (b *bridge) placeCall(ctx context.Context, t serverTransaction, callee client.Address, isWithheld bool) {
	g, offer := b.gateway, t.request.Body()
	attemptCtx, cancelAttempt := context.WithCancel(ctx)
	defer cancelAttempt()
	if !t.OnCancel(func(*sip.Request) { cancelAttempt() }) {
		return
	}
	if lifetime, exists := findExpires(t.request); exists && lifetime > 0 { // RFC 3261, 13.3.1.
		defer time.AfterFunc(lifetime, cancelAttempt).Stop()
	}
	if g.calls.isFull() { // A softphone that dials now may have lost its call in a restart.
		g.calls.reportChange(softphoneChange{})
	}
	if !g.calls.waitAndAdd(b, timing.SIPOverlapWait, attemptCtx.Done()) {
		t.respondError(client.ErrTooManyCalls)
		return
	}
	defer b.close()
	hasLostAttempt := b.watchAttempt(t.request)
	translated, err := b.translator.translateForPeer(attemptCtx, offer)
	if err == nil {
		g.paceDial(attemptCtx)
		b.call, err = g.phone.Dial(attemptCtx, callee, translated, client.DialOptions{Timeout: timing.DialTimeout, WithholdCallerID: isWithheld})
	}
	if err != nil {
		g.config.Logger.Warn("cannot call", "error", err)
		t.respondError(err)
		return
	}
	g.config.Logger.Info("outgoing call")
	defer b.hangUp(ctx)
	if status := b.waitForCallee(t, hasLostAttempt); b.call.IsCutOff() {
		t.respond(status, newWarningHeader("the network is cut between you and the callee"))
		return
	} else if status != statusOK {
		t.respond(status)
		return
	}
	if !g.config.DirectMedia && mediarelay.IsWebRTC(b.call.GetPeerDescription()) {
		b.endCause = errWebRTCPeer
		t.respond(statusNotAcceptable, newWarningHeader(errWebRTCPeer.Error()))
		return
	}
	b.pendingRequest = nil
	descriptions := descriptionPair{softphone: offer, peer: b.call.GetPeerDescription()}
	s := &session{bridge: b, callDone: b.call.Done(), atSoftphone: descriptions, atPeer: descriptions}
	if s.acceptRequest(t, descriptions.peer) {
		s.relayCall(ctx)
	}
}

// paceDial keeps a softphone that dials automatically within the network's quota of invites per member,
// which would otherwise refuse its calls.
func (g *Gateway) paceDial(ctx context.Context) {
	g.dialMutex.Lock()
	defer g.dialMutex.Unlock()
	select {
	case <-time.After(time.Until(g.lastDialTime.Add(timing.SIPDialInterval))):
		g.lastDialTime = time.Now()
	case <-ctx.Done():
	}
}

// waitForCallee sends 180 when the callee rings, and returns the status of the final response to invite.
func (b *bridge) waitForCallee(invite serverTransaction, hasLostAttempt func(softphoneChange) bool) status {
	b.liveness.recordActivity()
	for ringing := b.call.Ringing(); b.endCause == nil; {
		b.gateway.calls.setStoredCall(b, newStoredAttempt(&b.dialog, invite.request))
		b.gateway.calls.setConfirmed(b, !b.liveness.isVerifying)
		select {
		case <-ringing:
			ringing = nil
			invite.respond(statusRinging, b.dialog.newContact())
		case <-b.call.Decided():
			if isClosed(ringing) {
				invite.respond(statusRinging, b.dialog.newContact())
			}
			return getResultStatus(b.call.GetResult())
		case t := <-b.requests: // A caller may end an early dialog with BYE (RFC 3261, 15).
			if b.admitRequest(t) {
				t.respondInEarlyDialog(b.dialog.newContact())
			}
		case change := <-b.changes:
			if hasLostAttempt(change) {
				b.endCause = errSoftphoneGone
			}
			b.handleChange(change)
		case <-b.liveness.probeDue:
			b.sendProbe()
		case response := <-b.probeResponses:
			// Not every softphone matches requests to an early dialog, so a 481 alone proves nothing.
			if ringing == nil && b.liveness.isVerifying && isDialogGone(response) {
				b.endCause = errSoftphoneGone
			}
			b.liveness.recordActivity()
		case <-b.liveness.closureCheckDue:
			b.checkClosure()
		case <-b.liveness.timeout:
			b.endCause = errSoftphoneGone
		}
	}
	return statusTerminated
}

// watchAttempt returns a function that reports whether the softphone has lost invite in a restart. No request
// shows that: a softphone may accept OPTIONS for any dialog, and refuse every other request for an early one.
//
// An offerer keeps its media port open (RFC 3264, 5.1), which the gateway can check on its own host. Otherwise
// the evidence is that the account which dialed from its registered contact registers another contact, from the same
// socket and with a new Call-ID. The registration of another account is no evidence.
func (b *bridge) watchAttempt(invite *sip.Request) func(softphoneChange) bool {
	var port mediaPort
	port.setDescription(invite.Body())
	if port.wasBound {
		return func(softphoneChange) bool { return port.isReleased() }
	}
	account, contactUser := invite.From().Address, invite.Contact().Address.User
	isContactRegistered := slices.ContainsFunc(b.gateway.registrar.listBindings(clock.Now()), func(registered binding) bool {
		return registered.flow.HasSameSocket(b.dialog.flow) && registered.contact.Address.User == contactUser
	})
	return func(change softphoneChange) bool {
		return isContactRegistered && change.binding != nil && change.binding.flow.HasSameSocket(b.dialog.flow) &&
			isSameURI(change.account, account) && change.binding.contact.Address.User != contactUser
	}
}
