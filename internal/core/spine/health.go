package spine

import (
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/core/health"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// reportHealth tells the relays in how many lighthouse groups the spine reaches no ready member, even by a detour, but not in which.
// A member that is cut off from its group answers, and serves nothing. Only the groups of the spine's own home count, so that
// no region can steer the world's phones. It also names each home in which it reaches no group.
func (s *Spine) reportHealth(now clock.Time) {
	isReachable := make(map[topology.GroupID]bool)
	for index := range s.view.Neighbors {
		if neighbor := &s.view.Neighbors[index]; neighbor.Level == topology.Lighthouse {
			peer := s.Network.GetPeer(neighbor.ID)
			isReachable[neighbor.Group] = isReachable[neighbor.Group] || peer.Healthy && peer.Ready
		}
	}
	var missingGroups []topology.GroupID
	isHomeReachable := make(map[topology.Home]bool)
	// The choice of a route draws random numbers, so a simulation needs a fixed order.
	for _, group := range slices.Sorted(maps.Keys(isReachable)) {
		home := s.groupHomes[group]
		isMissing := s.health.DebounceFault(now, group, !isReachable[group] && !health.HasDetour(s.Network, node.NewGroupDestination(topology.Lighthouse, group)))
		isHomeReachable[home] = isHomeReachable[home] || !isMissing
		if isMissing && home == s.view.Self.Home {
			missingGroups = append(missingGroups, group)
		}
	}
	if slices.ContainsFunc(s.missingGroups, func(group topology.GroupID) bool { return !slices.Contains(missingGroups, group) }) {
		health.SendGroupReturn(now, s.Network, s.view, topology.Relay)
	}
	s.missingGroups = missingGroups
	missingCount := uint32(len(missingGroups))
	s.isIsolated = missingCount > 0 && !isHomeReachable[s.view.Self.Home]
	var unreachableHomes topology.HomeSet
	for home, isReached := range isHomeReachable {
		if home.IsRegional() && !isReached {
			unreachableHomes.Add(home)
		}
	}
	s.homeReporter.Send(now, s.Network, s.view, topology.Relay, unreachableHomes)
	s.health.SendCount(now, s.Network, s.view, topology.Relay, wire.Control{Kind: wire.ControlHealth, Faults: missingCount})
}

// isReportedDown reports whether the spine's health reports count group, and nextHop, if found, does not show its return.
func (s *Spine) isReportedDown(now clock.Time, group topology.GroupID, nextHop node.Route, found bool) bool {
	return s.health.HasLastingFault(now, group) && s.groupHomes[group] == s.view.Self.Home &&
		(!found || !nextHop.IsDetour && !s.Network.GetPeer(nextHop.Neighbor).Ready)
}

// IsIsolated reports whether the spine has reached no ready lighthouse for timing.HealthDelay.
func (s *Spine) IsIsolated() bool { return s.isIsolated }

func (s *Spine) handleControl(now clock.Time, frame *node.Frame) {
	var message wire.Control
	if message.Parse(frame.Payload) && message.Kind == wire.ControlHealth {
		s.health.RecordFaults(now, frame.From.ID, message.Faults)
	} else {
		s.Metrics.CountDrop("malformed_frame")
	}
}

// copyAcrossSplit also sends a downward frame to the relays of region from which the relay chosen reports that it is cut off.
func (s *Spine) copyAcrossSplit(region topology.GroupID, chosen topology.RouterID, class wire.Class, deadline clock.Time, payload []byte) {
	silentSiblings := s.health.GetFaults(chosen)
	if silentSiblings == 0 {
		return
	}
	for index := range s.view.Neighbors {
		relay := &s.view.Neighbors[index]
		isSilentSibling := relay.Level == topology.Relay && relay.Group == region && relay.ID != chosen && silentSiblings&health.GetRouterBit(relay.ID) != 0
		if isSilentSibling && s.Network.GetPeer(relay.ID).Healthy {
			s.Network.Send(relay.ID, class, deadline, payload)
		}
	}
}
