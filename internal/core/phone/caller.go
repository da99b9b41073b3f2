package phone

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxUnpacedInviteSize is the largest fragment that a caller repeats densely after its receipt.
const maxUnpacedInviteSize = recordCapacity / 2

// Attempt describes an outgoing call.
type Attempt struct {
	// Callee and CalleeHome are the two parts of the callee's address.
	Callee     identity.ID
	CalleeHome topology.Home
	// Referral, if set, is a result of CreateReferral at Callee, and leads to another member. referral is its parsed form.
	Referral []byte
	referral *referral
	// IsAuxiliary exempts the call from Config.MaxCalls and from crossing, as SetAuxiliary does.
	IsAuxiliary bool
	Description []byte
	// Timeout is the time until OutcomeTimedOut. Zero means the maximum, timing.MaxAttempt.
	Timeout          time.Duration
	WithholdCallerID bool
	// mayBeProvisional limits the first fragment to signaling.MaxProvisionalBodySize.
	mayBeProvisional bool
}

// outgoingInvite is what a caller needs until the callee responds.
type outgoingInvite struct {
	// id is the attempt's ID in the phone's messages.
	id     CallID
	secret cancelSecret
	// tag and hidesSender are those of each submission. The call has another tag from the callee's decision on.
	tag         uint32
	hidesSender bool
	inviteRoute
	// startTime is the origin of the invite's age, and deadline the attempt's timeout.
	startTime, deadline clock.Time
	// latestStartTime bounds the startTime of a held attempt. It is clock.Never until that has a provisional invite.
	latestStartTime clock.Time

	// firstFragment is the result of encodeFirstFragment, in stateRingback.
	firstFragment []byte

	// yieldTime is when the attempt loses its priority over the callee's own. It is clock.Never until they cross.
	yieldTime clock.Time

	// receiptTime is that of the latest receipt from the callee's leader, or later after an outage of the phone.
	receiptTime clock.Time
	// sendTime is that of the latest transmission.
	sendTime clock.Time
	// unansweredTime is that of the first transmission after the latest packet from a portal, if it is later than that packet.
	unansweredTime clock.Time
	// watchTime is that of the first transmission or the latest heartbeat, each of which a portal answers.
	watchTime clock.Time
	// hasReceipt is set while the callee's leader is known to hold the first fragment.
	hasReceipt bool

	// dialTime is when the application made the attempt. startTime omits the wake.
	dialTime clock.Time
	// isHeld is set until the phone has a binding whose tenure it keeps.
	isHeld bool
	// isConfirming is set from the commit of a wake with a provisional invite until the attempt's first receipt. isResendDue
	// is set while the callee's leader waits for the whole invite meanwhile.
	isConfirming, isResendDue bool
	// isAdmittedWithWake is set if the routers have admitted the attempt with the wake of its caller.
	isAdmittedWithWake bool

	wasSent, isFirstRefused, isLongLived bool
	// wasRestarted is set if transmissionCount omits earlier transmissions, which may have rung.
	wasRestarted bool
	// hasYielded is set if the attempt has ended because the phone rings for the callee's own.
	hasYielded bool
	// isRefused is set if a router refused a transmission while another may still be delivered.
	isRefused bool
}

