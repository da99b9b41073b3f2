package lighthouse

import (
	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/attempt"
	"github.com/vanterra/mist/internal/core/lighthouse/calls"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/redelivery"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// forwardSource describes the frame in which a forward arrived.
type forwardSource struct {
	// group is the sender's, which has sealed the forward's From.
	group    topology.GroupID
	deadline clock.Time
	// referralCount is zero unless another group has opened the recipient's box or reply handle.
	referralCount uint8
	// isFromMember is set if another member of this group has passed the forward on.
	isFromMember bool
}

// deliverForward is the recipient's half of routing: it sends forward down the recipient's binding.
func (l *Lighthouse) deliverForward(now clock.Time, forward *signaling.Forward, source forwardSource) {
	if l.isRegionalNeighbor(source.group) {
		l.handleRegionalForward(now, forward, source)
		return
	}
	if l.passToLeader(signaling.KindReferForward, &handlePlaintext{}, forward, source) {
		return
	}
	if forward.IsShortRefresh() {
		l.handleShortRefresh(now, forward, source)
		return
	}
	if forward.Kind.IsAddressedByIdentity() {
		l.openInvite(now, forward, source)
		return
	}
	if recipient, opened := l.openHandle(handle.KindReply, forward.To[:]); opened {
		l.maskByHandle(forward, &recipient)
		l.deliverByTenure(now, forward, &recipient, source)
		l.renewReplyHandle(now, forward, &recipient, source.group)
	} else if !l.transitByHandle(now, forward, source) {
		l.rejectReplyHandle(now, forward, source)
	}
}

func (l *Lighthouse) rejectReplyHandle(now clock.Time, forward *signaling.Forward, source forwardSource) {
	l.Metrics.CountDrop("invalid_reply_handle")
	if forward.IsFinal {
		l.answerForward(now, forward, source.group, wire.ReasonResend)
	}
}

// sendFinalReceipt withholds the receipt while the lighthouse can deliver to nobody, so that the sender's retransmissions reach the
// recipient after that outage. It must not test the recipient's own spine group, which would show that the recipient has a route.
func (l *Lighthouse) sendFinalReceipt(now clock.Time, receipt calls.Receipt) {
	if node.HasHealthyNeighbor(l.Network, l.view, topology.Spine) {
		l.sendReceipt(now, receipt, wire.ReasonForwarded)
	} else {
		l.sendReceipt(now, receipt, wire.ReasonUnavailable)
	}
}

func (l *Lighthouse) deliverByTenure(now clock.Time, forward *signaling.Forward, recipient *handlePlaintext, source forwardSource) {
	// Only the owner can store a final message.
	if (forward.IsFinal || !l.isReturnedToSource(&recipient.locator, source.referralCount)) && l.referIfMoved(recipient, forward, source) {
		return
	}
	id, binding, found := l.replica.LookupPrefix(recipient.locator.Prefix)
	switch {
	case !l.replica.IsComplete() || binding.Tenure < recipient.tenure:
		l.Metrics.CountDrop("replica_behind")
	case binding.Tenure == recipient.tenure && !l.isRevoked(&id): // A revoked member cannot send its hang-up.
		l.deliverToBinding(now, &id, &binding, forward, source)
	case forward.Kind == signaling.KindInCall && l.isRecent(recipient):
		l.refuseForward(now, forward, source.group, wire.ReasonGone, "gone")
	default:
		l.Metrics.CountDrop("gone")
	}
	// After a loss of data, an earlier process may have restored the binding, and would acknowledge the record in place of its recipient.
	if forward.IsFinal && found && binding.Tenure >= recipient.tenure && l.replica.IsLeader() {
		l.calls.HandleFinalMessage(now, &id, forward.Body, binding.Tenure > recipient.tenure, newReceipt(forward, source.group))
	}
}

func (l *Lighthouse) deliverToBinding(now clock.Time, id *identity.ID, binding *registry.Binding, forward *signaling.Forward, source forwardSource) {
	delivery := signaling.Delivery{Kind: forward.Kind, Version: binding.Version, Tenure: binding.Tenure, Body: forward.Body, Refusal: forward.Refusal, Attempt: forward.Attempt}
	framing := downlink.Framing{Flags: forward.Flags, Deadline: source.deadline}
	if forward.HasFrom() {
		delivery.From = l.sealPeerHandle(forward, source.group)
	}
	if forward.Kind == signaling.KindRefusal {
		framing.PaddedSize = wire.CallReplySize
	} else {
		l.deliveries.Add(now, id, redelivery.Message{
			Version: binding.Version, Tenure: binding.Tenure, From: delivery.From,
			Deadline: source.deadline, ConfirmationTime: l.Network.GetConfirmationTime(),
		}, forward.Body)
	}
	// For a suspended phone, "gone" would be wrong if it has woken and this replica lags.
	if binding.Presence != registry.PresenceSuspended {
		l.downlink.SendDelivery(&binding.Route, &delivery, framing)
	}
}

func (l *Lighthouse) sealPeerHandle(forward *signaling.Forward, senderGroup topology.GroupID) (sealed handle.Peer) {
	l.sealHandle(sealed[:], handle.KindPeer, &handlePlaintext{group: senderGroup, reply: forward.From})
	return sealed
}

// recordRegistration must be called for each new version of a binding. A further call repeats no message.
func (l *Lighthouse) recordRegistration(id *identity.ID) {
	if l.deliveries.HasMessages(id) || l.calls.HasAttempts(id) {
		l.registeredIDs = append(l.registeredIDs, *id)
	}
}

// redeliver sends the live attempts and the recent in-call messages of the phones that have registered down their new bindings.
func (l *Lighthouse) redeliver(now clock.Time) {
	for index := range l.registeredIDs {
		id := &l.registeredIDs[index]
		l.calls.HandleRegistration(now, id)
		binding, _ := l.replica.Lookup(id)
		if binding.Route.SpineGroup == 0 || binding.Presence == registry.PresenceSuspended {
			continue
		}
		l.deliveries.Redeliver(id, binding.Version, binding.Tenure, func(message *redelivery.Message, body []byte) {
			delivery := signaling.Delivery{Kind: signaling.KindInCall, From: message.From, Body: body}
			l.downlink.SendDelivery(&binding.Route, &delivery, downlink.Framing{Deadline: message.Deadline, ConfirmationTime: message.ConfirmationTime})
		})
	}
	clear(l.registeredIDs)
	l.registeredIDs = l.registeredIDs[:0]
}

// openInvite opens the box of forward, unless an earlier transmission has had it.
func (l *Lighthouse) openInvite(now clock.Time, forward *signaling.Forward, source forwardSource) {
	callee, isOpened := l.calls.FindCallee(&forward.Callee)
	if !isOpened {
		key, hasKey := l.openBoxKey(now, forward, source)
		if !hasKey {
			return
		}
		if callee, isOpened = forward.Callee.OpenCallee(&key); !isOpened {
			l.transitInvite(now, forward, &key, source)
			return
		}
		if callee.IsMasked {
			l.maskByBox(forward, &key)
		}
		// The refusal precedes the lookup, because it must not show whether the callee needs a push.
		if forward.Kind == signaling.KindInvite && !calls.IsEnd(forward) && l.pushes.IsOverloaded(now) {
			l.refuseForward(now, forward, source.group, wire.ReasonOverload, "push_backlog")
			return
		}
	}
	l.deliverInvite(now, forward, &callee, source)
}

// openBoxKey admits the public-key operation for the box of forward, and refuses or drops forward if it has no result.
func (l *Lighthouse) openBoxKey(now clock.Time, forward *signaling.Forward, source forwardSource) (key signaling.BoxKey, isOpened bool) {
	if !l.limiter.Admit(now, l.Network.GetQueueDelay(), l.newBoxRequest(forward, source)) {
		l.refuseForward(now, forward, source.group, wire.ReasonOverload, "lighthouse_overload")
		return key, false
	}
	if key, isOpened = l.task.decapsulate(l.keyring, forward.Callee.GetKeyRequest()); !isOpened {
		l.Metrics.CountDrop("invalid_box")
	}
	return key, isOpened
}

// newBoxRequest takes a refresh or an end for a part of an admitted call. A transit group keeps no attempt, and so opens the box of each.
// Homes share the capacity fairly, so one that floods absorbs the refusals.
func (l *Lighthouse) newBoxRequest(forward *signaling.Forward, source forwardSource) admission.Request {
	request := admission.Request{Priority: wire.PriorityNewCall, Cost: 1, Source: uint8(l.groupHomes[source.group])}
	if forward.Kind == signaling.KindInviteRefresh || calls.IsEnd(forward) {
		request.Priority = wire.PriorityAdmittedCall
	}
	if l.isRegionalNeighbor(source.group) {
		request.MaxSourceShare = maxRegionalShare
	}
	return request
}

// deliverInvite keeps the transmission for the next leader unless this member can serve it. The caller then gets no receipt.
func (l *Lighthouse) deliverInvite(now clock.Time, forward *signaling.Forward, callee *signaling.Locator, source forwardSource) {
	if l.isReturnedToSource(callee, source.referralCount) {
		if transmission := l.newTransmission(forward, callee, source); l.calls.KeepUnservedInvite(now, &transmission) {
			l.sendCopies(forward, callee, source)
		}
	}
	if l.referIfMoved(&handlePlaintext{locator: *callee}, forward, source) {
		return
	}
	if !l.hasRevocations {
		l.Metrics.CountDrop("revocations_behind")
		return
	}
	transmission := l.newTransmission(forward, callee, source)
	reply, isNews := l.calls.HandleTransmission(now, &transmission)
	if isNews {
		l.sendCopies(forward, callee, source)
	}
	if reply == 0 {
		return
	}
	answer := newRefusalForward(newReceipt(forward, source.group), reply)
	// After a referral, the caller addresses a group that does not keep the attempt.
	if reply == wire.ReasonForwarded && hasOpenedBox(forward, source) && !forward.IsFinal {
		answer.Attempt = l.keyring.NewAttempt(l.Random)
	}
	l.sendForward(now, &answer, source.group, now.Add(l.getForwardLifetime(source.group)))
}

// hasOpenedBox reports whether this group has found the callee of forward by its box.
func hasOpenedBox(forward *signaling.Forward, source forwardSource) bool {
	return source.referralCount == 0 && forward.Callee != signaling.Box{}
}

func (l *Lighthouse) newTransmission(forward *signaling.Forward, callee *signaling.Locator, source forwardSource) attempt.Transmission {
	return attempt.Transmission{
		Callee: *callee, Forward: forward, From: l.sealPeerHandle(forward, source.group),
		Deadline: source.deadline, ConfirmationTime: l.Network.GetConfirmationTime(), IsBoxOpened: hasOpenedBox(forward, source),
	}
}

func (l *Lighthouse) refuseForward(now clock.Time, forward *signaling.Forward, senderGroup topology.GroupID, reason wire.Reason, metricReason string) {
	l.Metrics.CountRefusal(metricReason)
	l.answerForward(now, forward, senderGroup, reason)
}

func newReceipt(forward *signaling.Forward, senderGroup topology.GroupID) calls.Receipt {
	return calls.Receipt{Group: senderGroup, To: forward.From, Tag: forward.Tag, Flags: forward.Flags.GetReplyFlags(forward.Kind.GetClass())}
}

// answerForward answers forward along its reply handle, if it has one.
func (l *Lighthouse) answerForward(now clock.Time, forward *signaling.Forward, senderGroup topology.GroupID, reason wire.Reason) {
	if !forward.IsOneWay() && !forward.IsShortRefresh() {
		l.sendReceipt(now, newReceipt(forward, senderGroup), reason)
	}
}

func newRefusalForward(receipt calls.Receipt, reason wire.Reason) signaling.Forward {
	return signaling.Forward{Kind: signaling.KindRefusal, Flags: receipt.Flags, To: receipt.To, Refusal: wire.Refusal{Reason: reason, Tag: receipt.Tag}}
}

func (l *Lighthouse) sendReceipt(now clock.Time, receipt calls.Receipt, reason wire.Reason) {
	refusal := newRefusalForward(receipt, reason)
	l.sendForward(now, &refusal, receipt.Group, now.Add(l.getForwardLifetime(receipt.Group)))
}
