package walltime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestHomeSetsTheTimeOnlyInItsRegionDuringACut(t *testing.T) {
	coreTime := time.Unix(1_800_000_000, 0)
	homeTime := coreTime.Add(24 * time.Hour)
	for name, test := range map[string]struct {
		self                 topology.Router
		coreCount, homeCount int
		isCut                bool
		expected             time.Time
	}{
		"a home has most neighbors of the core": {topology.Router{Level: topology.Lighthouse}, 3, 9, false, coreTime},
		"a home has most neighbors of a relay":  {topology.Router{Level: topology.Relay}, 3, 9, false, coreTime},
		"a relay is cut off":                    {topology.Router{Level: topology.Relay}, 9, 3, true, homeTime},
		"a regional lighthouse":                 {topology.Router{Level: topology.Lighthouse, Home: 1}, 9, 3, false, coreTime},
		"a regional lighthouse is cut off":      {topology.Router{Level: topology.Lighthouse, Home: 1}, 9, 3, true, homeTime},
	} {
		var clocks NeighborClocks
		view := &topology.View{Self: test.self}
		for index := range test.coreCount + test.homeCount {
			neighbor := topology.Router{ID: topology.RouterID(index + 1), Level: topology.Spine}
			if index >= test.coreCount {
				neighbor.Home = 1
				clocks.recordAnnouncement(neighbor.ID, clockSample{homeTime, 0})
			} else if !test.isCut {
				clocks.recordAnnouncement(neighbor.ID, clockSample{coreTime, 0})
			}
			view.Neighbors = append(view.Neighbors, neighbor)
		}
		const now = clock.Time(time.Second)
		require.Equal(t, &Bounds{test.expected, test.expected}, clocks.GetBounds(clocks.ListVoters(view, now), now), name)
	}
}
