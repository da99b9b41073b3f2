package keyclock

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// optionType is that of the optional field that holds an announcement. It is a whole control frame.
const optionType = codec.OptionBit | 0x3d

// announcement is what a router tells the other members of its group, on each new link and at each change.
type announcement struct {
	// sealingEpoch is the epoch under which the sender would seal without its siblings, so a wrong one does not echo.
	sealingEpoch uint32
	keyEpoch     uint32
}

func (a *announcement) transcode(c *codec.Codec) {
	codec.Uint32(c, &a.sealingEpoch)
	codec.Uint32(c, &a.keyEpoch)
}

// sibling is another member of the group. Its announcement outlasts its link, but not its key.
type sibling struct {
	id             topology.RouterID
	publicKey      [32]byte
	sent, received announcement
	// linkStart is the node.Peer.StartTime of the link that has carried sent.
	linkStart clock.Time
}

func (c *Clock) sendAnnouncements(current announcement) {
	for index := range c.siblings {
		s := &c.siblings[index]
		peer := c.environment.Network.GetPeer(s.id)
		if !peer.Connected || peer.StartTime == clock.Never || s.sent == current && s.linkStart == peer.StartTime {
			continue
		}
		payload := codec.AppendOption(nil, optionType, codec.Append(nil, func(encoder *codec.Codec) { current.transcode(encoder) }))
		if c.environment.Network.Send(s.id, wire.ClassControl, clock.Never, payload) {
			s.sent, s.linkStart = current, peer.StartTime
		}
	}
}

// HandleFrame implements node.Core.
func (c *Clock) HandleFrame(now clock.Time, frame node.Frame) {
	if frame.Class != wire.ClassControl || !c.handleAnnouncement(&frame) {
		c.Core.HandleFrame(now, frame)
	}
}

// handleAnnouncement returns false unless frame is the announcement of a sibling.
func (c *Clock) handleAnnouncement(frame *node.Frame) bool {
	var received announcement
	if value, _ := codec.FindOption(frame.Payload, optionType); !codec.Parse(value, func(parser *codec.Codec) { received.transcode(parser) }) {
		return false
	}
	for index := range c.siblings {
		if s := &c.siblings[index]; s.id == frame.From.ID {
			s.received = received
			return true
		}
	}
	return false
}
