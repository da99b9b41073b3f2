package link

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// A frame may take a new link only if the link that delivered it has confirmed the clock since. Traffic and the refresh do that
// within seconds, and frames meanwhile take an older link to the same group. Only a group without one makes the router probe its links.
// A returning site starts thousands of links, and probes for all of them would fill an uplink. See journal/bugs/probes-fill-uplink.md.

// confirmRequiredLinks lets the frames of every link reach a best member of every group.
func (m *Mesh) confirmRequiredLinks() {
	c := criteria{m.now, node.SelectLeader, func(p *peer) bool { return p.peerClock.GetStartTime() == clock.Never }}
	previousTime := m.requiredConfirmationTime
	for _, g := range m.groups {
		bestRank, earliestStart := g.getBestRank(&c), clock.Never
		for _, p := range g.members {
			if c.getRank(p) == bestRank {
				earliestStart = min(earliestStart, p.peerClock.GetStartTime())
			}
		}
		if earliestStart != clock.Never {
			m.requiredConfirmationTime = max(m.requiredConfirmationTime, earliestStart)
		}
	}
	if m.requiredConfirmationTime == previousTime {
		return
	}
	for _, p := range m.peers {
		m.requestConfirmation(p)
	}
}

// requestConfirmation probes the link to p, at most once per round trip, until it has confirmed requiredConfirmationTime.
func (m *Mesh) requestConfirmation(p *peer) {
	if p.open && p.peerClock.requestTime == 0 && p.peerClock.GetConfirmationTime() < m.requiredConfirmationTime {
		p.peerClock.requestTime = m.now
		m.sendProbe(p)
	}
}
