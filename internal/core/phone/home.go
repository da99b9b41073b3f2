package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// GetHome returns the home to which the phone sends its requests. Only the core reaches the issuer.
func (p *Phone) GetHome() topology.Home {
	if p.host.config.Enrollment != nil {
		return topology.GlobalHome
	}
	return p.config.Certificate.GetHome()
}

// findHome returns the phone's home in directory. That of an unlisted one is empty.
func (p *Phone) findHome(directory *topology.Directory) topology.HomeDirectory {
	if home, isListed := directory.GetHome(p.GetHome()); isListed {
		return *home
	}
	return topology.HomeDirectory{}
}

func (p *Phone) getOwnLighthouseKey() topology.GroupKey {
	return getLighthouseKey(p.directory, identity.Address{ID: p.config.PrivateKey.GetID(), Home: p.GetHome()})
}

// isAtHome reports whether the phone visits the region of its regional home.
func (v *portalConnections) isAtHome() bool {
	return v.phone.GetHome().IsRegional() && v.region == v.phone.GetHome().GetRegion()
}

// getRegionalSpines returns the spine groups besides the global ones that lead from the region to the phone's home.
func (v *portalConnections) getRegionalSpines() []topology.GroupKey {
	if !v.isAtHome() {
		return nil
	}
	return v.phone.findHome(v.phone.directory).Spines
}

// findSpineKey fails for a group that the directory does not list, or that the phone cannot use in this region.
func (v *portalConnections) findSpineKey(group topology.GroupID) (topology.GroupKey, bool) {
	if key, isListed := findGroupKey(v.getRegionalSpines(), group); isListed {
		return key, true
	}
	return findGroupKey(v.phone.directory.Spines, group)
}

// getPreferredSpines returns the groups of the phone's home region, unless the region reaches only global ones.
func (v *portalConnections) getPreferredSpines() []topology.GroupKey {
	regional, global := v.getRegionalSpines(), v.phone.directory.Spines
	if len(regional) == 0 || !v.reachesAnySpine(regional) && v.reachesAnySpine(global) {
		return global
	}
	return regional
}

// isSpineGroupUnreachable asks both portals. They learn of a change at different times, so the latest status alone would alternate meanwhile.
func (v *portalConnections) isSpineGroupUnreachable(group topology.GroupID) bool {
	return (v.unreachableSpines[0] | v.unreachableSpines[1]).Contains(group)
}

func (v *portalConnections) reachesAnySpine(spines []topology.GroupKey) bool {
	return slices.ContainsFunc(spines, func(spine topology.GroupKey) bool { return !v.isSpineGroupUnreachable(spine.ID) })
}

// shouldAvoidSpineGroup reports whether the region does not reach group, but reaches another.
func (v *portalConnections) shouldAvoidSpineGroup(group topology.GroupID) bool {
	return v.isSpineGroupUnreachable(group) && v.reachesAnySpine(v.getPreferredSpines())
}

// shouldLeaveSpineGroup also holds for a global group, once the phone's home region has a spine again.
func (v *portalConnections) shouldLeaveSpineGroup(group topology.GroupID) bool {
	if !v.isAtHome() {
		return v.shouldAvoidSpineGroup(group)
	}
	_, isPreferred := findGroupKey(v.getPreferredSpines(), group)
	return v.shouldAvoidSpineGroup(group) || !isPreferred
}

// isCutOffFrom reports whether the portals have told that no call passes between the phone and a member of home.
func (v *portalConnections) isCutOffFrom(home topology.Home) bool {
	own, unreachable := v.phone.GetHome(), v.unreachableHomes
	needsCore := home != own || !v.isAtHome()
	return unreachable.Contains(own) || unreachable.Contains(home) || needsCore && unreachable.Contains(topology.GlobalHome)
}

// isEndCutOff reports whether e must wait for the repair of a cut. A restored entry names only its first group.
func (v *portalConnections) isEndCutOff(e *outgoingEnd) bool {
	if e.peer.ID != (identity.ID{}) {
		return v.isCutOffFrom(e.peer.Home)
	}
	_, passesCore := findGroupKey(v.phone.directory.Lighthouses, e.groupKey.ID)
	return passesCore && v.isCutOffFrom(topology.GlobalHome)
}

