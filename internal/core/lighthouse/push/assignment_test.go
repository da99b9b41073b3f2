package push

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	protocol "github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestRepetitionGoesToTheGatewayThatHasItsKeysUnlessThatRefuses(t *testing.T) {
	f := newFixture(t, protocol.StatusAccepted)
	sendPush := func(number int, cause Cause) (gatewayIndex uint8) {
		f.requests = nil
		f.Request(f.now, newID(number), cause, true)
		f.run(timing.PushSchedule[0] + time.Millisecond)
		return f.requests[0].GatewayIndex
	}
	moveCount := 0
	for number := range 20 {
		f.statuses = [2]protocol.Status{protocol.StatusAccepted, protocol.StatusAccepted}
		firstIndex := sendPush(number, CauseSuspended)
		require.Equal(t, firstIndex, sendPush(number, CauseRepeated))
		f.statuses[firstIndex] = protocol.StatusRefused
		require.Equal(t, firstIndex, sendPush(number, CauseRepeated))
		if sendPush(number, CauseRepeated) != firstIndex {
			moveCount++
		}
	}
	require.Positive(t, moveCount)
}

func TestOldDelayDoesNotSlowTheFailover(t *testing.T) {
	for deadIndex := range 2 {
		f := newFixture(t, protocol.StatusAccepted)
		for index := range f.statuses {
			for _, delay := range []time.Duration{0, time.Minute} { // The leader has been paused with a reply in its socket.
				reply := protocol.Reply{Status: protocol.StatusRefused, GatewayIndex: uint8(index), Echo: encodeEcho(f.now.Add(-delay))}
				f.HandleReply(f.now, reply.Seal(nil, f.network.View.Push.RequestKey))
			}
		}
		f.run(10 * time.Second)
		f.statuses[deadIndex] = 0
		for number := range 10 {
			f.Request(f.now, newID(number), CauseSuspended, true)
		}
		f.run(timing.PushFailoverTimeout + time.Millisecond)
		require.Zero(t, f.byRequest.Len(), "requests are still open")
	}
}

func TestRequestSurvivesAChangeOfTheGateways(t *testing.T) {
	f := newFixture(t, 0)
	for number := range 10 {
		f.Request(f.now, newID(number), CauseSuspended, true)
	}
	f.run(time.Millisecond)
	f.network.View.Push.Gateways = f.network.View.Push.Gateways[:1]
	f.Gateways.SetView(f.network.View)
	f.statuses[0] = protocol.StatusAccepted
	f.run(timing.PushPollInterval)
	require.Zero(t, f.byRequest.Len(), "requests are still open")
	require.Zero(t, f.Gateways.states[0].window.unreadCount)
}
