package spine

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// grantRedirect tells every relay of the region of frame that a member holds the attachment from which it came. The frame's uplink
// handle proves that, because only the reply to a committed registration has one. No lighthouse learns of it.
func (s *Spine) grantRedirect(now clock.Time, frame *node.Frame, up *wire.Up, serial uint8) {
	s.Metrics.GetEventCounter("redirect_granted").Inc()
	reply := wire.NewRedirectGrant(up.Tag, serial)
	s.sendGrant(now, frame.From.Group, frame.Deadline, &wire.Down{Route: up.Route, Payload: reply.Append(s.buffers.refusal[:0])})
}

// grantValidation serves the payload that a lighthouse has returned by the route of binding. The relays compare the two relay handles.
func (s *Spine) grantValidation(now clock.Time, frame *node.Frame, binding *handlePlaintext, payload []byte) {
	const requestSize = len(wire.SealedValidation{})
	if len(payload) != requestSize+handle.SpineSize {
		s.Metrics.CountDrop("malformed_frame")
		return
	}
	tag, serial, isAuthentic := (*wire.SealedValidation)(payload).Open(&binding.key)
	reply := wire.NewRedirectGrant(tag, serial)
	grant := append(reply.Append(s.buffers.plaintext[:0]), binding.relayHandle...)
	requester, isOpened := s.openHandle(handle.KindSpine, payload[requestSize:]) // It overwrites binding.relayHandle.
	if !isAuthentic || !isOpened || requester.group != binding.group {
		s.Metrics.CountDrop("invalid_validation")
		return
	}
	s.sendGrant(now, requester.group, frame.Deadline, &wire.Down{IsValidation: true, Route: requester.relayHandle, Payload: grant})
}

// sendGrant completes down, and sends it to every relay of region.
func (s *Spine) sendGrant(now clock.Time, region topology.GroupID, deadline clock.Time, down *wire.Down) {
	down.Flags, down.Delay = wire.FlagRefusal|wire.FlagRegistered|wire.FlagBestEffort, s.getRegionDelay(now, region)
	payload := down.Append(s.buffers.output[:0], topology.Relay)
	for index := range s.view.Neighbors {
		if relay := &s.view.Neighbors[index]; relay.Level == topology.Relay && relay.Group == region && s.Network.GetPeer(relay.ID).Connected {
			s.Network.Send(relay.ID, wire.ClassInCall, roundDeadline(now, deadline), payload)
		}
	}
}
