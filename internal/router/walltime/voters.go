package walltime

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ListVoters returns the neighbors whose clocks may correct that of the router with view. The core counts no regional router, and a
// relay counts those of its region's home only during a cut, so that a seized home sets no time for a global member.
// During a cut a region with a home does not wait for the core, which may have most of a router's neighbors.
func (n *NeighborClocks) ListVoters(view *topology.View, now clock.Time) []topology.Router {
	isRegional := func(router topology.Router) bool { return router.Home.IsRegional() }
	isInCore := func(router topology.Router) bool { return router.IsInCore() }
	voters := slices.Clone(view.Neighbors)
	switch {
	case !view.Self.IsInCore() && slices.ContainsFunc(voters, isRegional) && !n.hasRecentAnnouncement(voters, isInCore, now):
		return slices.DeleteFunc(voters, isInCore)
	case view.Self.Home.IsRegional():
		return voters
	default:
		return slices.DeleteFunc(voters, isRegional)
	}
}

func (n *NeighborClocks) hasRecentAnnouncement(neighbors []topology.Router, isSelected func(topology.Router) bool, now clock.Time) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.ContainsFunc(neighbors, func(neighbor topology.Router) bool {
		return isSelected(neighbor) && len(n.listRecentOrigins([]topology.Router{neighbor}, now)) > 0
	})
}
