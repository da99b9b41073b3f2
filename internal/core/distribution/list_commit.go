package distribution

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// listCommit holds versions of the revocation list, up to the router's own.
type listCommit struct {
	// everywhere has been committed by every lighthouse group of the network. It never falls, because a new leader reports
	// nothing until it has read its list.
	everywhere uint64
	// withinReach has been committed by every group of the homes to which the router has links.
	withinReach uint64
}

// GetCommittedListVersion returns the highest version of the revocation list, up to this router's own, that every lighthouse group
// has committed.
func (d *Distributor) GetCommittedListVersion() uint64 { return d.listCommit.everywhere }

// GetReachableListVersion is GetCommittedListVersion without the homes on the other side of a cut.
func (d *Distributor) GetReachableListVersion() uint64 {
	return max(d.listCommit.everywhere, d.listCommit.withinReach)
}

// IsListUncommitted reports whether this router holds a list that some group has yet to commit.
func (d *Distributor) IsListUncommitted() bool {
	return d.listCommit.everywhere < d.documents[topology.KindRevocations].GetVersion()
}

// getAnnouncedListCommit returns the value of state.CommittedListVersion.
func (d *Distributor) getAnnouncedListCommit() uint64 {
	if d.enforcer != nil {
		return d.enforcer.GetCommittedListVersion()
	}
	return d.GetReachableListVersion()
}

// reportsLocalCommit reports whether this router reads the CommittedListVersion of n: spines and lighthouses that of the lighthouses, and
// a region that of the level above.
func (d *Distributor) reportsLocalCommit(n *neighbor) bool {
	return n.router.Level == min(d.view.Self.Level+1, topology.Lighthouse)
}

// reportsGlobalCommit reports whether this router reads the IsListCommitted of n, which is then one link closer to the core.
// Only the core has links to all groups.
func (d *Distributor) reportsGlobalCommit(n *neighbor) bool {
	switch self := &d.view.Self; {
	case self.IsInCore():
		return false
	case self.Level == topology.Portal || self.Level == topology.Spine:
		return n.router.Level == self.Level+1
	default:
		return n.router.Level == topology.Spine && n.router.IsInCore()
	}
}

func (d *Distributor) updateListCommit() {
	if !d.IsListUncommitted() {
		return
	}
	// Each lighthouse speaks for its group, and any router of another level for all groups that it reaches.
	type source struct {
		home  topology.Home
		group topology.GroupID
	}
	self, heldVersion := &d.view.Self, d.documents[topology.KindRevocations].Version
	versions, isReachable := map[source]uint64{}, map[topology.Home]bool{self.Home: self.Level >= topology.Spine}
	if d.enforcer != nil {
		versions[source{self.Home, self.Group}] = d.enforcer.GetCommittedListVersion()
	}
	var everywhere uint64
	for _, n := range d.neighbors {
		key := source{home: n.router.Home}
		if n.router.Level == topology.Lighthouse {
			key.group = n.router.Group
		}
		if d.reportsLocalCommit(n) {
			versions[key], isReachable[key.home] = max(versions[key], n.reported.CommittedListVersion), isReachable[key.home] || n.isConnected
		}
		if d.reportsGlobalCommit(n) && n.reported.IsListCommitted {
			everywhere = max(everywhere, n.reported.Documents[topology.KindRevocations].Version)
		}
	}
	var all, reachable []uint64
	for key, version := range versions {
		all = append(all, version)
		if isReachable[key.home] {
			reachable = append(reachable, version)
		}
	}
	if self.IsInCore() {
		everywhere = getMinimum(all)
	}
	d.listCommit = listCommit{max(d.listCommit.everywhere, min(everywhere, heldVersion)), min(getMinimum(reachable), heldVersion)}
}

// getMinimum returns zero for no values.
func getMinimum[T uint64 | round](values []T) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Min(values)
}
