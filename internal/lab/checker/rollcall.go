package checker

import (
	"slices"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

// rollCall is the state of the P1 check. The attempts of the roll call have Call.IsMarked set. Before
// the roll call a timeout proves nothing, since faults and overload may delay any attempt.
type rollCall struct {
	hasStarted bool
	// failures lists the oldest first.
	failures map[history.Identity][]rollCallFailure
	// refusals holds each identity's latest attempt with an outcome, if that was refused although it had to ring.
	refusals map[history.Identity]*replay.Call
	// reached holds the identities that have rung.
	reached map[history.Identity]bool
}

// rollCallFailure is an attempt that had to ring and did not.
type rollCallFailure struct {
	call           *replay.Call
	acknowledgment history.Event
	// wasPushed is set once a later push has shown that the binding survived.
	wasPushed bool
}

// observePush takes the version that was last acknowledged.
func (r *rollCall) observePush(event *history.Event, version uint64) {
	failures := r.failures[event.Identity]
	for index := range failures {
		failures[index].wasPushed = failures[index].wasPushed || failures[index].acknowledgment.Version == version
	}
}

// observeRing withdraws a failure if the same binding rings later, which proves that it survived. A
// ring after another registration proves nothing about it, unless the binding's own push caused that one. No
// ring withdraws a wrong answer of busy.
func (r *rollCall) observeRing(event *history.Event) {
	if failures, exists := r.failures[event.Identity]; exists {
		r.failures[event.Identity] = slices.DeleteFunc(failures, func(failure rollCallFailure) bool {
			return failure.call.Outcome != history.Busy && (failure.wasPushed || failure.acknowledgment.Version == event.Version)
		})
	}
}

// checkRollCallAttempt records a failure if nothing explains why an attempt has ended without a ring.
func (c *Checker) checkRollCallAttempt(call *replay.Call) {
	delete(c.rollCall.refusals, call.Callee)
	if !call.IsMarked || call.Has(replay.Ring) || c.isWaived(call.Callee, call.Times[replay.Start]) ||
		c.isWaived(call.Phones[history.Caller].Identity, call.Times[replay.Start]) {
		return
	}
	if call.Reason == history.ReasonCancelled || !c.state.IsUndisturbed(call.Phones[history.Caller], call.Times[replay.Start]) {
		return
	}
	since, calleeID := call.Times[replay.Start]-2*c.maxSkew, c.state.GetCurrentPhoneID(call.Callee)
	callee := c.state.GetPhone(calleeID)
	if !c.state.IsAvailable(calleeID, since) || callee.ActiveCalls > 0 || callee.LastCallEndTime > since {
		return
	}
	if call.Outcome == history.Busy && call.Reason != history.ReasonCalleeBusy {
		c.rollCall.refusals[call.Callee] = call
		return
	}
	failure := rollCallFailure{call: call, acknowledgment: c.getLastAcknowledgment(call.Callee)}
	c.rollCall.failures[call.Callee] = append(c.rollCall.failures[call.Callee], failure)
}

// finishRollCallAttempt reports at most one violation for each callee.
func (c *Checker) finishRollCallAttempt(call *replay.Call) {
	if !call.IsMarked {
		return
	}
	c.result.RollCallAttemptCount++
	if call.Has(replay.Ring) {
		c.result.RollCallRingCount++
		c.rollCall.reached[call.Callee] = true
	} else if c.rollCall.refusals[call.Callee] == call && !c.rollCall.reached[call.Callee] {
		c.addCallViolation(RuleRefusedRollCall, call)
	}
	if failures := c.rollCall.failures[call.Callee]; len(failures) > 0 && failures[0].call == call {
		c.addCallViolation(RuleUnreachable, call, failures[0].acknowledgment)
	}
}
