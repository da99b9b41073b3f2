package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// origin describes the frame in which a phone's envelope arrived.
type origin struct {
	// route leads back to the phone. Its Key is set once the envelope is opened.
	route    registry.Route
	class    node.Class
	flags    wire.Flags
	deadline clock.Time
	// payload is that of the spine's frame, or nil after a referral.
	payload []byte
	// isStandby is set for a standbyRequest.
	isStandby bool
	// isUnauthorized is set if a registration's credentials are not a member's.
	isUnauthorized bool
	// referralCount is zero unless another group has opened the envelope.
	referralCount uint8
	// resume is that of a referred registration, or zero.
	resume handle.Resume
}

// framing is what portals and relays see of a downward frame, besides its class.
type framing struct {
	flags      wire.Flags
	paddedSize uint16
	deadline   clock.Time
	// confirmationTime is set for a deadline that the lighthouse has kept since then. A newer link would not
	// show that the clock has stood still meanwhile.
	confirmationTime clock.Time
}

// newRegistrationFraming returns the framing of every reply to a member's registration that had flags.
func newRegistrationFraming(now clock.Time, flags wire.Flags) framing {
	return framing{flags: wire.FlagRegistered | flags&wire.FlagRetransmission, paddedSize: wire.RegistrationReplySize, deadline: now.Add(timing.CoreLifetime)}
}

// newCallFraming returns the framing of a callee's response to a message that had flags.
func newCallFraming(now clock.Time, flags wire.Flags) framing {
	return framing{flags: flags, paddedSize: wire.CallReplySize, deadline: now.Add(timing.CoreLifetime)}
}

// getReplyFraming returns the framing with which a refusal looks like any other reply.
func (o *origin) getReplyFraming(now clock.Time) framing {
	if o.class != node.ClassRegister {
		return newCallFraming(now, o.flags)
	}
	reply := newRegistrationFraming(now, o.flags)
	if o.isUnauthorized {
		reply.flags &^= wire.FlagRegistered
	}
	return reply
}

// sendDelivery seals delivery for the phone at the end of route, and reports whether a link may carry it.
func (l *Lighthouse) sendDelivery(route *registry.Route, delivery *signaling.Delivery, framing framing) bool {
	kind := wire.DownlinkDelivery
	if delivery.Reply.Sender != (handle.Sender{}) {
		kind = wire.DownlinkCommitted
	}
	sealed := route.Key.Seal(l.buffers.sealed[:0], crypt.Downlink, delivery.Append(l.buffers.plaintext[:0]))
	needsLease := delivery.Kind == signaling.KindInvite || delivery.Reply.Status == signaling.StatusAcknowledged
	return l.sendDown(route, delivery.Kind.GetClass(), kind, sealed, framing, needsLease)
}

// refuseEnvelope answers an envelope whose key the lighthouse may not have.
func (l *Lighthouse) refuseEnvelope(now clock.Time, origin *origin, refusal wire.Refusal, metricReason string) {
	l.Metrics.CountRefusal(metricReason)
	l.sendDown(&origin.route, node.ClassInCall, wire.DownlinkLighthouseRefusal, refusal.Append(l.buffers.plaintext[:0]), origin.getReplyFraming(now), false)
}

func (l *Lighthouse) sendDown(route *registry.Route, class node.Class, kind wire.DownlinkKind, payload []byte, framing framing, needsLease bool) bool {
	nextHop, found := l.Network.SelectRoute(node.NewGroupDestination(topology.Spine, route.SpineGroup), framing.flags.GetPolicy(node.SelectNearest))
	isUsable := func(neighbor topology.RouterID) bool {
		return (!needsLease || l.isCoveredByLease(neighbor)) &&
			(framing.confirmationTime == 0 || l.Network.GetPeer(neighbor).StartTime <= framing.confirmationTime)
	}
	if found && !isUsable(nextHop.Neighbor) {
		nextHop.IsDetour = false
		nextHop.Neighbor, found = l.findSpine(route.SpineGroup, isUsable)
	}
	if !found {
		l.Metrics.CountDrop("no_spine")
		return false
	}
	down := wire.Down{Flags: framing.flags, Kind: kind, PaddedSize: framing.paddedSize, Route: route.SpineHandle[:], Payload: payload}
	l.Network.Forward(nextHop, class, framing.deadline, down.Append(l.buffers.output[:0], topology.Spine))
	return true
}

// isCoveredByLease reports whether the link to neighbor started before the lease did. Only such a link
// shows that the lease has expired while this machine was paused and its clock stood still.
func (l *Lighthouse) isCoveredByLease(neighbor topology.RouterID) bool {
	return l.Network.GetPeer(neighbor).StartTime <= l.replica.GetLeaseStart()
}

func (l *Lighthouse) findSpine(group topology.GroupID, isUsable func(topology.RouterID) bool) (topology.RouterID, bool) {
	for index := range l.view.Neighbors {
		router := &l.view.Neighbors[index]
		if router.Level == topology.Spine && router.Group == group && l.Network.GetPeer(router.ID).Healthy && isUsable(router.ID) {
			return router.ID, true
		}
	}
	return 0, false
}