// Call starts an attempt, which ends with exactly one EventOutcome. It copies the description, as do
// all other methods.
func (p *Phone) Call(now clock.Time, attempt Attempt) (CallID, error) {
	if err := checkDescription(attempt.Description); err != nil {
		return CallID{}, err
	}
	if !p.mayCall() {
		return CallID{}, ErrNotRegistered
	}
	if !attempt.IsAuxiliary && p.calls.isFull() && !p.calls.isClaimingFrom(attempt.Callee, attempt.WithholdCallerID) {
		return CallID{}, ErrTooManyCalls
	}
	random := p.host.config.Random
	var secret cancelSecret
	random.Fill(secret[:])
	peer, route := Caller{ID: attempt.Callee, Home: attempt.CalleeHome}, inviteRoute{}
	if attempt.Referral != nil {
		var err error
		if attempt.referral, route, err = p.parseReferral(attempt.Callee, attempt.Referral); err != nil {
			return CallID{}, err
		}
		secret, peer = attempt.referral.secret, Caller{Withheld: true, Home: attempt.referral.home}
	}
	inviteID := secret.deriveCallID()
	id := inviteID
	if attempt.referral != nil {
		// The referrer has chosen the ID, which may be that of another call.
		inviteID, id = attempt.referral.id, p.drawLocalID(attempt.referral.id)
	}
	isAdmitted := p.registration.takeAdmission(now)
	if reason := p.calls.getLocalRefusal(now, &attempt, isAdmitted); reason != ReasonNone {
		p.emitEvent(Event{Kind: EventOutcome, Call: id, Outcome: OutcomeBusy, Reason: reason})
		return id, nil
	}

	if attempt.Timeout <= 0 || attempt.Timeout > timing.MaxAttempt {
		attempt.Timeout = timing.MaxAttempt
	}
	invite := &outgoingInvite{
		id: inviteID, secret: secret, dialTime: now, startTime: now, deadline: now.Add(attempt.Timeout), latestStartTime: clock.Never, yieldTime: clock.Never, isAdmittedWithWake: isAdmitted,
	}
	invite.inviteRoute, invite.isHeld, invite.hidesSender = route, p.registration.holdsAttempts(), attempt.WithholdCallerID
	// The callee may already distrust the signer of the registered certificate. The reload changes a copy, so that
	// SetCertificate still registers the new one.
	caller := p.config
	if reload := p.host.config.ReloadCertificate; reload != nil && !attempt.WithholdCallerID {
		certificate := caller.Certificate
		reload(&certificate)
		caller.Certificate = certificate
	}
	attempt.mayBeProvisional = invite.isHeld && p.registration.isWaking() && p.registration.request == nil
	callSession, parts, ok := sealInvite(inviteID, &attempt, &caller, random)
	if !ok {
		return CallID{}, ErrInvalidCallee
	}
	c := &call{
		id: id, side: SideCaller, finalKind: recordCancel, session: callSession,
		peer: peer, isWithheld: attempt.WithholdCallerID, isAuxiliary: attempt.IsAuxiliary, invite: invite,
	}
	p.calls.insertCall(now, c)
	invite.tag = c.lighthouseTag
	c.enterState(stateInviting, c.invite.deadline)
	c.outgoing = newTransfer(parts) // It is encrypted once; only the age outside it changes.
	c.selectInviteMode()
	if invite.isHeld {
		p.registration.expediteWake(now)
	}
	c.transmit(now)
	if p.visit.maySendEarlyRequest(now) {
		p.Advance(now)
	}
	return id, nil
}

// selectInviteMode adapts an invite that has not been sent to the phone's access link.
func (c *call) selectInviteMode() {
	estimate := &c.phone.visit.estimate
	c.invite.isLongLived = estimate.isSlowerThan(timing.SlowRoundTrip)
	c.outgoing.isEager = len(c.outgoing.parts) <= thinWindow && !estimate.isThin()
}

// getLocalRefusal returns why the attempt is busy without any transmission or public-key operation.
func (t *callTable) getLocalRefusal(now clock.Time, attempt *Attempt, isAdmitted bool) Reason {
	if attempt.Callee == t.phone.config.PrivateKey.GetID() && attempt.referral == nil {
		return ReasonCalleeBusy
	}
	if throttle := t.phone.visit.getThrottle(now); throttle > 0 && !isAdmitted && t.phone.host.config.Random.IntN(math.MaxUint8) < int(throttle) {
		return ReasonOverload
	}
	return ReasonNone
}

// HasInviteReceipt reports whether an attempt has had no response of its callee, whose leader holds its invite.
func (p *Phone) HasInviteReceipt(id CallID) bool {
	c, err := p.calls.findActiveCall(id, stateInviting)
	return err == nil && c.invite.hasReceipt
}

// Cancel abandons an attempt that has no outcome yet.
func (p *Phone) Cancel(now clock.Time, id CallID) error {
	c, err := p.calls.findActiveCall(id, stateInviting, stateRingback)
	if err == nil {
		c.terminate(now, ReasonCancelled)
	}
	return err
}

func (c *call) getInviteForm() bodyType {
	if c.isWithheld {
		return formWithheldInvite
	}
	return formInvite
}

// encodeFirstFragment returns the body of invite's first transmission.
func (c *call) encodeFirstFragment(invite *outgoingInvite) []byte {
	first := body{form: c.getInviteForm(), id: invite.id, fragment: fragment{count: uint8(len(c.outgoing.parts))}, ciphertext: c.outgoing.parts[0]}
	return signaling.PadBody(first.append(nil))
}

