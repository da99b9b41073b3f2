package spine

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// grantRedirect tells every relay of the region of frame that a member holds the attachment from which it came. The frame's uplink
// handle proves that, because only the reply to a committed registration has one. No lighthouse learns of it.
func (s *Spine) grantRedirect(now clock.Time, frame *node.Frame, up *wire.Up, serial uint8) {
	s.Metrics.GetEventCounter("redirect_granted").Inc()
	reply := wire.NewRedirectGrant(up.Tag, serial)
	down := wire.Down{
		Flags: wire.FlagRefusal | wire.FlagRegistered | wire.FlagBestEffort, Delay: s.getRegionDelay(now, frame.From.Group),
		Route: up.Route, Payload: reply.Append(s.buffers.refusal[:0]),
	}
	payload := down.Append(s.buffers.output[:0], topology.Relay)
	for index := range s.view.Neighbors {
		if relay := &s.view.Neighbors[index]; relay.Level == topology.Relay && relay.Group == frame.From.Group && s.Network.GetPeer(relay.ID).Connected {
			s.Network.Send(relay.ID, wire.ClassInCall, roundDeadline(now, frame.Deadline), payload)
		}
	}
}
