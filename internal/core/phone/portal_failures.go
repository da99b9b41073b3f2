package phone

import (
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A phone avoids the portals that their region has lost, also at its next wake. All portals tell all phones the same set, so that choice links no
// visits. It takes two portals to add a member, because one could otherwise name all others and keep the phone. See journal/lost-portals.md.

// portalFailures is what a phone knows about the failed portals of one region.
type portalFailures struct {
	region topology.GroupID
	// lost holds the portals on which the latest reports of two portals agree.
	lost wire.PortalSet
	// report is the latest one, from the portal reporter.
	report   wire.PortalSet
	reporter topology.RouterID
	// silent holds the portals that a wake has abandoned. It is not saved, because it would make the next visit depend on this one.
	silent wire.PortalSet
}

// findFailures returns those of the visit's region, or nil.
func (v *portalConnections) findFailures() *portalFailures {
	if v.failures == nil || v.failures.region != v.region {
		return nil
	}
	return v.failures
}

// recordLostPortals takes an access.Reply.LostPortals.
func (v *portalConnections) recordLostPortals(reporter topology.RouterID, report *wire.PortalSet) {
	failures := v.findFailures()
	switch {
	case report.IsEmpty():
		v.failures = nil
		return
	case failures == nil:
		failures = &portalFailures{region: v.region}
	case failures.reporter != 0 && failures.reporter != reporter:
		failures.lost = failures.report
	}
	failures.lost.RetainAll(report)
	failures.silent = wire.PortalSet{}
	failures.report, failures.reporter, v.failures = *report, reporter, failures
}

// recordSilentPortal makes the phone avoid the portal id until the next report.
func (v *portalConnections) recordSilentPortal(id topology.RouterID) {
	if v.findFailures() == nil {
		v.failures = &portalFailures{region: v.region}
	}
	v.failures.silent.Add(id)
}

// isPortalLost reports whether the phone expects no response from the portal id.
func (v *portalConnections) isPortalLost(id topology.RouterID) bool {
	failures := v.findFailures()
	return failures != nil && (failures.lost.Contains(id) || failures.silent.Contains(id))
}
