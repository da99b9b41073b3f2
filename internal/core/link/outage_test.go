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

// reconnectAfterOutage ends the links to all of spines, and starts new ones after duration.
func (u *testUplink) reconnectAfterOutage(duration time.Duration, spines ...*testRouter) {
	for _, spine := range spines {
		u.relay.Disconnect(spine.id)
		spine.Disconnect(u.relay.id)
	}
	u.run(duration)
	for _, spine := range spines {
		u.relay.outputs[spine.id].chunks, u.relay.inputs[spine.id].chunks = nil, nil
		require.True(u.t, u.relay.Connect(spine.id, &Session{}) && spine.Connect(u.relay.id, &Session{}))
	}
	u.run(time.Second)
}

// offerRetransmissions offers 100 retransmissions and 100 first transmissions to the first spine within 2 s, while queueDelay
// is added to its path. If isOverloaded is set, the link counts as overloaded. It returns the number of retransmissions that the link accepts.
func (u *testUplink) offerRetransmissions(queueDelay time.Duration, isOverloaded bool) (acceptedCount int) {
	pipe := u.relay.outputs[u.spines[0].id]
	pipe.delay += queueDelay
	for index := range 200 {
		if isOverloaded {
			u.relay.peersByID[u.spines[0].id].congestion.overload.duration = timing.LinkMinRound
		}
		require.True(u.t, u.relay.Forward(node.Route{Neighbor: u.spines[0].id}, wire.ClassInCall, clock.Never, []byte("first")))
		if index >= 100 && u.relay.Forward(node.Route{Neighbor: u.spines[0].id, IsRetransmission: true}, wire.ClassInCall, clock.Never, []byte("again")) {
			acceptedCount++
		}
		u.run(20 * time.Millisecond)
	}
	pipe.delay -= queueDelay
	return acceptedCount
}

func TestRetransmissionsYieldToAQueueOnlyAfterAnOutage(t *testing.T) {
	const queueDelay = 2 * timing.OutageQueueTarget
	u := newTestUplink(t, 2, 10*megabit)
	require.Equal(t, 100, u.offerRetransmissions(queueDelay, true), "the first links")
	u.reconnectAfterOutage(time.Second, u.spines[0])
	require.Equal(t, 100, u.offerRetransmissions(queueDelay, true), "another member was reachable")
	u.reconnectAfterOutage(time.Second, u.spines...)
	require.Equal(t, 100, u.offerRetransmissions(0, true), "there is no queue")
	require.InDelta(t, 2, u.offerRetransmissions(queueDelay, true), 1)
	u.run(timing.OutageBacklogTime)
	require.Equal(t, 100, u.offerRetransmissions(queueDelay, true), "the outage is long past")
}

func TestJitterAfterAnOutageDropsFewRetransmissions(t *testing.T) {
	u := newTestUplink(t, 1, 10*megabit)
	u.updatePipes(func(pipe *testPipe) { pipe.jitter = 2 * timing.OutageQueueTarget })
	u.reconnectAfterOutage(time.Second, u.spines...)
	require.Greater(t, u.offerRetransmissions(0, true), 60)
}

// The links' lowest rates exceed the capacity, so the queue stays full and steady.
func TestOverflowAfterAnOutageIsNotTakenForALongerRoute(t *testing.T) {
	const bytesPerSecond = 10 * minRate
	u := newTestUplink(t, 12, bytesPerSecond)
	u.frameSizes = []int{250}
	u.reconnectAfterOutage(time.Second, u.spines...)
	u.offerLoad(2*timing.StandingQueueTime+timing.LinkRefreshInterval, 2*bytesPerSecond, false)
	for _, spine := range u.spines {
		peer := u.relay.GetPeer(spine.id)
		require.Greater(t, peer.PathDelay, timing.MaxSpeculativeQueueDelay)
		require.False(t, peer.HasStandingQueue)
	}
}
