package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/calls"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// maxReferralCount ends the loop between two groups while neither serves a slot.
	maxReferralCount = 3
	// bypassReferralCount marks a referral that has skipped an unreachable owner of its slot. Only a group that serves the slot handles it.
	bypassReferralCount = maxReferralCount + 1
)

// referral carries a message between the group whose keys open it and the group that has the binding.
// The two differ after a move of slots, until the phones have new handles and the new directory. It also carries a message from a
// follower to its leader.
type referral struct {
	kind signaling.Kind
	// count is the number of times that the message has passed between groups.
	count uint8
	flags wire.Flags
	route registry.Route // KindReferRegistration, KindReferSubmission
	// resume is sealed by the group to which the phone sends its refreshes.
	resume handle.Resume // KindReferRegistration
	// phone has the locator, tenure and issueMinute of the sender or recipient.
	phone handlePlaintext // KindReferSubmission, KindReferDelivery, KindReferCopy, KindReferEnvelope
	peer  handle.Peer     // KindReferPeerHandle
	// senderGroup has sealed the From of a forward.
	senderGroup topology.GroupID
	payload     []byte
}

func (r *referral) hasPhone() bool {
	return r.kind == signaling.KindReferSubmission || r.kind == signaling.KindReferDelivery || r.kind == signaling.KindReferCopy || r.kind == signaling.KindReferEnvelope
}

func (r *referral) transcode(c *codec.Codec) {
	codec.Uint8(c, &r.kind)
	codec.Uint8(c, &r.count)
	codec.Uint8(c, &r.flags)
	c.Require(r.kind >= signaling.KindReferRegistration && r.kind <= signaling.KindReferEnvelope && r.flags&^wire.PhoneFlags == 0)
	if r.kind <= signaling.KindReferSubmission {
		codec.Uint16(c, &r.route.SpineGroup)
		c.Array(r.route.SpineHandle[:])
		c.Array(r.route.Key[:])
	} else {
		codec.Uint16(c, &r.senderGroup)
	}
	if r.kind == signaling.KindReferRegistration {
		c.Array(r.resume[:])
	}
	if r.hasPhone() {
		r.phone.locator.Transcode(c)
		codec.Uint64(c, &r.phone.tenure)
		codec.Uint16(c, &r.phone.issueMinute)
	}
	if r.kind == signaling.KindReferPeerHandle {
		c.Array(r.peer[:])
	}
	c.Rest(&r.payload)
}

func (r *referral) append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c) })
}

func (r *referral) parse(source []byte) bool {
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c) })
}

func newSubmissionReferral(origin *requestContext, sender *handlePlaintext, plaintext []byte) *referral {
	return &referral{kind: signaling.KindReferSubmission, count: origin.referralCount, flags: origin.flags, route: origin.route, phone: *sender, payload: plaintext}
}

// newForwardReferral returns a referral whose payload is valid until the next delivery.
func (l *Lighthouse) newForwardReferral(kind signaling.Kind, forward *signaling.Forward, source forwardSource) referral {
	return referral{kind: kind, count: source.referralCount, flags: forward.Flags, senderGroup: source.group, payload: forward.Append(l.buffers.plaintext[:0])}
}

// referToOwner sends message toward the group that serves slot.
func (l *Lighthouse) referToOwner(slot int, message *referral, class wire.Class, deadline clock.Time) {
	owner, _ := l.replica.FindOwner(slot)
	if message.count >= maxReferralCount || owner == l.view.Self.Group {
		l.Metrics.CountDrop("slot_not_served")
		return
	}
	message.count++
	if l.sendReferral(owner, message, class, deadline) {
		return
	}
	if earlier, found := l.findEarlierSource(slot, owner); found {
		message.count = bypassReferralCount
		l.sendReferral(earlier, message, class, deadline)
	}
}

// findEarlierSource returns the latest reachable owner of slot before source, if slot moves from source to this group. That owner still
// serves the slot if source has never run.
func (l *Lighthouse) findEarlierSource(slot int, source topology.GroupID) (earlier topology.GroupID, found bool) {
	var candidate topology.GroupID
	for move := range l.slotHistory.IterateMoves(slot) {
		if move.Source == source && move.Target == l.view.Self.Group {
			earlier = candidate
		} else if move.HasSource() && move.Source != l.view.Self.Group && move.Source != source && l.hasRouteTo(move.Source) {
			candidate = move.Source
		}
	}
	return earlier, earlier != 0
}

