package sipgateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/mediarelay"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// deliverCall rings the softphones for an incoming call, and returns when the call has ended. The caller
// gets no response until a softphone has sent one.
func (g *Gateway) deliverCall(ctx context.Context, call *client.Call) {
	b := g.newBridge()
	b.call, b.isIncoming, b.isUnshown = call, true, true
	defer func(startTime time.Time) {
		if b.isUnshown {
			g.reportMissedCall(call, startTime)
		}
	}(time.Now())
	if !g.calls.waitAndAdd(b, 0, call.Done()) {
		_ = call.RejectBusy() // Like every response, it fails only if the caller has given up meanwhile.
		return
	}
	defer b.close()
	if ctx.Err() != nil {
		_ = call.Ignore()
		return
	}
	g.config.Logger.Info("incoming call")
	defer b.hangUp(ctx)
	if !g.config.DirectMedia && mediarelay.IsWebRTC(call.GetPeerDescription()) {
		b.endCause = errWebRTCPeer
		if g.probeSoftphones(ctx) {
			_ = call.RejectMedia()
		} else {
			_ = call.Ignore()
		}
		return
	}
	r := ringer{bridge: b, offer: b.translator.translateForSoftphone(call.GetPeerDescription()), branches: map[*clientInvite]*branch{}, callID: rand.Text()}
	r.ringSoftphones(ctx)
	switch {
	case r.session == nil:
	case call.IsCallback():
		r.session.acceptCallback(ctx)
	default:
		r.session.answerCall(ctx)
	}
}

// answerCall relays the call without waiting for the caller to confirm the answer.
func (s *session) answerCall(ctx context.Context) {
	if mediarelay.IsWebRTC(s.atPeer.peer) && !mediarelay.HasICE(s.atSoftphone.softphone) {
		s.endCause = errWebRTCPeer
		_ = s.call.RejectMedia()
		s.endDialog(ctx)
		return
	}
	answerCtx, cancelAnswer := context.WithCancel(ctx)
	answer, answerReturned := s.atSoftphone.softphone, make(chan struct{})
	var answerErr error
	s.startPeerOperation(func() error {
		defer close(answerReturned)
		var translated []byte
		translated, answerErr = s.translator.translateForPeer(answerCtx, answer)
		if answerErr == nil {
			answerErr = s.call.Answer(answerCtx, translated)
		}
		return answerErr
	}, func(err error) {
		if err != nil && !errors.Is(err, client.ErrCallEnded) && ctx.Err() == nil {
			s.endCause = err
			s.endUnansweredCall(ctx, s.call.RejectMedia)
		}
	})
	s.relayCall(ctx)
	cancelAnswer()
	<-answerReturned // A hang-up that overtook the answer would decline the call.
	if answerErr != nil && !isClosed(s.call.Decided()) {
		s.endUnansweredCall(ctx, s.call.Reject) // The softphone has left before its answer was ready.
	}
}

// acknowledgeCall records that a softphone has shown the call, so that nothing reports it as missed.
func (b *bridge) acknowledgeCall() {
	b.isUnshown = false
	_ = b.call.Acknowledge()
}

// endUnansweredCall tells only a caller who has heard a ring, with reject. If the gateway is stopping, it
// leaves that to the phone's Close, because nobody has declined the call.
func (b *bridge) endUnansweredCall(ctx context.Context, reject func() error) {
	switch {
	case !b.hasRung:
		_ = b.call.Ignore()
	case ctx.Err() != nil:
		b.endCause = errStopped
	default:
		_ = reject()
	}
}

// branch is the INVITE to one softphone.
type branch struct {
	dialog dialog
	// softphone is the latest registration. If isRedirected is set, it is newer than the INVITE.
	softphone    binding
	isRedirected bool
	// retransmissionDeadline is the earliest time at which the softphone may have ended its transaction and discarded it.
	retransmissionDeadline clock.Time
	// ringing is the last provisional response above 100.
	ringing *sip.Response
	// responseTime is the clock.Time of the last response to the INVITE or a probe, or else of the INVITE.
	responseTime atomic.Int64
	// description is the last one received. Some softphones do not repeat that of a 183 in the 200.
	description []byte
}

