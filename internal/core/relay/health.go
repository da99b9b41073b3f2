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

// down replaces the count of missing lighthouse groups for a spine that does not answer.
const down = math.MaxUint32

// spineGroupHealth is the state of the best member of a spine group.
type spineGroupHealth struct {
	home         topology.Home
	missingCount uint32
}

// reportHealth tells the portals which spine groups are down even by a detour, or reach fewer lighthouse groups than
// another of their home. A lighthouse group that none of them reaches therefore moves no phone.
func (r *Relay) reportHealth(now clock.Time) {
	unreachableHomes := r.findUnreachableHomes(now)
	groups, bestCounts := r.surveySpines(&unreachableHomes)
	var unreachable, reachable topology.GroupSet
	hasCore, hasOutage := false, false
	// The choice of a route draws random numbers, so a simulation needs a fixed order.
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		group := groups[id]
		isFaulty := group.missingCount > bestCounts[group.home]
		if group.missingCount == down {
			isFaulty = !health.HasDetour(r.Network, node.NewGroupDestination(topology.Spine, id))
			hasOutage = hasOutage || isFaulty
		}
		r.hasReachedCore = r.hasReachedCore || !isFaulty && !group.home.IsRegional()
		// A relay that starts during a cut must not report the core as reachable for the length of the debounce.
		startsInCut := len(bestCounts) > 1 && !r.hasReachedCore && !group.home.IsRegional()
		if r.health.DebounceFault(now, id, isFaulty) || isFaulty && startsInCut {
			unreachable.Add(id)
		} else {
			reachable.Add(id)
			hasCore = hasCore || !group.home.IsRegional()
		}
	}
	r.repairPacer.recordHealth(now, hasCore)
	if !hasCore {
		unreachable = health.AllGroups &^ reachable
		if len(bestCounts) > 1 {
			unreachableHomes.Add(topology.GlobalHome)
		}
	}
	r.homeReporter.Send(now, r.Network, r.view, topology.Portal, unreachableHomes)
	health.SendReport(now, r.Network, r.view, topology.Portal, uint32(unreachable))
	r.health.SendCount(now, r.Network, r.view, topology.Portal, wire.Control{Kind: wire.ControlGroupOutage, Faults: countDownGroups(bestCounts)})
	if r.hasGroupReturn {
		r.hasGroupReturn = false
		health.SendGroupReturn(now, r.Network, r.view, topology.Portal)
	}
	r.lostPortalReporter.Send(now, r.Network, r.view)
	if hasOutage && unreachable == 0 {
		health.SendBriefOutage(now, r.Network, r.view)
	}
	// A spine that misses more than another member of its group would drop frames that the other delivers.
	for index := range r.view.Neighbors {
		if spine := &r.view.Neighbors[index]; spine.Level == topology.Spine {
			r.Network.SetDegraded(spine.ID, r.health.GetFaults(spine.ID) > groups[spine.Group].missingCount)
		}
	}
}

// countDownGroups returns the number of lighthouse groups that the best spine of their home misses.
func countDownGroups(bestCounts map[topology.Home]uint32) (total uint32) {
	for _, count := range bestCounts {
		if count != down {
			total += count
		}
	}
	return total
}

// findUnreachableHomes adopts the result of any sibling while no global spine has a healthy link. The portals would take the
// relay's silence to mean that it reaches every home.
func (r *Relay) findUnreachableHomes(now clock.Time) topology.HomeSet {
	unreachable := r.homeReports.FindUnreachable(now, r.view, r.mayReachHome)
	r.siblingReporter.Send(now, r.Network, r.view, topology.Relay, unreachable)
	hasCoreLink := slices.ContainsFunc(r.view.Neighbors, func(spine topology.Router) bool { return spine.IsInCore() && r.Network.GetPeer(spine.ID).Healthy })
	adopted := r.siblingReports.FindUnreachable(now, r.view, func(sibling *topology.Router, home topology.Home) bool {
		return !hasCoreLink && home.GetRegion() != r.view.Self.Group && r.siblingReports.Contains(sibling.ID, home)
	})
	for _, home := range adopted.List() {
		if !unreachable.Contains(home) {
			unreachable.Add(home)
		}
	}
	return unreachable
}

// mayReachHome reports whether neighbor is a healthy spine that has links to the lighthouses of home.
func (r *Relay) mayReachHome(neighbor *topology.Router, home topology.Home) bool {
	return neighbor.Level == topology.Spine && home.IsRegional() && (neighbor.Home == home || !neighbor.Home.IsRegional()) && r.Network.GetPeer(neighbor.ID).Healthy
}

// surveySpines returns the state of each spine group, and the lowest missingCount in each home.
func (r *Relay) surveySpines(unreachableHomes *topology.HomeSet) (groups map[topology.GroupID]spineGroupHealth, bestCounts map[topology.Home]uint32) {
	groups, bestCounts = map[topology.GroupID]spineGroupHealth{}, map[topology.Home]uint32{}
	for index := range r.view.Neighbors {
		spine := &r.view.Neighbors[index]
		if spine.Level != topology.Spine {
			continue
		}
		count := r.health.GetFaults(spine.ID)
		// The global spines may reach a home whose own spines do not.
		if !r.Network.GetPeer(spine.ID).Healthy || r.homeReports.Contains(spine.ID, spine.Home) && !unreachableHomes.Contains(spine.Home) {
			count = down
		}
		if previous, exists := groups[spine.Group]; !exists || count < previous.missingCount {
			groups[spine.Group] = spineGroupHealth{spine.Home, count}
		}
		if best, exists := bestCounts[spine.Home]; !exists || count < best {
			bestCounts[spine.Home] = count
		}
	}
	return groups, bestCounts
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
	case isValid && message.Kind == wire.ControlGroupReturn && frame.From.Level == topology.Spine:
		r.hasGroupReturn = true
	case isValid && message.Kind == wire.ControlHomes && frame.From.Level == topology.Spine && !message.UnreachableHomes.Contains(topology.GlobalHome):
		r.homeReports.Record(now, frame.From.ID, message.UnreachableHomes)
	case isValid && message.Kind == wire.ControlHomes && frame.From.Level == topology.Relay && !message.UnreachableHomes.Contains(topology.GlobalHome):
		r.siblingReports.Record(now, frame.From.ID, message.UnreachableHomes)
	case isValid && message.Kind == wire.ControlRedirectRequest && frame.From.Level == topology.Relay:
		r.sendRedirects(now, frame.From.ID, message.Bucket)
	case isValid && message.Kind == wire.ControlRedirects && frame.From.Level == topology.Relay:
		r.receiveRedirects(frame.From.ID, &message)
	case isValid && message.Kind == wire.ControlDirectoryPoll && frame.From.Level == topology.Portal:
		if message.DirectoryVersion < r.directoryVersion {
			r.Network.Send(frame.From.ID, wire.ClassControl, now.Add(timing.MaxFrameLifetime), r.directoryFrame)
		}
	default:
		r.Metrics.CountDrop("malformed_frame")
	}
}
