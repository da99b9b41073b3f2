package router

import (
	"time"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/linksetup"
)

// monitoredNetwork tells the core how far neighbors dispute the router's time while they are too few to correct it, as after a
// start. The event loop owns it.
type monitoredNetwork struct {
	*link.Mesh
	router *Router

	// dispute is the cached result for the other fields, until expiry.
	dispute     node.ClockDispute
	sampleCount uint64
	origin      time.Time
	expiry      clock.Time
}

// GetClockDispute implements node.ClockMonitor. It does not wait for the control goroutine, so a handshake's time counts from the
// link's first frame.
func (n *monitoredNetwork) GetClockDispute() node.ClockDispute {
	clocks, now := &n.router.connector.Clocks, clock.Now()
	sampleCount, origin := clocks.GetSampleCount(), n.router.wallClock.readTime().Round(0).Add(-time.Duration(now))
	if sampleCount != n.sampleCount || !linksetup.IsWithinSkew(origin, n.origin) || now >= n.expiry {
		n.sampleCount, n.origin, n.expiry = sampleCount, origin, now.GetNextMultiple(timing.WallClockCheckInterval)
		n.dispute = clocks.GetDispute(clocks.ListVoters(n.router.configuration.Load().View, now), now, origin)
	}
	return n.dispute
}
