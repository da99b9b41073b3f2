package admission

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// UplinkCostScale makes a short frame the unit of cost on an uplink. The lowest rate of the limiters would otherwise fill a thin one.
const UplinkCostScale = 8

// TransitGate admits the invites that a regional lighthouse sends to other homes. They cross the region's uplink, but pass no relay's
// UplinkGate on the way. It is one limiter for all transit groups, because they share that uplink.
type TransitGate struct {
	limiter *Limiter
	network node.Network
	// neighbors holds the global lighthouses. It is empty unless the router has a regional home.
	neighbors []topology.RouterID
}

// NewTransitGate returns the gate of the lighthouse view.Self.
func NewTransitGate(network node.Network, view *topology.View) *TransitGate {
	gate := &TransitGate{limiter: NewLimiter(timing.UplinkAdmissionTarget), network: network}
	for _, neighbor := range view.Neighbors {
		if view.Self.Home.IsRegional() && neighbor.Level == topology.Lighthouse && !neighbor.Home.IsRegional() {
			gate.neighbors = append(gate.neighbors, neighbor.ID)
		}
	}
	return gate
}

// getDelay returns the mean backlog of the links to the leaders. Invites go to leaders, so the links to followers have none.
func (g *TransitGate) getDelay() time.Duration {
	var sum, leaderCount time.Duration
	for _, id := range g.neighbors {
		if peer := g.network.GetPeer(id); peer.Leader && peer.Healthy && !peer.Stalling {
			sum, leaderCount = sum+GetLinkDelay(peer), leaderCount+1
		}
	}
	return sum / max(leaderCount, 1)
}

// Admit decides on request, whose cost is in calls.
func (g *TransitGate) Admit(now clock.Time, request Request) bool {
	request.Cost *= UplinkCostScale
	return g.limiter.Admit(now, g.getDelay(), request)
}

// Advance erases the gate if it is idle, and returns when to call it again.
func (g *TransitGate) Advance(now clock.Time) clock.Time { return g.limiter.Advance(now) }
