package push

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	protocol "github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestOverloadedGatewaysStayBusyWithAShortQueue(t *testing.T) {
	const serviceTime, seconds = 2 * time.Millisecond, 10
	for _, loadFactor := range []int{1, 2, 10} {
		f := newFixture(t, 0)
		startTimes, isSent := map[protocol.AttemptID]clock.Time{}, map[protocol.AttemptID]bool{}
		var maxWait time.Duration
		refusalCount := 0
		for step := range int(seconds * time.Second / serviceTime) {
			f.now = f.now.Add(serviceTime)
			for index := range loadFactor {
				if f.IsOverloaded(f.now) {
					refusalCount++
				} else {
					f.Request(f.now, newID(step*loadFactor+index), CauseSuspended, true)
				}
			}
			f.Advance(f.now)
			for _, request := range f.requests {
				if startTimes[request.Attempt] == 0 {
					startTimes[request.Attempt] = f.now
				}
			}
			f.requests = nil
			// The gateways read in order, and a repeated request takes them no time.
			for isServed := false; !isServed && len(f.unanswered) > 0; f.unanswered = f.unanswered[1:] {
				request := &f.unanswered[0]
				if isServed = request.Attempt != (protocol.AttemptID{}) && !isSent[request.Attempt]; isServed {
					isSent[request.Attempt], maxWait = true, max(maxWait, f.now.Sub(startTimes[request.Attempt]))
				}
				reply := protocol.Reply{Status: protocol.StatusAccepted, GatewayIndex: request.GatewayIndex, Attempt: request.Attempt}
				f.HandleReply(f.now, reply.Seal(nil, f.network.View.Push.RequestKey))
			}
		}
		require.Len(t, isSent, int(seconds*time.Second/serviceTime), "load factor %d", loadFactor)
		require.Less(t, maxWait, timing.MaxPushQueueDelay*11/10, "load factor %d", loadFactor)
		require.Equal(t, loadFactor > 1, refusalCount > 0, "load factor %d", loadFactor)
	}
}

func TestOutageOfAllGatewaysIsNoOverload(t *testing.T) {
	f := newFixture(t, protocol.StatusAccepted)
	for step := range 10_000 {
		if step == 2000 {
			f.statuses = [2]protocol.Status{}
		}
		require.False(t, f.IsOverloaded(f.now), "step %d", step)
		f.Request(f.now, newID(step), CauseSuspended, true)
		f.run(time.Millisecond)
	}
	f.SetServing(f.now, false)
	require.Zero(t, f.window.unreadCount)
}

func TestBurstAfterAStallOfTheLeaderIsNoOverload(t *testing.T) {
	const callInterval, stallTime = 2 * time.Millisecond, timing.MaxPushQueueDelay * 8 / 10
	for phase := time.Duration(0); phase < timing.MaxPushQueueDelay; phase += timing.MaxPushQueueDelay / 5 {
		f, callCount := newFixture(t, protocol.StatusAccepted), 0
		requestPush := func() {
			require.False(t, f.IsOverloaded(f.now), "phase %v, call %d", phase, callCount)
			callCount++
			f.Request(f.now, newID(callCount), CauseSuspended, true)
		}
		for range (2*time.Second + phase) / callInterval {
			requestPush()
			f.run(callInterval)
		}
		f.now = f.now.Add(stallTime)
		for range stallTime / callInterval {
			requestPush()
		}
	}
}

func TestWindowForgetsAnEarlierRate(t *testing.T) {
	var w window
	now := clock.Time(time.Hour)
	w.countRead(now)
	require.Equal(t, 1, w.getPeakSize(now.Add(windowPeriodCount*timing.MaxPushQueueDelay-1)))
	require.Zero(t, w.getPeakSize(now.Add(windowPeriodCount*timing.MaxPushQueueDelay)))
}
