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
	return m.sendFrame(&node.Route{Neighbor: to}, class, deadline, payload)
}

// sendFrame is Send for a frame with the marks of route.
func (m *Mesh) sendFrame(route *node.Route, class wire.Class, deadline clock.Time, payload []byte) bool {
	maxSize, fragmentSize := node.MaxSignalingPayload, node.MaxSignalingPayload
	if class == wire.ClassControl {
		maxSize, fragmentSize = node.MaxPayload, maxFragmentSize
	}
	var reason string
	switch p := m.peersByID[route.Neighbor]; {
	case p == nil || !p.connected:
		reason = "link_disconnected"
	case hasExpired(deadline, m.GetTime()):
		reason = "link_expired"
	case class != wire.ClassControl && m.startedAfterConfirmation(p):
		reason = "link_too_new"
	case class != wire.ClassControl && p.isQuarantined(m.now):
		reason = "link_quarantined"
	case len(payload) > maxSize:
		reason = "link_oversized"
	case p.outbound[selectQueue(class, route.IsAdmitted)].length+len(payload)/fragmentSize >= classLimits[class].outboundLength:
		reason = classLimits[class].fullReason
	case route.IsRetransmission && !p.admitRetransmission(m.now):
		reason = "link_retransmission"
	default:
		p.enqueueFrame(&m.pool, m.now, class, route, min(deadline, m.now.Add(timing.MaxFrameLifetime)), payload, fragmentSize)
		m.markChanged(p)
		return true
	}
	m.config.Metrics.CountDrop(reason)
	return false
}

// getFlushTime returns until when a frame waits for others to fill its packet. A deferrable one waits longer only on a link that has
// just sent a packet, and so probably sends another. Behind a queue every frame does, because the headers that this saves shorten the queue.
func (s *sender) getFlushTime(now clock.Time, class wire.Class, isDeferrable bool) clock.Time {
	switch {
	case class == wire.ClassControl || !s.roundTrip.isLongHaul():
		return 0
	case isDeferrable, s.roundTrip.mayHaveQueue():
		return roundUp(max(now, min(now, s.congestion.pacingTime).Add(timing.LinkDeferralPeriod)), timing.LinkFlushPeriod)
	default:
		return roundUp(now, timing.LinkFlushPeriod)
	}
}

func (s *sender) enqueueFrame(buffers *pool, now clock.Time, class wire.Class, route *node.Route, deadline clock.Time, payload []byte, fragmentSize int) {
	flushTime := s.getFlushTime(now, class, route.IsDeferrable)
	for isFirst := true; isFirst || len(payload) > 0; isFirst = false {
		b := buffers.allocate(payload[:min(len(payload), fragmentSize)])
		payload = payload[len(b.payload):]
		b.fragment, b.deadline, b.queueTime = fragment{class: class, isFirst: isFirst, isLast: len(payload) == 0}, deadline, now
		b.isAdmitted = route.IsAdmitted
		s.pushBuffer(b, flushTime)
	}
}
