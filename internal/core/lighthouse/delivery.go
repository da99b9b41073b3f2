package lighthouse

import (
	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// forwardSource describes the frame in which a forward arrived.
type forwardSource struct {
	// group is the sender's, which has sealed the forward's From.
	group    topology.GroupID
	deadline clock.Time
	// referralCount is zero unless another group has opened the recipient's box or reply handle, or another
	// member had no lease.
	referralCount uint8
}

// deliverForward is the recipient's half of routing: it sends forward down the recipient's binding.
func (l *Lighthouse) deliverForward(now clock.Time, forward *signaling.Forward, source forwardSource) {
	if forward.Kind == signaling.KindInvite {
		l.openInvite(now, forward, source)
		return
	}
	if forward.Kind == signaling.KindInCall && forward.RequestsReceipt {
		// The receipt depends on nothing that the recipient controls, and so reveals nothing about it.
		forward.RequestsReceipt = false
		defer l.answerForward(now, forward, source.group, l.getReceiptReason())
	}
	recipient, opened := l.openHandle(handle.KindReply, forward.To[:])
	if !opened {
		l.Metrics.CountDrop("invalid_reply_handle")
		return
	}
	l.deliverByTenure(now, forward, &recipient, source)
	l.renewReplyHandle(now, forward, &recipient, source.group)
}

// getReceiptReason withholds the receipt while the lighthouse can deliver to nobody. It must not test the recipient's own
// spine group, which would show the sender that the recipient has a route.
func (l *Lighthouse) getReceiptReason() wire.Reason {
	if !node.HasHealthyNeighbor(l.Network, l.view, topology.Spine) || !l.replica.IsComplete() {
		return wire.ReasonUnavailable
	}
	return wire.ReasonForwarded
}

func (l *Lighthouse) deliverByTenure(now clock.Time, forward *signaling.Forward, recipient *contents, source forwardSource) {
	if l.referIfMoved(recipient, forward, source) {
		return
	}
	switch id, binding, _ := l.replica.LookupPrefix(recipient.locator.Prefix); {
	case !l.replica.IsComplete() || binding.Tenure < recipient.tenure:
		l.Metrics.CountDrop("replica_behind")
	case binding.Tenure == recipient.tenure && !l.isRevoked(&id): // A revoked member cannot send its hang-up.
		l.deliverToBinding(now, &id, &binding, forward, source)
	case forward.Kind == signaling.KindInCall && l.isRecent(recipient):
		l.refuseForward(now, forward, source.group, wire.ReasonGone, "gone")
	default:
		l.Metrics.CountDrop("gone")
	}
}

// openInvite opens the box of forward, and applies the limit per callee.
func (l *Lighthouse) openInvite(now clock.Time, forward *signaling.Forward, source forwardSource) {
	if !l.replica.HasLease(now) {
		l.referToLeaseholder(forward, source)
		return
	}
	box := l.boxes.find(&forward.Callee)
	if box == nil {
		if !l.limiter.Admit(now, l.Network.GetQueueDelay(), admission.Request{Kind: admission.KindInvite, Cost: 1}) {
			l.refuseForward(now, forward, source.group, wire.ReasonOverload, "lighthouse_overload")
			return
		}
		callee, opened := forward.Callee.Open(l.keyring)
		if !opened {
			l.Metrics.CountDrop("invalid_box")
			return
		}
		box = l.boxes.insert(now, &forward.Callee, callee)
	}
	current := transmission{forward.Kind, forward.Flags, forward.Age}
	if !l.calleePacer.Admit(now, getQuotaKey(box.callee.Prefix[:]), box.admitted == current) {
		l.refuseForward(now, forward, source.group, wire.ReasonOverload, "callee_quota")
		return
	}
	box.admitted = current
	l.deliverInvite(now, forward, &box.callee, source)
}

// deliverInvite treats an unknown callee exactly like one that is switched off, so that nobody can
// test whether an address belongs to a member.
func (l *Lighthouse) deliverInvite(now clock.Time, forward *signaling.Forward, callee *signaling.Locator, source forwardSource) {
	if l.referIfMoved(&contents{locator: *callee}, forward, source) {
		return
	}
	id, _, found := l.replica.LookupPrefix(callee.Prefix)
	binding, _ := l.replica.LookupForInvite(now, &id)
	if !found || binding.Route.SpineGroup == 0 && binding.PushToken == nil || l.isRevoked(&id) {
		l.Metrics.CountDrop("callee_not_registered")
		return
	}
	if !l.hasRevocations {
		l.Metrics.CountDrop("revocations_behind")
		return
	}
	if !binding.PermitsAttempt(forward.Age, source.deadline) {
		l.Metrics.CountDrop("older_than_restoration")
		return
	}
	l.deliverToBinding(now, &id, &binding, forward, source)
}

func (l *Lighthouse) deliverToBinding(now clock.Time, id *identity.ID, binding *registry.Binding, forward *signaling.Forward, source forwardSource) {
	delivery := signaling.Delivery{
		Kind: forward.Kind, Version: binding.Version, Tenure: binding.Tenure, Age: forward.Age, Body: forward.Body, Refusal: forward.Refusal,
	}
	framing := framing{flags: forward.Flags, deadline: source.deadline}
	if forward.Kind == signaling.KindRefusal {
		framing.paddedSize = wire.CallReplySize
	}
	if forward.HasFrom() {
		l.sealHandle(delivery.From[:], handle.KindPeer, &contents{group: source.group, reply: forward.From})
	}
	// For a suspended phone, "gone" would be wrong if it has woken and this replica lags.
	if binding.Presence != registry.PresenceSuspended {
		l.sendDelivery(&binding.Route, &delivery, framing)
	}
	if forward.Kind == signaling.KindRefusal {
		return
	}
	delivery.Body = nil
	header := recentDelivery{recipient: *id, device: binding.Device, delivery: delivery, sendTime: now, confirmationTime: l.Network.GetConfirmationTime(), deadline: source.deadline}
	if forward.Kind == signaling.KindInvite && binding.PushToken != nil {
		header.attempt = l.selectAttemptID(forward, binding.Device)
		header.isLowPriority, header.linkStartTime = forward.IsLowPriority, l.getInputLinkStartTime()
		l.wakeCallee(now, binding, &header, forward)
	}
	if forward.Kind != signaling.KindInvite || binding.Presence != registry.PresenceSuspended {
		l.deliveries.add(&header, forward.Body)
	}
}

func (l *Lighthouse) refuseForward(now clock.Time, forward *signaling.Forward, senderGroup topology.GroupID, reason wire.Reason, metricReason string) {
	l.Metrics.CountRefusal(metricReason)
	l.answerForward(now, forward, senderGroup, reason)
}

// answerForward answers forward along its reply handle.
func (l *Lighthouse) answerForward(now clock.Time, forward *signaling.Forward, senderGroup topology.GroupID, reason wire.Reason) {
	refusal := signaling.Forward{
		Kind: signaling.KindRefusal, Flags: forward.Flags, To: forward.From, Refusal: wire.Refusal{Reason: reason, Tag: forward.Tag},
	}
	l.sendForward(now, &refusal, senderGroup, now.Add(timing.CoreLifetime))
}
