package lighthouse

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/calls"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxFinalMessages is the number of a sender's messages per timing.QuotaWindow that may become end records. The others are
// ordinary in-call messages that get no receipt, so their sender repeats them.
const maxFinalMessages = 24

// forwardCosts holds what the callee's group spends. A refresh needs no public-key operation there.
var forwardCosts = admission.FrameCosts{Refresh: 0.1}

// handleSubmission is the sender's half of routing: it authenticates envelope and forwards its body
// to the recipient's group, with a reply handle in place of the sender's identity.
func (l *Lighthouse) handleSubmission(now clock.Time, origin *requestContext, envelope *signaling.Envelope) {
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

func (l *Lighthouse) routeSubmission(now clock.Time, origin *requestContext, sender *handlePlaintext, plaintext []byte) {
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
	if origin.route.SpineGroup == 0 && binding.Route.Key == origin.route.Key {
		origin.route = binding.Route
	}
	switch {
	case !l.servesSlot(int(sender.locator.Slot)) && (origin.class != wire.ClassInvite || !l.isReturnedToSource(&sender.locator, origin.referralCount)):
		l.referToOwner(int(sender.locator.Slot), newSubmissionReferral(origin, sender, plaintext), origin.class, origin.deadline)
	case !found && origin.class == wire.ClassInvite && l.replica.HasLease(now):
		// The group has lost the binding. This reason makes the phone refresh its own.
		l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonStaleKey}, "unknown_sender")
	case !found:
		l.Metrics.CountDrop("replica_behind")
	case binding.Tenure > sender.tenure:
		l.Metrics.CountRefusal("superseded")
		l.downlink.SendSuperseded(&origin.route, binding.Version, binding.Tenure, origin.getReplyFraming(now))
	case origin.class == wire.ClassInvite && binding.Tenure == sender.tenure && l.replica.HasLostDisplacement(&id, &binding):
		l.Metrics.CountRefusal("superseded")
		l.sendOutranked(&origin.route, binding.Version, origin.getReplyFraming(now))
	case l.isRevoked(&id):
		l.refuseSubmission(now, origin, &submission, &binding, wire.ReasonDenied, "denied")
	case verdict == admission.Refuse:
		l.refuseSubmission(now, origin, &submission, &binding, wire.ReasonOverload, "sender_quota")
	case submission.Kind.IsAddressedByIdentity():
		l.forwardInvite(now, origin, sender, &binding, &submission)
		l.calls.RepeatEndRecord(now, &id, &binding, submission.GetDeliveredPrefix(submission.GetCallID().GetPrefix()), &origin.route, origin.flags)
	case submission.Kind == signaling.KindInCall:
		l.handleInCall(now, origin, sender, &id, &binding, &submission)
	default:
		l.handleRequest(now, origin, sender, &id, &binding, &submission)
	}
}

func (l *Lighthouse) forwardInvite(now clock.Time, origin *requestContext, sender *handlePlaintext, binding *registry.Binding, submission *signaling.Submission) {
	if !l.hasRevocations {
		l.refuseSubmission(now, origin, submission, binding, wire.ReasonOverload, "revocations_behind")
		return
	}
	request := forwardCosts.NewRequest(wire.ClassInvite, origin.priority, submission.Tag, len(origin.payload)-handle.SpineSize)
	if l.isOutsideRegion(submission.CalleeGroup) && !l.admitToUplink(now, request, submission) {
		l.refuseSubmission(now, origin, submission, binding, wire.ReasonOverload, "uplink_overload")
		return
	}
	if !l.admitInvite(now, submission.CalleeGroup, request) {
		l.refuseSubmission(now, origin, submission, binding, wire.ReasonOverload, "lighthouse_group_overload")
		return
	}
	forward := signaling.Forward{
		Kind: submission.Kind, Flags: origin.flags, Age: submission.Age, IsLifetimeExtended: submission.IsLifetimeExtended,
		Callee: submission.Callee, Attempt: submission.Attempt, CallID: submission.CallID, Tag: submission.Tag, From: l.sealReplyHandle(sender, submission), Body: submission.Body,
		IsFinal: submission.IsFinal, IsProvisional: submission.IsProvisional,
	}
	forward.IsLowPriority = submission.IsFinal || !l.callers.recordFrame(now, priorityAttempt{getQuotaKey(sender.locator.Prefix[:]), submission.GetCallID()}, submission.Age)
	l.sendForward(now, &forward, submission.CalleeGroup, origin.deadline)
}

