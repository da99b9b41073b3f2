package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestOneNeighborCausesOneStopNoticePerInterval(t *testing.T) {
	n := newTestNetwork(t, 5*time.Millisecond, 5*time.Millisecond, 5*time.Millisecond)
	requireNotice := func(expected time.Duration) {
		t.Helper()
		require.InDelta(t, expected, n.relay.stopNotice.MaxDuration, float64(100*time.Millisecond))
	}
	n.run(timing.LinkQuarantineTime)
	n.reconnectWithJump(n.spines[2], time.Hour) // It has moved to another machine.
	requireNotice(0)
	n.reconnectWithJump(n.spines[0], time.Second)
	requireNotice(time.Second)
	n.reconnectWithJump(n.spines[0], 2*time.Second)
	requireNotice(time.Second)
	n.reconnectWithJump(n.spines[1], 2*time.Second)
	requireNotice(2 * time.Second)
}

func TestLongJumpOfTwoNeighborsIsReportedOnlyWithUnchangedBootIDs(t *testing.T) {
	for bootIDs, expected := range map[[2]uint32]time.Duration{{1, 1}: time.Hour, {1, 2}: 0, {0, 0}: 0, {0, 1}: 0, {1, 0}: 0} {
		n := newTestNetwork(t, 5*time.Millisecond, 5*time.Millisecond)
		for index, bootID := range bootIDs {
			n.run(2 * timing.LinkQuarantineTime)
			for _, spine := range n.spines {
				n.reconnectWithBootID(spine, time.Duration(index)*time.Hour, bootID)
			}
		}
		require.InDelta(t, expected, n.relay.stopNotice.MaxDuration, float64(time.Second), "boot IDs %v", bootIDs)
	}
}
