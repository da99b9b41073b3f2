package distribution

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// missedListTimeout bounds the wait for an announced list, from its start or from the latest progress of a download. An
	// announcement is not authenticated by the authority.
	missedListTimeout = firstReportTimeout + earlierListTimeout + 2*time.Second
	// maxListWaitTime bounds the whole wait. It covers the largest list at the lowest acceptable rate.
	maxListWaitTime = 3 * time.Minute
)

type listWaitPhase uint8

const (
	// phaseIsolated lasts while the lighthouse has neither a lease nor the announcement of another member, as after its start.
	phaseIsolated listWaitPhase = iota
	phaseWaiting
	phaseCurrent
)

// listWait keeps a lighthouse that rejoins its group out of service until it has the newest revocation list of the other
// lighthouses. No topology shows a list that was published during its absence.
type listWait struct {
	// core is nil at the other levels.
	core  node.RevocationAwaiter
	phase listWaitPhase
	// graceEnd ends the timing.StartupGrace, during which a disconnected lighthouse is awaited too.
	graceEnd                clock.Time
	startTime, progressTime clock.Time
	// refusedVersion is that of the newest list that the driver has refused.
	refusedVersion uint64
}

// RecordRefusedList tells the Distributor that the driver has not installed this version of the revocation list. No version up
// to it is downloaded again, so a lighthouse does not wait for one.
func (d *Distributor) RecordRefusedList(version uint64) {
	d.listWait.refusedVersion = max(d.listWait.refusedVersion, version)
}

func (d *Distributor) advanceListWait(now clock.Time) {
	w := &d.listWait
	if w.core == nil {
		return
	}
	w.graceEnd = cmp.Or(w.graceEnd, now.Add(timing.StartupGrace))
	isInGroup := w.core.HasLease(now) || slices.ContainsFunc(d.neighbors, func(n *neighbor) bool {
		return n.router.IsSibling(&d.view.Self) && d.hasCurrentReport(n)
	})
	switch {
	case !isInGroup:
		w.phase = phaseIsolated
	case w.phase == phaseIsolated:
		w.phase, w.startTime, w.progressTime = phaseWaiting, now, now
	}
	if w.phase != phaseCurrent {
		d.discardOutdatedReports(now)
	}
	if current := &d.downloads[topology.KindRevocations]; current.source != nil && current.hasProgress {
		w.progressTime = now
	}
	if w.phase == phaseWaiting && !d.mayLackList(now) {
		w.phase = phaseCurrent
	}
	w.core.SetAwaitingRevocations(w.phase == phaseWaiting)
}

func (d *Distributor) hasCurrentReport(n *neighbor) bool {
	peer := d.environment.Network.GetPeer(n.router.ID)
	return n.hasReported && peer.Connected && peer.StartTime == n.reportLinkStartTime
}

// discardOutdatedReports discards the lighthouses' announcements from earlier links, and makes the next tick query those on new links.
func (d *Distributor) discardOutdatedReports(now clock.Time) {
	for _, n := range d.neighbors {
		if n.router.Level != topology.Lighthouse || d.hasCurrentReport(n) {
			continue
		}
		if n.hasReported || !n.isConnected && d.environment.Network.GetPeer(n.router.ID).Connected {
			n.reported, n.hasReported, n.queryTime = state{}, false, 0
			d.timer = min(d.timer, getNextMultiple(now, timing.DistributionTick))
		}
	}
}

// mayLackList reports whether a lighthouse has announced a newer list or has yet to announce its own, within the timeouts.
func (d *Distributor) mayLackList(now clock.Time) bool {
	const kind = topology.KindRevocations
	w := &d.listWait
	if now.Sub(w.progressTime) >= missedListTimeout || now.Sub(w.startTime) >= maxListWaitTime {
		return false
	}
	// The source of a list that the driver is still installing may have disconnected.
	processedVersion := max(d.documents[kind].GetVersion(), w.refusedVersion)
	return d.downloads[kind].completedVersion > processedVersion || slices.ContainsFunc(d.neighbors, func(n *neighbor) bool {
		switch {
		case n.router.Level != topology.Lighthouse:
			return false
		case n.hasReported:
			return n.reported.Documents[kind].Version > processedVersion
		case d.environment.Network.GetPeer(n.router.ID).Connected:
			return now.Sub(w.startTime) < firstReportTimeout
		default:
			return now < w.graceEnd
		}
	})
}
