package linksetup

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// NeighborClocks holds the system clock that each neighbor stated last, in a handshake or an announcement.
type NeighborClocks struct {
	mutex   sync.Mutex
	samples map[topology.RouterID]clockSample
	// announcements holds only the samples that their senders renew. A router of an earlier release announces none.
	announcements map[topology.RouterID]clockSample
	changes       chan struct{}
}

// announcementLifetime outlasts two lost announcements.
const announcementLifetime = 7 * timing.WallClockCheckInterval / 2

type clockSample struct {
	neighborTime time.Time
	localTime    clock.Time
}

// getOrigin returns the neighbor's wall time at the local clock.Time zero.
func (s clockSample) getOrigin() time.Time { return s.neighborTime.Add(-time.Duration(s.localTime)) }

// ClockBounds is the range of wall times at clock.Time zero that no majority of neighbors contradicts.
type ClockBounds struct{ EarliestOrigin, LatestOrigin time.Time }

// RecordTime records the time that a neighbor has just announced.
func (n *NeighborClocks) RecordTime(id topology.RouterID, neighborTime time.Time) {
	n.recordAnnouncement(id, clockSample{neighborTime, clock.Now()})
}

// GetAnnouncedOrigin returns the wall time of neighbor id at clock.Time zero, by its announcement at sampleTime. Both are zero
// if it has sent none.
func (n *NeighborClocks) GetAnnouncedOrigin(id topology.RouterID) (origin time.Time, sampleTime clock.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	sample := n.announcements[id]
	return sample.getOrigin(), sample.localTime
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
}

func (n *NeighborClocks) recordAnnouncement(id topology.RouterID, sample clockSample) {
	n.recordSample(id, sample)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.announcements == nil {
		n.announcements = map[topology.RouterID]clockSample{}
	}
	previous := n.announcements[id]
	if sample.localTime.Sub(previous.localTime) > announcementLifetime || sample.getOrigin().Sub(previous.getOrigin()).Abs() > timing.MaxClockSkew {
		select {
		case n.changes <- struct{}{}:
		default:
		}
	}
	n.announcements[id] = sample
}

// GetBounds returns nil if too few neighbors have announced their time recently. A bound needs a majority of all neighbors and
// one of those that are not portals, and at least two of each, so that neither one router nor the portals set the time.
func (n *NeighborClocks) GetBounds(neighbors []topology.Router, now clock.Time) *ClockBounds {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var limits []time.Time
	interior := slices.DeleteFunc(slices.Clone(neighbors), func(neighbor topology.Router) bool { return neighbor.Level == topology.Portal })
	for _, voters := range [][]topology.Router{neighbors, interior} {
		origins := n.listRecentOrigins(voters, now)
		quorum := max(len(voters)/2+1, 2)
		if len(origins) < quorum {
			return nil
		}
		slices.SortFunc(origins, time.Time.Compare)
		limits = append(limits, origins[len(origins)-quorum], origins[quorum-1])
	}
	return &ClockBounds{slices.MinFunc(limits, time.Time.Compare), slices.MaxFunc(limits, time.Time.Compare)}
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