func (b *branch) recordResponse(response *sip.Response) {
	if response != nil {
		b.responseTime.Store(int64(clock.Now()))
	}
}

func (b *branch) isSilentSince(since clock.Time) bool {
	return clock.Time(b.responseTime.Load()) < since
}

func (b *branch) extendRetransmissionDeadline() {
	b.retransmissionDeadline = clock.Now().Add(timing.SIPTransactionTimeout)
}

// retransmitInvite has no effect once a softphone that has rung could take the INVITE for a new call.
func (b *branch) retransmitInvite(invite *clientInvite) {
	if clock.Now() < b.retransmissionDeadline {
		invite.transaction.RetransmitRequest()
	}
}

// isRestartedBy reports whether change.binding comes from another run of the softphone of b (RFC 3261, 10.2).
func (b *branch) isRestartedBy(change softphoneChange) bool {
	return b.softphone.callID != change.binding.callID
}

// isRegisteredBy reports whether change.binding belongs to the softphone of b.
func (b *branch) isRegisteredBy(change softphoneChange) bool {
	return change.replacesFlow(b.dialog.flow) || b.softphone.hasSameSoftphone(*change.binding) || b.softphone.hasContact(change.binding.contact)
}

// isTargetObsolete reports whether failure comes from a restarted softphone that has not rung, and that has
// another contact than the INVITE names. Any failure but a 404 may follow a ring whose 180 was lost.
func (b *branch) isTargetObsolete(failure *sip.Response) bool {
	return b.isRedirected && !isSameURI(b.dialog.target, b.softphone.contact.Address) && failure.StatusCode == statusNotFound.code &&
		(b.ringing == nil || getTag(b.ringing.To().Params) != getTag(failure.To().Params))
}

// ringer is the state of a bridge that rings all softphones at once.
type ringer struct {
	*bridge
	offer    []byte
	branches map[*clientInvite]*branch
	// callID is shared by the branches, so a softphone that gets two refuses the second (RFC 3261, 8.2.2.2).
	callID string
	// invitedBranches also holds those that have ended, except with a 404. Their softphones may have rung, because a 180 can be lost.
	invitedBranches []*branch
	// verificationTimeout ends the verification that started at verificationTime.
	verificationTimeout <-chan time.Time
	verificationTime    clock.Time
	isBusy, isDeclined  bool
	hasRefusedMedia     bool
	// hasObsoleteContact is set if a softphone does not know its contact, as between its restart and its REGISTER.
	hasObsoleteContact bool
	// session is set once a softphone has answered.
	session *session
}