// admitToUplink decides on the request for a submission that leaves the region. A provisional invite is a new call there, because
// the routers have admitted only its wake, which stays in the region.
func (l *Lighthouse) admitToUplink(now clock.Time, request admission.Request, submission *signaling.Submission) bool {
	if submission.IsProvisional && submission.Kind == signaling.KindInvite {
		request.Priority, request.Cost = wire.PriorityNewCall, 1
	}
	request.Cost *= admission.UplinkCostScale
	_, isAdmitted := l.transitGate.Admit(now, request)
	return isAdmitted
}

// admitInvite decides by the delay of the callee's group, unless that is this one.
func (l *Lighthouse) admitInvite(now clock.Time, calleeGroup topology.GroupID, request admission.Request) bool {
	gate := l.groupGates[calleeGroup]
	return gate == nil || calleeGroup == l.view.Self.Group || gate.Admit(now, request)
}

func (l *Lighthouse) handleInCall(now clock.Time, origin *requestContext, sender *handlePlaintext, id *identity.ID, binding *registry.Binding, submission *signaling.Submission) {
	if submission.IsFinal && l.finalQuota.CountRequest(now, getQuotaKey(id[:])) > maxFinalMessages {
		submission.IsFinal = false
	}
	// The peer chooses its handle, and must not be able to prolong the retransmissions by one that does not open.
	if isOpened := l.forwardInCall(now, sender, submission, origin.flags, origin.deadline); !isOpened && submission.IsFinal {
		l.answerSubmission(now, origin, submission, binding, wire.ReasonResend)
	}
	prefix := signaling.GetCallPrefix(submission.Body)
	l.calls.RepeatEndRecord(now, id, binding, submission.GetDeliveredPrefix(prefix), &origin.route, origin.flags)
	if !submission.AcknowledgesRecord {
		return
	}
	if callID, found := l.calls.FindClaimedCall(id, prefix); found {
		l.handleRequest(now, origin, sender, id, binding, &signaling.Submission{Kind: signaling.KindInboxRequest, Acknowledged: []signaling.CallID{callID}})
	}
}

// forwardInCall reports false if this group cannot open the peer handle of submission.
func (l *Lighthouse) forwardInCall(now clock.Time, sender *handlePlaintext, submission *signaling.Submission, flags wire.Flags, deadline clock.Time) bool {
	forward := signaling.Forward{
		Kind: signaling.KindInCall, Flags: flags, Tag: submission.Tag, From: l.sealReplyHandle(sender, submission), Body: submission.Body,
		OmitsFrom: submission.OmitsFrom, RequestsRenewal: submission.RequestsRenewal, IsFinal: submission.IsFinal,
	}
	peer, opened := l.openHandle(handle.KindPeer, submission.To[:])
	if !opened {
		l.referPeerHandle(int(sender.locator.Slot), &submission.To, &forward, deadline)
		return false
	}
	forward.To = peer.reply
	l.sendForward(now, &forward, peer.group, deadline)
	return true
}

// forwardBody sends the body of a granted claim, or of a rejection, like an in-call message.
func (l *Lighthouse) forwardBody(now clock.Time, request calls.Request) {
	sender := handlePlaintext{locator: signaling.NewLocator(&request.Identity), tenure: request.Tenure}
	l.forwardInCall(now, &sender, &request.Submission, request.Flags, now.Add(timing.RegionalLifetime))
}

func (l *Lighthouse) sealReplyHandle(sender *handlePlaintext, submission *signaling.Submission) (sealed handle.Reply) {
	reply := handlePlaintext{locator: sender.locator, tenure: sender.tenure, issueMinute: l.readMinute()}
	l.Random.Fill(reply.salt[:])
	if submission.HidesSender {
		reply.locator.IsMasked = true
		binary.BigEndian.PutUint32(reply.salt[:], submission.Tag)
	}
	l.sealHandle(sealed[:], handle.KindReply, &reply)
	return sealed
}

