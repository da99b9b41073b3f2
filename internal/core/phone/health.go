package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// IsCallable reports whether, as far as the portals have told, the binding leads to the phone.
func (p *Phone) IsCallable() bool {
	v, binding := &p.visit, &p.registration.binding
	if r := p.registration.request; r != nil && r.isDenied {
		return false // The binding's handles may expire before the lighthouse accepts a request.
	}
	return binding.attachments&v.getWorking() != 0 && !v.shouldAvoidSpineGroup(binding.spineGroup) && !v.isCutOffFrom(p.GetHome())
}

// getWorking returns the attachments whose portals answer and reach a spine.
func (v *portalConnections) getWorking() attachmentSet {
	working := v.getAnswering()
	for index := range v.attachments {
		if v.attachments[index].isIsolated {
			working &^= 1 << index
		}
	}
	return working
}

func (v *portalConnections) applyPortalStatus(now clock.Time, index int, portalStatus access.PortalStatus) {
	a, g := &v.attachments[index], &v.phone.registration
	a.isPortalStalling = portalStatus.Stalling
	// A region that is cut off serves only the members of its own home. The others look for another.
	portalStatus.Isolated = portalStatus.Isolated || portalStatus.UnreachableHomes.Contains(topology.GlobalHome) && !v.isAtHome()
	wasInCutRegion, wasAwaitingRepair := v.isInCutRegion(), v.isAwaitingRepair()
	v.applyUnreachableHomes(now, portalStatus.UnreachableHomes)
	v.pollHome(now)
	v.applyGroupOutage(now, a, portalStatus.GroupOutage)
	if !v.shouldBypassPortal(index) {
		v.throttle, v.throttleExpiry = portalStatus.Throttle, now.Add(timing.ThrottleDuration)
	}
	if portalStatus.Isolated && !a.isIsolated {
		a.isolationTime = now
	}
	wasIsolated, group := a.isIsolated, g.binding.spineGroup
	wasGroupUnreachable := v.unreachableSpines[index].Contains(group)
	a.isIsolated, v.unreachableSpines[index] = portalStatus.Isolated, 0
	switch other := &v.attachments[1-index]; {
	case a.isIsolated:
	case wasAwaitingRepair || wasInCutRegion && !v.isInCutRegion():
		// The repair reaches the portals one by one, so the other one gets the time to recover.
		a.isolationTime, other.isolationTime = now, now
		if wasInCutRegion {
			v.phone.resumeCallsAfterRepair(now, wasAwaitingRepair)
		} else {
			v.phone.calls.expediteTransmissions(now)
		}
		if wasAwaitingRepair {
			g.resumeAfterRepair(now)
		} else {
			v.probeDirectory(now) // The core may have retired the keys for which this member seals its invites across the border.
		}
	case wasIsolated && !other.isIsolated && other.isolationTime == a.isolationTime: // The other portal has told of the same repair.
	case wasIsolated || wasGroupUnreachable && !portalStatus.UnreachableSpines.Contains(group):
		v.phone.calls.expediteTransmissions(now)
		if r := g.request; wasIsolated && r != nil && g.isRoaming() && !r.isRefused && !r.isPaused {
			r.timer = min(r.timer, now) // The phone misses calls for the rest of its backoff.
		}
	}
	v.startOutage(now)
	switch confirmationTime := a.isolationTime.Add(timing.IsolationTimeout); {
	case !a.isIsolated:
		v.endOutage()
		v.unreachableSpines[index] = portalStatus.UnreachableSpines
		if g.spineGroup != 0 && v.shouldLeaveSpineGroup(g.spineGroup) {
			g.spineGroup = 0
			g.restartRequest(now)
		}
	case now < confirmationTime:
		// The portal's notice of its recovery may be lost, so the phone asks before it leaves.
		v.expediteKeepalives(confirmationTime)
	default:
		v.handleLastingIsolation(now, a)
	}
	if portalStatus.Draining && a.retireTimer == clock.Never {
		v.scheduleRetirement(now, a)
		v.checkAttachment(now, 1-index)
	}
	v.expediteReplacement(now, 1-index)
}

// checkAttachment verifies an attachment on which the phone is about to depend: in a rolling restart,
// its portal has just returned.
func (v *portalConnections) checkAttachment(now clock.Time, index int) {
	if a := &v.attachments[index]; a.isEstablished {
		v.startExchange(now, index)
	} else if timeout := a.sendTime.Add(v.estimate.getRepairTimeout()); a.initiator != nil && !a.isCookiePending && now < timeout {
		a.timer, a.unansweredCount = min(a.timer, timeout), 1 // The response may be on its way, with the token that a request names.
	} else if a.unansweredCount > 0 {
		a.timer, a.unansweredCount, a.isCookiePending = now, 0, false
	}
}