func (l *Lighthouse) hasRouteTo(group topology.GroupID) bool {
	_, found := l.Network.SelectRoute(node.NewGroupDestination(topology.Lighthouse, group), node.SelectNearest)
	return found
}

// KindReferPeerHandle sends a peer handle that this group cannot open to the other owners of the sender's slot.
// One of them has sealed it, and the handle does not say which.
func (l *Lighthouse) referPeerHandle(senderSlot int, sealed *handle.Peer, forward *signaling.Forward, deadline clock.Time) {
	message := l.newForwardReferral(signaling.KindReferPeerHandle, forward, forwardSource{group: l.view.Self.Group})
	message.peer = *sealed
	for _, group := range l.otherGroups {
		if l.slotHistory.HasOwner(senderSlot, group) {
			message.count = 1
			l.sendReferral(group, &message, forward.Kind.GetClass(), deadline)
		}
	}
	if message.count == 0 {
		l.Metrics.CountDrop("invalid_peer_handle")
	}
}

// sendReferral reports whether there is a route to group.
func (l *Lighthouse) sendReferral(group topology.GroupID, message *referral, class wire.Class, deadline clock.Time) bool {
	policy := node.SelectPolicy(message.flags, node.SelectNearest)
	switch class {
	case wire.ClassRegister:
		policy = node.SelectLeader
	case wire.ClassInvite:
		policy = node.SelectPolicy(message.flags, node.SelectLeader)
	}
	route, found := l.Network.SelectRoute(node.NewGroupDestination(topology.Lighthouse, group), policy)
	if !found {
		l.Metrics.CountDrop("no_lighthouse")
		return false
	}
	l.Network.Forward(route, class, deadline, message.append(l.buffers.output[:0]))
	return true
}

// findLeader returns the other member that leads, if it answers or this member still follows it. The election allows for a leader's
// recent stalls, and the link does not. If that leader has failed, the link redirects the frames to the third member.
func (l *Lighthouse) findLeader() (topology.RouterID, bool) {
	for _, member := range l.otherMembers {
		if peer := l.Network.GetPeer(member); peer.Leader && (peer.Healthy || !peer.IsQuarantined && l.replica.IsFollowing(member)) {
			return member, true
		}
	}
	return 0, false
}

// isResponsive reports whether member answers, or has probably only stalled again.
func (l *Lighthouse) isResponsive(member topology.RouterID) bool {
	peer := l.Network.GetPeer(member)
	return peer.Healthy || !peer.IsQuarantined && peer.Stalling
}

// sendToLeader sends message through the third member if the link to leader is worse than distance can explain. A call crosses
// that link twice.
func (l *Lighthouse) sendToLeader(leader topology.RouterID, message *referral, class wire.Class, deadline clock.Time) {
	route := node.Route{Neighbor: leader, Destination: node.GetDestination(&l.view.Self), Policy: node.SelectLeader}
	directCost := l.Network.GetPeer(leader).PathCost
	for _, member := range l.otherMembers {
		if peer := l.Network.GetPeer(member); peer.Healthy && peer.PathCost+timing.LinkDistanceTolerance < directCost {
			route.Neighbor, route.IsDetour = member, true
		}
	}
	l.Network.Forward(route, class, deadline, message.append(l.buffers.output[:0]))
}

// passToLeader reports whether it has referred forward, which only the leader can handle. Its sender may reach no other member
// than this one. No forward passes between members twice.
func (l *Lighthouse) passToLeader(kind signaling.Kind, recipient *handlePlaintext, forward *signaling.Forward, source forwardSource) bool {
	if !needsLeader(forward) || l.replica.IsLeader() || source.isFromMember {
		return false
	}
	leader, found := l.findLeader()
	if found {
		message := l.newForwardReferral(kind, forward, source)
		message.phone = *recipient
		l.sendToLeader(leader, &message, forward.Kind.GetClass(), source.deadline)
	}
	return found
}

