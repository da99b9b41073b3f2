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
