package distribution

import (
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// GetCommittedListVersion returns the highest version of the revocation list, up to this router's own, that every lighthouse group
// has committed.
func (d *Distributor) GetCommittedListVersion() uint64 { return d.committedListVersion }

// IsListUncommitted reports whether this router holds a list that some group has yet to commit.
func (d *Distributor) IsListUncommitted() bool {
	return d.committedListVersion < d.documents[topology.KindRevocations].GetVersion()
}

// getAnnouncedListCommit returns the value of state.CommittedListVersion.
func (d *Distributor) getAnnouncedListCommit() uint64 {
	if d.enforcer != nil {
		return d.enforcer.GetCommittedListVersion()
	}
	return d.committedListVersion
}

// reportsListCommit reports whether this router learns of commits from n: the core from the lighthouses, and a region from the level above.
func (d *Distributor) reportsListCommit(n *neighbor) bool {
	return n.router.Level == min(d.view.Self.Level+1, topology.Lighthouse)
}

func (d *Distributor) updateListCommit() {
	if !d.IsListUncommitted() {
		return
	}
	// Each lighthouse speaks for its group, and any router of another level for all groups.
	versions := map[topology.GroupID]uint64{}
	if d.enforcer != nil {
		versions[d.view.Self.Group] = d.enforcer.GetCommittedListVersion()
	}
	for _, n := range d.neighbors {
		var group topology.GroupID
		if n.router.Level == topology.Lighthouse {
			group = n.router.Group
		}
		if d.reportsListCommit(n) {
			versions[group] = max(versions[group], n.reported.CommittedListVersion)
		}
	}
	if len(versions) > 0 {
		version := min(slices.Min(slices.Collect(maps.Values(versions))), d.documents[topology.KindRevocations].Version)
		d.committedListVersion = max(d.committedListVersion, version)
	}
}
