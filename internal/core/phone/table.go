package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/core/phone/incoming"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// maxSilentCalls bounds the calls with a silent peer that do not count toward Config.MaxCalls.
const maxSilentCalls = 64

// maxEndedCalls bounds the ended calls, in addition to Config.MaxCalls. The outbox and the lighthouses deliver the end of an evicted one.
const maxEndedCalls = 256

// callTable holds the calls of one incarnation.
type callTable struct {
	phone   *Phone
	entries []*call
	// incoming lives as long as the Phone, through every logout, login and wake.
	incoming             incoming.Table[incomingInvite]
	inboxRequest         *inboxRequest
	nextInboxRequestTime clock.Time
	// rejectionDrainTime is the state of claimRejection's leaky bucket.
	rejectionDrainTime clock.Time
	// hasUnverifiedRecord is set if a record waits for a directory that lists its caller's signer.
	hasUnverifiedRecord bool
	// reservedCount is the argument of SetReservedCallCount.
	reservedCount uint16
}

// GetCallCount returns the number of calls and attempts in progress. It includes an incoming one that is about to ring, and the reserved
// ones in place of the auxiliary ones.
func (p *Phone) GetCallCount() int {
	return p.calls.countCalls((*call).isCounted) + int(p.calls.reservedCount)
}

// SetAuxiliary decides whether a call is exempt from Config.MaxCalls and from crossing, because no user takes part in it.
func (p *Phone) SetAuxiliary(id CallID, isAuxiliary bool) {
	if c := p.calls.findCall(id); c != nil {
		c.isAuxiliary = isAuxiliary
	}
}

// SetReservedCallCount makes the phone count calls of its user that the driver implements by auxiliary ones.
func (p *Phone) SetReservedCallCount(count int) { p.calls.reservedCount = uint16(count) }

// IsIdle reports whether the phone has no call in progress, and no end of a call that it is still
// reporting to the peer.
func (p *Phone) IsIdle() bool {
	hasCall := p.calls.reservedCount > 0 || slices.ContainsFunc(p.calls.entries, (*call).isActive)
	return !hasCall && (p.registration.state == StateOffline || !p.outbox.contains((*outgoingEnd).isTransmitting))
}

// IsClosing reports whether the phone is still telling the peer that the call has ended.
func (p *Phone) IsClosing(id CallID) bool {
	end := p.outbox.find(id)
	return end != nil && end.isTransmitting()
}

// hasConnectedPeer reports whether the peer of a call may consider it connected, and the phone must be able to end it.
func (p *Phone) hasConnectedPeer() bool {
	return slices.ContainsFunc(p.calls.entries, func(c *call) bool { return c.state == stateConnected || c.state == stateAnswered }) ||
		p.outbox.contains(func(e *outgoingEnd) bool { return e.kind == recordHangup && !e.hasReceipt })
}

// EndCalls ends every call with reason and tells the peers, because the phone is about to go offline.
// The caller of a ringing call gets ReasonGone, since nobody declined it. The phone also completes its changes of the inbox,
// until IsInboxSynchronized.
func (p *Phone) EndCalls(now clock.Time, reason Reason) {
	t := &p.calls
	for _, attempt := range t.incoming.ListUndecided() {
		t.leaveInvite(now, attempt)
	}
	for _, c := range t.entries {
		if c.state == stateRinging {
			c.finalKind = recordGone
		}
		if c.state == stateClaimPaused {
			c.abandonClaim(now)
		} else if c.isActive() {
			c.terminate(now, reason)
		}
	}
	p.startPendingEnds(now)
	t.incoming.FlushAcknowledgments(0)
	t.advanceInbox(now)
}

func (c *call) isCounted() bool { return c.isActive() && !c.isAuxiliary }

// endAuxiliaryCalls precedes a suspension, which only the user's calls prevent.
func (t *callTable) endAuxiliaryCalls(now clock.Time) {
	for _, c := range t.entries {
		if c.isActive() && c.isAuxiliary {
			c.terminate(now, ReasonCancelled)
		}
	}
}

func (t *callTable) countCalls(condition func(*call) bool) (count int) {
	for _, c := range t.entries {
		if condition(c) {
			count++
		}
	}
	return count
}

// countOccupyingCalls returns the number of calls that count toward Config.MaxCalls.
func (t *callTable) countOccupyingCalls() int {
	silentCount := t.countCalls(func(c *call) bool { return c.isCounted() && c.isPeerSilent })
	return t.countCalls((*call).isCounted) - min(silentCount, maxSilentCalls) + int(t.reservedCount)
}

