package link

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxDeliveredCount bounds recovery.delivered.
const maxDeliveredCount = 512

// mayLoseAcknowledgedFrames reports whether the crash of neighbor loses frames of self for a while after their acknowledgment. A lighthouse
// holds a request until its commit. The others pass frames across an uplink, and if the routers at both ends of that crash, neither
// redirects the frames that were between them.
func mayLoseAcknowledgedFrames(self, neighbor *topology.Router) bool {
	return self.Level == topology.Portal || self.Level == topology.Lighthouse && neighbor.Level == topology.Spine ||
		self.Level == topology.Spine && neighbor.Level == topology.Lighthouse
}

// retainFrame releases an acknowledged buffer, or keeps it so that Disconnect can redirect it.
func (r *recovery) retainFrame(buffers *pool, b *buffer, now clock.Time) {
	if !r.retainsFrames || b.class == wire.ClassControl || b.isProbe || b.isRedirected {
		buffers.release(b)
		return
	}
	r.delivered.push(b)
	r.releaseDelivered(buffers, now)
}

func (r *recovery) releaseDelivered(buffers *pool, now clock.Time) {
	for r.delivered.length > maxDeliveredCount || r.delivered.head != nil && now.Sub(r.delivered.head.sendTime) > timing.LinkRetentionTime {
		buffers.release(r.delivered.pop())
	}
}

func (m *Mesh) redirectFromSuspects() {
	for _, p := range m.peers {
		if p.suspected {
			m.redirectFrames(p)
		}
	}
}

// redirectFrames queues the signaling that a failed neighbor has not acknowledged for another member of its
// group, or for a detour. The phones' own retransmission would ring too late (journal/redelivery.md).
func (m *Mesh) redirectFrames(failed *peer) {
	m.GetTime()
	m.redirectQueue(failed, &failed.inFlight)
	for class := range failed.outbound {
		m.redirectQueue(failed, &failed.outbound[class])
	}
}

func (m *Mesh) redirectQueue(failed *peer, q *queue) {
	for b := q.head; b != nil; b = b.next {
		if b.class == wire.ClassControl || b.isProbe || b.isRedirected || hasExpired(b.deadline, m.now) {
			continue
		}
		route, next := m.findReplacementRoute(failed, b.class)
		route.IsAdmitted = b.isAdmitted
		if next != nil && m.Forward(route, b.class, b.deadline, b.getPayload()) {
			// On a quiet network the other members' links may have failed too, unnoticed, so the copy stays
			// eligible until it takes a detour.
			b.isRedirected, next.outbound[selectQueue(b.class, b.isAdmitted)].tail.isRedirected = true, route.IsDetour
			m.searchForFailures(m.GetTime(), failed)
		}
	}
}

// findReplacementRoute returns a route to the destination of failed, and its next hop or nil.
func (m *Mesh) findReplacementRoute(failed *peer, class wire.Class) (node.Route, *peer) {
	if m.precedesRecentStop(failed) {
		return node.Route{}, nil
	}
	limit := m.getRerouteLimit(failed)
	c := criteria{m.now, node.SelectAlternate, func(p *peer) bool {
		return p == failed || !p.isConfirmedBy(failed) || p.peerClock.GetStartTime() > limit ||
			p.outbound[class].length >= classLimits[class].outboundLength
	}}
	if class == wire.ClassRegister && failed.router.Level == topology.Lighthouse {
		c.policy = node.SelectLeader
	}
	g := m.groups[node.GetDestination(failed.router)]
	drawn := m.drawChoice(g, &c, m.config.Random)
	if g.getBestRank(&c) <= rankSuspected {
		drawn.member = nil
	}
	return drawn.getRoute(g.destination, c.policy)
}
