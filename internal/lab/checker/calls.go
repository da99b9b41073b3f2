package checker

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// hangupTimeout is the delay after which a hang-up counts as lost. Without a bound, the other user's
// own hang-up would hide the loss. It exceeds two keepalive intervals, within which a phone that lost
// both portals is reachable again.
const hangupTimeout = time.Minute

// maxRingDelay is the longest lifetime of an invite that the caller sent just before its outcome, with the drift of clocks.
const maxRingDelay = timing.MaxFrameLifetime + timing.FenceMargin

func (c *Checker) checkRepeatedStep(call *replay.Call, event *history.Event) {
	switch event.Kind {
	case history.KindHangup: // A user may press the key twice.
	case history.KindMissed: // observeReport has checked it.
		if event.State == history.ReportMissed {
			call.ReportState = history.ReportMissed
		}
	case history.KindOutcome:
		c.addCallViolation(RuleSecondOutcome, call, *event)
	case history.KindRing:
		c.addCallViolation(RuleSecondRing, call, *event)
	default:
		c.addCallViolation(RuleRepeatedEvent, call, *event)
	}
}

// checkCall checks the steps of a call against each other. A ring may follow any outcome but
// connected, by up to maxRingDelay, because an invite can be in flight when the caller gives up.
func (c *Checker) checkCall(call *replay.Call) {
	for step := range call.Times {
		if call.Has(replay.Step(step)) && !c.mayPrecede(call, replay.Start, replay.Step(step)) {
			c.addCallViolation(RuleUnknownCall, call)
			return
		}
	}
	isConnected := call.Outcome == history.Connected
	lacksRing := func(effect replay.Step) bool { return call.Has(effect) && !c.mayPrecede(call, replay.Ring, effect) }
	lacksConnection := func(effect replay.Step) bool {
		return call.Has(effect) && (!isConnected || !c.mayPrecede(call, replay.Outcome, effect))
	}
	follows := func(later, earlier replay.Step) bool {
		return call.Has(later) && call.Has(earlier) && !c.mayPrecede(call, later, earlier)
	}
	for _, check := range [...]struct {
		rule       *Rule
		isViolated bool
	}{
		{RuleMissingOutcome, !call.Has(replay.Outcome)},
		{RuleWrongCallee, call.Has(replay.Ring) && call.Phones[history.Callee].Identity != call.Callee},
		{RuleWrongCallee, call.Has(replay.Missed) && call.MissedIdentity != call.Callee},
		{RuleRungAndMissed, call.Has(replay.Ring) && call.Has(replay.Missed) && call.ReportState == history.ReportMissed},
		{RuleLateRing, follows(replay.Ring, replay.Outcome) &&
			call.Times[replay.Ring]-call.Times[replay.Outcome] > maxRingDelay+c.getSkew(call.Shards[replay.Ring], call.Shards[replay.Outcome])},
		{RuleConnectedWithoutRing, isConnected && lacksRing(replay.Outcome)},
		{RuleCalleeConnectedAlone, lacksConnection(replay.CalleeConnected)},
		{RuleConnectedAfterEnd, follows(replay.CalleeConnected, replay.CalleeEnd)},
		{RuleUnexpectedEnd, lacksRing(replay.CalleeEnd) || lacksConnection(replay.CallerEnd)},
		{RuleDeclinedWithoutRejection, call.Reason == history.ReasonDeclined && call.Has(replay.Ring) && !c.mayBeRejected(call)},
		{RuleDescriptionMismatch, min(call.Descriptions[0], call.Descriptions[1]) != 0 && call.Descriptions[0] != call.Descriptions[1]},
		{RuleLateRefusal, call.Outcome == history.Busy && call.Reason == history.ReasonOverload &&
			follows(replay.Outcome, replay.Ringback)},
	} {
		if check.isViolated {
			c.addCallViolation(check.rule, call)
		}
	}
	c.checkOpenSide(call, history.Caller)
	c.checkOpenSide(call, history.Callee)
}

// checkEarlyRingback checks the oldest of earlyRingbacks, once its ring is due. The lighthouse sends the ringback and the
// permission to ring together, so only a fault or an early end separates them. The claim's record must then be reported.
func (c *Checker) checkEarlyRingback() {
	call := c.earlyRingbacks[0]
	c.earlyRingbacks = c.earlyRingbacks[1:]
	if call.Has(replay.Ring) || !call.Has(replay.Start) {
		return
	}
	since, ringbackTime := call.Times[replay.Start]-2*c.maxSkew, call.Times[replay.Ringback]
	isEndedByCaller := slices.Contains([]history.Reason{history.ReasonCancelled, history.ReasonTimeout, history.ReasonPowerOff, history.ReasonSuperseded}, call.Reason)
	if isEndedByCaller && call.Times[replay.Outcome]-ringbackTime <= timing.MaxRoundTrip ||
		c.faults.wasActiveSince(since) || !c.state.IsUndisturbed(c.state.GetCurrentPhoneID(call.Callee), since) {
		c.requireReport(call.Callee, call.GetEvent(replay.Ringback), ringbackTime+maxRingDelay)
	} else {
		c.addCallViolation(RuleRingbackWithoutRing, call)
	}
}

