package checker

import (
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxSecondPushDelay bounds the time from a wake's acknowledgment to the request of the second push, with a gateway's rate limit.
	maxSecondPushDelay = releasePeriod + timing.VerdictTimeout + timing.PushRefillInterval
	// minFinalPushAge is the least age of an attempt at the request of its final push. A lighthouse may overestimate that age.
	minFinalPushAge = timing.InviteHoldTime - timing.FinalPushLeadTime - timing.FrameLifetime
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

// isPushOfEndedAttempt reports whether push belongs to missed. A push names no attempt, and the history lists only
// those that still wait. The later report of missed proves that a lighthouse held it, so it has caused a push.
func (c *Checker) isPushOfEndedAttempt(push *history.Event, missed *replay.Call) bool {
	startTime, requestTime := missed.Times[replay.Start], push.Time-push.Delay
	age := requestTime - startTime + c.getSkew(missed.Shards[replay.Start], push.Shard)
	if age < 0 || missed.Times[replay.Outcome] > push.Time || missed.Times[replay.Missed] < push.Time {
		return false
	}
	isOverdue := false
	for _, other := range c.heldCalls.pushes[missed.Callee] {
		if other.delivery == push.Time || other.delivery <= startTime || other.delivery >= push.Time+timing.SilenceTimeout {
			continue
		}
		// Any other push that missed can have caused takes precedence, unless push can be its repetition.
		if other.acknowledgment > push.Time-timing.SilenceTimeout {
			return false
		}
		isOverdue = requestTime-other.acknowledgment > maxSecondPushDelay
	}
	return !isOverdue || age >= minFinalPushAge && age <= timing.InviteHoldTime
}
