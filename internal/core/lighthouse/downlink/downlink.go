// Package downlink sends a lighthouse's frames to phones.
package downlink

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

// Framing is what portals and relays see of a downward frame, besides its class.
type Framing struct {
	Flags      wire.Flags
	PaddedSize uint16
	Deadline   clock.Time
	// ConfirmationTime is set for a deadline that the lighthouse has kept since then. A newer link would not
	// show that the clock has stood still meanwhile.
	ConfirmationTime clock.Time
}

// NewRegistrationFraming returns the framing of every reply to a member's registration that had flags.
func NewRegistrationFraming(now clock.Time, flags wire.Flags) Framing {
	return Framing{Flags: wire.FlagRegistered | flags&wire.RegistrationReplyFlags, PaddedSize: wire.RegistrationReplySize, Deadline: now.Add(timing.CoreLifetime)}
}

// NewCallFraming returns the framing of a receipt for a message that had flags.
func NewCallFraming(now clock.Time, flags wire.Flags) Framing {
	return Framing{Flags: flags, PaddedSize: wire.CallReplySize, Deadline: now.Add(timing.CoreLifetime)}
}

// Sender seals messages and selects the spine that may carry them.
type Sender struct {
	environment node.Environment
	view        *topology.View
	replica     *registry.Replica
	buffers     buffers
}

type buffers struct {
	plaintext, sealed [wire.MaxPayloadSize]byte
	output            [wire.MaxFrameSize]byte
}

// NewSender returns a sender that needs SetView before its first frame.
func NewSender(environment node.Environment, replica *registry.Replica) *Sender {
	return &Sender{environment: environment, replica: replica}
}

// SetView installs the view that lists the spines.
func (s *Sender) SetView(view *topology.View) { s.view = view }

// Erase clears the copies of the frames that were sent.
func (s *Sender) Erase() { s.buffers = buffers{} }

// SendDelivery seals delivery for the phone at the end of route, and reports whether a link may carry it.
func (s *Sender) SendDelivery(route *registry.Route, delivery *signaling.Delivery, framing Framing) bool {
	kind := wire.DownlinkDelivery
	if delivery.Reply.Sender != (handle.Sender{}) {
		kind = wire.DownlinkCommitted
	}
	sealed := route.Key.Seal(s.buffers.sealed[:0], crypt.Downlink, delivery.Append(s.buffers.plaintext[:0]))
	return s.sendDown(route, delivery.Kind.GetClass(), kind, sealed, framing, needsLease(delivery))
}

// needsLease reports whether the fence covers delivery.
func needsLease(delivery *signaling.Delivery) bool {
	switch delivery.Kind {
	case signaling.KindInvite, signaling.KindGrant:
		return true
	case signaling.KindInboxResponse:
		return delivery.HasRecord() && !delivery.IsEndRecord
	default:
		return delivery.Reply.Status == signaling.StatusAcknowledged
	}
}

// SendSuperseded tells the phone at the end of route that a binding with version and tenure has ended its own tenure.
func (s *Sender) SendSuperseded(route *registry.Route, version, tenure uint64, framing Framing) {
	delivery := signaling.Delivery{Kind: signaling.KindRefusal, Version: version, Tenure: tenure, Refusal: wire.Refusal{Reason: wire.ReasonSuperseded}}
	s.SendDelivery(route, &delivery, framing)
}

// SendEnvelopeRefusal answers an envelope whose key the lighthouse may not have.
func (s *Sender) SendEnvelopeRefusal(route *registry.Route, refusal wire.Refusal, framing Framing) {
	s.sendDown(route, wire.ClassInCall, wire.DownlinkLighthouseRefusal, refusal.Append(s.buffers.plaintext[:0]), framing, false)
}

// SendPlaintext seals a message that is no Delivery.
func (s *Sender) SendPlaintext(route *registry.Route, plaintext []byte, framing Framing) {
	s.sendDown(route, wire.ClassInCall, wire.DownlinkDelivery, route.Key.Seal(s.buffers.sealed[:0], crypt.Downlink, plaintext), framing, false)
}

func (s *Sender) sendDown(route *registry.Route, class wire.Class, kind wire.DownlinkKind, payload []byte, framing Framing, needsLease bool) bool {
	if route.SpineGroup == 0 {
		return false // The phone's frame had no route.
	}
	// Only a link that started before the lease shows that the lease has expired while this machine's clock stood still.
	latestStartTime := clock.Never
	if needsLease {
		latestStartTime = s.replica.GetLeaseStart()
	}
	if framing.ConfirmationTime != 0 {
		latestStartTime = min(latestStartTime, framing.ConfirmationTime)
	}
	network := s.environment.Network
	nextHop, found := network.SelectRoute(node.NewGroupDestination(topology.Spine, route.SpineGroup), node.SelectPolicy(framing.Flags, node.SelectNearest))
	if found && latestStartTime != clock.Never && network.GetPeer(nextHop.Neighbor).StartTime > latestStartTime {
		nextHop.IsDetour = false
		nextHop.Neighbor, found = s.findSpine(route.SpineGroup, latestStartTime)
	}
	if !found {
		s.environment.Metrics.CountDrop("no_spine")
		return false
	}
	down := wire.Down{Flags: framing.Flags, Kind: kind, PaddedSize: framing.PaddedSize, Route: route.SpineHandle[:], Payload: payload}
	network.Forward(nextHop, class, framing.Deadline, down.Append(s.buffers.output[:0], topology.Spine))
	return true
}

func (s *Sender) findSpine(group topology.GroupID, latestStartTime clock.Time) (topology.RouterID, bool) {
	for index := range s.view.Neighbors {
		router := &s.view.Neighbors[index]
		if router.Level != topology.Spine || router.Group != group {
			continue
		}
		if peer := s.environment.Network.GetPeer(router.ID); peer.Healthy && peer.StartTime <= latestStartTime {
			return router.ID, true
		}
	}
	return 0, false
}