// checkOpenSide checks a side that is still in the call at the end of the history. That is legal for
// a phone that lost power or was killed, and for a connected call in a history that stops before the drain phase.
func (c *Checker) checkOpenSide(call *replay.Call, side history.Side) {
	if !call.Has(replay.Outcome) || !call.IsActive(side) {
		return
	}
	if phone := c.state.GetPhone(call.Phones[side]); phone.PowerOffTime != replay.Never || phone.LastKillTime >= call.Times[replay.GetEntryStep(side)] {
		return
	}
	isConnected, hasHungUp := call.Outcome == history.Connected, call.Has(replay.GetHangupStep(side))
	switch {
	case isConnected && !hasHungUp && c.isHangupOverdue(call, side) && c.areBothUndisturbed(call):
		c.addCallViolation(RuleLostHangup, call)
	case !isConnected || hasHungUp || c.isDraining:
		c.addCallViolation(RuleMissingEnd, call)
	}
}

// areBothUndisturbed reports whether neither phone has lost power, been killed or may have been superseded since it
// entered the call. A login counts from its start, because it may commit long before, or without, its
// acknowledgment.
func (c *Checker) areBothUndisturbed(call *replay.Call) bool {
	return c.state.IsUndisturbed(call.Phones[history.Caller], call.Times[replay.Start]) &&
		c.state.IsUndisturbed(call.Phones[history.Callee], call.Times[replay.Ring])
}

// getHangupDeadline returns when the peer's hang-up counts as lost at side. It needs hangupTimeout in one
// piece, during which neither party's binding is waived and no cut lies on the path of the call.
func (c *Checker) getHangupDeadline(call *replay.Call, side history.Side) time.Duration {
	start := call.Times[replay.GetHangupStep(side.GetPeer())]
	lossTimes := slices.Concat(c.losses[call.Phones[history.Caller].Identity].times, c.losses[call.Phones[history.Callee].Identity].times)
	slices.Sort(lossTimes)
	for _, lossTime := range lossTimes {
		if lossTime <= start+hangupTimeout {
			start = max(start, lossTime+timing.BindingRecoveryTime)
		}
	}
	for _, cut := range c.state.Cuts {
		if cut.StartTime <= start+hangupTimeout && c.state.CrossesBorder(call, cut.Region, cut.EndTime) {
			start = max(start, min(cut.EndTime, c.lastTime))
		}
	}
	return start + hangupTimeout
}

// isHangupOverdue judges a hang-up that has not arrived by the end of the history. Only a lost binding
// or a cut lets it be on its way still.
func (c *Checker) isHangupOverdue(call *replay.Call, side history.Side) bool {
	hangup := replay.GetHangupStep(side.GetPeer())
	return call.Has(hangup) && c.getHangupDeadline(call, side) <= max(c.lastTime, call.Times[hangup]+hangupTimeout)
}

// checkEnd checks that the end of a connected call at side has a cause. The stated reason cannot
// excuse it.
func (c *Checker) checkEnd(call *replay.Call, side history.Side) {
	if call.Outcome != history.Connected || !call.Has(replay.Ring) || !c.areBothUndisturbed(call) {
		return
	}
	end, peerHangup := replay.GetEndStep(side), replay.GetHangupStep(side.GetPeer())
	switch {
	case c.mayPrecede(call, peerHangup, end):
		if call.Times[end]-c.getHangupDeadline(call, side) > c.getSkew(call.Shards[peerHangup], call.Shards[end]) {
			c.addCallViolation(RuleLostHangup, call)
		}
	case c.mayPrecede(call, replay.GetHangupStep(side), end), c.isDisplacedByRestoration(call, history.Caller), c.isDisplacedByRestoration(call, history.Callee):
	default:
		c.addCallViolation(RuleDroppedCall, call)
	}
}

// isDisplacedByRestoration reports whether the phone at side has left call as superseded, and another device can have restored a higher
// version that its group had lost. That device needs no login, but must be running, and is acknowledged only afterward. A restoration
// before the start of call would have kept it from connecting.
func (c *Checker) isDisplacedByRestoration(call *replay.Call, side history.Side) bool {
	displaced := call.Phones[side]
	version := c.state.GetBinding(displaced.Identity).Version
	return call.EndReasons[side] == history.ReasonSuperseded && version != 0 && slices.ContainsFunc(c.losses[displaced.Identity].holders, func(h holder) bool {
		since := max(h.lossTime, call.Times[replay.GetEntryStep(side)]-maxRingDelay) // Its request may have been in flight.
		return h.version > version && h.incarnation != displaced.Incarnation &&
			c.state.GetPhone(replay.PhoneID{Identity: displaced.Identity, Incarnation: h.incarnation}).HasRunSince(since)
	})
}
