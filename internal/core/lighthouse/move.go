package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// referralKind is the first byte of a referral. It differs from every signaling.Kind.
type referralKind uint8

const (
	// referRegistration holds a full registration, whose proof the owner verifies.
	referRegistration referralKind = iota + 0x10
	// referSubmission holds a submission and the contents of its sender handle.
	referSubmission
	// referDelivery holds a forward and the contents of its box or reply handle.
	referDelivery
	// referPeerHandle holds a forward and the peer handle that names its recipient.
	referPeerHandle
	// referForward holds a forward from the group that has opened that peer handle, or from a member without a lease.
	referForward
)

// maxReferralCount ends the loop between two groups while neither serves a slot.
const maxReferralCount = 3

// resumeOptionType is the type of the optional field that holds referral.resume.
const resumeOptionType = codec.OptionBit | 1

// referral carries a message between the group whose keys open it and the group that has the binding.
// The two differ after a move of slots, until the phones have new handles and the new directory.
type referral struct {
	kind referralKind
	// count is the number of referrals that the message has taken.
	count uint8
	flags wire.Flags
	route registry.Route // referRegistration, referSubmission
	// resume is sealed by the group to which the phone sends its refreshes. It is zero if the field is absent.
	resume handle.Resume // referRegistration
	// phone has the locator, tenure and issueMinute of the sender or recipient.
	phone contents    // referSubmission, referDelivery
	peer  handle.Peer // referPeerHandle
	// senderGroup has sealed the From of a forward.
	senderGroup topology.GroupID
	payload     []byte
}

func (r *referral) hasPhone() bool { return r.kind == referSubmission || r.kind == referDelivery }

func (r *referral) transcode(c *codec.Codec) {
	codec.Uint8(c, &r.kind)
	codec.Uint8(c, &r.count)
	codec.Uint8(c, &r.flags)
	c.Require(r.kind >= referRegistration && r.kind <= referForward && r.count > 0 && r.flags&^wire.PhoneFlags == 0)
	if r.kind <= referSubmission {
		codec.Uint16(c, &r.route.SpineGroup)
		c.Array(r.route.SpineHandle[:])
		c.Array(r.route.Key[:])
	} else {
		codec.Uint16(c, &r.senderGroup)
	}
	if r.hasPhone() {
		r.phone.locator.Transcode(c)
		codec.Uint64(c, &r.phone.tenure)
		codec.Uint16(c, &r.phone.issueMinute)
	}
	if r.kind == referPeerHandle {
		c.Array(r.peer[:])
	}
	c.Rest(&r.payload)
}

func (r *referral) append(destination []byte) []byte {
	if r.resume != (handle.Resume{}) {
		destination = codec.AppendOption(destination, resumeOptionType, r.resume[:])
	}
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c) })
}

func (r *referral) parse(source []byte) bool {
	if value, _ := codec.FindOption(source, resumeOptionType); len(value) == handle.ResumeSize {
		r.resume = handle.Resume(value)
	}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c) })
}

// newForwardReferral returns a referral whose payload is valid until the next delivery.
func (l *Lighthouse) newForwardReferral(kind referralKind, forward *signaling.Forward, source forwardSource) referral {
	return referral{kind: kind, count: source.referralCount, flags: forward.Flags, senderGroup: source.group, payload: forward.Append(l.buffers.plaintext[:0])}
}

// referToOwner sends message toward the group that serves slot.
func (l *Lighthouse) referToOwner(slot int, message *referral, class node.Class, deadline clock.Time) {
	owner, _ := l.replica.FindOwner(slot)
	if message.count >= maxReferralCount || owner == l.view.Self.Group {
		l.Metrics.CountDrop("slot_not_served")
		return
	}
	message.count++
	l.sendReferral(owner, message, class, deadline)
}