func (c *call) sendInvite(now clock.Time, via path) {
	if !c.invite.wasSent {
		c.invite.watchTime = now
	}
	c.invite.wasRestarted = c.invite.wasRestarted || c.invite.wasSent && c.transmissionCount == 1
	if c.isRefreshRoutine(now) {
		via.flags = wire.FlagDeferrable
	}
	c.invite.wasSent, c.invite.sendTime = true, now
	c.expectPortalPacket(now)
	if c.confirmProvisionalInvite(now, via) {
		return
	}
	header := body{form: c.getInviteForm(), id: c.invite.id}
	if c.mayRefresh() {
		if now.Sub(c.invite.startTime) < timing.UrgentAgeEnd {
			// The next one follows at once. On a thin link of the callee, the portals' copies would delay the grant until it expires.
			via.flags |= wire.FlagBestEffort
		}
		c.sendByIdentity(now, via, nil)
		return
	}
	if c.session.isEstablished() && c.transmissionCount > 1 && now.Sub(c.receiveTime) >= timing.FirstFragmentTimeout {
		// The callee may have stopped since its acknowledgment, and only the first fragment draws a receipt. A running
		// callee acknowledges it too. An earlier one would add to the queue of a thin link.
		header.fragment, header.ciphertext = c.outgoing.takeFragment(0)
		c.sendByIdentity(now, c.outgoing.getFragmentPath(via, header.fragment), &header)
		return
	}
	for header.fragment, header.ciphertext = range c.outgoing.takeFragments(c.session.isEstablished(), c.phone.visit.estimate.getMaxWindow()) {
		c.sendByIdentity(now, c.outgoing.getFragmentPath(via, header.fragment), &header)
	}
}

// expectPortalPacket follows a transmission for the attempt, which a portal acknowledges.
func (c *call) expectPortalPacket(now clock.Time) {
	if c.invite.unansweredTime <= c.phone.visit.getReceiveTime() {
		c.invite.unansweredTime = now
	}
}

// isRefreshRoutine reports whether the next transmission only keeps the attempt live, because the previous one has had its receipt.
// As a retransmission it would take a random path, and make routers probe their links.
func (c *call) isRefreshRoutine(now clock.Time) bool {
	return c.mayRefresh() && c.transmissionCount > 1 && c.invite.receiptTime > c.invite.sendTime && now.Sub(c.invite.startTime) >= timing.RoutineRefreshAge
}

// mayRefresh reports whether a refresh can replace the invite, because the callee's leader holds all of it.
func (c *call) mayRefresh() bool { return c.invite.hasReceipt && len(c.outgoing.parts) == 1 }

// sendByIdentity sends b, or a refresh if b is nil. It stamps the age and the deadline from the same clock reading.
func (c *call) sendByIdentity(now clock.Time, via path, b *body) {
	invite := c.invite
	via.priority = wire.PriorityAdmittedCall // A refresh starts no attempt.
	if b != nil {
		via.priority = c.getInvitePriority()
	}
	via.isLongLived = invite.isLongLived || b != nil && b.fragment.index > 0
	isPreviousAnswered := invite.unansweredCount == 0
	if !c.routeInvite(now) {
		c.phone.requestMissingRoute(now)
		return
	}
	submission := invite.newRefresh(now, via)
	if b != nil || !isPreviousAnswered {
		invite.attempt = handle.Attempt{} // Only the box lets a leader that lacks the attempt ask for it.
	}
	submission.Attempt = invite.attempt
	if b != nil {
		submission.Kind, submission.Body = signaling.KindInvite, signaling.PadBody(b.append(c.phone.host.outbound[1][:0]))
	}
	c.phone.registration.sendSubmission(now, via, submission)
}

func (i *outgoingInvite) newRefresh(now clock.Time, via path) *signaling.Submission {
	return &signaling.Submission{
		Kind: signaling.KindInviteRefresh, Tag: i.tag, HidesSender: i.hidesSender, CallID: i.id, CalleeGroup: i.groupKey.ID, Callee: i.box,
		Age: getInviteAge(now, i.startTime, via), IsLifetimeExtended: via.isLongLived,
	}
}

