package phone

import (
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

type callState uint8

const (
	// stateInviting: the caller repeats INVITE.
	stateInviting callState = iota
	// stateRingback: the caller waits for the callee's user.
	stateRingback
	// stateClaiming: the callee repeats its claim. The application does not know of the call yet.
	stateClaiming
	// stateRinging: the callee waits for its user.
	stateRinging
	// stateAnswered: the callee repeats ANSWER. It has no deadline, because the caller may be connected.
	stateAnswered
	stateConnected

	// stateClaimPaused: the callee has stopped repeating its claim, and waits for a message of the caller. It reserves no room.
	stateClaimPaused

	// In the remaining states the application has seen the call's last event.

	// stateEnded: the peer may not know of the end. The keys stay to respond to its messages.
	stateEnded
	// stateClosed: the peer knows of the end. The keys stay to confirm its retransmissions.
	stateClosed
)

// call is the state machine of one side of a call.
type call struct {
	phone *Phone
	// id names the call to the application, and is unique in the table. It has the prefix of the attempt's ID, and usually equals that.
	id    CallID
	side  Side
	state callState
	// finalKind is the message by which this side ends the call in its current state.
	finalKind recordKind
	// isRejectedBeforeRing is record.precedesRing for finalKind.
	isRejectedBeforeRing bool
	// mustRefuseClaim is set if the phone had no room for the call, or did not admit its caller, when its claim resumed.
	mustRefuseClaim bool
	// isAskingCaller is set from the leader's report of a committed claim with a silent caller until that caller's next record.
	isAskingCaller bool
	// isWithheld is set at both sides of a call without caller ID.
	isWithheld bool
	// isAuxiliary is set by Attempt.IsAuxiliary and SetAuxiliary.
	isAuxiliary bool
	// isSuppressed forbids every transmission, before ConfirmRinging and after Ignore.
	isSuppressed bool
	// hasSeenRotation is set once a directory has replaced keys during the call.
	hasSeenRotation bool
	// lighthouseTag is the call's reference for refusals in the phone-lighthouse layer.
	lighthouseTag uint32

	// retransmitter repeats the state's request, or starts a probe if there is none.
	retransmitter
	liveness
	// deadline ends the state, or in stateConnected the pending offer. In a call that is not active
	// it is not a timer: the entry is removed by the first Advance after it.
	deadline clock.Time
	// peerExpiryTime is when the peer of an ended call ends it by itself, or clock.Never.
	peerExpiryTime clock.Time
	// responseTime is when the phone last responded to a retransmission.
	responseTime clock.Time
	// tenureCheckTime is the time of the first RINGING, or of the last checkPeerTenure.
	tenureCheckTime clock.Time
	// checkInterval is zero unless SetCheckInterval has set it.
	checkInterval time.Duration
	// heartbeatTime is that of the latest sendHeartbeat. One heartbeat serves all calls.
	heartbeatTime clock.Time

	session session
	// peer is the other party. At the caller only its ID and Home are set, or Withheld and Home if it uses a referral.
	peer Caller
	// peerHandle addresses the other phone, once the session is established.
	peerHandle handle.Peer
	// invite is set at the caller until the callee has decided on it.
	invite *outgoingInvite
	// claimedInvite replaces it in stateRingback.
	claimedInvite *outgoingInvite
	// attempt is set at the callee.
	attempt *incomingAttempt
	// outgoing is the INVITE, ANSWER or OFFER that the phone is sending.
	outgoing *transfer
	incoming *incomingDescription
	update   update
	// messages is nil until either side sends one.
	messages *messageChannel
}

func (c *call) isActive() bool { return c.state < stateClaimPaused }

// enterState stops the retransmissions of the previous state.
func (c *call) enterState(state callState, deadline clock.Time) {
	c.state, c.deadline, c.outgoing, c.claimedInvite = state, deadline, nil, nil
	c.retransmitter, c.responseTime = retransmitter{timer: clock.Never}, 0
	if !c.isActive() {
		c.incoming, c.update, c.silenceTimer = nil, update{}, clock.Never
	}
}

func (c *call) emitEvent(event Event) {
	event.Call, event.Side = c.id, c.side
	c.phone.emitEvent(event)
}

func (c *call) getNextTimer() clock.Time {
	if c.isClaimDeferred() {
		return min(c.timer, c.deadline)
	}
	if !c.isActive() {
		return clock.Never
	}
	return min(c.timer, c.silenceTimer, c.deadline, c.getReceiptTimer(), c.getCutTimer(), c.getAckTimer(), c.getMessageTimer(), c.getTenureCheckTimer(), c.getHeartbeatTimer(), c.getWatchTimer(), c.getDeferredRingTimer())
}

func (c *call) advance(now clock.Time) {
	if c.isClaimDeferred() && now >= c.getNextTimer() {
		c.askCaller(now)
	}
	c.checkDeadline(now)
	c.checkReceipts(now)
	c.checkCut(now)
	c.checkSilence(now)
	if now >= c.getAckTimer() {
		c.sendFragmentAck(now)
	}
	if now >= c.timer && c.isQueuedOnThinLink(now) {
		c.timer = now.Add(timing.MinFragmentTimeout)
	} else if now >= c.timer {
		c.transmit(now)
	}
	if now >= c.getMessageTimer() {
		c.transmitMessages(now)
	}
	if now >= c.getTenureCheckTimer() {
		c.checkPeerTenure(now)
	}
	if now >= c.getHeartbeatTimer() {
		c.phone.visit.sendHeartbeat(now)
	}
	c.advanceWatch(now)
}

func (c *call) checkDeadline(now clock.Time) {
	c.checkDeferredRing(now)
	if now < c.deadline {
		return
	}
	switch c.state {
	case stateInviting, stateRingback:
		c.expireAttempt(now)
	case stateClaiming:
		c.expireClaim(now)
	case stateClaimPaused:
		c.discardPausedClaim()
	case stateRinging:
		c.expireRing(now)
	case stateConnected:
		c.expireOffer(now)
	case stateAnswered, stateEnded, stateClosed:
	}
}

// receiveRecord opens and processes the record in b, and reports whether it is authentic.
func (c *call) receiveRecord(now clock.Time, via path, delivery *signaling.Delivery, b *body) bool {
	var r record
	isNewest, ok := c.session.openRecord(c.phone.host.inbound[1][:], b, &r)
	if !ok {
		return false
	}
	if via.isFromInbox && !r.kind.endsCall() {
		return true // A response would show the peer whether the inbox has had room for the record's ID.
	}
	// The driver may not have run the timer yet. An attempt must not connect after its timeout.
	c.checkDeadline(now)
	if isNewest {
		if delivery.HasFrom() {
			c.peerHandle = delivery.From
		}
		c.recordPeerAlive(now)
	}
	switch {
	case r.kind != recordFragmentAck:
		c.handleRecord(now, via, &r)
	case isNewest:
		c.handleFragmentAck(now, via, &r)
	}
	if (r.kind == recordMessages || r.kind == recordMessageAck) && c.mayExchangeMessages() {
		c.handleMessageRecord(now, via, &r)
	}
	return true
}

func (c *call) handleRecord(now clock.Time, via path, r *record) {
	switch c.state {
	case stateInviting:
		c.handleInviting(now, via, r)
	case stateRingback:
		c.handleRingback(now, via, r)
	case stateClaiming, stateClaimPaused:
		c.handleClaiming(now, via, r)
	case stateRinging:
		c.handleRinging(now, via, r)
	case stateAnswered:
		c.handleAnswered(now, via, r)
	case stateConnected:
		c.handleConnected(now, via, r)
	case stateEnded, stateClosed:
		c.handleEnded(now, via, r)
	}
}

func (c *call) enterConnected(now clock.Time, event Event) {
	c.enterState(stateConnected, clock.Never)
	c.finalKind = recordHangup
	c.scheduleProbe(now)
	c.emitEvent(event)
}

func (c *call) handleConnected(now clock.Time, via path, r *record) {
	switch r.kind {
	case recordAnswer:
		c.respond(now, via, record{kind: recordAck})
	case recordProbe:
		c.respond(now, via, record{kind: recordProbeAck})
	case recordHangup:
		if r.needsNoAck {
			c.reportEnd(now, 0, ReasonPeerHangup)
			c.close(now)
			return
		}
		c.acceptEnd(now, via, 0, ReasonPeerHangup)
	case recordOffer:
		c.handleOffer(now, via, r)
	case recordOfferWithdraw:
		c.handleWithdrawal(now, via, r)
	case recordOfferAnswer, recordOfferReject:
		c.handleOfferResponse(now, via, r)
	default:
	}
}

func checkDescription(description []byte) error {
	if len(description) > MaxDescriptionSize {
		return fmt.Errorf("%w: %d bytes, the limit is %d", ErrDescriptionTooLarge, len(description), MaxDescriptionSize)
	}
	return nil
}
