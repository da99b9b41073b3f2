package distribution

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// minWitnessCount keeps one seized router from confirming a list.
const minWitnessCount = 2

// listCommit records the commits of the revocation lists that this router has held. A neighbor's report counts only if it has heldDigest.
type listCommit struct {
	heldDigest document.Digest
	// newest is the highest version that any group is known to have committed. A list of a lower version is outdated, but that does not
	// show that the newer one has its entries. Only a portal or relay keeps an outdated list, because it downloads none from above.
	newest uint64
	// everywhere has been committed by every lighthouse group of the network. It never falls, because a new leader reports
	// nothing until it has read its list.
	everywhere uint64
	// withinReach has been committed by every group of the homes to which the router has links.
	withinReach uint64
	abstention  abstention
}

// abstention names the reports that a router cannot make for its held list, only because it lacks links. It has verified all that it can.
type abstention uint8

const (
	abstainsWithinReach abstention = 1 << iota
	abstainsEverywhere
)

// GetHeldList returns the version and the digest of this router's revocation list, or zeros.
func (d *Distributor) GetHeldList() (uint64, document.Digest) {
	return d.documents[topology.KindRevocations].GetVersion(), d.listCommit.heldDigest
}

// GetCommittedListVersion returns the version of the latest revocation list that this router has held and every lighthouse group
// has committed.
func (d *Distributor) GetCommittedListVersion() uint64 { return d.listCommit.everywhere }

// GetReachableListVersion is GetCommittedListVersion without the homes on the other side of a cut.
func (d *Distributor) GetReachableListVersion() uint64 {
	return max(d.listCommit.everywhere, d.listCommit.withinReach)
}

// IsListUncommitted reports whether this router holds a list that some group has yet to commit, and that is not outdated.
func (d *Distributor) IsListUncommitted() bool {
	return !d.isHeldListCommitted() && !d.isHeldListOutdated()
}

func (d *Distributor) isHeldListCommitted() bool {
	return d.listCommit.everywhere >= d.documents[topology.KindRevocations].GetVersion()
}

func (d *Distributor) isHeldListOutdated() bool {
	return d.view.Self.Level <= topology.Relay && d.listCommit.newest > d.documents[topology.KindRevocations].GetVersion()
}

// getAnnouncedListCommit returns the value of state.CommittedListVersion.
func (d *Distributor) getAnnouncedListCommit() uint64 {
	if d.enforcer != nil {
		return d.enforcer.GetCommittedListVersion()
	}
	if d.isHeldListOutdated() {
		return d.listCommit.newest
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

// confirmation counts the routers that speak for one lighthouse group, or for all groups that they reach.
type confirmation struct {
	routerCount, connectedCount int
	// hasAbstention is set if a router with the held list cannot report.
	hasAbstention bool
	// committedCount routers report the commit of the held list, and holderCount have stored that list.
	committedCount, holderCount int
}

func (c confirmation) addRouter(isConnected, hasList, isCommitted, abstains bool) confirmation {
	c.routerCount++
	c.hasAbstention = c.hasAbstention || hasList && abstains && !isCommitted
	if isConnected {
		c.connectedCount++
	}
	if hasList {
		c.holderCount++
	}
	if hasList && isCommitted {
		c.committedCount++
	}
	return c
}

// isConfirmedByGroup needs a second member with the list, because only the leader knows of the commit, and any member can claim to lead.
func (c confirmation) isConfirmedByGroup() bool {
	return c.committedCount > 0 && c.holderCount >= minWitnessCount
}

// isGroupOutOfReach holds if too few members are connected, or if two have stored the list and the leader may be one that is not.
func (c confirmation) isGroupOutOfReach() bool {
	return c.connectedCount < minWitnessCount || c.connectedCount < c.routerCount && c.holderCount >= minWitnessCount
}

// isConfirmedByNeighbors takes the report of one router only if no other is connected, or the only other one abstains. Several
// abstentions suggest that a group is cut off, and so that the one report is false.
func (c confirmation) isConfirmedByNeighbors() bool {
	witnessCount := c.connectedCount
	if c.hasAbstention {
		witnessCount--
	}
	return c.committedCount > 0 && c.committedCount >= min(witnessCount, minWitnessCount)
}

func (d *Distributor) updateListCommit() {
	d.listCommit.abstention = 0
	if d.isHeldListCommitted() {
		return
	}
	type source struct {
		home  topology.Home
		group topology.GroupID
	}
	self, commit, heldVersion := &d.view.Self, &d.listCommit, d.documents[topology.KindRevocations].Version
	confirmations, isReachable := map[source]confirmation{}, map[topology.Home]bool{self.Home: self.Level >= topology.Spine}
	if d.enforcer != nil {
		confirmations[source{self.Home, self.Group}] = confirmation{}.addRouter(true, true, d.enforcer.GetCommittedListVersion() == heldVersion, false)
	}
	var global confirmation
	for _, n := range d.neighbors {
		key, hasSameList := source{home: n.router.Home}, n.reported.ListDigest == commit.heldDigest
		if n.router.Level == topology.Lighthouse {
			key.group = n.router.Group
		}
		if d.reportsLocalCommit(n) {
			abstains := n.reported.Abstention&abstainsWithinReach != 0
			confirmations[key] = confirmations[key].addRouter(n.isConnected, hasSameList, n.reported.CommittedListVersion == heldVersion, abstains)
			isReachable[key.home], commit.newest = isReachable[key.home] || n.isConnected, max(commit.newest, n.reported.CommittedListVersion)
		}
		if d.reportsGlobalCommit(n) {
			global = global.addRouter(n.isConnected, hasSameList, n.reported.IsListCommitted, n.reported.Abstention&abstainsEverywhere != 0)
		}
	}
	if global.isConfirmedByNeighbors() {
		commit.everywhere = heldVersion
	}
	var all, reachable []uint64
	commit.abstention = abstainsWithinReach | abstainsEverywhere
	if global.connectedCount > 0 {
		commit.abstention &^= abstainsEverywhere
	}
	for key, reports := range confirmations {
		var version uint64
		if key.group != 0 && reports.isConfirmedByGroup() || key.group == 0 && reports.isConfirmedByNeighbors() {
			version = heldVersion
		} else if key.group != 0 && !reports.isGroupOutOfReach() || key.group == 0 && reports.connectedCount > 0 {
			commit.abstention = 0 // The router still expects this confirmation.
		}
		all = append(all, version)
		if isReachable[key.home] {
			reachable = append(reachable, version)
		}
	}
	if self.IsInCore() {
		commit.everywhere = max(commit.everywhere, getMinimum(all))
	}
	commit.withinReach = getMinimum(reachable)
}

// getMinimum returns zero for no values.
func getMinimum[T uint64 | round](values []T) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Min(values)
}