// sendCopies passes a transmission to the other members with its own deadline. A new leader could otherwise grant nothing
// before the caller's next one, which is too late for the calls in progress.
func (l *Lighthouse) sendCopies(forward *signaling.Forward, callee *signaling.Locator, source forwardSource) {
	message := l.newForwardReferral(signaling.KindReferCopy, forward, source)
	message.phone.locator = *callee
	encoded := message.append(l.buffers.output[:0])
	for _, member := range l.otherMembers {
		if l.isResponsive(member) {
			l.Network.Send(member, wire.ClassInvite, source.deadline, encoded)
		}
	}
}

// isReturnedToSource reports whether this group has released the slot of phone, and its target has referred a message back because it does not
// serve that slot yet. No group can then change the binding, so this one's row is no older than that of a replica which lags.
func (l *Lighthouse) isReturnedToSource(phone *signaling.Locator, referralCount uint8) bool {
	_, _, found := l.replica.LookupPrefix(phone.Prefix)
	return referralCount > 0 && referralCount != bypassReferralCount && found && l.replica.HasReleased(int(phone.Slot))
}

// referIfMoved reports whether another group serves the recipient of forward, and then passes it on.
func (l *Lighthouse) referIfMoved(recipient *handlePlaintext, forward *signaling.Forward, source forwardSource) bool {
	slot := int(recipient.locator.Slot)
	if l.servesSlot(slot) {
		return false
	}
	message := l.newForwardReferral(signaling.KindReferDelivery, forward, source)
	message.phone = *recipient
	l.referToOwner(slot, &message, forward.Kind.GetClass(), source.deadline)
	return true
}

func (l *Lighthouse) referUncommitted(now clock.Time, record *calls.UncommittedRecord) {
	message := referral{kind: signaling.KindReferRecord, payload: codec.Append(l.buffers.plaintext[:0], func(c *codec.Codec) { record.Transcode(c) })}
	l.referToOwner(int(record.GetLocator().Slot), &message, wire.ClassInvite, now.Add(timing.CoreLifetime))
}

// handleReferredRecord reports whether payload is well formed.
func (l *Lighthouse) handleReferredRecord(now clock.Time, referrer topology.GroupID, payload []byte) bool {
	var record calls.UncommittedRecord
	if !codec.Parse(payload, func(c *codec.Codec) { record.Transcode(c) }) {
		return false
	}
	if l.mayRefer(referrer, new(record.GetLocator())) {
		l.calls.HandleReferredRecord(now, &record)
	} else {
		l.Metrics.CountDrop("foreign_referral")
	}
	return true
}

// mayRefer reports whether group is an earlier or later owner of the phone's slot. A referral proves nothing,
// so any other group could use one to act as that phone.
func (l *Lighthouse) mayRefer(group topology.GroupID, phone *signaling.Locator) bool {
	id, _, found := l.replica.LookupPrefix(phone.Prefix)
	return (group == l.view.Self.Group || l.slotHistory.HasOwner(int(phone.Slot), group)) && (!found || id.GetSlot() == int(phone.Slot))
}

// mayReferAcrossHomes permits, between different homes, only what resolvePeerHandle sends to a transit group.
func (l *Lighthouse) mayReferAcrossHomes(referrer *topology.Router, message *referral) bool {
	return referrer.Home == l.view.Self.Home ||
		message.kind == signaling.KindReferForward && l.isRegionalNeighbor(referrer.Group) && l.groupHomes[message.senderGroup] == referrer.Home
}

