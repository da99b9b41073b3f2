package registry

import (
	"slices"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// regionalSpineWeight exceeds the number of global spine groups, which serve only a regional home's members abroad.
const regionalSpineWeight = 64

// spineLinks sums up a replica's links to the spines.
type spineLinks struct {
	// groupCount is the number of spine groups that have a healthy member. A regional one counts as regionalSpineWeight.
	groupCount uint16
	// startTime is the latest node.Peer.StartTime.
	startTime clock.Time
}

// listSpines returns the spines of view, sorted by group.
func listSpines(view *topology.View) []topology.Router {
	spines := slices.DeleteFunc(slices.Clone(view.Neighbors), func(router topology.Router) bool { return router.Level != topology.Spine })
	slices.SortFunc(spines, func(a, b topology.Router) int { return int(a.Group) - int(b.Group) })
	return spines
}

func readSpineLinks(network node.Network, spines []topology.Router) spineLinks {
	links, countedGroup := spineLinks{startTime: distantPast}, topology.GroupID(0)
	for index := range spines {
		link := network.GetPeer(spines[index].ID)
		if link.Connected && link.StartTime != clock.Never {
			links.startTime = max(links.startTime, link.StartTime)
		}
		if group := spines[index].Group; link.Healthy && group != countedGroup {
			countedGroup = group
			links.groupCount++
			if spines[index].Home.IsRegional() {
				links.groupCount += regionalSpineWeight - 1
			}
		}
	}
	return links
}