// handleInviteReceipt processes a reply of the callee's leader, which holds the invite if isHeld is set and otherwise asks for it.
func (c *call) handleInviteReceipt(now clock.Time, isHeld bool) {
	if c.state != stateInviting {
		return
	}
	mustResend, isConfirmed := (c.invite.hasReceipt || c.invite.isConfirming) && !isHeld, c.isFirstConfirmation()
	c.invite.isConfirming, c.invite.isResendDue, c.isLossKnown = c.invite.isConfirming && !isHeld, mustResend, c.isLossKnown || mustResend
	c.invite.receiptTime, c.invite.hasReceipt, c.invite.unansweredCount = now, isHeld, 0
	if c.invite.isRefused {
		c.invite.isRefused, c.deadline = false, c.invite.deadline
	}
	if !c.session.isEstablished() {
		c.timer = min(c.timer, now.Add(timing.MaxRefreshInterval))
	}
	switch {
	case mustResend:
		c.transmit(now)
	case isConfirmed && c.phone.visit.estimate.isLongPath():
		c.postponeTransmission(c.invite.sendTime.Add(timing.WakeRefreshDelay))
	case c.isPacedForThinLink():
		c.postponeTransmission(c.invite.sendTime.Add(timing.MinFragmentTimeout))
	}
}

// isPacedForThinLink reports whether the invite is large, and the callee's leader holds it. Each transmission or refresh then
// puts a full packet on the callee's link. If that is thin, the grant would expire behind the copies of a dense schedule.
func (c *call) isPacedForThinLink() bool {
	return c.invite.hasReceipt && (len(c.outgoing.parts) > 1 || len(c.outgoing.parts[0]) > maxUnpacedInviteSize)
}

func (c *call) getReceiptTimer() clock.Time {
	if c.state != stateInviting {
		return clock.Never
	}
	// The longest path timeout leaves room for only two transmissions in timing.ReceiptTimeout.
	timeout := max(timing.ReceiptTimeout, 3*c.phone.visit.estimate.getPathTimeout()+timing.MaxRoundTrip)
	return max(c.invite.receiptTime, c.receiveTime).Add(timeout)
}

// extendReceiptTimeout leaves an attempt at least timing.ReceiptGracePeriod, during an outage of the phone and at its end.
func (c *call) extendReceiptTimeout(now clock.Time) {
	if c.state == stateInviting {
		c.invite.receiptTime = max(c.invite.receiptTime, now.Add(timing.ReceiptGracePeriod-timing.ReceiptTimeout))
	}
}

// checkReceipts ends an attempt for which the portals have accepted transmissions, and no lighthouse has, for timing.ReceiptTimeout.
func (c *call) checkReceipts(now clock.Time) {
	if c.state != stateInviting {
		return
	}
	c.checkAccess(now)
	if now >= c.getReceiptTimer() {
		c.reportEnd(now, OutcomeBusy, ReasonUnavailable)
		c.announceEnd(now)
	}
}

// checkAccess extends the receipt timeout unless the phone's access works. A silence of the portals is an outage only if it follows a
// transmission through a binding: the invite, or a request or heartbeat while the attempt awaitsRenewal.
func (c *call) checkAccess(now clock.Time) {
	if c.state != stateInviting {
		return
	}
	p, unansweredTime := c.phone, c.invite.unansweredTime
	isWorking := p.visit.getWorking() != 0
	if p.registration.binding.attachments != 0 {
		isSilent := p.visit.getReceiveTime() < unansweredTime && now.Sub(unansweredTime) > timing.AccessSilenceTimeout+p.visit.estimate.roundTrip
		isWorking = (p.IsCallable() || isWorking && c.isHeld()) && !isSilent
	}
	if !isWorking {
		c.extendReceiptTimeout(now)
	}
}

// discardInvite follows the callee's decision. With a new tag, no late refusal of the invite affects the call.
func (c *call) discardInvite() {
	if c.invite != nil {
		c.invite, c.lighthouseTag = nil, c.drawNextTag(1)
		c.session.finishHandshake()
	}
}

// handleOverload processes a router's refusal of a message of c. It has no effect after the callee's
// first response, and in-call messages are simply retransmitted.
func (c *call) handleOverload(now clock.Time) {
	switch {
	case c.session.isEstablished() || !c.isActive():
	case c.transmissionCount == 1 && c.phone.visit.getThrottle(now) == 0:
		// Without throttling the overload is brief or local, and another path probably admits the invite.
		c.invite.isFirstRefused, c.timer = true, min(c.timer, now.Add(timing.RefusalRetryDelay))
	case !c.invite.wasRestarted && (c.transmissionCount == 1 || c.transmissionCount == 2 && c.invite.isFirstRefused):
		c.reportEnd(now, OutcomeBusy, ReasonOverload)
		c.abandonRefusedAttempt(now)
	case !c.invite.isRefused:
		// An earlier transmission may have been admitted. Giving up now would waste that work.
		c.startRefusalGrace(now)
	}
}

