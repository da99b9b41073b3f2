package distribution

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// firstReportTimeout bounds the wait for the other lighthouses' announcements after the first of any neighbor.
	firstReportTimeout = 3 * time.Second
	// earlierListTimeout bounds the wait for the offer of an earlier list, which a seized lighthouse may never make.
	earlierListTimeout = 10 * time.Second
)

// getVersionLimit returns the highest version of kind that may be downloaded now. A lighthouse detects a list from an
// outdated authority only by its previous list, so it first installs the earlier ones that other lighthouses hold.
func (d *Distributor) getVersionLimit(now clock.Time, kind topology.DocumentKind) uint64 {
	if kind != topology.KindRevocations || d.view.Self.Level != topology.Lighthouse {
		return math.MaxUint64
	}
	current, limit, offeredVersion := &d.downloads[kind], uint64(math.MaxUint64), uint64(0)
	for _, n := range d.neighbors {
		if n.hasReported && d.reportDeadline == clock.Never {
			d.reportDeadline = getNextMultiple(now.Add(firstReportTimeout), timing.DistributionPollInterval)
		}
		announced := n.reported.Documents[kind]
		if announced.IsOffered {
			offeredVersion = max(offeredVersion, announced.Version)
		}
		switch {
		case n.router.Level != topology.Lighthouse:
		case !n.hasReported && now < d.reportDeadline:
			limit = current.completedVersion
		case announced.Version > current.completedVersion:
			limit = min(limit, announced.Version)
		}
	}
	switch {
	case d.isAwaitingGroup(now):
		d.reportDeadline, current.deferralEnd = clock.Never, 0
	case d.isAwaitingOtherGroup():
		current.deferralEnd, limit = 0, min(limit, d.view.Revocations.ListVersion)
	case offeredVersion <= limit:
		current.deferralEnd = 0
	case current.deferralEnd == 0:
		current.deferralEnd = getNextMultiple(now.Add(earlierListTimeout), timing.DistributionPollInterval)
	case now >= current.deferralEnd:
		return math.MaxUint64
	}
	return limit
}

// isAwaitingGroup reports whether this lighthouse has no lease, and neither it nor a connected one has a list. The timeouts do not
// run meanwhile: it registers no phone until the other members start, and they may hold an earlier list.
func (d *Distributor) isAwaitingGroup(now clock.Time) bool {
	holder, isHolder := d.levelCore.(node.LeaseHolder)
	return isHolder && !d.hasReachableList() && !holder.HasLease(now)
}

// isAwaitingOtherGroup reports whether this lighthouse admits nobody without a list, and only a group that is entirely
// disconnected may hold one. It then downloads no list after the one that its topology names, since it could not check that.
func (d *Distributor) isAwaitingOtherGroup() bool {
	enforcer, isEnforcer := d.levelCore.(node.RevocationEnforcer)
	if !isEnforcer || !enforcer.LacksRevocations() || d.hasReachableList() {
		return false
	}
	return slices.ContainsFunc(d.neighbors, func(n *neighbor) bool {
		return n.router.Level == topology.Lighthouse && n.router.Group != d.view.Self.Group && !n.hasReported &&
			!slices.ContainsFunc(d.neighbors, func(other *neighbor) bool { return other.hasReported && other.router.IsSibling(n.router) })
	})
}

// hasReachableList reports whether this lighthouse or a connected one has a list.
func (d *Distributor) hasReachableList() bool {
	return d.downloads[topology.KindRevocations].completedVersion > 0 || slices.ContainsFunc(d.neighbors, func(n *neighbor) bool {
		return n.router.Level == topology.Lighthouse && n.reported.Documents[topology.KindRevocations].Version > 0
	})
}