// IsHomeReachable reports whether, as far as the portals have told, the phone and the members of home can call each other.
// A callable phone that does not reach topology.GlobalHome is in a region that is cut off, and reaches only its own home.
func (p *Phone) IsHomeReachable(home topology.Home) bool {
	return p.IsCallable() && !p.visit.isCutOffFrom(home)
}

// IsCutOffFrom reports whether the portals have told that a cut separates the phone from the members of home.
func (p *Phone) IsCutOffFrom(home topology.Home) bool {
	// A phone without an attachment gets no portal status.
	isSearchRefused := p.host.config.IsSearchRefused
	return p.visit.isCutOffFrom(home) || isSearchRefused != nil && p.visit.getEstablished() == 0 && isSearchRefused()
}

// IsHomeRemoved reports whether the network's directory no longer lists the phone's home.
func (p *Phone) IsHomeRemoved() bool {
	directory := p.host.config.Directory
	if !p.GetHome().IsRegional() || isBootstrap(directory) {
		return false
	}
	_, isListed := directory.GetHome(p.GetHome())
	return !isListed
}

// applyUnreachableHomes adopts that part of a portal's status. resumeAfterRepair handles the end of the region's own cut.
func (v *portalConnections) applyUnreachableHomes(now clock.Time, homes topology.HomeSet) {
	previous := v.unreachableHomes
	if previous != nil && *previous == homes || previous == nil && homes == (topology.HomeSet{}) {
		return
	}
	own := v.phone.GetHome()
	hadOwnHome, hadCore, wasInCutRegion := !v.isCutOffFrom(own), !v.isCutOffFrom(topology.GlobalHome), v.isInCutRegion()
	cutOffEnds := slices.DeleteFunc(slices.Clone(v.phone.outbox.entries), func(e *outgoingEnd) bool { return !v.isEndCutOff(e) })
	v.unreachableHomes = nil
	if homes != (topology.HomeSet{}) {
		v.unreachableHomes = new(homes)
	}
	if wasInCutRegion && !v.isInCutRegion() {
		return
	}
	if !hadOwnHome && !v.isCutOffFrom(own) || !hadCore && !v.isCutOffFrom(topology.GlobalHome) {
		v.phone.calls.expediteTransmissions(now)
		v.phone.resumeEnds(now)
	} else if slices.ContainsFunc(cutOffEnds, func(e *outgoingEnd) bool { return !e.hasReceipt && !v.isEndCutOff(e) }) {
		v.phone.resumeEnds(now) // The peer's probe would ask for the end, but its handle may have lost its key during the cut.
	}
}

// pollHome asks for a new status while the phone's home is cut off from a region that it visits. Portals announce no change of
// another region's home, with which that region could make every phone in the world receive packets.
func (v *portalConnections) pollHome(now clock.Time) {
	if !v.isAtHome() && v.phone.GetHome().IsRegional() && v.unreachableHomes.Contains(v.phone.GetHome()) {
		v.expediteKeepalives(now.Add(timing.HomePollInterval))
	}
}

// getCutTimer returns when an attempt ends because the portals have told that a party's home is cut off.
func (c *call) getCutTimer() clock.Time {
	v := &c.phone.visit
	if c.state != stateInviting || !c.phone.IsCutOffFrom(c.peer.Home) || c.isInviteAdmitted() {
		return clock.Never
	}
	// Portals announce no repair of another region's home, so that portal status must be from after the attempt's start.
	if !c.phone.IsCutOffFrom(c.phone.GetHome()) && v.getReceiveTime() <= c.invite.startTime {
		return clock.Never
	}
	return c.invite.startTime.Add(max(timing.CutAttemptTimeout, 2*v.estimate.getPathTimeout()))
}

// checkCut ends the attempt at getCutTimer. Its CANCEL would not cross the cut either.
func (c *call) checkCut(now clock.Time) {
	if now < c.getCutTimer() {
		return
	}
	c.reportEnd(now, OutcomeBusy, ReasonUnavailable)
	if c.invite.wasSent {
		c.abandonRefusedAttempt(now)
	} else {
		c.close(now)
	}
}
