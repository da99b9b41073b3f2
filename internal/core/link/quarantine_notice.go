package link

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A router without a boot ID that returns with a later clock sees nothing unusual, but its neighbors quarantine their links to it.
// They tell it so, and it regards those links as unhealthy. It is then not ready, and a rolling restart waits for it.

// quarantineMarker starts the control frame that holds a quarantineNotice. No core's frame starts with it.
const quarantineMarker = 0x74

// quarantineNotice is the time for which the sender's quarantine of the link still lasts.
type quarantineNotice struct{ remaining time.Duration }

func (n *quarantineNotice) transcode(c *codec.Codec) {
	marker := uint8(quarantineMarker)
	codec.Uint8(c, &marker)
	c.Require(marker == quarantineMarker)
	c.Milliseconds(&n.remaining)
}

// quarantineNotices holds the ends of the quarantines in the latest notices of one link, in the local clock.
type quarantineNotices struct{ sentEndTime, receivedEndTime clock.Time }

// sendQuarantineNotice tells p of a quarantine that has started, changed or ended early.
func (m *Mesh) sendQuarantineNotice(p *peer) {
	if !p.connected || max(p.quarantineEndTime, m.now) == max(p.notices.sentEndTime, m.now) {
		return
	}
	notice := quarantineNotice{max(p.quarantineEndTime.Sub(m.now), 0)}
	if m.Send(p.router.ID, wire.ClassControl, clock.Never, codec.Append(nil, func(c *codec.Codec) { notice.transcode(c) })) {
		p.notices.sentEndTime = p.quarantineEndTime
	}
}

// handleQuarantineNotice returns false unless frame, which p has sent, is a quarantineNotice.
func (m *Mesh) handleQuarantineNotice(p *peer, frame *node.Frame) bool {
	var notice quarantineNotice
	if frame.Class != wire.ClassControl || !codec.Parse(codec.SkipOptions(frame.Payload), func(c *codec.Codec) { notice.transcode(c) }) {
		return false
	}
	p.notices.receivedEndTime, m.quarantineTimer = m.now.Add(clock.Stretch(min(notice.remaining, timing.LinkQuarantineTime))), m.now
	return true
}
