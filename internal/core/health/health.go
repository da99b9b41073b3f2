// Package health tells a router's neighbors of lasting faults beyond it, so that they and the phones can avoid
// them. A report is the same for every phone, and a router without faults sends none.
package health

import (
	"maps"
	"math"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// AllGroups is a relay's report if it reaches no spine group.
const AllGroups topology.GroupSet = math.MaxUint32

type report struct {
	faults uint32
	expiry clock.Time
}

// Monitor holds the reports of the neighbors, and the faults that this router has seen. The zero value
// is ready for use.
type Monitor struct {
	// Timer is when Check next returns true.
	Timer   clock.Time
	reports map[topology.RouterID]report
	// faultTimes holds, for each group of the level above that is faulty, since when.
	faultTimes map[topology.GroupID]clock.Time
	// sentCount is that of the latest SendCount.
	sentCount uint32
}

// Check returns true once in each timing.HealthInterval.
func (m *Monitor) Check(now clock.Time) bool {
	if now < m.Timer {
		return false
	}
	m.Timer = (now - now%clock.Time(timing.HealthInterval)).Add(timing.HealthInterval)
	maps.DeleteFunc(m.reports, func(_ topology.RouterID, r report) bool { return now >= r.expiry })
	return true
}

// RecordFaults records the wire.ControlHealth of a neighbor.
func (m *Monitor) RecordFaults(now clock.Time, id topology.RouterID, faults uint32) {
	if m.reports == nil {
		m.reports = make(map[topology.RouterID]report)
	}
	m.reports[id] = report{faults, now.Add(timing.HealthLifetime)}
}

// GetFaults returns what a neighbor has reported, or zero.
func (m *Monitor) GetFaults(id topology.RouterID) uint32 { return m.reports[id].faults }

// DebounceFault records the state of group, and reports whether it has been faulty for timing.HealthDelay.
func (m *Monitor) DebounceFault(now clock.Time, group topology.GroupID, isFaulty bool) bool {
	if !isFaulty {
		delete(m.faultTimes, group)
		return false
	}
	if m.faultTimes == nil {
		m.faultTimes = make(map[topology.GroupID]clock.Time)
	}
	if _, exists := m.faultTimes[group]; !exists {
		m.faultTimes[group] = now
	}
	return m.HasLastingFault(now, group)
}

// HasLastingFault reports whether group was faulty at the latest DebounceFault, and has been for timing.HealthDelay.
func (m *Monitor) HasLastingFault(now clock.Time, group topology.GroupID) bool {
	faultTime, isFaulty := m.faultTimes[group]
	return isFaulty && now.Sub(faultTime) >= timing.HealthDelay
}

// SendCount sends message, whose Faults counts lighthouse groups, to every neighbor at level. It sends zero only once, so that the
// return of a group need not wait for the previous report to expire.
func (m *Monitor) SendCount(now clock.Time, network node.Network, view *topology.View, level topology.Level, message wire.Control) {
	if message.Faults != 0 || m.sentCount != 0 {
		sendControl(now, network, view, level, &message)
	}
	m.sentCount = message.Faults
}

// SendGroupReturn sends wire.ControlGroupReturn to every neighbor at level.
func SendGroupReturn(now clock.Time, network node.Network, view *topology.View, level topology.Level) {
	sendControl(now, network, view, level, &wire.Control{Kind: wire.ControlGroupReturn})
}

// HasDetour reports whether a sibling of the router has a much better path to destination.
func HasDetour(network node.Network, destination node.Destination) bool {
	route, found := network.SelectRoute(destination, node.SelectNearest)
	return found && route.IsDetour
}

// GetRouterBit returns the bit of a relay in a report. IDs that differ by a multiple of 32 share one.
func GetRouterBit(id topology.RouterID) uint32 { return 1 << (id % 32) }

// SendReport sends faults, unless they are zero, to every neighbor at level.
func SendReport(now clock.Time, network node.Network, view *topology.View, level topology.Level, faults uint32) {
	if faults != 0 {
		sendHealth(now, network, view, level, wire.Control{Faults: faults})
	}
}

// SendBriefOutage tells a relay's portals of an outage that has not lasted timing.HealthDelay, by a report without faults.
func SendBriefOutage(now clock.Time, network node.Network, view *topology.View) {
	sendHealth(now, network, view, topology.Portal, wire.Control{})
}

func sendHealth(now clock.Time, network node.Network, view *topology.View, level topology.Level, message wire.Control) {
	message.Kind = wire.ControlHealth
	sendControl(now, network, view, level, &message)
}

func sendControl(now clock.Time, network node.Network, view *topology.View, level topology.Level, message *wire.Control) {
	payload := message.Append(nil)
	for index := range view.Neighbors {
		if neighbor := &view.Neighbors[index]; neighbor.Level == level && network.GetPeer(neighbor.ID).Connected {
			network.Send(neighbor.ID, wire.ClassControl, now.Add(timing.HealthLifetime), payload)
		}
	}
}