// handleReferral reports whether frame is a well-formed referral.
func (l *Lighthouse) handleReferral(now clock.Time, frame *node.Frame) bool {
	var message referral
	var forward signaling.Forward
	if !message.parse(frame.Payload) {
		return false
	}
	origin := requestContext{route: message.route, class: frame.Class, flags: message.flags, deadline: frame.Deadline, referralCount: message.count, resume: message.resume}
	source := forwardSource{group: message.senderGroup, deadline: frame.Deadline, isFromMember: frame.From.Group == l.view.Self.Group}
	origin.isFromMember = source.isFromMember
	switch {
	case (message.kind == signaling.KindReferRegistration) != (frame.Class == wire.ClassRegister):
		return false
	case !l.mayReferAcrossHomes(frame.From, &message), message.hasPhone() && !l.mayRefer(frame.From.Group, &message.phone.locator):
		l.Metrics.CountDrop("foreign_referral")
	case message.kind == signaling.KindReferRegistration:
		l.handleReferredRegistration(now, &origin, frame.From.Group, message.payload)
	case message.kind == signaling.KindReferSubmission:
		l.routeSubmission(now, &origin, &message.phone, message.payload)
	case message.kind == signaling.KindReferRecord:
		return l.handleReferredRecord(now, frame.From.Group, message.payload)
	case message.kind == signaling.KindReferEnvelope:
		l.handleReferredEnvelope(now, &origin, &message.phone.locator, message.payload)
	case !forward.Parse(message.payload) || forward.Kind.GetClass() != frame.Class:
		return false
	case message.kind == signaling.KindReferForward:
		l.deliverForward(now, &forward, source)
	case message.kind == signaling.KindReferPeerHandle:
		l.resolvePeerHandle(now, &message.peer, &forward, source)
	case message.kind == signaling.KindReferCopy:
		if !source.isFromMember || !forward.Kind.IsAddressedByIdentity() {
			return false
		}
		source.referralCount = message.count
		transmission := l.newTransmission(&forward, &message.phone.locator, source)
		l.calls.HandleCopy(now, &transmission)
	default:
		source.referralCount = message.count
		l.deliverReferred(now, &forward, &message.phone, source)
	}
	return true
}

// deliverReferred is deliverForward for a recipient whose box or reply handle another group has opened.
func (l *Lighthouse) deliverReferred(now clock.Time, forward *signaling.Forward, recipient *handlePlaintext, source forwardSource) {
	switch {
	case l.passToLeader(signaling.KindReferDelivery, recipient, forward, source):
	case forward.Kind.IsAddressedByIdentity():
		l.deliverInvite(now, forward, &recipient.locator, source)
	default:
		l.deliverByTenure(now, forward, recipient, source)
	}
}

// resolvePeerHandle passes forward to its recipient's group, if this group has sealed the peer handle.
func (l *Lighthouse) resolvePeerHandle(now clock.Time, sealed *handle.Peer, forward *signaling.Forward, source forwardSource) {
	peer, opened := l.openHandle(handle.KindPeer, sealed[:])
	if !opened {
		return
	}
	forward.To = peer.reply
	if peer.group == l.view.Self.Group {
		l.deliverForward(now, forward, source)
		return
	}
	message := l.newForwardReferral(signaling.KindReferForward, forward, source)
	message.count++
	l.sendReferral(peer.group, &message, forward.Kind.GetClass(), source.deadline)
}

// handleReferredRegistration leaves any refusal to the group that serves the identity.
func (l *Lighthouse) handleReferredRegistration(now clock.Time, origin *requestContext, referrer topology.GroupID, plaintext []byte) {
	var registration signaling.Registration
	if !registration.Parse(plaintext, signaling.EnvelopeFull) {
		l.Metrics.CountDrop("invalid_lighthouse_layer")
		return
	}
	switch id := registration.Certificate.GetID(); {
	case !l.slotHistory.HasOwner(id.GetSlot(), referrer):
		l.Metrics.CountDrop("foreign_referral")
	case !l.servesIdentity(&id):
		l.referRegistration(origin, &id, plaintext)
	case l.admitRegistration(now, origin, signaling.EnvelopeFull, uint32(registration.RequestID)):
		l.processRegistration(now, origin, signaling.EnvelopeFull, &handlePlaintext{key: origin.route.Key}, plaintext)
	}
}

func (l *Lighthouse) referRegistration(origin *requestContext, id *identity.ID, plaintext []byte) {
	message := referral{kind: signaling.KindReferRegistration, count: origin.referralCount, flags: origin.flags, route: origin.route, resume: origin.resume, payload: plaintext}
	l.referToOwner(id.GetSlot(), &message, wire.ClassRegister, origin.deadline)
}

func (l *Lighthouse) servesIdentity(id *identity.ID) bool { return l.servesSlot(id.GetSlot()) }

func (l *Lighthouse) servesSlot(slot int) bool {
	_, isOwned := l.replica.FindOwner(slot)
	return isOwned
}
