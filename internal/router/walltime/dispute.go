package walltime

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// DisputeMonitor tells a core how far neighbors dispute the router's time while they are too few to correct it, as after a
// start. It belongs to one goroutine.
type DisputeMonitor struct {
	clock     *Clock
	neighbors *NeighborClocks
	getView   func() *topology.View
	getTime   func() clock.Time

	// dispute is the cached result for the other fields, until expiry.
	dispute     node.ClockDispute
	sampleCount uint64
	origin      time.Time
	expiry      clock.Time
}

// NewDisputeMonitor returns a monitor of wallClock, whose voters are the neighbors in the result of getView.
// getTime returns the event loop's latest reading of clock.Now.
func NewDisputeMonitor(wallClock *Clock, neighbors *NeighborClocks, getView func() *topology.View, getTime func() clock.Time) *DisputeMonitor {
	return &DisputeMonitor{clock: wallClock, neighbors: neighbors, getView: getView, getTime: getTime}
}

// GetClockDispute implements node.ClockMonitor. It does not wait for Clock.CompareNeighbors, so a handshake's time counts from the
// link's first frame.
func (m *DisputeMonitor) GetClockDispute() node.ClockDispute {
	now := m.getTime()
	sampleCount, origin := m.neighbors.sampleCount.Load(), getOrigin(m.clock.ReadTimeAt(now), now)
	if sampleCount != m.sampleCount || !isWithinSkew(origin, m.origin) || now >= m.expiry {
		m.sampleCount, m.origin, m.expiry = sampleCount, origin, now.GetNextMultiple(timing.WallClockCheckInterval)
		m.dispute = m.neighbors.GetDispute(m.neighbors.ListVoters(m.getView(), now), now, origin)
	}
	return m.dispute
}
