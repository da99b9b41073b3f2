package phone

import (
	"errors"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// ErrCallInProgress is an error of Suspend.
var ErrCallInProgress = errors.New("a call is in progress")

// Suspend is SetSubscription, after which the phone tells its lighthouses that it leaves its route, until
// EventSuspended, EventSubscriptionGone or EventSuperseded. An invite that would ring abandons the
// suspension, and so do Login and HandlePush.
func (p *Phone) Suspend(now clock.Time, subscription push.Subscription) error {
	g, calls := &p.registration, &p.calls
	digest, err := p.getSubscriptionDigest(&subscription)
	switch {
	case p.GetState() != StateRegistered:
		return ErrNotRegistered
	case err != nil:
		return err
	case p.IsSubscriptionGone() && g.pushState.digest == digest:
		return ErrSubscriptionGone
	case p.GetCallCount() > 0 || slices.ContainsFunc(calls.incoming.ListUndecided(), func(attempt *incomingAttempt) bool {
		invite := attempt.Invite
		return invite.isAccepted && invite.isComplete() && now < min(invite.getSilenceTime(), invite.getExpiryTime())
	}):
		return ErrCallInProgress
	}
	if err := p.SetSubscription(now, subscription); err != nil {
		return err
	}
	h := g.pushState
	g.state, h.retransmitter = StateSuspending, retransmitter{timer: now}
	h.closingDeadline, h.hasFetched = now, false
	calls.incoming.FlushAcknowledgments(signaling.MaxSuspensionCalls)
	if slices.ContainsFunc(calls.entries, (*call).delaysSuspension) {
		h.closingDeadline = clock.Never
	}
	g.advanceRenewal(now)
	p.Advance(now)
	return nil
}

// isAwaitingAccessLink reports whether the closing message cannot have left the phone: it has no binding, or no portal has
// responded since the first transmission.
func (c *call) isAwaitingAccessLink() bool {
	return c.state == stateClosing && !c.isEndForwarded &&
		(c.phone.registration.binding.attachments == 0 || c.transmissionCount > 1 && c.phone.visit.getReceiveTime() <= c.startTime)
}

// delaysSuspension reports whether the closing message may not have reached the peer's lighthouse. Each retransmission
// of a HANGUP or REJECT requests a receipt, which the peer cannot withhold.
func (c *call) delaysSuspension() bool {
	awaitsReceipt := slices.Contains([]recordKind{recordHangup, recordReject, recordRejectBusy, recordRejectMedia}, c.finalKind)
	return c.isAwaitingAccessLink() || c.state == stateClosing && awaitsReceipt && !c.isEndForwarded
}

// StopAwaitingReceipts lets the suspension in progress continue although a HANGUP or REJECT has no receipt. It has no effect
// during an outage of the phone's access link.
func (p *Phone) StopAwaitingReceipts(now clock.Time) {
	g := &p.registration
	if g.state == StateSuspending && g.pushState.closingDeadline == clock.Never && !slices.ContainsFunc(p.calls.entries, (*call).isAwaitingAccessLink) {
		g.pushState.closingDeadline = now
		p.Advance(now)
	}
}

// getRenewalTimer returns when advanceRenewal is due. Zero is in the past.
func (g *registration) getRenewalTimer() clock.Time {
	switch {
	case g.state != StateSuspending || g.pushState.closingDeadline == 0:
		return clock.Never
	case g.phone.IsIdle() || g.pushState.closingDeadline == clock.Never && !slices.ContainsFunc(g.phone.calls.entries, (*call).delaysSuspension):
		return 0
	default:
		return g.pushState.closingDeadline
	}
}

// advanceRenewal discards the ended calls of a suspending phone. After an outage that has delayed
// the suspension, their peers first get timing.SuspendCloseTimeout to confirm.
func (g *registration) advanceRenewal(now clock.Time) {
	h, calls := g.pushState, &g.phone.calls
	switch {
	case now < g.getRenewalTimer():
	case h.closingDeadline == clock.Never && !g.phone.IsIdle():
		h.closingDeadline = now.Add(timing.SuspendCloseTimeout)
	default:
		h.closingDeadline = 0
		if calls.hasUnconfirmedEnd() {
			// The phone loses the keys with which it would tell this peer of the end. A new tenure tells it instead.
			h.renewsTenure = true
			calls.entries = g.listUnforwardedEnds()
			g.restartRequest(now)
		}
	}
}

// listUnforwardedEnds returns the calls that repeat their closing message until the new tenure of a suspension commits.
func (g *registration) listUnforwardedEnds() []*call {
	if !g.renewsTenure() || g.login.isShuttingDown {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.phone.calls.entries), func(c *call) bool { return !c.delaysSuspension() })
}

