package admission

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// NewTransitGate returns the gate for the invites that the regional lighthouse view.Self sends to other homes. They cross the region's
// uplink, but pass no relay's gate for it. One gate serves all transit groups, because they share that uplink.
func NewTransitGate(network node.Network, view *topology.View) *UplinkGate {
	var neighbors []topology.RouterID
	for _, neighbor := range view.Neighbors {
		if view.Self.Home.IsRegional() && neighbor.Level == topology.Lighthouse && !neighbor.Home.IsRegional() {
			neighbors = append(neighbors, neighbor.ID)
		}
	}
	// Invites go to leaders, so the links to followers have no backlog.
	isUsed := func(peer node.Peer) bool { return peer.Leader && peer.Healthy && !peer.Stalling }
	getMeanBacklog := func() time.Duration {
		var sum, leaderCount time.Duration
		for _, id := range neighbors {
			if peer := network.GetPeer(id); isUsed(peer) {
				sum, leaderCount = sum+GetLinkDelay(peer), leaderCount+1
			}
		}
		return sum / max(leaderCount, 1)
	}
	return newUplinkGate(network, neighbors, isUsed, getMeanBacklog)
}
