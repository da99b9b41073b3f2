package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// offerRetransmissionsWithLoad offers bytesPerSecond of first transmissions for 5 s, and 100 retransmissions to the first spine
// in the last 4 s. It returns the number of retransmissions that the link accepts.
func (u *testUplink) offerRetransmissionsWithLoad(bytesPerSecond int) (acceptedCount int) {
	u.offerLoad(time.Second, bytesPerSecond, false)
	for range 100 {
		if u.relay.Forward(node.Route{Neighbor: u.spines[0].id, IsRetransmission: true}, wire.ClassInCall, clock.Never, make([]byte, 100)) {
			acceptedCount++
		}
		u.offerLoad(40*time.Millisecond, bytesPerSecond, false)
	}
	return acceptedCount
}

func TestDelayWithoutLossAfterAnOutageDropsNoRetransmission(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 70 * time.Second} {
		u := newTestUplink(t, 2, 10*megabit)
		u.updatePipes(func(pipe *testPipe) { pipe.loss = 0 })
		u.reconnectAfterOutage(duration, u.spines...)
		require.Equal(t, 100, u.offerRetransmissions(3*timing.OutageQueueTarget, false), "after an outage of %v", duration)
	}
}

// The downloads' slow start overflows the queue, so the links lose some packets too.
func TestDownloadsAfterAnOutageDropFewRetransmissions(t *testing.T) {
	for _, flowCount := range []int{1, 4} {
		u := newTestUplink(t, 2, 10*megabit)
		u.reconnectAfterOutage(70*time.Second, u.spines...)
		u.startDownloads(flowCount)
		acceptedCount := 0
		for range 4 {
			acceptedCount += u.offerRetransmissionsWithLoad(megabit)
		}
		require.Greater(t, acceptedCount, 280, "with %d downloads", flowCount)
	}
}

func TestOwnOverflowAfterAnOutageDropsRetransmissions(t *testing.T) {
	u := newTestUplink(t, 2, 10*megabit)
	u.reconnectAfterOutage(70*time.Second, u.spines...)
	require.Less(t, u.offerRetransmissionsWithLoad(20*megabit), 30)
}
