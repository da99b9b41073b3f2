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
	// firstReportTimeout bounds the wait for the announcements of connected lighthouses.
	firstReportTimeout = 3 * time.Second
	// firstListTimeout bounds the wait for an announced list, from its start or from the latest progress of a download. An
	// announcement is not authenticated by the authority.
	firstListTimeout = 15 * time.Second
	// maxListWaitTime bounds the whole wait. It covers the largest list at the lowest acceptable rate.
	maxListWaitTime = 3 * time.Minute
)

// listWait keeps a lighthouse that starts without any revocation list out of service while another one has a list. Its group may have
// lost the committed revocations together with the files.
type listWait struct {
	// core is nil after the wait, and at the other levels.
	core node.RevocationEnforcer
	// graceEnd ends the timing.StartupGrace, during which a disconnected lighthouse is awaited too.
	graceEnd clock.Time
	// startTime is zero until the lighthouse has a lease or the announcement of another member.
	startTime, progressTime clock.Time
}

func (d *Distributor) advanceListWait(now clock.Time) {
	w := &d.listWait
	if w.core == nil {
		return
	}
	w.graceEnd = cmp.Or(w.graceEnd, now.Add(timing.StartupGrace))
	if w.startTime == 0 {
		if !w.core.HasLease(now) && !slices.ContainsFunc(d.neighbors, func(n *neighbor) bool { return n.hasReported && n.router.IsSibling(&d.view.Self) }) {
			return
		}
		w.startTime, w.progressTime = now, now
	}
	if current := &d.downloads[topology.KindRevocations]; current.source != nil && current.hasProgress {
		w.progressTime = now
	}
	isAwaiting := d.mayLackList(now)
	w.core.SetAwaitingRevocations(isAwaiting)
	if !isAwaiting {
		w.core = nil
	}
}

// mayLackList reports whether this lighthouse has no list, and another has announced one or has yet to announce, within the timeouts.
func (d *Distributor) mayLackList(now clock.Time) bool {
	const kind = topology.KindRevocations
	w := &d.listWait
	if d.documents[kind] != nil || now.Sub(w.progressTime) >= firstListTimeout || now.Sub(w.startTime) >= maxListWaitTime {
		return false
	}
	// The source of a list that the driver is still installing may have disconnected.
	return d.downloads[kind].completedVersion > 0 || slices.ContainsFunc(d.neighbors, func(n *neighbor) bool {
		switch {
		case n.router.Level != topology.Lighthouse || !d.view.Self.Trusts(n.router):
			return false
		case n.hasReported:
			return n.reported.Documents[kind].Version > 0
		case d.environment.Network.GetPeer(n.router.ID).Connected:
			return now.Sub(w.startTime) < firstReportTimeout
		default:
			return now < w.graceEnd
		}
	})
}
