package link

import (
	"slices"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// peerSet holds the neighbors, and tracks which of them the next step must serve.
type peerSet struct {
	peers     []*peer
	peersByID map[topology.RouterID]*peer
	// active holds the peers that have output or a timer.
	active []*peer
	// isInHomeRegion is set if the router is in a region that has a home. nextCoreSearch then applies to its links to the core.
	isInHomeRegion             bool
	nextSearch, nextCoreSearch clock.Time
}

// setNeighbors returns the peers that are no longer neighbors, or have changed their level or group.
func (s *peerSet) setNeighbors(self *topology.Router, neighbors []topology.Router) (removed []*peer) {
	previous, previousByID := s.peers, s.peersByID
	s.peers, s.peersByID = nil, make(map[topology.RouterID]*peer)
	for index := range neighbors {
		router := &neighbors[index]
		p := previousByID[router.ID]
		if p == nil || p.router.Level != router.Level || p.router.Group != router.Group {
			p = &peer{timer: clock.Never}
		}
		p.router, p.isTransitLink = router, self.GetLinkKind(router) == topology.LinkUplink && min(self.Level, router.Level) > topology.Relay
		s.peers, s.peersByID[router.ID] = append(s.peers, p), p
	}
	// The list must never grow by itself, which would leave a copy of it.
	previousActive := s.active
	s.active = append(make([]*peer, 0, len(s.active)+len(s.peers)), s.active...)
	clear(previousActive)
	return slices.DeleteFunc(slices.Clone(previous), func(p *peer) bool { return s.peersByID[p.router.ID] == p })
}

// serveActivePeers calls serve, which returns the peer's next timer, for each peer that has changed or whose timer
// has expired. It returns the earliest timer.
func (s *peerSet) serveActivePeers(now clock.Time, serve func(*peer) clock.Time) clock.Time {
	next := clock.Never
	if len(s.active) > 0 {
		// The order rotates, or a full buffer on the path would always drop the same link's packets.
		first := s.active[0]
		s.active = append(slices.Delete(s.active, 0, 1), first)
	}
	s.active = slices.DeleteFunc(s.active, func(p *peer) bool {
		if p.hasChanged || now >= p.timer {
			p.timer = serve(p)
		}
		next, p.hasChanged, p.isActive = min(next, p.timer), false, p.timer != clock.Never
		return !p.isActive
	})
	return next
}

// markChanged makes the next step serve p.
func (s *peerSet) markChanged(p *peer) {
	p.hasChanged = true
	if !p.isActive {
		p.isActive, s.active = true, append(s.active, p)
	}
}

func (s *peerSet) sendProbe(p *peer) {
	p.probePending = true
	s.markChanged(p)
}

func (s *peerSet) probeAllLinks() {
	for _, p := range s.peers {
		if p.open {
			s.sendProbe(p)
		}
	}
}

// searchForFailures treats a retransmission as a sign that some router has failed. Without it, each
// retransmission of a call on a quiet network would discover one more dead link by being lost on it.
// In a region with a home, only a frame for a target in the core probes the uplink, so that a domestic call puts nothing on it.
func (s *peerSet) searchForFailures(now clock.Time, target *peer) {
	s.probeIdleLinks(now, &s.nextSearch, false)
	if s.isBeyondHomeRegion(target) {
		s.probeIdleLinks(now, &s.nextCoreSearch, true)
	}
	if !target.isTransitLink {
		return
	}
	for _, p := range s.peers {
		if !p.isSearchSuspended && node.GetDestination(p.router) == node.GetDestination(target.router) && p.isIdle(now) {
			s.sendProbe(p)
			p.isSearchSuspended = true
		}
	}
}

func (s *session) isIdle(now clock.Time) bool {
	return !s.isAwaitingAck() && now.Sub(s.newestArrival) >= timing.LinkSuspectTimeout
}

func (s *peerSet) isBeyondHomeRegion(p *peer) bool { return s.isInHomeRegion && p.router.IsInCore() }

// probeIdleLinks takes the peers for which isBeyondHomeRegion returns isBeyond, unless now is before nextTime.
func (s *peerSet) probeIdleLinks(now clock.Time, nextTime *clock.Time, isBeyond bool) {
	if now < *nextTime {
		return
	}
	*nextTime = now.Add(timing.LinkSearchInterval)
	for _, p := range s.peers {
		if s.isBeyondHomeRegion(p) == isBeyond && !p.isTransitLink && p.isIdle(now) {
			s.sendProbe(p)
		}
	}
}
