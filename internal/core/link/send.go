package link

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Send implements node.Network.
func (m *Mesh) Send(to topology.RouterID, class wire.Class, deadline clock.Time, payload []byte) bool {
	return m.sendFrame(to, class, false, deadline, payload)
}

// sendFrame is Send for a frame with node.Route.IsAdmitted.
func (m *Mesh) sendFrame(to topology.RouterID, class wire.Class, isAdmitted bool, deadline clock.Time, payload []byte) bool {
	maxSize, fragmentSize := node.MaxSignalingPayload, node.MaxSignalingPayload
	if class == wire.ClassControl {
		maxSize, fragmentSize = node.MaxPayload, maxFragmentSize
	}
	var reason string
	switch p := m.peersByID[to]; {
	case p == nil || !p.connected:
		reason = "link_disconnected"
	case hasExpired(deadline, m.getTime()):
		reason = "link_expired"
	case class != wire.ClassControl && m.startedAfterConfirmation(p):
		reason = "link_too_new"
	case class != wire.ClassControl && p.isQuarantined(m.now):
		reason = "link_quarantined"
	case len(payload) > maxSize:
		reason = "link_oversized"
	case p.outbound[selectQueue(class, isAdmitted)].length+len(payload)/fragmentSize >= classLimits[class].outboundLength:
		reason = classLimits[class].fullReason
	default:
		p.enqueueFrame(&m.pool, m.now, class, isAdmitted, min(deadline, m.now.Add(timing.MaxFrameLifetime)), payload, fragmentSize)
		m.markChanged(p)
		return true
	}
	m.config.Metrics.CountDrop(reason)
	return false
}

func (s *sender) enqueueFrame(buffers *pool, now clock.Time, class wire.Class, isAdmitted bool, deadline clock.Time, payload []byte, fragmentSize int) {
	var flushTime clock.Time
	if class != wire.ClassControl && s.roundTrip.isLongHaul() {
		flushTime = roundUp(now, timing.LinkFlushPeriod)
	}
	for isFirst := true; isFirst || len(payload) > 0; isFirst = false {
		b := buffers.allocate(payload[:min(len(payload), fragmentSize)])
		payload = payload[len(b.payload):]
		b.fragment, b.deadline, b.queueTime = fragment{class: class, isFirst: isFirst, isLast: len(payload) == 0}, deadline, now
		b.isAdmitted = isAdmitted
		s.pushBuffer(b, flushTime)
	}
}