// handleRequest passes a claim, a rejection, an invite request, an inbox request or a suspension to the leader.
func (l *Lighthouse) handleRequest(now clock.Time, origin *requestContext, sender *handlePlaintext, id *identity.ID, binding *registry.Binding, submission *signaling.Submission) {
	if !l.replica.IsLeader() {
		if leader, found := l.findLeader(); found && !origin.isFromMember {
			message := newSubmissionReferral(origin, sender, submission.Append(l.buffers.plaintext[:0]))
			l.sendToLeader(leader, message, origin.class, origin.deadline)
		} else {
			l.holdClaim(now, origin, sender, submission, "no_leader")
		}
		return
	}
	request := calls.Request{Submission: *submission, Identity: *id, Tenure: sender.tenure, Route: origin.route, Flags: origin.flags}
	switch {
	case !l.replica.HasLease(now):
		l.holdClaim(now, origin, sender, submission, "no_lease")
	case binding.Tenure < sender.tenure || binding.Version < submission.Version:
		l.Metrics.CountDrop("replica_behind")
	case submission.Kind == signaling.KindClaim:
		l.calls.HandleClaim(now, &request)
	case submission.Kind == signaling.KindRejection:
		l.calls.HandleRejection(now, &request)
	case submission.Kind == signaling.KindInviteRequest:
		l.calls.HandleInviteRequest(now, &request)
	case submission.Kind == signaling.KindInboxRequest:
		l.calls.HandleInboxRequest(now, &request)
	case l.calls.HandleSuspension(now, &request, binding):
		l.broadcastNotice(now, &notice{kind: signaling.KindSuspensionNotice, phone: *id, version: submission.Version})
	}
}

// sendForward passes forward to a group, which may be this one.
func (l *Lighthouse) sendForward(now clock.Time, forward *signaling.Forward, group topology.GroupID, deadline clock.Time) {
	deadline = min(deadline, now.Add(l.getForwardLifetime(group)))
	if group == l.view.Self.Group {
		l.deliverForward(now, forward, forwardSource{group: group, deadline: deadline})
		return
	}
	route, found := l.Network.SelectRoute(node.NewGroupDestination(topology.Lighthouse, group), getPolicy(forward))
	if !found {
		l.Metrics.CountDrop("no_lighthouse")
		return
	}
	route.IsRetransmission = forward.Flags.Has(wire.FlagRetransmission) && forward.Kind != signaling.KindRefusal // A receipt ends the repetitions.
	route.IsAdmitted, route.IsDeferrable = forward.Kind == signaling.KindInviteRefresh, forward.Flags.IsDeferrable(forward.Kind.GetClass())
	l.Network.Forward(route, forward.Kind.GetClass(), deadline, forward.Append(l.buffers.output[:0]))
}

// needsLeader reports whether only the leader of the recipient's group can handle forward.
func needsLeader(forward *signaling.Forward) bool {
	return forward.Kind.IsAddressedByIdentity() || forward.IsFinal
}

func getPolicy(forward *signaling.Forward) node.Policy {
	if needsLeader(forward) {
		return node.SelectPolicy(forward.Flags, node.SelectLeader)
	}
	return node.SelectPolicy(forward.Flags, node.SelectNearest)
}

func (l *Lighthouse) refuseSubmission(now clock.Time, origin *requestContext, submission *signaling.Submission, binding *registry.Binding, reason wire.Reason, metricReason string) {
	l.Metrics.CountRefusal(metricReason)
	l.answerSubmission(now, origin, submission, binding, reason)
}

func (l *Lighthouse) answerSubmission(now clock.Time, origin *requestContext, submission *signaling.Submission, binding *registry.Binding, reason wire.Reason) {
	delivery := signaling.Delivery{
		Kind: signaling.KindRefusal, Version: binding.Version, Tenure: binding.Tenure, Refusal: wire.Refusal{Reason: reason, Tag: submission.Tag},
	}
	l.downlink.SendDelivery(&origin.route, &delivery, origin.getReplyFraming(now))
}
