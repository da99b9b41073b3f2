package link

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// nearnessTolerance is the difference in latency within which members count as equally near, so that
// load spreads over them.
const nearnessTolerance = 5 * time.Millisecond

// rank orders the members of a group by preference.
type rank uint8

const (
	rankDisconnected rank = iota
	rankSuspected
	rankNotReady
	rankAckLate
	rankReady
	rankLeader
)

// criteria is what the choice of a next hop depends on, besides the state of the links.
type criteria struct {
	now    clock.Time
	policy node.Policy
	// mustAvoid reports that the frame cannot take the link to a neighbor.
	mustAvoid func(*peer) bool
}

func (c *criteria) getRank(p *peer) rank {
	switch {
	case !p.connected:
		return rankDisconnected
	case p.suspected || p.isTooNarrow() || p.isQuarantined(c.now) || c.mustAvoid(p):
		return rankSuspected
	case c.policy == node.SelectLeader && p.status.Leader:
		return rankLeader
	case !p.status.Ready || p.isDegraded:
		return rankNotReady
	case c.policy == node.SelectAlternate && p.isAckLate(c.now):
		return rankAckLate
	}
	return rankReady
}

// group is the neighbors of one node.Destination.
type group struct {
	destination node.Destination
	members     []*peer
	// choices holds the current choice of each policy.
	choices [node.SelectLeader + 1]selectedNextHop
}

type selectedNextHop struct {
	// sibling, unless it is nil, has a much better path to the group than member, which may be nil.
	member, sibling *peer
	expiry          clock.Time
}

// getRoute returns the route of the choice, and its next hop or nil.
func (c selectedNextHop) getRoute(destination node.Destination, policy node.Policy) (node.Route, *peer) {
	route, next := node.Route{Destination: destination, Policy: policy}, c.member
	if c.sibling != nil {
		next, route.IsDetour = c.sibling, true
	}
	if next != nil {
		route.Neighbor = next.router.ID
	}
	return route, next
}

// selector chooses the next hop of a frame.
type selector struct {
	groups map[node.Destination]*group
	// siblings holds the other members of this router's group, and otherGroups all other destinations in ascending order.
	siblings    []*peer
	otherGroups []*group
}

func newSelector(self *topology.Router, peers []*peer) selector {
	s := selector{groups: make(map[node.Destination]*group)}
	for _, p := range peers {
		destination := node.GetDestination(p.router)
		g := s.groups[destination]
		if g == nil {
			g = &group{destination: destination}
			s.groups[destination] = g
		}
		g.members = append(g.members, p)
		switch {
		case self.IsSibling(p.router):
			s.siblings = g.members
		case len(g.members) == 1:
			s.otherGroups = append(s.otherGroups, g)
		}
	}
	slices.SortFunc(s.otherGroups, func(a, b *group) int { return compareDestinations(a.destination, b.destination) })
	return s
}

// Select implements node.Network.
func (m *Mesh) Select(level topology.Level, id topology.GroupID, policy node.Policy) (topology.RouterID, bool) {
	if member := m.selectHop(node.NewGroupDestination(level, id), policy).member; member != nil {
		return member.router.ID, true
	}
	return 0, false
}

// SelectRoute implements node.Network.
func (m *Mesh) SelectRoute(destination node.Destination, policy node.Policy) (node.Route, bool) {
	route, next := m.selectHop(destination, policy).getRoute(destination, policy)
	return route, next != nil
}

func (m *Mesh) selectHop(destination node.Destination, policy node.Policy) selectedNextHop {
	g, now := m.groups[destination], m.GetTime()
	if g == nil {
		return selectedNextHop{sibling: m.findUpdatedSibling(now, destination, policy)}
	}
	if policy == node.SelectAlternate {
		m.searchForFailures(m.GetTime(), g.members[0])
	}
	return m.getChoice(g, &criteria{now, policy, m.startedAfterConfirmation}, m.config.Random)
}

// getChoice keeps a choice for timing.LinkSelectionHold, unless a better member appears or the sibling fails.
func (s *selector) getChoice(g *group, c *criteria, random *crypt.Random) selectedNextHop {
	current, bestRank := &g.choices[c.policy], g.getBestRank(c)
	isValid := c.now < current.expiry && current.member != nil && bestRank > rankSuspected && c.getRank(current.member) == bestRank &&
		(current.sibling == nil || c.getRank(current.sibling) > rankSuspected)
	if !isValid || c.policy == node.SelectAlternate {
		*current = s.drawChoice(g, c, random)
	}
	return *current
}

func (s *selector) drawChoice(g *group, c *criteria, random *crypt.Random) selectedNextHop {
	return selectedNextHop{g.drawMember(c, random), s.findSibling(g, c), c.now.Add(timing.LinkSelectionHold)}
}

func (g *group) getBestRank(c *criteria) (best rank) {
	for _, p := range g.members {
		best = max(best, c.getRank(p))
	}
	return best
}

// getSlowness returns the delay that the neighbor adds to a frame, wherever this router is. The neighbor
// measures its part on its own host. A backlog counts only once the link is congested or saturated, when its rate no
// longer depends on its round trip.
func (p *peer) getSlowness(now clock.Time) time.Duration {
	slowness := max(p.delays[delayQueue], p.delays[delayStall])
	if p.congestion.isCongested() || p.isSaturated(now) {
		slowness += p.getSendDelay(now)
	}
	return slowness
}

// drawMember draws uniformly among the members of the best rank that are not much slower than the best. It returns
// nil if none is connected.
//
// Only SelectNearest prefers short paths, because under the other policies the choice must not depend on where
// this router is. They avoid only a path that is worse than distance can explain.
func (g *group) drawMember(c *criteria, random *crypt.Random) (drawn *peer) {
	bestRank, lowestCost := g.getBestRank(c), unreachableCost
	if bestRank == rankDisconnected {
		return nil
	}
	for _, p := range g.members {
		if c.getRank(p) == bestRank {
			lowestCost = min(lowestCost, p.getPathCost())
		}
	}
	getLatency := func(p *peer) time.Duration {
		switch {
		case c.getRank(p) != bestRank || p.getPathCost() > lowestCost+timing.LinkDistanceTolerance:
			return unreachableCost
		case c.policy == node.SelectNearest:
			return p.getSlowness(c.now) + p.getPathCost()/2 + p.getSendDelay(c.now)
		}
		return p.getSlowness(c.now)
	}
	lowest := unreachableCost
	for _, p := range g.members {
		lowest = min(lowest, getLatency(p))
	}
	limit := 2*lowest + timing.LinkSlownessTolerance
	if c.policy == node.SelectNearest {
		limit = lowest + lowest/4 + nearnessTolerance
	}
	candidateCount := 0
	for _, p := range g.members {
		if getLatency(p) > limit {
			continue
		}
		candidateCount++
		if random.IntN(candidateCount) == 0 {
			drawn = p
		}
	}
	return drawn
}

// findSibling returns the sibling through which g costs least, or nil unless that saves timing.LinkDetourTolerance.
func (s *selector) findSibling(g *group, c *criteria) (best *peer) {
	limit := g.getCost(c) - timing.LinkDetourTolerance
	for _, p := range s.siblings {
		if c.getRank(p) <= rankSuspected {
			continue
		}
		if cost := p.receivedCosts.getCost(g.destination, c.policy) + p.getPathCost() + 2*p.getSlowness(c.now); cost < limit {
			best, limit = p, cost
		}
	}
	return best
}