// ringSoftphones sets r.session, or else ends the call.
func (r *ringer) ringSoftphones(ctx context.Context) {
	if isCallerSilent, _ := r.call.GetPeerSilence(); !isCallerSilent {
		for _, softphone := range r.gateway.listSoftphones() {
			r.addBranch(softphone, r.callID)
		}
	}
	probeTicker := time.NewTicker(timing.SIPProbeInterval)
	defer probeTicker.Stop()
	for (len(r.branches) > 0 || r.isAwaitingRegistration()) && r.session == nil && !r.isDeclined && ctx.Err() == nil && !isClosed(r.call.Done()) {
		// The gateway may have missed the end of the call, so no ring may start. The INVITEs cannot be cancelled now and
		// replaced later, because no response proves that a softphone has not rung.
		isCallerSilent, silenceChanged := r.call.GetPeerSilence()
		if isCallerSilent && !r.hasRung {
			break
		}
		r.storeBranches()
		select {
		case event := <-r.responses:
			r.handleResponse(event.invite, event.response)
		case t := <-r.requests:
			r.handleRequest(t)
		case change := <-r.changes:
			r.handleChange(change)
		case <-silenceChanged:
		case <-r.verificationTimeout:
			r.verificationTimeout = nil
			r.cancelBranches(r.hasFailedVerification)
		case <-probeTicker.C:
			r.cancelSilentBranches(clock.Now().Add(-timing.SIPTransactionTimeout))
			r.probeBranches()
		case <-r.call.Done():
		case <-ctx.Done():
		}
	}
	var reason []sip.Header
	if r.session != nil {
		reason = append(reason, sip.NewHeader("Reason", `SIP;cause=200;text="Call completed elsewhere"`)) // RFC 3326: the call is not a missed one.
	} else if r.isDeclined {
		reason = append(reason, sip.NewHeader("Reason", `SIP;cause=603;text="Call declined elsewhere"`))
	}
	r.cancelBranches(func(*branch) bool { return true }, reason...)
	switch {
	case r.session != nil:
		r.acknowledgeCall()
	case r.isDeclined:
		r.acknowledgeCall()
		_ = r.call.Reject()
	case r.isBusy:
		_ = r.call.RejectBusy()
	case r.hasRefusedMedia:
		_ = r.call.RejectMedia()
	default:
		r.endUnansweredCall(ctx, r.call.ReportGone)
	}
}

// isAwaitingRegistration is false once the caller can be given a result.
func (r *ringer) isAwaitingRegistration() bool {
	return r.hasObsoleteContact && !r.hasRung && !r.isBusy && !r.hasRefusedMedia
}

func (r *ringer) storeBranches() {
	var stored storedCall
	for invite, b := range r.branches {
		storedBranch := storedInvite{storedDialog: newStoredDialog(&b.dialog), Sequence: b.dialog.localSequence, Branch: invite.viaBranch, IsOfferless: !invite.hasOffer}
		if b.ringing != nil && getTag(b.ringing.To().Params) != "" {
			earlyDialog := b.dialog
			earlyDialog.applySuccess(b.ringing, true)
			storedBranch.EarlyDialog = new(newStoredDialog(&earlyDialog))
		}
		stored.Invites = append(stored.Invites, storedBranch)
	}
	slices.SortFunc(stored.Invites, func(a, b storedInvite) int { return cmp.Compare(a.Branch, b.Branch) })
	r.gateway.calls.setStoredCall(r.bridge, stored)
}

func (r *ringer) addBranch(softphone binding, callID string) {
	if !r.gateway.endpoint.HasCapacity() {
		r.gateway.config.Logger.Warn("cannot ring a softphone, because too many SIP transactions are in progress")
		r.isBusy = true
		return
	}
	b := &branch{softphone: softphone, dialog: dialog{
		localAddress: r.gateway.address, flow: softphone.flow, target: softphone.contact.Address,
		callID: sip.CallIDHeader(callID), local: r.gateway.describeCaller(r.call.GetPeer()), remote: sip.ToHeader{Address: softphone.contact.Address},
	}}
	b.dialog.local.Params.Add("tag", r.tag)
	b.responseTime.Store(int64(clock.Now()))
	b.extendRetransmissionDeadline()
	r.invitedBranches = append(r.invitedBranches, b)
	// Expires ends the ring if the gateway is killed and does not restart (RFC 3261, 13.3.1).
	r.branches[r.sendInvite(&b.dialog, r.offer, sip.NewHeader("Expires", fmt.Sprint(timing.MaxAttempt.Seconds())))] = b
}

func (r *ringer) cancelBranches(shouldCancel func(*branch) bool, headers ...sip.Header) {
	for invite, b := range r.branches {
		if shouldCancel(b) {
			invite.abandon(true, headers...)
			delete(r.branches, invite)
		}
	}
}

// cancelSilentBranches keeps them until a softphone has rung, because a crashed one may return while the caller waits.
func (r *ringer) cancelSilentBranches(since clock.Time) {
	r.cancelBranches(func(b *branch) bool { return r.hasRung && b.isSilentSince(since) })
}