// outage lasts while no attachment works, or both have let a keepalive time out.
type outage struct {
	// startTime is clock.Never while an attachment still counts as working.
	startTime clock.Time
	// probeID, unless it is zero, is that of the latest probe of a portal of probeRegion.
	probeID     access.AttachmentID
	probeRegion topology.GroupID
	search      portalSearch
	// failoverTime is zero unless scheduleFailover has set it.
	failoverTime clock.Time
}

func (v *portalConnections) startOutage(now clock.Time) {
	if v.getWorking() != 0 {
		return
	}
	if v.outage == nil {
		v.outage = &outage{startTime: now}
	}
	v.outage.startTime = min(v.outage.startTime, now)
}

func (v *portalConnections) endOutage() {
	if v.outage != nil && v.outage.probeID != 0 {
		v.trackAttachment(v.outage.probeID, false)
	}
	v.outage = nil
}

// reportOutage emits EventUnreachable if no attachment works. After timing.IsolationTimeout it also probes
// another region. An isolated portal does not reply, and no reply reaches a phone without coverage.
func (v *portalConnections) reportOutage(now clock.Time) {
	if v.getWorking() != 0 {
		return
	}
	v.startOutage(now)
	v.endSuccessionsInOutage()
	v.phone.emitEvent(Event{Kind: EventUnreachable})
	config := &v.phone.host.config
	if config.DriverSelectsRegion || now.Sub(v.outage.startTime) < timing.IsolationTimeout {
		return
	}
	isExcluded := func(region topology.Region) bool { return region.ID == v.region || len(region.Portals) == 0 }
	if regions := slices.DeleteFunc(slices.Clone(v.phone.directory.Regions), isExcluded); len(regions) > 0 {
		region := &regions[config.Random.IntN(len(regions))]
		if index := slices.IndexFunc(regions, v.isHomeProbeDue); index >= 0 {
			region = &regions[index]
		}
		v.sendOutageProbes(region.ID, region.Portals, 1)
	}
}

// isHomeProbeDue reports whether region is that of the phone's home, and gets the next probe of an outage in which no portal answers. A
// phone that has fallen back to another region reaches no other during a cut, so every second probe goes there.
func (v *portalConnections) isHomeProbeDue(region topology.Region) bool {
	home := v.phone.GetHome()
	return home.IsRegional() && region.ID == home.GetRegion() && region.ID != v.outage.probeRegion && v.getAnswering() == 0
}

// sendOutageProbes probes up to count of portals, in place of any earlier probes.
func (v *portalConnections) sendOutageProbes(region topology.GroupID, portals []topology.PortalEntry, count int) {
	config, next := &v.phone.host.config, outage{startTime: clock.Never}
	if v.outage != nil {
		next = *v.outage
	}
	probe := access.Packet{Kind: access.PacketProbe, ID: access.AttachmentID(drawNonzero[uint64](config.Random))}
	v.endOutage()
	next.probeID, next.probeRegion = probe.ID, region
	v.outage = &next
	v.trackAttachment(probe.ID, true)
	firstIndex, count := config.Random.IntN(len(portals)), min(count, len(portals))
	for offset := range count {
		// Portals that are listed together are more likely to fail together.
		portal := &portals[(firstIndex+offset*len(portals)/count)%len(portals)]
		config.SendPacket(v.phone, portal, wire.ClassControl, probe.Append(v.phone.host.outbound[0][:0]))
	}
}

func (v *portalConnections) handleOutageProbeReply(now clock.Time, reply *access.Packet) {
	switch o := v.outage; {
	case o == nil || o.probeID == 0 || o.probeID != reply.ID || !reply.IsOfferTo(v.phone.GetHome(), o.probeRegion):
	case o.search.timer != 0 && v.getAnswering() != 0:
		v.handleSearchResult(now, o.probeRegion)
	case o.probeRegion == v.region:
		if !v.scheduleFailover(now) {
			v.abandonSilentPortals(now)
		}
	default:
		v.start(now, o.probeRegion)
	}
}

// ChangeTransport reports that the driver now reaches the same portals in another way. They follow the
// keepalives that the phone sends at once.
func (p *Phone) ChangeTransport(now clock.Time) {
	v := &p.visit
	v.expediteKeepalives(now)
	v.mapping = mappingSearch{timer: clock.Never, upper: longestMappingIndex}
	if v.attachments[0].isEstablished {
		v.mapping.restartTest(now)
	}
	p.Advance(now)
}
