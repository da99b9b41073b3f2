package checker

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// pushTimes holds the times of a push and of its identity's next acknowledgment, which is replay.Never if there is none.
type pushTimes struct {
	delivery, acknowledgment time.Duration
}

func (c *Checker) groupMissedCallsByCallee() map[history.Identity][]*replay.Call {
	calls := make(map[history.Identity][]*replay.Call)
	for call := range c.state.IterateCalls() {
		if call.Has(replay.Start) && call.Has(replay.Outcome) && call.Has(replay.Missed) {
			calls[call.Callee] = append(calls[call.Callee], call)
		}
	}
	return calls
}

// isPushOfEndedAttempt reports whether the push at pushTime belongs to missed. A push names no attempt, and the history lists only
// those that still wait. The later report of missed proves that a lighthouse held it, so it has caused a push.
func (h *heldCalls) isPushOfEndedAttempt(pushTime time.Duration, missed *replay.Call) bool {
	if missed.Times[replay.Outcome] > pushTime || missed.Times[replay.Missed] < pushTime {
		return false
	}
	// Any other push that missed can have caused takes precedence, unless the two can be its first and its second.
	return !slices.ContainsFunc(h.pushes[missed.Callee], func(other pushTimes) bool {
		isFirstPush := other.acknowledgment != replay.Never && other.acknowledgment <= pushTime-timing.SilenceTimeout
		return other.delivery != pushTime && other.delivery > missed.Times[replay.Start] &&
			other.delivery < pushTime+timing.SilenceTimeout && !isFirstPush
	})
}
