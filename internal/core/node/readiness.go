package node

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Readiness decides whether a router's links let it forward frames.
type Readiness struct {
	graceEnd clock.Time
	started  bool
}

// Check reports whether each adjacent level has a healthy router, or a detour to one. A router that has just started
// also waits, for at most timing.StartupGrace, until all its links are up: it would drop the frames
// that it attracted for the others. Check must run again at next.
func (r *Readiness) Check(now clock.Time, network Network, view *topology.View) (ready bool, next clock.Time) {
	if !r.started {
		if r.graceEnd == 0 {
			r.graceEnd = now.Add(timing.StartupGrace)
		}
		isDisconnected := func(neighbor topology.Router) bool { return !network.GetPeer(neighbor.ID).Connected }
		if now < r.graceEnd && slices.ContainsFunc(view.Neighbors, isDisconnected) {
			return false, r.graceEnd
		}
		r.started = true
	}
	level := view.Self.Level
	return (level == topology.Portal || reachesLevel(network, view, level-1)) &&
		(level == topology.Lighthouse || reachesLevel(network, view, level+1)), clock.Never
}

// reachesLevel counts the detours of a relay or spine, because neighbors prefer any ready member, however slow its path is.
func reachesLevel(network Network, view *topology.View, level topology.Level) bool {
	// A global spine that reaches only regional lighthouses serves nearly nobody.
	isRequired := func(neighbor *topology.Router) bool {
		return neighbor.Level == level && (level != topology.Lighthouse || neighbor.Home == view.Self.Home)
	}
	for index := range view.Neighbors {
		if neighbor := &view.Neighbors[index]; isRequired(neighbor) && network.GetPeer(neighbor.ID).Healthy {
			return true
		}
	}
	return view.Self.Level != topology.Lighthouse && slices.ContainsFunc(view.Neighbors, func(neighbor topology.Router) bool {
		if !isRequired(&neighbor) {
			return false
		}
		route, _ := network.SelectRoute(GetDestination(&neighbor), SelectNearest)
		return route.IsDetour
	})
}

// HasHealthyNeighbor reports whether the link to any router at level is healthy.
func HasHealthyNeighbor(network Network, view *topology.View, level topology.Level) bool {
	for index := range view.Neighbors {
		if neighbor := &view.Neighbors[index]; neighbor.Level == level && network.GetPeer(neighbor.ID).Healthy {
			return true
		}
	}
	return false
}
