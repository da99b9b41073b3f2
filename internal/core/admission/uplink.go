package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// UplinkCostScale makes a short frame the unit of cost on an uplink. The lowest rate of the limiters would otherwise fill a thin one.
const UplinkCostScale = 8

// uplinkOverbooking shortens the wait of a refused login. A refusal takes nothing of the uplink, and long waits leave it idle at the end of a storm.
const uplinkOverbooking = 2.5

// minLoginShare of the new work is what logins keep of a full uplink before they have waited.
const minLoginShare = 0.05

// maxLoginQueueDelay is the queue in the network beyond which logins wait, or keep only minLoginShare while calls are refused too.
// It is below timing.AdmissionTolerance, from which a lasting queue counts as another flow's.
const maxLoginQueueDelay = 2 * timing.UplinkAdmissionTarget

// jitterDelayFactor times a path's jitter exceeds its delay without any queue.
const jitterDelayFactor = 3

// UplinkGate admits the work that a router sends across its region's uplink.
//
// A link has no backlog until its path has overflowed for seconds, in which admitted calls would lose their frames. New work therefore
// also yields to the queue in the network. That queue may be another flow's, so it refuses no call within a callBaseline, and
// neither calls nor logins if refusals do not drain it. See journal/full-uplink.md.
//
// A login has a minute and a call 2 s, so the logins' share grows with their wait.
type UplinkGate struct {
	network node.Network
	// neighbors holds the routers beyond the uplink. isUsed selects those to which the work goes now.
	neighbors []topology.RouterID
	isUsed    func(node.Peer) bool
	// getBacklog returns how long the work waits for the links.
	getBacklog func() time.Duration
	// samples is all zeros between the calls of GetQueueDelay.
	samples []time.Duration
	uplinkState
}

// uplinkState is what the requests have changed in an UplinkGate.
type uplinkState struct {
	backlogLimiter, queueLimiter Limiter
	baseline                     callBaseline
	foreignQueue                 foreignQueue
}

func newUplinkGate(network node.Network, neighbors []topology.RouterID, isUsed func(node.Peer) bool, getBacklog func() time.Duration) *UplinkGate {
	return &UplinkGate{
		network: network, neighbors: neighbors, isUsed: isUsed, getBacklog: getBacklog, samples: make([]time.Duration, len(neighbors)),
		uplinkState: uplinkState{backlogLimiter: *newUplinkLimiter(), queueLimiter: *newUplinkLimiter()},
	}
}

// InheritLimit continues the limits of previous, which may be nil, and returns g.
func (g *UplinkGate) InheritLimit(previous *UplinkGate) *UplinkGate {
	if previous != nil {
		g.uplinkState, previous.uplinkState = previous.uplinkState, uplinkState{} // No timer would erase that of previous.
	}
	return g
}

// GetQueueDelay returns how long an exchange waits in the queues of the links and of the network. It is the median of the
// neighbors, because a queue on the path to only one of them is not the uplink's, and an idle link has not measured it.
func (g *UplinkGate) GetQueueDelay() time.Duration {
	defer clear(g.samples)
	samples := g.samples[:0]
	for _, id := range g.neighbors {
		if peer := g.network.GetPeer(id); g.isUsed(peer) {
			samples = append(samples, GetLinkDelay(peer)+peer.PathDelay)
		}
	}
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[(len(samples)-1)/2]
}

// GetJitter returns the mean node.Peer.PathJitter of the neighbors that GetQueueDelay measures.
func (g *UplinkGate) GetJitter() time.Duration {
	var total, usedCount time.Duration
	for _, id := range g.neighbors {
		if peer := g.network.GetPeer(id); g.isUsed(peer) {
			total, usedCount = total+peer.PathJitter, usedCount+1
		}
	}
	return total / max(usedCount, 1)
}

// hasStandingQueue reports whether most neighbors are behind a queue that refusals have not drained.
func (g *UplinkGate) hasStandingQueue() bool {
	usedCount, standingCount := 0, 0
	for _, id := range g.neighbors {
		if peer := g.network.GetPeer(id); g.isUsed(peer) {
			usedCount++
			if peer.HasStandingQueue {
				standingCount++
			}
		}
	}
	return 2*standingCount > usedCount
}

