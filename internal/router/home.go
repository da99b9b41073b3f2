package router

import (
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// getHomeReachability tells, for each other home in which the router has a neighbor, whether one of them has a healthy link. It is
// empty unless the router or a neighbor is regional.
func (r *Router) getHomeReachability(view *topology.View) map[topology.Home]bool {
	isReachable := map[topology.Home]bool{}
	for index := range view.Neighbors {
		if neighbor := &view.Neighbors[index]; neighbor.Level >= topology.Spine {
			isReachable[neighbor.Home] = isReachable[neighbor.Home] || r.loop.Mesh.GetPeer(neighbor.ID).Healthy
		}
	}
	if view.Self.Level >= topology.Spine || len(isReachable) == 1 {
		delete(isReachable, view.Self.Home)
	}
	return isReachable
}

func (r *Router) listUnreachableHomes(view *topology.View) []topology.Home {
	isReachable := r.getHomeReachability(view)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isReachable)), func(home topology.Home) bool { return isReachable[home] })
}