// isFull reports whether the phone is busy.
func (t *callTable) isFull() bool { return t.countOccupyingCalls() >= int(t.phone.config.MaxCalls) }

func (t *callTable) findCall(id CallID) *call {
	for _, c := range t.entries {
		if c.id == id {
			return c
		}
	}
	return nil
}

// findActiveCall returns the call that the application names in a method. If states are given, the call
// must be in one of them.
func (t *callTable) findActiveCall(id CallID, states ...callState) (*call, error) {
	switch c := t.findCall(id); {
	case c == nil || !c.isActive() || c.state == stateClaiming:
		return nil, ErrUnknownCall
	case len(states) > 0 && !slices.Contains(states, c.state):
		return nil, ErrCallState
	default:
		return c, nil
	}
}

func (t *callTable) insertCall(now clock.Time, c *call) {
	t.removeExpiredCalls(now)
	if len(t.entries)-t.countCalls((*call).isActive) >= maxEndedCalls+int(t.phone.config.MaxCalls) {
		oldestIndex := slices.IndexFunc(t.entries, func(c *call) bool { return !c.isActive() })
		t.entries[oldestIndex].discardPausedClaim()
		t.entries = slices.Delete(t.entries, oldestIndex, oldestIndex+1)
	}
	c.phone, c.lighthouseTag = t.phone, drawNonzero[uint32](t.phone.host.config.Random)
	c.liveness = liveness{receiveTime: now, silenceTimer: clock.Never}
	t.entries = append(t.entries, c)
}

func (t *callTable) removeExpiredCalls(now clock.Time) {
	isExpired := func(c *call) bool { return !c.isActive() && now >= c.deadline }
	for _, c := range t.entries {
		if isExpired(c) {
			c.discardPausedClaim()
		}
	}
	t.entries = slices.DeleteFunc(t.entries, isExpired)
	if len(t.entries) == 0 {
		t.entries = nil
	}
}

func (t *callTable) getNextTimer() clock.Time {
	next := t.getInboxTimer()
	for _, c := range t.entries {
		next = min(next, c.getNextTimer())
	}
	for attempt := range t.incoming.Iterate() {
		if attempt.IsUndecided() {
			next = min(next, attempt.Invite.getAckTimer(), t.getInviteDeadline(attempt.Invite))
		} else if attempt.Report != nil {
			next = min(next, attempt.Report.RetryTime)
		}
	}
	return next
}

func (t *callTable) advance(now clock.Time) {
	for _, c := range t.entries {
		c.advance(now)
	}
	t.removeExpiredCalls(now)
	t.advanceInvites(now)
	t.advanceReports(now)
	t.incoming.RemoveExpired(now)
	t.advanceInbox(now)
}

// resumeCalls repeats every call's message at once and resets its backoff, when the phone can send
// again after a roam.
func (t *callTable) resumeCalls(now clock.Time) {
	if t.inboxRequest != nil {
		t.inboxRequest.retransmitter = retransmitter{timer: now}
	}
	var pacer probePacer
	for _, c := range t.entries {
		c.extendReceiptTimeout(now)
		if delay := pacer.takeDelay(c); delay > 0 {
			c.retransmitter = retransmitter{timer: now.Add(delay)}
		} else if c.isActive() && now < c.deadline {
			c.restartTransmission(now)
		}
	}
	t.phone.resumeEnds(now)
}

// handleBody dispatches a message from another phone. An INVITE is accepted only by identity, so that
// a handle from an earlier call cannot bypass the limits on invites.
func (t *callTable) handleBody(now clock.Time, via path, delivery *signaling.Delivery) {
	var b body
	if !b.parse(delivery.Body) || (delivery.Kind == signaling.KindInCall) != (b.form >= formResponse) {
		return
	}
	switch b.form {
	case formInvite, formWithheldInvite:
		t.handleInviteFragment(now, via, delivery, &b)
	case formCancel:
		t.handleBlindCancel(now, via, delivery, &b)
	case formResponse, formRecord:
		t.dispatchRecord(now, via, delivery, &b)
	}
}

// dispatchRecord passes the record in b to the call whose keys open it.
func (t *callTable) dispatchRecord(now clock.Time, via path, delivery *signaling.Delivery, b *body) {
	for _, c := range t.entries {
		if b.id.GetPrefix() == c.getDeliveredPrefix(c.id.GetPrefix()) && c.receiveRecord(now, via, delivery, b) || c.receiveQueryResponse(now, b) {
			return
		}
	}
	if !delivery.IsEndRecord {
		t.phone.resumeEndForPeer(now, b.id.GetPrefix(), delivery)
	}
}
