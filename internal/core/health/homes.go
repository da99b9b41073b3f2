package health

import (
	"maps"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

type homeReport struct {
	unreachable topology.HomeSet
	expiry      clock.Time
}

// HomeReports holds the wire.ControlHomes of the neighbors. The zero value is ready for use.
type HomeReports struct {
	reports map[topology.RouterID]homeReport
}

// Record stores the report of a neighbor.
func (r *HomeReports) Record(now clock.Time, id topology.RouterID, unreachable topology.HomeSet) {
	if r.reports == nil {
		r.reports = make(map[topology.RouterID]homeReport)
	}
	r.reports[id] = homeReport{unreachable, now.Add(timing.HealthLifetime)}
}

// Contains reports whether the neighbor has reported home as unreachable.
func (r *HomeReports) Contains(id topology.RouterID, home topology.Home) bool {
	report := r.reports[id]
	return report.unreachable.Contains(home)
}

// FindUnreachable discards the expired reports, and returns the homes that some neighbors may reach and all of those report.
func (r *HomeReports) FindUnreachable(now clock.Time, view *topology.View, mayReach func(*topology.Router, topology.Home) bool) (unreachable topology.HomeSet) {
	maps.DeleteFunc(r.reports, func(_ topology.RouterID, report homeReport) bool { return now >= report.expiry })
	isReached := func(home topology.Home) bool {
		for index := range view.Neighbors {
			if neighbor := &view.Neighbors[index]; mayReach(neighbor, home) && !r.Contains(neighbor.ID, home) {
				return true
			}
		}
		return false
	}
	for index := range view.Neighbors {
		report := r.reports[view.Neighbors[index].ID]
		for _, home := range report.unreachable.List() {
			if !unreachable.Contains(home) && mayReach(&view.Neighbors[index], home) && !isReached(home) {
				unreachable.Add(home)
			}
		}
	}
	return unreachable
}

// HomeReporter sends a router's wire.ControlHomes. The zero value is ready for use.
type HomeReporter struct {
	previous topology.HomeSet
}

// Send sends unreachable to every neighbor at level. It sends an empty set once, so that a repair does not wait for the expiry of each level's report.
func (r *HomeReporter) Send(now clock.Time, network node.Network, view *topology.View, level topology.Level, unreachable topology.HomeSet) {
	if unreachable != (topology.HomeSet{}) || r.previous != unreachable {
		sendControl(now, network, view, level, &wire.Control{Kind: wire.ControlHomes, UnreachableHomes: unreachable})
	}
	r.previous = unreachable
}
