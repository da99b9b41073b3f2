package walltime

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// NeighborClocks holds the system clock that each neighbor stated last, in a handshake or an announcement.
type NeighborClocks struct {
	mutex   sync.Mutex
	samples map[topology.RouterID]clockSample
	// announcements holds only the samples that their senders renew.
	announcements map[topology.RouterID]clockSample
	changes       chan struct{}
	sampleCount   atomic.Uint64
}

// announcementLifetime outlasts two lost announcements.
const announcementLifetime = 7 * timing.WallClockCheckInterval / 2

type clockSample struct {
	neighborTime time.Time
	localTime    clock.Time
}

// getOrigin returns the neighbor's wall time at the local clock.Time zero.
func (s clockSample) getOrigin() time.Time { return s.neighborTime.Add(-time.Duration(s.localTime)) }

// Bounds is the range of wall times at clock.Time zero that no majority of neighbors contradicts.
type Bounds struct{ EarliestOrigin, LatestOrigin time.Time }

// RecordTime records the time that a neighbor has just announced.
func (n *NeighborClocks) RecordTime(id topology.RouterID, neighborTime time.Time) {
	n.recordAnnouncement(id, clockSample{neighborTime, clock.Now()})
}

// RecordHandshakeTime records the time that a neighbor has just stated in a handshake.
func (n *NeighborClocks) RecordHandshakeTime(id topology.RouterID, neighborTime time.Time) {
	n.recordSample(id, clockSample{neighborTime, clock.Now()})
}

// GetChanges returns a channel that is signaled by a neighbor's first announcement after a silence, and by a step of its clock.
func (n *NeighborClocks) GetChanges() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.changes == nil {
		n.changes = make(chan struct{}, 1)
	}
	return n.changes
}

func (n *NeighborClocks) recordSample(id topology.RouterID, sample clockSample) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.samples == nil {
		n.samples = map[topology.RouterID]clockSample{}
	}
	n.samples[id] = sample
	n.sampleCount.Add(1)
}

// isWithinSkew reports whether a and b differ by at most timing.MaxClockSkew.
func isWithinSkew(a, b time.Time) bool { return a.Sub(b).Abs() <= timing.MaxClockSkew }

func (n *NeighborClocks) recordAnnouncement(id topology.RouterID, sample clockSample) {
	n.recordSample(id, sample)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.announcements == nil {
		n.announcements = map[topology.RouterID]clockSample{}
	}
	previous := n.announcements[id]
	if sample.localTime.Sub(previous.localTime) > announcementLifetime || !isWithinSkew(sample.getOrigin(), previous.getOrigin()) {
		select {
		case n.changes <- struct{}{}:
		default:
		}
	}
	n.announcements[id] = sample
}

// GetBounds returns nil if too few neighbors have announced their time recently. A bound needs a majority of all neighbors and
// one of those that are not portals, and at least two of each, so that neither one router nor the portals set the time.
func (n *NeighborClocks) GetBounds(neighbors []topology.Router, now clock.Time) *Bounds {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var limits []time.Time
	for _, voters := range [][]topology.Router{neighbors, excludePortals(neighbors)} {
		origins := n.listRecentOrigins(voters, now)
		quorum := max(len(voters)/2+1, 2)
		if len(origins) < quorum {
			return nil
		}
		slices.SortFunc(origins, time.Time.Compare)
		limits = append(limits, origins[len(origins)-quorum], origins[quorum-1])
	}
	return &Bounds{slices.MinFunc(limits, time.Time.Compare), slices.MaxFunc(limits, time.Time.Compare)}
}

// GetDispute reports whether origin, a wall time at clock.Time zero, is contradicted by at least half of the neighbors that have
// stated their time, and by most of those that are not portals. Half of the latter suffice until most of them have stated it.
// A sample within timing.MaxClockSkew agrees. Only a recent one contradicts, because its sender's clock may have been corrected since.
func (n *NeighborClocks) GetDispute(neighbors []topology.Router, now clock.Time, origin time.Time) (dispute node.ClockDispute) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var portals, interior struct{ totalCount, agreeingCount, contradictingCount int }
	for _, neighbor := range neighbors {
		votes := &interior
		if neighbor.Level == topology.Portal {
			votes = &portals
		}
		votes.totalCount++
		switch sample, exists := n.samples[neighbor.ID]; {
		case !exists:
		case isWithinSkew(sample.getOrigin(), origin):
			votes.agreeingCount++
		case now.Sub(sample.localTime) <= announcementLifetime:
			votes.contradictingCount++
			if neighbor.Level != topology.Portal {
				dispute.MaxLead, dispute.MaxLag = max(dispute.MaxLead, origin.Sub(sample.getOrigin())), max(dispute.MaxLag, sample.getOrigin().Sub(origin))
			}
		}
	}
	margin := interior.contradictingCount - interior.agreeingCount
	isEarlyTie := margin == 0 && interior.contradictingCount > 0 && interior.contradictingCount+interior.agreeingCount <= interior.totalCount/2
	if margin+portals.contradictingCount < portals.agreeingCount || margin <= 0 && !isEarlyTie {
		return node.ClockDispute{}
	}
	dispute.IsContradicted = margin > 0
	return dispute
}

// CountSupporters returns how many neighbors that are not portals have recently announced a time that agrees with origin.
func (n *NeighborClocks) CountSupporters(neighbors []topology.Router, now clock.Time, origin time.Time) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(slices.DeleteFunc(n.listRecentOrigins(excludePortals(neighbors), now), func(announced time.Time) bool { return !isWithinSkew(announced, origin) }))
}

func excludePortals(neighbors []topology.Router) []topology.Router {
	return slices.DeleteFunc(slices.Clone(neighbors), func(neighbor topology.Router) bool { return neighbor.Level == topology.Portal })
}

// listRecentOrigins requires the mutex.
func (n *NeighborClocks) listRecentOrigins(neighbors []topology.Router, now clock.Time) (origins []time.Time) {
	for _, neighbor := range neighbors {
		if sample, exists := n.announcements[neighbor.ID]; exists && now.Sub(sample.localTime) <= announcementLifetime {
			origins = append(origins, sample.getOrigin())
		}
	}
	return origins
}

// GetMedianOrigin returns the median wall time at clock.Time zero, by systemTime and the recent announcements of neighbors.
// For an even count it is the time between the two middle ones that is closest to systemTime.
func (n *NeighborClocks) GetMedianOrigin(neighbors []topology.Router, now clock.Time, systemTime time.Time) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	systemOrigin := clockSample{systemTime.Round(0), now}.getOrigin()
	origins := append(n.listRecentOrigins(neighbors, now), systemOrigin)
	if len(origins)%2 == 0 {
		origins = append(origins, systemOrigin)
	}
	slices.SortFunc(origins, time.Time.Compare)
	return origins[len(origins)/2]
}

// GetOffset returns how far wallTime is ahead of the clocks of neighbors. It is the median by magnitude, so it is
// large only if more than half of them disagree.
func (n *NeighborClocks) GetOffset(neighbors []topology.Router, now clock.Time, wallTime time.Time) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var offsets []time.Duration
	for _, neighbor := range neighbors {
		if sample, exists := n.samples[neighbor.ID]; exists {
			offsets = append(offsets, wallTime.Sub(sample.neighborTime.Add(now.Sub(sample.localTime))))
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.SortFunc(offsets, func(a, b time.Duration) int { return cmp.Compare(a.Abs(), b.Abs()) })
	return offsets[(len(offsets)-1)/2]
}
