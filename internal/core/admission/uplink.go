package admission

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// uplinkOverbooking shortens the wait of a refused login. A refusal takes nothing of the uplink, and long waits leave it idle at the end of a storm.
const uplinkOverbooking = 2.5

// UplinkGate admits a relay's frames for one spine group. A link has no backlog until its path has overflowed for seconds, in which
// calls would miss their time. Background work beyond its share therefore also yields to the queues of the network. Those may be
// another flow's, so they refuse no call.
type UplinkGate struct {
	gate       *Gate
	background Limiter
}

// UplinkGates holds the gate of each spine group.
type UplinkGates map[topology.GroupID]*UplinkGate

// NewUplinkGates returns gates whose targets do not rise for logins, because calls share their delay.
func NewUplinkGates(network node.Network, view *topology.View) UplinkGates {
	gates := UplinkGates{}
	for group, gate := range NewGates(network, view, topology.Spine, timing.UplinkAdmissionTarget, GetLinkDelay) {
		gate.maxStormDelay = 0
		gates[group] = &UplinkGate{gate: gate, background: Limiter{targets: gate.targets}}
	}
	return gates
}

// Admit decides on request by the uplink's delay plus extraDelay.
func (g *UplinkGate) Admit(now clock.Time, extraDelay time.Duration, request Request) (wire.Refusal, bool) {
	if request.Priority == wire.PriorityBackground {
		delay := g.gate.getLowestDelay(func(peer node.Peer) time.Duration { return GetLinkDelay(peer) + peer.PathDelay })
		if !g.background.Admit(now, delay, request) && !g.gate.usage.isBelowMinShare(request) {
			request.Cost /= uplinkOverbooking
			return g.background.NewRefusal(now, request), false
		}
	}
	if !g.gate.Limiter.Admit(now, g.gate.GetDelay()+extraDelay, request) {
		return g.gate.NewRefusal(now, request), false
	}
	return wire.Refusal{}, true
}

// Advance erases the idle gates, and returns when to call it again.
func (g UplinkGates) Advance(now clock.Time) clock.Time {
	next := clock.Never
	for _, uplink := range g {
		next = min(next, uplink.gate.Advance(now), uplink.background.Advance(now))
	}
	return next
}