// hasFailedVerification is false for a softphone that rings and merely stalls, whatever other softphones do.
func (r *ringer) hasFailedVerification(b *branch) bool {
	return b.isSilentSince(r.verificationTime) && (b.ringing == nil || r.gateway.endpoint.IsFlowClosed(b.dialog.flow))
}

func (r *ringer) probeBranches() {
	for invite, b := range r.branches {
		// No timer repeats an INVITE over TCP or after a provisional response, and that of UDP backs off to 16 s.
		// The retransmission also repeats a 180 that was lost after a 100.
		if b.isRedirected || b.ringing == nil && time.Since(invite.transactionTime) > timing.SIPResponseTimeout {
			b.retransmitInvite(invite)
		}
		r.gateway.sendSoftphoneProbe(b.softphone, b.recordResponse)
	}
}

// sendSoftphoneProbe sends OPTIONS outside a dialog.
func (g *Gateway) sendSoftphoneProbe(softphone binding, handleResponse func(*sip.Response)) {
	probe := dialog{
		localAddress: g.address, flow: softphone.flow, target: softphone.contact.Address, callID: sip.CallIDHeader(rand.Text()),
		local: sip.FromHeader{Address: newURI("", g.address)}, remote: sip.ToHeader{Address: softphone.contact.Address},
	}
	probe.local.Params.Add("tag", rand.Text())
	g.endpoint.SendRequest(probe.newRequest(sip.OPTIONS, nil), probe.flow, handleResponse)
}

// probeSoftphones reports whether a softphone runs. A registration outlasts its softphone.
func (g *Gateway) probeSoftphones(ctx context.Context) bool {
	responded := make(chan struct{}, 1)
	for _, softphone := range g.listSoftphones() {
		g.sendSoftphoneProbe(softphone, func(response *sip.Response) {
			if response != nil && (response.IsSuccess() || isBusyResponse(response) || response.StatusCode == statusMethodNotAllowed.code) {
				trySend(responded, struct{}{})
			}
		})
	}
	select {
	case <-responded:
		return true
	case <-time.After(timing.SIPResponseTimeout):
	case <-ctx.Done():
	}
	return false
}

// verifyBranches ends the branches of softphones that are gone early, because another result waits for them.
func (r *ringer) verifyBranches() {
	if r.verificationTimeout == nil {
		r.verificationTime, r.verificationTimeout = clock.Now(), time.After(timing.SIPResponseTimeout)
		r.probeBranches()
	}
}

// handleChange rings a softphone that has just registered. One that already has a branch gets a
// retransmission of its INVITE, which makes it ring only if it has lost the transaction in a restart.
func (r *ringer) handleChange(change softphoneChange) {
	if change.binding == nil {
		r.hasObsoleteContact = false // The user dials, and needs the room of this call.
		r.verifyBranches()
		return
	}
	for invite, b := range r.branches {
		if b.isRegisteredBy(change) {
			if b.isRestartedBy(change) {
				b.extendRetransmissionDeadline()
			}
			b.softphone, b.isRedirected, b.dialog.flow = *change.binding, true, change.binding.flow
			b.responseTime.Store(int64(clock.Now()))
			invite.setFlow(b.dialog.flow)
			b.retransmitInvite(invite)
			return
		}
	}
	if !slices.ContainsFunc(r.invitedBranches, func(b *branch) bool {
		return b.isRegisteredBy(change) && (b.ringing != nil || !b.isRestartedBy(change))
	}) {
		callID := r.callID
		if r.hasObsoleteContact && !r.hasRung {
			callID, r.hasObsoleteContact = rand.Text(), false
		}
		r.addBranch(*change.binding, callID)
	}
}

