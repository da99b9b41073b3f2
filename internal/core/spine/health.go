package spine

import (
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/core/health"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// reportHealth tells the relays how many lighthouse groups the spine cannot reach even by a detour, but not which.
func (s *Spine) reportHealth(now clock.Time) {
	isReachable := make(map[topology.GroupID]bool)
	for index := range s.view.Neighbors {
		if neighbor := &s.view.Neighbors[index]; neighbor.Level == topology.Lighthouse {
			isReachable[neighbor.Group] = isReachable[neighbor.Group] || s.Network.GetPeer(neighbor.ID).Healthy
		}
	}
	var missingCount uint32
	// The choice of a route draws random numbers, so a simulation needs a fixed order.
	for _, group := range slices.Sorted(maps.Keys(isReachable)) {
		if s.health.DebounceFault(now, group, !isReachable[group] && !health.HasDetour(s.Network, topology.Lighthouse, group)) {
			missingCount++
		}
	}
	health.SendReport(now, s.Network, s.view, missingCount)
}
