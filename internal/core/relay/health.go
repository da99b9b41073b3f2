package relay

import (
	"maps"
	"math"
	"slices"

	"github.com/vanterra/mist/internal/core/health"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// reportHealth tells the portals which spine groups are down even by a detour, or reach fewer lighthouse groups than
// another. A lighthouse group that none of them reaches therefore moves no phone.
func (r *Relay) reportHealth(now clock.Time) {
	const down = math.MaxUint32
	missingCounts, bestCount := make(map[topology.GroupID]uint32), uint32(down)
	for index := range r.view.Neighbors {
		spine := &r.view.Neighbors[index]
		if spine.Level != topology.Spine {
			continue
		}
		count := r.health.GetFaults(spine.ID)
		if !r.Network.GetPeer(spine.ID).Healthy {
			count = down
		}
		if previous, exists := missingCounts[spine.Group]; !exists || count < previous {
			missingCounts[spine.Group], bestCount = count, min(bestCount, count)
		}
	}
	var unreachable topology.GroupSet
	hasSpine, hasOutage := false, false
	// The choice of a route draws random numbers, so a simulation needs a fixed order.
	for _, group := range slices.Sorted(maps.Keys(missingCounts)) {
		isFaulty := missingCounts[group] > bestCount
		if missingCounts[group] == down {
			isFaulty = !health.HasDetour(r.Network, node.NewGroupDestination(topology.Spine, group))
			hasOutage = hasOutage || isFaulty
		}
		if r.health.DebounceFault(now, group, isFaulty) {
			unreachable.Add(group)
		} else {
			hasSpine = true
		}
	}
	if !hasSpine {
		unreachable = health.AllGroups
	}
	health.SendReport(now, r.Network, r.view, topology.Portal, uint32(unreachable))
	health.SendLostPortals(now, r.Network, r.view, uint32(unreachable), r.findLostPortals(now))
	if hasOutage && unreachable == 0 {
		health.SendBriefOutage(now, r.Network, r.view)
	}
	// A spine that misses more than another member of its group would drop frames that the other delivers.
	for index := range r.view.Neighbors {
		if spine := &r.view.Neighbors[index]; spine.Level == topology.Spine {
			r.Network.SetDegraded(spine.ID, r.health.GetFaults(spine.ID) > missingCounts[spine.Group])
		}
	}
}

// findLostPortals returns the health.GetRouterBit of each portal that has had no link for timing.HealthDelay.
func (r *Relay) findLostPortals(now clock.Time) (lostPortals uint32) {
	var disconnected uint32
	for index := range r.view.Neighbors {
		if portal := &r.view.Neighbors[index]; portal.Level == topology.Portal && !r.Network.GetPeer(portal.ID).Connected {
			disconnected |= health.GetRouterBit(portal.ID)
		}
	}
	for bitIndex := range topology.GroupID(32) {
		if r.portalMonitor.DebounceFault(now, bitIndex, disconnected>>bitIndex&1 != 0) {
			lostPortals |= 1 << bitIndex
		}
	}
	return lostPortals
}

// reportSplit tells the spines which siblings do not answer, while the relay reaches some portal neither directly nor by a detour.
// A spine does not know a frame's portals, and so cannot choose a relay that reaches them.
func (r *Relay) reportSplit(now clock.Time) {
	var silentSiblings uint32
	for index := range r.view.Neighbors {
		if sibling := &r.view.Neighbors[index]; sibling.Level == topology.Relay && !r.Network.GetPeer(sibling.ID).Healthy {
			silentSiblings |= health.GetRouterBit(sibling.ID)
		}
	}
	isSplit := silentSiblings != 0 && slices.ContainsFunc(r.view.Neighbors, func(portal topology.Router) bool {
		return portal.Level == topology.Portal && !r.Network.GetPeer(portal.ID).Healthy && !health.HasDetour(r.Network, node.NewPortalDestination(portal.ID))
	})
	if r.splitMonitor.DebounceFault(now, r.view.Self.Group, isSplit) {
		health.SendReport(now, r.Network, r.view, topology.Spine, silentSiblings)
	}
}

// SetDirectory replaces the signed directory that the relay gives to portals with an older one.
func (r *Relay) SetDirectory(version uint64, signed []byte) {
	r.directoryVersion, r.directoryFrame = version, (&wire.Control{Kind: wire.ControlDirectory, SignedDirectory: signed}).Append(nil)
}

func (r *Relay) handleControl(now clock.Time, frame *node.Frame) {
	var message wire.Control
	switch isValid := message.Parse(frame.Payload); {
	case isValid && message.Kind == wire.ControlHealth && frame.From.Level == topology.Spine:
		r.health.RecordFaults(now, frame.From.ID, message.Faults)
	case isValid && message.Kind == wire.ControlDirectoryPoll && frame.From.Level == topology.Portal:
		if message.DirectoryVersion < r.directoryVersion {
			r.Network.Send(frame.From.ID, node.ClassControl, now.Add(timing.MaxFrameLifetime), r.directoryFrame)
		}
	default:
		r.Metrics.CountDrop("malformed_frame")
	}
}
