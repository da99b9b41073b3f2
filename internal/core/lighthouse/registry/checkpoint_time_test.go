package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// A checkpoint creates a file, whose time the file system records.
func TestTimeOfACheckpointDoesNotDateTheChangeBeforeIt(t *testing.T) {
	const changeCount = 100
	checkpointTimes := map[clock.Time]bool{}
	for index := range changeCount {
		s := &store{table: newTable(), hasChanged: true, erasureTime: clock.Never}
		s.advanceCheckpoint(clock.Time(0).Add(time.Hour + time.Duration(index)*time.Millisecond))
		checkpointTimes[s.erasureTime] = true
	}
	require.NotEqual(t, changeCount, len(checkpointTimes), "each change has its own checkpoint time")
	require.LessOrEqual(t, len(checkpointTimes), 2)
}
