package admission

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Gate admits work bound for one group of neighbors, so that a slow group costs only its own users.
type Gate struct {
	*Limiter
	network  node.Network
	members  []topology.RouterID
	getDelay DelayFunc
	// ignoresLeader is set if any member can serve the work.
	ignoresLeader bool
	// leader is the last known one, whose capacity the Limiter estimates.
	leader topology.RouterID
}

// DelayFunc selects the delay of a neighbor by which a Gate decides.
type DelayFunc func(node.Peer) time.Duration

// GetExchangeDelay is the DelayFunc for work that needs the neighbor's CPU and both directions of the link.
func GetExchangeDelay(peer node.Peer) time.Duration {
	return peer.QueueDelay + GetLinkDelay(peer)
}

// GetLinkDelay is the DelayFunc for the backlog in either direction of the link alone.
func GetLinkDelay(peer node.Peer) time.Duration { return max(peer.SendDelay, peer.ReceiveDelay) }

// Gates holds the gate of each neighboring group of one level.
type Gates map[topology.GroupID]*Gate

// NewGates returns a gate for each group of the view's neighbors at level.
func NewGates(network node.Network, view *topology.View, level topology.Level, target time.Duration, getDelay DelayFunc) Gates {
	return newGates(network, view, level, NewLimiter(target), getDelay)
}

// NewMemberGates is NewGates for work that needs no leader.
func NewMemberGates(network node.Network, view *topology.View, level topology.Level, target time.Duration, getDelay DelayFunc) Gates {
	gates := NewGates(network, view, level, target, getDelay)
	for _, gate := range gates {
		gate.ignoresLeader = true
	}
	return gates
}

// NewGatesAcrossUplink is NewGates for neighbors at the other end of a region's uplink.
func NewGatesAcrossUplink(network node.Network, view *topology.View, level topology.Level, getDelay DelayFunc) Gates {
	return newGates(network, view, level, newUplinkLimiter(), getDelay)
}

// newGates gives each gate a copy of limiter.
func newGates(network node.Network, view *topology.View, level topology.Level, limiter *Limiter, getDelay DelayFunc) Gates {
	gates := Gates{}
	for _, neighbor := range view.Neighbors {
		if neighbor.Level != level {
			continue
		}
		if gates[neighbor.Group] == nil {
			gates[neighbor.Group] = &Gate{Limiter: new(*limiter), network: network, getDelay: getDelay, ignoresLeader: level != topology.Lighthouse}
		}
		gates[neighbor.Group].members = append(gates[neighbor.Group].members, neighbor.ID)
	}
	return gates
}

// InheritLimits continues the limits of previous, the gates of the last view, and returns g.
func (g Gates) InheritLimits(previous Gates) Gates {
	for group, gate := range g {
		gate.InheritLimit(previous[group])
	}
	return g
}

// InheritLimit continues the limit of previous, which may be nil, and returns g.
func (g *Gate) InheritLimit(previous *Gate) *Gate {
	if g != nil && previous != nil {
		g.Limiter, g.leader = previous.Limiter, previous.leader
	}
	return g
}

// GetDelay returns the lowest delay among the members to which the network sends. The backlog for a
// failed or slow member is no sign of overload, because the others take over.
func (g *Gate) GetDelay() time.Duration { return g.getLowestDelay(g.getDelay) }

func (g *Gate) getLowestDelay(getDelay DelayFunc) (delay time.Duration) {
	var best node.Peer
	for _, member := range g.members {
		peer := g.network.GetPeer(member)
		peerDelay := getDelay(peer)
		isBetter := !best.Healthy || isAvoided(best) && !isAvoided(peer) || isAvoided(best) == isAvoided(peer) && peerDelay < delay
		if peer.Healthy && peer.Ready && isBetter {
			best, delay = peer, peerDelay
		}
	}
	return delay
}

// isAvoided reports whether frames prefer other members, in which case the lack of a backlog shows nothing.
func isAvoided(peer node.Peer) bool {
	return peer.Stalling || peer.IsTooNarrow || peer.LossRate > node.LossyRate
}

// findLeader returns zeros for a group without a leader.
func (g *Gate) findLeader() (leader topology.RouterID, delay time.Duration) {
	for _, member := range g.members {
		// A deposed leader may not know it yet.
		if peer := g.network.GetPeer(member); peer.Leader && peer.Healthy && (leader == 0 || peer.QueueDelay < delay) {
			leader, delay = member, peer.QueueDelay
		}
	}
	return leader, delay
}

// GetMinDelay returns the delay of the fastest group. It is high only if all groups are slow. Every call needs a leader, so idle
// followers do not make a group fast.
func (g Gates) GetMinDelay() time.Duration {
	delay := timing.FrameLifetime
	for _, gate := range g {
		_, leaderDelay := gate.findLeader()
		delay = min(delay, max(gate.GetDelay(), leaderDelay))
	}
	return delay
}

// Admit decides on one request by the group's delay, or by its leader's if that is higher. The limit ends with that leadership.
func (g *Gate) Admit(now clock.Time, request Request) bool {
	if g.ignoresLeader {
		return g.Limiter.Admit(now, g.GetDelay(), request)
	}
	leader, leaderDelay := g.findLeader()
	if leader != 0 && leader != g.leader {
		*g.Limiter, g.leader = Limiter{settings: g.settings}, leader
	}
	return g.Limiter.Admit(now, max(g.GetDelay(), leaderDelay), request)
}
