package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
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

func TestStopIsForwardedOncePerIntervalIfTwoIndependentNeighborsAgree(t *testing.T) {
	for name, test := range map[string]struct {
		level          topology.Level
		secondGroup    topology.GroupID
		secondDuration time.Duration
		isForwarded    bool
	}{
		"relays of two regions": {topology.Relay, 2, time.Second, true},
		"relays of one region":  {topology.Relay, 1, time.Second, false},
		"spines of one group":   {topology.Spine, 1, time.Second, true},
		"different durations":   {topology.Spine, 2, time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			first := &peer{router: &topology.Router{Level: test.level, Group: 1}}
			second := &peer{router: &topology.Router{Level: test.level, Group: test.secondGroup}}
			m := new(Mesh)
			m.peers = []*peer{first, second}
			reportStop := func(p *peer, now clock.Time, duration time.Duration) (isForwarded bool) {
				m.now, p.reportedStop = now, stopNotice{node.ClockStop{EarliestTime: now - 1, DetectionTime: now, MaxDuration: duration}, duration}
				m.forwardStopNotice(p)
				return m.stopNotice == p.reportedStop
			}
			now := clock.Time(time.Hour)
			for _, delay := range []time.Duration{0, time.Minute, timing.UnprovenStopInterval} {
				require.False(t, reportStop(first, now.Add(delay), time.Second))
				require.Equal(t, test.isForwarded && delay != time.Minute, reportStop(second, now.Add(delay), test.secondDuration))
			}
		})
	}
}
