package link

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The members of a group tell each other what it costs them to reach each neighboring destination. A cost is
// a round trip plus penalties. It describes links only, and so nothing about a phone.

const (
	unreachableCost = time.Hour
	// rankPenalty exceeds the cost of any path and its detour, so a member of a higher rank costs less.
	maxPathCost = timing.LinkCloseTimeout
	rankPenalty = 3 * maxPathCost
	// lossWeight makes a path of 160 ms that loses 12% of its packets cost more than timing.LinkDistanceTolerance
	// above one that loses none (journal/detours.md).
	lossWeight = 40
	// maxLossProbeCount bounds the lossy links that a router probes in each timing.LinkCostInterval.
	maxLossProbeCount = 6

	// costTableMarker starts the control frame that holds a cost table. No core's frame starts with it.
	costTableMarker = 0x72
	costEntrySize   = 1 + 4 + 2 + 2
)

// costTable is the encoding of one costEntry for each destination that a router reaches, in ascending order.
type costTable []byte

// costEntry holds the costs of a reachable destination under node.SelectNearest and node.SelectLeader.
type costEntry struct {
	destination      node.Destination
	cost, leaderCost time.Duration
}

func (e *costEntry) transcode(c *codec.Codec) {
	transcodeDestination(c, &e.destination)
	transcodeCost(c, &e.cost)
	transcodeCost(c, &e.leaderCost)
}

func transcodeCost(c *codec.Codec, cost *time.Duration) {
	milliseconds := uint16(min(cost.Milliseconds(), math.MaxUint16))
	codec.Uint16(c, &milliseconds)
	*cost = time.Duration(milliseconds) * time.Millisecond
}

func transcodeDestination(c *codec.Codec, destination *node.Destination) {
	codec.Uint8(c, &destination.Level)
	codec.Uint32(c, &destination.ID)
}

// getEntry returns the entry that starts at offset.
func (t costTable) getEntry(offset int) (entry costEntry) {
	codec.Parse(t[offset:][:costEntrySize], func(c *codec.Codec) { entry.transcode(c) })
	return entry
}

// getCost returns unreachableCost if the table lacks destination.
func (t costTable) getCost(destination node.Destination, policy node.Policy) time.Duration {
	count := len(t) / costEntrySize
	index, isFound := sort.Find(count, func(index int) int {
		return compareDestinations(destination, t.getEntry(index*costEntrySize).destination)
	})
	switch {
	case !isFound:
		return unreachableCost
	case policy == node.SelectLeader:
		return t.getEntry(index * costEntrySize).leaderCost
	}
	return t.getEntry(index * costEntrySize).cost
}

// isCloseTo reports whether the difference from other is too small to be worth sending that.
func (t costTable) isCloseTo(other costTable) bool {
	if len(t) != len(other) {
		return false
	}
	for offset := 0; offset < len(t); offset += costEntrySize {
		sent, current := t.getEntry(offset), other.getEntry(offset)
		difference := max((sent.cost - current.cost).Abs(), (sent.leaderCost - current.leaderCost).Abs())
		if sent.destination != current.destination || difference >= timing.LinkDetourTolerance/2 {
			return false
		}
	}
	return true
}

func compareDestinations(a, b node.Destination) int {
	return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(a.ID, b.ID))
}

// getPathCost returns the link's round trip, plus a penalty for the repairs that its losses need.
func (s *session) getPathCost() time.Duration {
	excessLoss, repairTime := max(s.getLossRate()-node.LossyRate, 0), s.roundTrip.smoothed+timing.LinkAckDelay+timing.LinkTick
	return s.roundTrip.smoothed + time.Duration(lossWeight*excessLoss*float64(repairTime))
}

func (g *group) getCost(c *criteria) time.Duration {
	cost := unreachableCost
	for _, p := range g.members {
		if memberRank := c.getRank(p); memberRank > rankSuspected {
			cost = min(cost, min(p.getPathCost(), maxPathCost)+time.Duration(rankLeader-memberRank)*rankPenalty)
		}
	}
	return cost
}

// appendCostTable appends the table of the selector's router to destination.
func (s *selector) appendCostTable(destination []byte, now clock.Time) []byte {
	avoidNone := func(*peer) bool { return false }
	for _, g := range s.otherGroups {
		entry := costEntry{g.destination, g.getCost(&criteria{now, node.SelectNearest, avoidNone}), g.getCost(&criteria{now, node.SelectLeader, avoidNone})}
		if entry.cost != unreachableCost {
			destination = codec.Append(destination, func(c *codec.Codec) { entry.transcode(c) })
		}
	}
	return destination
}

// costMonitor holds the schedule and the buffer of Mesh.maintainCosts.
type costMonitor struct {
	// checkTime is a multiple of timing.LinkCostInterval.
	checkTime     clock.Time
	hasLossyLinks bool
	frame         []byte
}

// probeLossyLinks keeps the estimates that would otherwise end with the traffic that avoids those links. It reports whether there
// are any. More than maxLossProbeCount take turns: an overflow makes every link of an uplink lossy, and their probes would keep it full.
func (m *Mesh) probeLossyLinks() (hasLossyLinks bool) {
	lossyCount := 0
	for _, p := range m.peers {
		if p.getLossRate() > node.LossyRate {
			lossyCount++
		}
	}
	stride, turn := (lossyCount+maxLossProbeCount-1)/maxLossProbeCount, int(m.now/clock.Time(timing.LinkCostInterval))
	for _, p := range m.peers {
		if p.getLossRate() <= node.LossyRate {
			continue
		}
		if carriesFrames := p.inFlight.tail != nil && !p.inFlight.tail.isProbe; turn%stride == 0 && !carriesFrames {
			m.sendProbe(p)
		}
		turn++
	}
	return lossyCount > 0
}

// maintainCosts sends this router's table to each sibling whose copy is out of date, and returns when it must run again.
func (m *Mesh) maintainCosts() clock.Time {
	monitor := &m.costs
	isDue := m.now >= monitor.checkTime
	if isDue {
		monitor.checkTime, monitor.hasLossyLinks = roundUp(m.now+1, timing.LinkCostInterval), m.probeLossyLinks()
	}
	if isDue || m.hasPeerChanged {
		m.confirmRequiredLinks()
		m.advertiseCosts()
	}
	if monitor.hasLossyLinks {
		return monitor.checkTime
	}
	return clock.Never
}

// advertiseCosts sends an empty table while the router drains.
func (m *Mesh) advertiseCosts() {
	frame := m.costs.frame[:0]
	frame = append(frame, costTableMarker)
	if len(m.siblings) > 0 && !m.draining {
		frame = m.appendCostTable(frame, m.now)
	}
	m.costs.frame = frame
	for _, p := range m.siblings {
		if p.connected && !p.sentCosts.isCloseTo(frame[1:]) && m.Send(p.router.ID, wire.ClassControl, clock.Never, frame) {
			p.sentCosts = append(p.sentCosts[:0], frame[1:]...)
		}
	}
}