// startRefusalGrace lets a refused attempt wait for another transmission that a router may have admitted. A refusal that has arrived
// in time is also reported in time.
func (c *call) startRefusalGrace(now clock.Time) {
	c.invite.isRefused, c.deadline = true, min(c.deadline, now.Add(timing.RefusalGrace))
	if reportTime := c.invite.dialTime.Add(timing.MaxRefusalDelay); now < reportTime {
		c.deadline = min(c.deadline, reportTime)
	}
}

// expireAttempt ends an attempt at its deadline. The callee knows the timeout, but may have answered just before it.
func (c *call) expireAttempt(now clock.Time) {
	switch {
	case c.invite == nil || !c.invite.isRefused:
		c.reportEnd(now, OutcomeTimedOut, ReasonTimeout)
		c.finalKind = recordTimeout
		c.announceEnd(now)
	case c.isUnsent():
		c.phone.registration.refuseUnsentAttempts(now)
	case c.isInviteAdmitted():
		c.reportEnd(now, OutcomeBusy, ReasonOverload)
		c.announceEnd(now)
	default:
		c.reportEnd(now, OutcomeBusy, ReasonOverload)
		c.abandonRefusedAttempt(now)
	}
}

// isUncommittedEnd reports whether r may end a claim that has not committed. A later process of the callee can then still ring,
// so the caller keeps its handshake, to tell that one of the end.
func (c *call) isUncommittedEnd(r *record) bool {
	return c.invite != nil && r.kind == recordGone && r.precedesRing
}

func (c *call) handleInviting(now clock.Time, via path, r *record) {
	if c.isUncommittedEnd(r) {
		c.reportEnd(now, OutcomeTimedOut, ReasonGone)
		c.announceEnd(now)
		c.respond(now, via, record{kind: recordHangupAck})
		return
	}
	invite := c.invite
	c.discardInvite()
	switch r.kind {
	case recordBusy:
		c.reportEnd(now, OutcomeBusy, ReasonCalleeBusy)
		c.close(now)
	case recordRefuse:
		reason := ReasonDeclined
		if c.isWithheld {
			reason = ReasonWithheldRefused
		}
		c.reportEnd(now, OutcomeRejected, reason)
		c.close(now)
	case recordRejectMedia:
		c.acceptEnd(now, via, OutcomeRejected, ReasonUnsupportedMedia)
	default:
		if r.precedesRing && slices.Contains([]recordKind{recordReject, recordRejectBusy, recordGone}, r.kind) {
			c.handleRingback(now, via, r)
			return
		}
		// Every other record comes from a callee whose claim is committed.
		invite.firstFragment = c.encodeFirstFragment(invite)
		c.enterState(stateRingback, invite.deadline)
		c.claimedInvite = invite
		c.scheduleProbe(now)
		c.tenureCheckTime = now
		c.emitEvent(Event{Kind: EventRingback})
		c.handleRingback(now, via, r)
	}
}

func (c *call) handleRingback(now clock.Time, via path, r *record) {
	switch r.kind {
	case recordAnswer:
		if description, isComplete := c.collectDescription(now, via, r); isComplete {
			c.enterConnected(now, Event{Kind: EventOutcome, Outcome: OutcomeConnected, Data: description})
			c.releaseHeldMessages()
			c.respond(now, via, record{kind: recordAck})
		}
	case recordRingingRefresh:
		c.refreshForGrant(now, via)
	case recordProbe:
		c.respond(now, via, record{kind: recordProbeAck})
	case recordReject:
		c.acceptEnd(now, via, OutcomeRejected, ReasonDeclined)
	case recordRejectMedia:
		c.acceptEnd(now, via, OutcomeRejected, ReasonUnsupportedMedia)
	case recordRejectBusy:
		c.acceptEnd(now, via, OutcomeBusy, ReasonCalleeBusy)
	case recordGone:
		c.acceptEnd(now, via, OutcomeTimedOut, ReasonGone)
	case recordHangup:
		// The callee answered, and hung up before its ANSWER arrived.
		c.acceptEnd(now, via, OutcomeRejected, ReasonPeerHangup)
	default:
	}
}
