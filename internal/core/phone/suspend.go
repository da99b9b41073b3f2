package phone

import (
	"errors"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// ErrCallInProgress is an error of Suspend.
var ErrCallInProgress = errors.New("a call is in progress")

// Suspend is SetSubscription, after which the phone tells its lighthouses that it leaves its route, until
// EventSuspended, EventSubscriptionGone or EventSuperseded. An invite that would ring abandons the
// suspension, and so do Login and HandlePush.
func (p *Phone) Suspend(now clock.Time, subscription push.Subscription) error {
	g, calls := &p.registration, &p.calls
	switch err := p.CheckSubscription(subscription); {
	case p.GetState() != StateRegistered:
		return ErrNotRegistered
	case err != nil:
		return err
	case p.GetCallCount() > 0 || slices.ContainsFunc(calls.incoming.ListUndecided(), func(attempt *incomingAttempt) bool {
		invite := attempt.Invite
		return invite.isAccepted && invite.isComplete() && now < min(invite.getSilenceTime(), invite.getExpiryTime())
	}):
		return ErrCallInProgress
	}
	if err := p.SetSubscription(now, subscription); err != nil {
		return err
	}
	calls.endAuxiliaryCalls(now)
	h := g.pushState
	g.state, h.retransmitter = StateSuspending, retransmitter{timer: now}
	h.awaitsReceipts, h.hasFetched = true, false
	calls.incoming.FlushAcknowledgments(signaling.MaxSuspensionCalls)
	p.startPendingEnds(now)
	p.Advance(now)
	return nil
}

// StopAwaitingReceipts lets the suspension in progress continue although the end of a call has no receipt, or a detach no confirmation. The next
// wake repeats that end.
func (p *Phone) StopAwaitingReceipts(now clock.Time) {
	if g := &p.registration; g.state == StateSuspending {
		g.pushState.awaitsReceipts = false
		if p.isDeparting() {
			p.advanceDeparture(now)
		}
		p.Advance(now)
	}
}

// isReadyToSuspend reports whether no request of the phone can change the binding any more, every invite is decided, no
// report is on its way, and the phone awaits no receipt.
func (g *registration) isReadyToSuspend() bool {
	table := &g.phone.calls.incoming
	return g.state == StateSuspending && !g.phone.isDeparting() && g.isTenureAcknowledged && g.binding.attachments != 0 && (g.request == nil || g.request.isCommitted) &&
		g.pushState.upload == nil && !g.renewsTenure && len(table.ListUndecided()) == 0 && !table.DelaysSuspension() &&
		!slices.ContainsFunc(g.phone.calls.entries, (*call).isClaimDeferred) &&
		(!g.pushState.awaitsReceipts || !g.phone.outbox.contains((*outgoingEnd).awaitsReceipt))
}

func (g *registration) getSuspensionTimer() clock.Time {
	// A renewal of the tenure could not commit during a cut, and the phone accepts no invite until it has.
	if !g.isReadyToSuspend() || g.phone.visit.isAwaitingRepair() && g.hasEndThatNeedsNewTenure() {
		return clock.Never
	}
	// A wake claims the waiting attempts, for which the lighthouses then send no further push.
	return max(g.pushState.timer, g.login.startTime.Add(timing.WakeInviteWait+g.phone.visit.estimate.getRepairTimeout()))
}

// advanceSuspension sends the suspension by the binding's own keys, so that no router needs a public-key operation.
func (g *registration) advanceSuspension(now clock.Time) {
	if now < g.getSuspensionTimer() {
		return
	}
	g.renewTenureForEnds(now)
	if g.renewsTenure {
		return
	}
	if h := g.pushState; h.transmissionCount == 0 {
		// The reply confirms this list, whichever transmission it answers.
		h.acknowledged = g.phone.calls.incoming.ListAcknowledgments(signaling.MaxSuspensionCalls)
	}
	via := g.phone.visit.startTransmission(now, &g.pushState.retransmitter, g.binding.attachments, timing.InCallSchedule)
	if g.pushState.transmissionCount == 1 {
		g.phone.visit.withdrawProofs(now, via.attachmentIndex)
	}
	for _, e := range g.phone.outbox.entries {
		if e.awaitsReceipt() {
			// A suspension that passes after an outage would otherwise precede the end's next transmission.
			g.phone.sendEnd(now, path{attachmentIndex: via.attachmentIndex, flags: wire.FlagRetransmission}, e)
		}
	}
	via.flags = via.flags.With(wire.FlagBestEffort, !via.flags.Has(wire.FlagRetransmission)) // The reply confirms it.
	g.pushState.isFirstUnacknowledged = true
	g.sendSubmission(now, via, &signaling.Submission{
		Kind: signaling.KindSuspension, Version: g.heldVersion, Nonce: g.phone.calls.incoming.GetNonce(), Acknowledged: g.pushState.acknowledged,
	})
}

// handleSuspensionReply ends the incarnation if the lighthouses hold its token. A pending fence carries over to the wake.
func (g *registration) handleSuspensionReply(now clock.Time, reply *signaling.Delivery) {
	if g.state != StateSuspending || reply.Version != g.heldVersion {
		return
	}
	p, h := g.phone, g.pushState
	p.visit.confirmWithdrawal(h)
	if !g.isReadyToSuspend() {
		h.timer = now // The suspension is sent again as soon as the phone is ready, as after the acknowledgment of a report.
		return
	}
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
		p.calls.incoming.ConfirmAcknowledgments(now, h.acknowledged)
		p.advanceDeparture(now)
	}
}

// AbandonSuspension ends a suspension that is in progress, so that Call succeeds at once. The phone keeps its portals.
func (p *Phone) AbandonSuspension(now clock.Time) {
	if p.registration.state == StateSuspending {
		p.registration.abandonSuspension(now)
	}
}

// abandonSuspension registers again, because the lighthouses may treat the present version as suspended.
func (g *registration) abandonSuspension(now clock.Time) {
	g.state = StateLoggingIn
	g.login = login{startTime: now, isCommitted: true}
	g.restartRequest(now)
	g.phone.cancelDeparture(now, g.phone.visit.region)
}
