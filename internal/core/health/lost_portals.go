package health

import (
	"maps"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// LostPortalReporter finds the portals that have had no link to a relay for timing.HealthDelay. The zero value is ready for use.
type LostPortalReporter struct {
	// lossTimes holds since when each portal has had no link.
	lossTimes map[topology.RouterID]clock.Time
}

// Send tells the other listed portals of the listed ones, and each set of unlisted portals of its own. Anyone else could confirm that
// a host is an unlisted portal by disturbing it.
func (r *LostPortalReporter) Send(now clock.Time, network node.Network, view *topology.View) {
	messages, lossTimes := map[uint32]wire.Control{}, map[topology.RouterID]clock.Time{}
	for index := range view.Neighbors {
		portal := &view.Neighbors[index]
		if portal.Level != topology.Portal || network.GetPeer(portal.ID).Connected {
			continue
		}
		lossTime, wasLost := r.lossTimes[portal.ID]
		if !wasLost {
			lossTime = now
		}
		lossTimes[portal.ID] = lossTime
		if now.Sub(lossTime) >= timing.HealthDelay {
			message := messages[portal.UnlistedSet]
			message.Kind = wire.ControlLostPortals
			message.LostPortals.Add(portal.ID)
			messages[portal.UnlistedSet] = message
		}
	}
	r.lossTimes = lossTimes
	for index := range view.Neighbors {
		portal := &view.Neighbors[index]
		if message, hasLoss := messages[portal.UnlistedSet]; hasLoss && portal.Level == topology.Portal && network.GetPeer(portal.ID).Connected {
			network.Send(portal.ID, wire.ClassControl, now.Add(timing.HealthLifetime), message.Append(nil))
		}
	}
}

type lostPortalReport struct {
	portals wire.PortalSet
	expiry  clock.Time
}

// LostPortalReports holds the wire.ControlLostPortals of a portal's relays. The zero value is ready for use.
type LostPortalReports struct {
	reports map[topology.RouterID]lostPortalReport
}

// Record replaces the report of relay.
func (r *LostPortalReports) Record(now clock.Time, relay topology.RouterID, portals *wire.PortalSet) {
	if r.reports == nil {
		r.reports = make(map[topology.RouterID]lostPortalReport)
	}
	r.reports[relay] = lostPortalReport{*portals, now.Add(timing.HealthLifetime)}
}

// FindLost returns the portals that all connected relays report. hasRelay is false if none is connected.
func (r *LostPortalReports) FindLost(now clock.Time, network node.Network, view *topology.View) (lost wire.PortalSet, hasRelay bool) {
	maps.DeleteFunc(r.reports, func(_ topology.RouterID, report lostPortalReport) bool { return now >= report.expiry })
	for index := range view.Neighbors {
		id := view.Neighbors[index].ID
		switch reported := r.reports[id].portals; {
		case !network.GetPeer(id).Connected:
		case hasRelay:
			lost.RetainAll(&reported)
		default:
			lost, hasRelay = reported, true
		}
	}
	return lost, hasRelay
}
