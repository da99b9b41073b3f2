package checker

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// releasePeriod is the time from a wake's acknowledgment until the second release of a held invite has expired.
const releasePeriod = timing.ReleaseRepeatDelay + timing.CoreLifetime

// heldCalls is the state of RuleLostCall. A push proves that a lighthouse has held one of the attempts that it lists,
// unless it is that of an attempt which had ended.
type heldCalls struct {
	// awaitingWake holds the pushes that no acknowledgment of their identity has followed.
	awaitingWake map[history.Identity][]deliveredPush
	// awaitingRelease holds the others for releasePeriod, in the order of their acknowledgments.
	awaitingRelease []deliveredPush
	// unexcused holds those of whose attempts one must ring or be shown as missed by the end of the history.
	unexcused []deliveredPush
	// pushes holds every push in order, and has a key for each identity in awaitingWake.
	pushes map[history.Identity][]pushTimes
	// faultCount is the number of faults in progress, and faultEndTime when the last one ended, or zero.
	faultCount   int
	faultEndTime time.Duration
}

type deliveredPush struct {
	push, acknowledgment history.Event
}

func (h *heldCalls) observeFault(event *history.Event, action string) {
	if action == history.ActionRecover {
		h.faultCount, h.faultEndTime = h.faultCount-1, event.Time
	} else {
		h.faultCount++
	}
}

func (h *heldCalls) observePush(event *history.Event) {
	h.awaitingWake[event.Identity] = append(h.awaitingWake[event.Identity], deliveredPush{push: *event})
	h.pushes[event.Identity] = append(h.pushes[event.Identity], pushTimes{event.Time, replay.Never})
}

func (h *heldCalls) observeAcknowledgment(event *history.Event) {
	for index, delivered := range h.awaitingWake[event.Identity] {
		pushes := h.pushes[event.Identity]
		pushes[len(pushes)-1-index].acknowledgment = event.Time
		h.awaitingRelease = append(h.awaitingRelease, deliveredPush{delivered.push, *event})
	}
	delete(h.awaitingWake, event.Identity)
}

// advanceHeldCalls judges the wakes whose releasePeriod has ended by now.
func (c *Checker) advanceHeldCalls(now time.Duration) {
	h := &c.heldCalls
	for ; len(h.awaitingRelease) > 0 && now-h.awaitingRelease[0].acknowledgment.Time > releasePeriod; h.awaitingRelease = h.awaitingRelease[1:] {
		if delivered := h.awaitingRelease[0]; c.isPushUnanswered(&delivered) && !c.isWakeExcused(&delivered) {
			h.unexcused = append(h.unexcused, delivered)
		}
	}
}

// listPushedCalls returns nil if the history lacks the start of any of them.
func (c *Checker) listPushedCalls(delivered *deliveredPush) (calls []*replay.Call) {
	for _, id := range c.symbols.GetCalls(delivered.push.Calls) {
		call := c.state.FindCall(id)
		if call == nil || !call.Has(replay.Start) {
			return nil
		}
		calls = append(calls, call)
	}
	return calls
}

// isPushUnanswered reports whether no attempt of the push has rung, been shown as missed, or been refused.
func (c *Checker) isPushUnanswered(delivered *deliveredPush) bool {
	calls := c.listPushedCalls(delivered)
	return len(calls) > 0 && !slices.ContainsFunc(calls, func(call *replay.Call) bool {
		return call.Has(replay.Ring) || call.Has(replay.Missed) || call.Outcome == history.Busy || call.Reason == history.ReasonDeclined
	})
}

// isWakeExcused reports whether the phone may have had no chance to show the attempt, or may have answered busy.
func (c *Checker) isWakeExcused(delivered *deliveredPush) bool {
	startTime, ackTime := delivered.push.Time, delivered.acknowledgment.Time
	for _, call := range c.listPushedCalls(delivered) {
		startTime = min(startTime, call.Times[replay.Start]-2*c.maxSkew)
	}
	id := replay.PhoneID{Identity: delivered.push.Identity, Incarnation: delivered.acknowledgment.Incarnation}
	phone, h := c.state.GetPhone(id), &c.heldCalls
	// The first release takes up to timing.HeldInviteWait, and a fault may lose it. A killed phone gets no second one.
	wasKilledEarly := phone.LastKillTime >= ackTime && (phone.LastKillTime < ackTime+timing.HeldInviteWait || h.faultCount > 0 || h.faultEndTime > startTime)
	return ackTime+releasePeriod > startTime+timing.InviteHoldTime || wasKilledEarly || !c.state.IsAvailable(id, startTime) ||
		c.isWaived(id.Identity, ackTime) || phone.ActiveCalls > 0 || phone.LastCallEndTime > startTime
}

func (c *Checker) finishHeldCalls() {
	if len(c.heldCalls.unexcused) == 0 {
		return
	}
	missedCalls := c.groupMissedCallsByCallee()
	for _, delivered := range c.heldCalls.unexcused {
		explainsPush := func(call *replay.Call) bool { return c.isPushOfEndedAttempt(&delivered.push, call) }
		if c.isPushUnanswered(&delivered) && !slices.ContainsFunc(missedCalls[delivered.push.Identity], explainsPush) {
			c.addCallViolation(RuleLostCall, c.listPushedCalls(&delivered)[0], delivered.push, delivered.acknowledgment)
		}
	}
}
