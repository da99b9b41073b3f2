package lighthouse

import (
	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// handleSubmission is the sender's half of routing: it authenticates envelope and forwards its body
// to the recipient's group, with a reply handle in place of the sender's identity.
func (l *Lighthouse) handleSubmission(now clock.Time, origin *origin, envelope *signaling.Envelope) {
	sender, opened := l.openHandle(handle.KindSender, envelope.Sender[:])
	if !opened {
		l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonStaleKey}, "stale_lighthouse_key")
		return
	}
	origin.route.Key = sender.key
	plaintext, authentic := sender.key.Open(l.buffers.opened[:0], crypt.Uplink, envelope.Sealed)
	if !authentic {
		l.Metrics.CountDrop("invalid_lighthouse_layer")
		return
	}
	l.routeSubmission(now, origin, &sender, plaintext)
}

func (l *Lighthouse) routeSubmission(now clock.Time, origin *origin, sender *contents, plaintext []byte) {
	var submission signaling.Submission
	// The phone declares the class, so a new invite could otherwise jump the queues below.
	if !submission.Parse(plaintext) || submission.Kind.GetClass() != origin.class {
		l.Metrics.CountDrop("invalid_lighthouse_layer")
		return
	}
	verdict := l.senderQuota.Check(now, getQuotaKey(sender.locator.Prefix[:]), origin.class)
	if verdict == admission.Drop {
		l.Metrics.CountDrop("sender_quota")
		return
	}
	// A replica that lags sees an earlier tenure, never a later one, so this needs no lease.
	id, binding, found := l.replica.LookupPrefix(sender.locator.Prefix)
	switch {
	case !l.servesSlot(int(sender.locator.Slot)):
		message := referral{kind: referSubmission, count: origin.referralCount, flags: origin.flags, route: origin.route, phone: *sender, payload: plaintext}
		l.referToOwner(int(sender.locator.Slot), &message, origin.class, origin.deadline)
	case !found && origin.class == node.ClassInvite && l.replica.HasLease(now):
		// The group has lost the binding. This reason makes phones of every release refresh theirs.
		l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonStaleKey}, "unknown_sender")
	case !found:
		l.Metrics.CountDrop("replica_behind")
	case binding.Tenure > sender.tenure:
		l.Metrics.CountRefusal("superseded")
		l.sendSuperseded(&origin.route, &binding, origin.getReplyFraming(now))
		l.forwardSupersededVerdict(now, &binding, &submission)
	case origin.class == node.ClassInvite && binding.Tenure == sender.tenure && l.replica.HasLostDisplacement(&id, &binding):
		l.Metrics.CountRefusal("superseded")
		l.sendOutranked(&origin.route, binding.Version, origin.getReplyFraming(now))
	case l.isRevoked(&id):
		l.refuseSubmission(now, origin, &submission, &binding, wire.ReasonDenied, "denied")
	case verdict == admission.Refuse:
		l.refuseSubmission(now, origin, &submission, &binding, wire.ReasonOverload, "sender_quota")
	case submission.Kind == signaling.KindDismissal:
		l.eraseDecidedInvite(now, &id, submission.Call)
	case submission.Kind == signaling.KindSuspension:
		l.handleSuspension(now, origin, sender, &id, &binding, &submission)
	case origin.class == node.ClassInvite && !l.hasRevocations:
		l.refuseSubmission(now, origin, &submission, &binding, wire.ReasonOverload, "revocations_behind")
	case origin.class == node.ClassInvite && !l.admitInvite(now, submission.CalleeGroup, submission.Tag):
		l.refuseSubmission(now, origin, &submission, &binding, wire.ReasonOverload, "lighthouse_group_overload")
	default:
		// The peer chooses its handle, and must not be able to suppress a receipt by one that does not open.
		if isOpened := l.forwardSubmission(now, origin, &submission, sender); !isOpened && submission.RequestsReceipt {
			l.answerSubmission(now, origin, &submission, &binding, wire.ReasonForwarded)
		}
		if submission.Kind == signaling.KindInCall && submission.IsVerdict {
			l.eraseDecidedInvite(now, &id, signaling.GetCallPrefix(submission.Body))
		}
		if submission.Kind == signaling.KindInCall && submission.DefersVerdict {
			l.scheduleSecondPush(now, &id, signaling.GetCallPrefix(submission.Body))
		}
	}
}

// admitInvite decides by the delay of the callee's group, unless that is this one.
func (l *Lighthouse) admitInvite(now clock.Time, calleeGroup topology.GroupID, tag uint32) bool {
	gate := l.groupGates[calleeGroup]
	return gate == nil || calleeGroup == l.view.Self.Group || gate.Admit(now, admission.Request{Kind: admission.KindInvite, Tag: tag, Cost: 1})
}

// forwardSubmission reports false if this group cannot open the peer handle of submission.
func (l *Lighthouse) forwardSubmission(now clock.Time, origin *origin, submission *signaling.Submission, sender *contents) bool {
	forward := signaling.Forward{
		Kind: submission.Kind, Flags: origin.flags, Age: submission.Age, Callee: submission.Callee, Tag: submission.Tag, Body: submission.Body,
		OmitsFrom: submission.OmitsFrom, RequestsRenewal: submission.RequestsRenewal && submission.Kind == signaling.KindInCall,
	}
	if submission.Kind == signaling.KindInvite {
		forward.IsLowPriority = l.callers.recordAttempt(now, getQuotaKey(sender.locator.Prefix[:]), submission.Tag)
	}
	sender.issueMinute = l.readMinute()
	l.Random.Fill(sender.salt[:])
	l.sealHandle(forward.From[:], handle.KindReply, sender)
	group := submission.CalleeGroup
	if submission.Kind == signaling.KindInCall {
		peer, opened := l.openHandle(handle.KindPeer, submission.To[:])
		if !opened {
			l.referPeerHandle(int(sender.locator.Slot), &submission.To, &forward, origin.deadline)
			return false
		}
		group, forward.To, forward.RequestsReceipt = peer.group, peer.reply, submission.RequestsReceipt
	}
	l.sendForward(now, &forward, group, origin.deadline)
	return true
}

// sendForward passes forward to a group, which may be this one.
func (l *Lighthouse) sendForward(now clock.Time, forward *signaling.Forward, group topology.GroupID, deadline clock.Time) {
	if group == l.view.Self.Group {
		l.deliverForward(now, forward, forwardSource{group: group, deadline: deadline})
		return
	}
	route, found := l.Network.SelectRoute(node.NewGroupDestination(topology.Lighthouse, group), forward.Flags.GetPolicy(node.SelectNearest))
	if !found {
		l.Metrics.CountDrop("no_lighthouse")
		return
	}
	l.Network.Forward(route, forward.Kind.GetClass(), deadline, forward.Append(l.buffers.output[:0]))
}

func (l *Lighthouse) refuseSubmission(now clock.Time, origin *origin, submission *signaling.Submission, binding *registry.Binding, reason wire.Reason, metricReason string) {
	l.Metrics.CountRefusal(metricReason)
	l.answerSubmission(now, origin, submission, binding, reason)
}

func (l *Lighthouse) answerSubmission(now clock.Time, origin *origin, submission *signaling.Submission, binding *registry.Binding, reason wire.Reason) {
	delivery := signaling.Delivery{
		Kind: signaling.KindRefusal, Version: binding.Version, Tenure: binding.Tenure, Refusal: wire.Refusal{Reason: reason, Tag: submission.Tag},
	}
	l.sendDelivery(&origin.route, &delivery, origin.getReplyFraming(now))
}
