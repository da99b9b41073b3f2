package walltime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestClockCorrectionOutlastsItsMajority(t *testing.T) {
	const clockError = 72 * time.Hour
	neighbors := []topology.Router{
		{ID: 0, Level: topology.Portal}, {ID: 1, Level: topology.Spine}, {ID: 2, Level: topology.Spine}, {ID: 3, Level: topology.Relay}, {ID: 4, Level: topology.Portal},
	}
	for name, test := range map[string]struct {
		neighborOffsets              []time.Duration
		systemOffset, expectedOffset time.Duration
	}{
		"all neighbors stop":              {nil, clockError, 0},
		"the other host stops":            {[]time.Duration{clockError, 0, 0}, clockError, 0},
		"the system clock is set":         {nil, time.Hour, time.Hour},
		"a spine shows the system's time": {[]time.Duration{clockError, clockError}, clockError, clockError},
	} {
		systemOffset := clockError
		w := Clock{ReadSystemClock: func() time.Time { return time.Now().Add(systemOffset) }}
		announceOffsets := func(offsets ...time.Duration) {
			var clocks NeighborClocks
			for index, offset := range offsets {
				clocks.RecordTime(neighbors[index].ID, time.Now().Add(offset))
			}
			w.CompareNeighbors(&clocks, neighbors)
		}
		announceOffsets(clockError, 0, 0, 0, 0)
		systemOffset = test.systemOffset
		announceOffsets(test.neighborOffsets...)
		require.WithinDuration(t, time.Now().Add(test.expectedOffset), w.ReadTime(), time.Minute, name)
	}
}
