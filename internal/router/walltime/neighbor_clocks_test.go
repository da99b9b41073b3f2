package walltime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestOnlyAMajorityOfNeighborsShowsAWrongClock(t *testing.T) {
	var clocks NeighborClocks
	startTime, neighbors := time.Unix(2_000_000_000, 0), []topology.Router{{ID: 1}, {ID: 2}, {ID: 3}}
	clocks.recordSample(1, clockSample{startTime.Add(10 * time.Hour), 0})
	clocks.recordSample(2, clockSample{startTime, 0})
	require.Zero(t, clocks.GetOffset(neighbors, clock.Time(time.Hour), startTime.Add(time.Hour)))
	clocks.recordSample(3, clockSample{startTime, 0})
	require.Equal(t, 10*time.Hour, clocks.GetOffset(neighbors, clock.Time(time.Hour), startTime.Add(11*time.Hour)), "the local clock was set after the handshakes")
}

func TestBoundsNeedAMajorityWithAndWithoutPortals(t *testing.T) {
	var clocks NeighborClocks
	rightTime := time.Unix(2_000_000_000, 0)
	wrongTime := rightTime.Add(72 * time.Hour)
	neighbors := []topology.Router{{ID: 1, Level: topology.Spine}, {ID: 2, Level: topology.Spine}}
	for id := topology.RouterID(3); id <= 5; id++ {
		neighbors = append(neighbors, topology.Router{ID: id, Level: topology.Portal})
		clocks.recordAnnouncement(id, clockSample{wrongTime, 0})
	}
	clocks.recordAnnouncement(1, clockSample{wrongTime, 0})
	require.Nil(t, clocks.GetBounds(neighbors, 0))
	require.Nil(t, clocks.GetBounds(neighbors[:1], 0))
	clocks.recordAnnouncement(2, clockSample{rightTime, 0})
	require.Equal(t, &Bounds{rightTime, wrongTime}, clocks.GetBounds(neighbors, 0), "the portals and one spine are wrong")
	clocks.recordAnnouncement(1, clockSample{rightTime, 0})
	require.Equal(t, &Bounds{rightTime, wrongTime}, clocks.GetBounds(neighbors, 0), "the portals are wrong")
	clocks.recordAnnouncement(3, clockSample{rightTime.Add(time.Second), clock.Time(time.Second)})
	require.Equal(t, &Bounds{rightTime, rightTime}, clocks.GetBounds(neighbors, 0))
}

func TestOnlyRecentAnnouncementsBoundTheClock(t *testing.T) {
	var clocks NeighborClocks
	sample := clockSample{time.Unix(2_000_000_000, 0), clock.Time(time.Hour)}
	neighbors := []topology.Router{{ID: 1, Level: topology.Spine}, {ID: 2, Level: topology.Spine}}
	for _, neighbor := range neighbors {
		clocks.recordSample(neighbor.ID, sample)
	}
	require.Nil(t, clocks.GetBounds(neighbors, sample.localTime), "an earlier release states its time only in a handshake")
	for _, neighbor := range neighbors {
		clocks.recordAnnouncement(neighbor.ID, sample)
	}
	require.NotNil(t, clocks.GetBounds(neighbors, sample.localTime.Add(announcementLifetime)))
	require.Nil(t, clocks.GetBounds(neighbors, sample.localTime.Add(time.Minute)), "the neighbors have stopped")

	changes := clocks.GetChanges()
	clocks.recordAnnouncement(1, clockSample{sample.neighborTime.Add(time.Minute), sample.localTime.Add(time.Minute)})
	require.Len(t, changes, 1)
}

func TestMedianOriginFollowsOnlyAMajorityOfTheAnnouncedClocks(t *testing.T) {
	var clocks NeighborClocks
	systemTime, neighbors := time.Unix(2_000_000_000, 0), []topology.Router{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	for _, offset := range []time.Duration{-time.Minute, time.Minute} {
		clear(clocks.announcements)
		otherTime := systemTime.Add(offset)
		for index, step := range []struct{ announced, expected time.Time }{
			{otherTime, systemTime}, {otherTime, otherTime}, {systemTime, systemTime}, {otherTime, otherTime},
		} {
			clocks.recordAnnouncement(neighbors[index].ID, clockSample{step.announced, 0})
			require.Equal(t, step.expected, clocks.GetMedianOrigin(neighbors, 0, systemTime), "offset %s, step %d", offset, index)
		}
	}
}

func TestHandshakesDisputeAClockWithoutAQuorum(t *testing.T) {
	origin, now := time.Unix(2_000_000_000, 0), clock.Time(time.Hour)
	// Each letter is a neighbor that agrees (a) or contradicts (c), did so long ago (A, C), or has no sample (-).
	for _, test := range []struct {
		interior, portals string
		expected          bool
	}{
		{"---", "cc", false}, {"c--", "a-", true}, {"ac----", "", true}, {"ac-", "--", false},
		{"cca", "aa", false}, {"CCa", "", false}, {"AAc", "", false}, {"aaaccc", "", false},
	} {
		var clocks NeighborClocks
		var neighbors []topology.Router
		for index, letter := range test.interior + test.portals {
			neighbor := topology.Router{ID: topology.RouterID(index), Level: topology.Spine}
			if index >= len(test.interior) {
				neighbor.Level = topology.Portal
			}
			neighbors = append(neighbors, neighbor)
			samples := map[rune]clockSample{'a': {origin.Add(time.Hour), now}, 'c': {origin, now}, 'A': {origin, 0}, 'C': {origin.Add(time.Hour), 0}}
			if sample, exists := samples[letter]; exists {
				clocks.recordSample(neighbor.ID, sample)
			}
		}
		dispute := clocks.GetDispute(neighbors, now, origin)
		require.Equal(t, test.expected, dispute != node.ClockDispute{}, "%+v", test)
		require.Equal(t, test.expected, dispute.MaxLead == time.Hour && dispute.MaxLag == 0, "%+v", test)
	}
}