// renewsTenure reports whether the next request starts a new tenure that needs no acknowledgment of its own.
func (g *registration) renewsTenure() bool {
	return g.login.isShuttingDown || g.pushState != nil && g.pushState.renewsTenure
}

// isReadyToSuspend reports whether no request of the phone can change the binding any more, every invite is decided, and no
// report is on its way.
func (g *registration) isReadyToSuspend() bool {
	table := &g.phone.calls.incoming
	return g.state == StateSuspending && g.isTenureAcknowledged && g.binding.attachments != 0 && (g.request == nil || g.request.isCommitted) &&
		g.pushState.upload == nil && !g.pushState.renewsTenure && len(table.ListUndecided()) == 0 && !table.DelaysSuspension()
}

func (g *registration) getSuspensionTimer() clock.Time {
	if !g.isReadyToSuspend() || g.pushState.closingDeadline != 0 {
		return clock.Never
	}
	// A wake claims the waiting attempts, for which the lighthouses then send no further push.
	return max(g.pushState.timer, g.login.startTime.Add(timing.HeldInviteWait+g.phone.visit.estimate.getRepairTimeout()))
}

// advanceSuspension sends the suspension by the binding's own keys, so that no router needs a public-key operation.
func (g *registration) advanceSuspension(now clock.Time) {
	if now >= g.getSuspensionTimer() {
		via := g.phone.visit.startTransmission(now, &g.pushState.retransmitter, g.binding.attachments, timing.InCallSchedule)
		g.sendSubmission(now, via, &signaling.Submission{
			Kind: signaling.KindSuspension, Version: g.heldVersion, Acknowledged: g.phone.calls.incoming.ListAcknowledgments(signaling.MaxSuspensionCalls),
		})
	}
}

// handleSuspensionReply ends the incarnation if the lighthouses hold its token. A pending fence carries over to the wake.
func (g *registration) handleSuspensionReply(now clock.Time, reply *signaling.Delivery) {
	if !g.isReadyToSuspend() || g.pushState.closingDeadline != 0 || reply.Version != g.heldVersion {
		return
	}
	p, h := g.phone, g.pushState
	g.adoptTokenStatus(now, reply.Token)
	switch {
	case h.upload != nil: // The suspension is sent again after that commit.
	case h.isGone:
		g.abandonSuspension(now)
	case h.digest == subscriptionDigest{}:
		if p.SetSubscription(now, *h.subscription) != nil {
			g.abandonSuspension(now) // The directory no longer lists the service.
		}
	case reply.HasRecords && !h.hasFetched:
		// The suspension is sent again after the fetch. Records that remain then wait for the application.
		h.hasFetched, h.retransmitter = true, retransmitter{timer: now}
		p.calls.incoming.StartFetch()
	default:
		p.calls.incoming.ConfirmAcknowledgments(now, p.calls.incoming.ListAcknowledgments(signaling.MaxSuspensionCalls))
		p.emitEvent(Event{Kind: EventSuspended, Version: g.heldVersion, Data: p.encodeRecord(true)})
		p.detach()
	}
}

// abandonSuspension registers again, because the lighthouses may treat the present version as suspended.
func (g *registration) abandonSuspension(now clock.Time) {
	g.state = StateLoggingIn
	g.login = login{startTime: now, isCommitted: true}
	g.restartRequest(now)
}