func (r *ringer) handleRequest(t serverTransaction) {
	for _, b := range r.branches {
		if b.dialog.containsRequest(t.request) {
			t.respondInEarlyDialog(b.dialog.newContact())
			r.isDeclined = t.request.Method == sip.BYE
			return
		}
	}
	t.respondStatelessly(statusNoSuchCall)
}

func (r *ringer) handleResponse(invite *clientInvite, response *sip.Response) {
	b := r.branches[invite]
	// A transaction that the endpoint has refused ends at once.
	if b != nil && response == nil && !r.hasRung && time.Since(invite.transactionTime) > sip.T1 {
		r.startInviteTransaction(invite, b.dialog.flow, r.gateway.endpoint.ResumeRequest)
		return
	}
	if b == nil || response == nil {
		delete(r.branches, invite)
		return
	}
	b.recordResponse(response)
	if description := getDescription(response); len(description) > 0 {
		b.description = description
	}
	if response.IsProvisional() {
		b.extendRetransmissionDeadline()
	} else if response.StatusCode == statusNotFound.code && b.ringing == nil {
		r.invitedBranches = slices.DeleteFunc(r.invitedBranches, func(invited *branch) bool { return invited == b })
	}
	switch {
	case response.StatusCode == statusTrying.code: // A proxy sends it without having reached the softphone.
		return
	case response.IsProvisional():
		b.ringing, r.hasRung = response, true
		r.gateway.calls.setConfirmed(r.bridge, true)
		r.acknowledgeCall()
		_ = r.call.ConfirmRinging()
		return
	case response.IsSuccess():
		r.startSession(invite, b, response)
	case isBusyResponse(response):
		r.isBusy = true
		defer r.verifyBranches()
	case isMediaRefusal(response):
		r.gateway.config.Logger.Warn("the softphone cannot use the caller's media", "status", response.StatusCode)
		r.hasRefusedMedia = true
		defer r.verifyBranches()
	case isRejection(response):
		r.isDeclined = true
	case b.isTargetObsolete(response):
		r.addBranch(b.softphone, rand.Text()) // With r.callID it would match the transaction that has just failed.
	default:
		r.hasObsoleteContact = r.hasObsoleteContact || response.StatusCode == statusNotFound.code
		r.gateway.config.Logger.Warn("the softphone cannot take the call", "status", response.StatusCode)
	}
	delete(r.branches, invite)
}

func (r *ringer) startSession(invite *clientInvite, b *branch, response *sip.Response) {
	r.dialog = b.dialog
	r.dialog.applySuccess(response, true)
	descriptions, timer := descriptionPair{softphone: b.description, peer: r.call.GetPeerDescription()}, parseSessionTimer(response)
	r.session = &session{bridge: r.bridge, callDone: r.call.Done(), atSoftphone: descriptions, atPeer: descriptions, hasPeerChosenDirections: true, timer: timer, timerDue: timer.start()}
	if invite.hasOffer || len(b.description) == 0 {
		invite.sendAcknowledgment(nil)
		return
	}
	// The 2xx makes the offer. The caller's first update has the answer, which must arrive while the
	// softphone still waits for the ACK.
	r.pendingInvite, r.session.inviteTimeout = invite, time.After(timing.SIPTransactionTimeout/2)
}

// describeCaller returns a From header whose URI calls the caller back.
func (g *Gateway) describeCaller(caller client.Peer) sip.FromHeader {
	address := newURI(caller.Address.String(), g.address)
	if caller.IsWithheld {
		address = sip.Uri{Scheme: "sip", User: anonymousUser, Host: anonymousHost}
	}
	return sip.FromHeader{DisplayName: escapeText(g.getCallerName(caller)), Address: address}
}

// getCallerName marks the name of a caller who is not a contact, because anyone can have any certified name.
func (g *Gateway) getCallerName(caller client.Peer) string {
	if caller.IsWithheld {
		return "Anonymous"
	}
	return cmp.Or(g.config.Contacts.GetBook().FindName(caller.Address), "(not a contact) "+caller.DisplayName)
}
