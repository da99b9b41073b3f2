package link

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A router whose own paths to a destination have failed or degraded sends its outgoing frame to a sibling, another
// member of its group. The sibling's link passes the frame on as its own, with the same class and deadline. Members
// share their keys, so the receiver cannot tell the difference, and the previous hop learns nothing.

// detourMarker starts a frame that a sibling must pass on. No core's frame starts with it.
const detourMarker = 0x73

type detour struct {
	destination node.Destination
	policy      node.Policy
	payload     []byte
}

// transcode covers what follows the marker.
func (d *detour) transcode(c *codec.Codec) {
	transcodeDestination(c, &d.destination)
	codec.Uint8(c, &d.policy)
	c.Require(d.policy <= node.SelectLeader)
	c.Rest(&d.payload)
}

// Forward implements node.Network.
func (m *Mesh) Forward(route node.Route, class wire.Class, deadline clock.Time, payload []byte) bool {
	if route.IsDetour {
		d := detour{route.Destination, route.Policy, payload}
		payload = codec.Append(append(m.detourFrame[:0], detourMarker), func(c *codec.Codec) { d.transcode(c) })
		defer clear(payload)
	}
	return m.sendFrame(&route, class, deadline, payload)
}

// findUpdatedSibling returns a sibling that reaches destination, or nil. destination is not in this router's view, so it may have been added
// by an update that this router could not store. A sibling with an earlier view is no choice, because it may reach a revoked router.
func (m *Mesh) findUpdatedSibling(now clock.Time, destination node.Destination, policy node.Policy) *peer {
	if destination.Level >= m.self.Level { // The refusal of an upward frame makes its phone choose another group.
		return nil
	}
	mustAvoid := func(p *peer) bool { return !m.currentMembers[p.router.ID] || m.startedAfterConfirmation(p) }
	return m.findSibling(&group{destination: destination}, &criteria{now, policy, mustAvoid})
}

// handleSiblingFrame returns false unless frame, which p has sent, is a cost table or a detour.
func (m *Mesh) handleSiblingFrame(p *peer, frame *node.Frame) bool {
	payload := codec.SkipOptions(frame.Payload)
	if !m.self.IsSibling(p.router) || len(payload) == 0 {
		return false
	}
	var isValid bool
	switch marker, rest := payload[0], payload[1:]; {
	case marker == costTableMarker && frame.Class == wire.ClassControl:
		p.receivedCosts, isValid = append(p.receivedCosts[:0], rest...), len(rest)%costEntrySize == 0
	case marker == detourMarker:
		if frame.Class != wire.ClassControl {
			m.confirmationTime = min(m.confirmationTime, m.getRerouteLimit(p))
		}
		isValid = m.completeDetour(frame, rest)
	default:
		return false
	}
	if !isValid {
		m.config.Metrics.CountDrop("malformed_frame")
	}
	return true
}

// completeDetour sends the frame in encoded directly to its destination, so no frame takes two detours. It
// returns false if encoded is malformed.
func (m *Mesh) completeDetour(frame *node.Frame, encoded []byte) bool {
	var d detour
	isValid := codec.Parse(encoded, func(c *codec.Codec) { d.transcode(c) })
	// The only control frames that take a detour are those of a move of slots.
	isBetweenLighthouses := m.self.Level == topology.Lighthouse && d.destination.Level == topology.Lighthouse
	// Within a group, only a follower's frame for its leader does.
	isForLeader := isBetweenLighthouses && d.policy == node.SelectLeader && frame.Class != wire.ClassControl
	if !isValid || d.destination == node.GetDestination(m.self) && !isForLeader || frame.Class == wire.ClassControl && !isBetweenLighthouses {
		return false
	}
	member := m.selectHop(d.destination, d.policy).member
	if member == nil {
		m.config.Metrics.CountDrop("link_detour_failed")
	} else if m.Send(member.router.ID, frame.Class, frame.Deadline, d.payload) {
		member.outbound[frame.Class].tail.isRedirected = true
		m.config.Metrics.GetEventCounter("link_detour").Inc()
	}
	return true
}
