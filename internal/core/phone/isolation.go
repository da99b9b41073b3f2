package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A phone whose portals answer but reach no spine keeps them until a probe has found a portal that does. Its search then needs no
// handshake, and its binding works as soon as the region is repaired. See journal/call-admission.md.

// quickProbeCount probes ask the phone's own region and the others twice each.
const quickProbeCount = 4

// portalSearch is the part of an outage that looks for such a portal.
type portalSearch struct {
	// timer sends the next probe, or moves to foundRegion unless that is zero. It is zero before the search.
	timer          clock.Time
	probeCount     uint8
	isOwnRegionDue bool
	foundRegion    topology.GroupID
}

// handleLastingIsolation follows a status that the portal of a has been isolated for timing.IsolationTimeout.
func (v *portalConnections) handleLastingIsolation(now clock.Time, a *attachment) {
	switch {
	case v.getWorking() != 0:
		v.scheduleRetirement(now, a)
	case v.outage.search.timer == 0:
		v.outage.search.timer = max(now, v.outage.startTime.Add(timing.IsolationTimeout)).Add(v.phone.host.drawBetween(0, timing.ReplacementJitter))
	}
}

func (v *portalConnections) getSearchTimer() clock.Time {
	if v.outage == nil || v.outage.search.timer == 0 {
		return clock.Never
	}
	return v.outage.search.timer
}

// advanceSearch probes the phone's own region and the others in turn.
func (v *portalConnections) advanceSearch(now clock.Time) {
	if now < v.getSearchTimer() {
		return
	}
	search := &v.outage.search
	switch search.foundRegion {
	case 0:
		search.probeCount, search.isOwnRegionDue = incrementSaturating(search.probeCount), !search.isOwnRegionDue
		interval := v.phone.host.drawInterval(timing.PortalSearchSchedule, search.probeCount)
		search.timer = now.Add(max(interval, v.estimate.getRepairTimeout()))
		if !search.isOwnRegionDue || !v.probeSparePortals(1) {
			v.reportOutage(now)
		}
	case v.region:
		*search = portalSearch{}
		for index := range v.attachments {
			if a := &v.attachments[index]; a.isIsolated {
				v.scheduleRetirement(now, a)
			}
		}
	default:
		v.start(now, search.foundRegion)
	}
}

// probeSparePortals probes up to count portals of the region that neither attachment uses, and reports whether there is one.
func (v *portalConnections) probeSparePortals(count int) bool {
	spares := slices.DeleteFunc(slices.Clone(getPortals(v.phone.directory, v.region)), func(portal topology.PortalEntry) bool {
		return slices.ContainsFunc(v.attachments[:], func(a attachment) bool { return a.isEstablished && a.portal.ID == portal.ID })
	})
	if len(spares) > 0 {
		v.sendOutageProbes(v.region, spares, count)
	}
	return len(spares) > 0
}

// handleSearchResult asks the phone's own portals before it leaves them. One repair may have reached the probed portal and them
// together, and their notice of it takes up to timing.NoticePeriod.
func (v *portalConnections) handleSearchResult(now clock.Time, region topology.GroupID) {
	v.outage.search.foundRegion, v.outage.search.timer = region, now.Add(v.estimate.getRepairTimeout())
	for index := range v.attachments {
		v.probeAttachment(now, index)
	}
	if v.outage.search.probeCount > quickProbeCount {
		// Earlier probes have failed, so this one may have crossed a repaired border before the region's links have returned.
		v.expediteKeepalives(now.Add(timing.RepairDetectionTime))
		v.outage.search.timer = v.outage.search.timer.Add(timing.RepairDetectionTime)
	}
}