// referPeerHandle sends a peer handle that this group cannot open to the other owners of the sender's slot.
// One of them has sealed it, and the handle does not say which.
func (l *Lighthouse) referPeerHandle(senderSlot int, sealed *handle.Peer, forward *signaling.Forward, deadline clock.Time) {
	message := l.newForwardReferral(referPeerHandle, forward, forwardSource{group: l.view.Self.Group})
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

func (l *Lighthouse) sendReferral(group topology.GroupID, message *referral, class node.Class, deadline clock.Time) {
	policy := message.flags.GetPolicy(node.SelectNearest)
	if class == node.ClassRegister {
		policy = node.SelectLeader
	}
	route, found := l.Network.SelectRoute(node.NewGroupDestination(topology.Lighthouse, group), policy)
	if !found {
		l.Metrics.CountDrop("no_lighthouse")
		return
	}
	l.Network.Forward(route, class, deadline, message.append(l.buffers.output[:0]))
}

// referToLeaseholder passes an invite, once, to a member that may route it. The sender may reach no other member.
func (l *Lighthouse) referToLeaseholder(forward *signaling.Forward, source forwardSource) {
	member, found := l.Network.Select(topology.Lighthouse, l.view.Self.Group, node.SelectNearest)
	if !found || !l.Network.GetPeer(member).Ready || source.referralCount > 0 {
		l.Metrics.CountDrop("no_lease")
		return
	}
	message := l.newForwardReferral(referForward, forward, source)
	message.count = 1
	l.Network.Send(member, node.ClassInvite, source.deadline, message.append(l.buffers.output[:0]))
}

// referIfMoved reports whether another group serves the recipient of forward, and then passes it on.
func (l *Lighthouse) referIfMoved(recipient *contents, forward *signaling.Forward, source forwardSource) bool {
	slot := int(recipient.locator.Slot)
	if l.servesSlot(slot) {
		return false
	}
	message := l.newForwardReferral(referDelivery, forward, source)
	message.phone = *recipient
	l.referToOwner(slot, &message, forward.Kind.GetClass(), source.deadline)
	return true
}

// mayRefer reports whether group is an earlier or later owner of the phone's slot. A referral proves nothing,
// so any other group could use one to act as that phone.
func (l *Lighthouse) mayRefer(group topology.GroupID, phone *signaling.Locator) bool {
	id, _, found := l.replica.LookupPrefix(phone.Prefix)
	return l.slotHistory.HasOwner(int(phone.Slot), group) && (!found || id.GetSlot() == int(phone.Slot))
}

// handleReferral reports whether frame is a well-formed referral.
func (l *Lighthouse) handleReferral(now clock.Time, frame *node.Frame) bool {
	var message referral
	var forward signaling.Forward
	if !message.parse(frame.Payload) {
		return false
	}
	origin := origin{route: message.route, class: frame.Class, flags: message.flags, deadline: frame.Deadline, referralCount: message.count, resume: message.resume}
	source := forwardSource{group: message.senderGroup, deadline: frame.Deadline}
	switch {
	case (message.kind == referRegistration) != (frame.Class == node.ClassRegister):
		return false
	case message.hasPhone() && !l.mayRefer(frame.From.Group, &message.phone.locator):
		l.Metrics.CountDrop("foreign_referral")
	case message.kind == referRegistration:
		l.handleReferredRegistration(now, &origin, frame.From.Group, message.payload)
	case message.kind == referSubmission:
		l.routeSubmission(now, &origin, &message.phone, message.payload)
	case !forward.Parse(message.payload) || forward.Kind.GetClass() != frame.Class:
		return false
	case message.kind == referForward:
		if frame.From.Group == l.view.Self.Group {
			source.referralCount = message.count
		}
		l.deliverForward(now, &forward, source)
	case message.kind == referPeerHandle:
		l.resolvePeerHandle(now, &message.peer, &forward, source)
	case forward.Kind == signaling.KindInvite:
		source.referralCount = message.count
		l.deliverInvite(now, &forward, &message.phone.locator, source)
	default:
		source.referralCount = message.count
		l.deliverByTenure(now, &forward, &message.phone, source)
	}
	return true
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
	message := l.newForwardReferral(referForward, forward, source)
	message.count++
	l.sendReferral(peer.group, &message, forward.Kind.GetClass(), source.deadline)
}

// handleReferredRegistration leaves any refusal to the group that serves the identity.
func (l *Lighthouse) handleReferredRegistration(now clock.Time, origin *origin, referrer topology.GroupID, plaintext []byte) {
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
		l.processRegistration(now, origin, signaling.EnvelopeFull, &contents{key: origin.route.Key}, plaintext)
	}
}

func (l *Lighthouse) referRegistration(origin *origin, id *identity.ID, plaintext []byte) {
	message := referral{kind: referRegistration, count: origin.referralCount, flags: origin.flags, route: origin.route, resume: origin.resume, payload: plaintext}
	l.referToOwner(id.GetSlot(), &message, node.ClassRegister, origin.deadline)
}

func (l *Lighthouse) servesIdentity(id *identity.ID) bool { return l.servesSlot(id.GetSlot()) }

func (l *Lighthouse) servesSlot(slot int) bool {
	_, isOwned := l.replica.FindOwner(slot)
	return isOwned
}