// HasBacklog reports whether frames wait for the links, which limit their rate only after an overflow of their own.
func (g *UplinkGate) HasBacklog() bool { return g.getBacklog() > timing.UplinkAdmissionTarget }

// Admit decides on request by the uplink's delays.
func (g *UplinkGate) Admit(now clock.Time, request Request) (wire.Refusal, bool) {
	request.BackgroundShare = max(cmp.Or(request.BackgroundShare, defaultBackgroundShare)*g.getLoginUrgency(now), minLoginShare)
	if request.Priority != wire.PriorityAdmittedCall && !g.admitByQueue(now, request) {
		request.Cost /= uplinkOverbooking
		return g.queueLimiter.NewRefusal(now, request), false
	}
	if !g.backlogLimiter.Admit(now, g.getBacklog(), request) {
		return g.backlogLimiter.NewRefusal(now, request), false
	}
	if request.Priority == wire.PriorityNewCall {
		g.baseline.recordAdmission()
	}
	return wire.Refusal{}, true
}

// getLoginUrgency returns the part of their share that logins get now. Their refusal does not drain a standing queue.
func (g *UplinkGate) getLoginUrgency(now clock.Time) float64 {
	if g.hasStandingQueue() {
		return 1
	}
	return max(g.queueLimiter.retryQueues[wire.PriorityBackground].getUrgency(now), g.backlogLimiter.retryQueues[wire.PriorityBackground].getUrgency(now))
}

func (g *UplinkGate) admitByQueue(now clock.Time, request Request) bool {
	g.baseline.update(now)
	areCallsAdmitted := g.baseline.refusalTime == 0 && !g.HasBacklog()
	maxDelay := max(maxLoginQueueDelay, jitterDelayFactor*g.GetJitter())
	delay := g.foreignQueue.subtract(now, g.GetQueueDelay(), maxDelay, areCallsAdmitted)
	// The calls of the baseline make no room, so a larger share would only overflow the queue.
	if delay > maxLoginQueueDelay && !g.hasStandingQueue() {
		request.BackgroundShare = minLoginShare
		// The limiter's rate falls too slowly, and its floor may exceed the gate's whole load.
		if request.Priority == wire.PriorityBackground && areCallsAdmitted && delay > maxDelay {
			g.queueLimiter.addSample(now, delay)
			return false
		}
	}
	switch {
	case g.queueLimiter.Admit(now, delay, request):
		return true
	case request.Priority == wire.PriorityBackground:
		return g.backlogLimiter.usage.isBelowMinShare(request)
	case g.baseline.coversCall() || g.hasStandingQueue():
		return true
	default:
		g.baseline.recordRefusal(now)
		return false
	}
}

// Advance erases the gate if it is idle, and returns when to call it again.
func (g *UplinkGate) Advance(now clock.Time) clock.Time {
	return min(g.backlogLimiter.Advance(now), g.queueLimiter.Advance(now), g.baseline.advance(now), g.foreignQueue.advance(now))
}

// UplinkGates holds a relay's gate for each spine group.
type UplinkGates map[topology.GroupID]*UplinkGate

// NewUplinkGates returns the gates of the relay view.Self.
func NewUplinkGates(network node.Network, view *topology.View) UplinkGates {
	isUsed := func(spine node.Peer) bool { return spine.Healthy && spine.Ready && !isAvoided(spine) }
	gates := UplinkGates{}
	for group, gate := range NewGatesAcrossUplink(network, view, topology.Spine, GetLinkDelay) {
		gates[group] = newUplinkGate(network, gate.members, isUsed, gate.GetDelay)
	}
	return gates
}

// InheritLimits continues the limits of previous, the gates of the last view, and returns g.
func (g UplinkGates) InheritLimits(previous UplinkGates) UplinkGates {
	for group, gate := range g {
		gate.InheritLimit(previous[group])
	}
	return g
}

// Advance erases the idle gates, and returns when to call it again.
func (g UplinkGates) Advance(now clock.Time) clock.Time {
	next := clock.Never
	for _, gate := range g {
		next = min(next, gate.Advance(now))
	}
	return next
}
