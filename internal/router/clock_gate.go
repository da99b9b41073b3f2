package router

import (
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/linksetup"
)

// clockGate keeps registrations from the core while neighbors dispute the router's time but are too few to correct it, as
// after a start. A handle of a wrong epoch or a wrong denial would outlast the correction. The event loop owns it.
type clockGate struct {
	node.Core
	router *Router
	// keyringOrigin is the wall time at clock.Time zero that selected the keyring's epoch. The control goroutine stores it.
	keyringOrigin atomic.Pointer[time.Time]

	// dispute is the cached result for the other three fields.
	dispute              node.ClockDispute
	checkedSampleCount   uint64
	checkedKeyringOrigin *time.Time
	checkedOrigin        time.Time
}

// HandleFrame implements node.Core.
func (g *clockGate) HandleFrame(now clock.Time, frame node.Frame) {
	if frame.Class == node.ClassRegister && g.isClosed() {
		g.router.metrics.CountDrop("wrong_clock")
		return
	}
	g.Core.HandleFrame(now, frame)
}

// HasLease implements node.RevocationEnforcer.
func (g *clockGate) HasLease(now clock.Time) bool {
	holder, isHolder := g.Core.(node.RevocationEnforcer)
	return isHolder && holder.HasLease(now)
}

func (g *clockGate) isClosed() bool { return g.getDispute() != node.ClockUndisputed }

// getDispute does not wait for the control goroutine, so a handshake's time counts from the link's first frame.
func (g *clockGate) getDispute() node.ClockDispute {
	view := g.router.configuration.Load().View
	if view.Self.Level == topology.Portal {
		return node.ClockUndisputed
	}
	clocks := &g.router.connector.Clocks
	sampleCount, keyringOrigin, origin := clocks.GetSampleCount(), g.keyringOrigin.Load(), getOrigin(g.router.wallClock.readTime())
	if sampleCount != g.checkedSampleCount || keyringOrigin != g.checkedKeyringOrigin || !linksetup.IsWithinSkew(origin, g.checkedOrigin) {
		now, tolerance := clock.Now(), getClockTolerance(view)
		g.checkedSampleCount, g.checkedKeyringOrigin, g.checkedOrigin = sampleCount, keyringOrigin, origin
		g.dispute = max(clocks.GetDispute(view.Neighbors, now, origin, tolerance), clocks.GetDispute(view.Neighbors, now, *keyringOrigin, tolerance))
	}
	return g.dispute
}

// maxLighthouseClockTolerance limits how early or late a lighthouse with a disputed clock ends a membership.
const maxLighthouseClockTolerance = 6 * timing.MaxClockSkew

// getClockTolerance returns the largest clock error at which the gate stays open. A handle sealed with that error still opens
// at the phone's next registration. The minimum is timing.MaxClockSkew, because no majority corrects a smaller error.
func getClockTolerance(view *topology.View) time.Duration {
	tolerance := max(view.HandleEpoch-timing.GetMaxRegistrationInterval(view.HandleEpoch), timing.MaxClockSkew)
	if view.Self.Level == topology.Lighthouse {
		return min(tolerance, maxLighthouseClockTolerance)
	}
	return tolerance
}

// gatedNetwork advertises that the router is not ready while gate is closed, so that neighbors prefer other members.
type gatedNetwork struct {
	*link.Mesh
	gate *clockGate
}

// GetClockDispute implements node.ClockMonitor.
func (n *gatedNetwork) GetClockDispute() node.ClockDispute { return n.gate.getDispute() }

// SetStatus implements node.Network.
func (n *gatedNetwork) SetStatus(status node.Status) {
	status.Ready = status.Ready && !n.gate.isClosed()
	n.Mesh.SetStatus(status)
}
