package sim

import (
	"bytes"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// callKey names one side of a call.
type callKey struct {
	id     phone.CallID
	device uint32
}

// call is one side of a call or attempt in progress.
type call struct {
	token       population.Token
	side        history.Side
	isConnected bool
	// hasAnswered is set at a callee from its answer onward. Only a hang-up ends the call if the caller is gone.
	hasAnswered bool
	// hasHungUp keeps the drain from hanging up twice.
	hasHungUp bool
	startTime clock.Time
}

var outcomes = [...]history.Outcome{
	phone.OutcomeConnected: history.Connected, phone.OutcomeRejected: history.Rejected,
	phone.OutcomeBusy: history.Busy, phone.OutcomeTimedOut: history.TimedOut,
}

// buildDescription returns the description that author sends, valid until the next call.
func (w *worker) buildDescription(token population.Token, author history.Side) []byte {
	token.Author = author
	if w.load.Caller.Description == workload.DescriptionWebRTC {
		w.description = w.secrets.AppendSDP(w.description[:0], token)
	} else {
		w.description = w.secrets.AppendDescription(w.description[:0], token, w.load.Caller.DescriptionSize)
	}
	return w.description
}

func (w *worker) parseToken(description []byte) (population.Token, bool) {
	if w.load.Caller.Description == workload.DescriptionWebRTC {
		return w.secrets.ParseSDPToken(description)
	}
	return population.ParseToken(description)
}

func (w *worker) verifyDescription(token population.Token, author history.Side, description []byte) {
	if !bytes.Equal(description, w.buildDescription(token, author)) {
		w.addViolation("the session description from the %s of call %d did not arrive intact", author, token.Call)
	}
}

func (w *worker) handleCallEvent(device *device, event *phone.Event) {
	key := callKey{event.Call, device.phone.GetIndex()}
	if event.Kind == phone.EventRing {
		w.handleRing(device, key, event)
		return
	}
	call, isKnown := w.calls[key]
	if !isKnown {
		w.addViolation("identity %d had the event %q for a call that is not in progress", w.users[device.user].identity, event.Kind)
		return
	}
	switch event.Kind {
	case phone.EventRingback:
		w.counters.ringbackCount++
		w.recordEvent(history.Event{Kind: history.KindRingback, Call: call.token.Call})
		if plan := w.getPlan(call.token); plan.Cancels {
			w.scheduleAction(timerCancel, key, plan.CancelTime)
		}
	case phone.EventOutcome:
		w.handleOutcome(key, call, event)
	case phone.EventCalleeConnected:
		w.recordEvent(history.Event{Kind: history.KindCalleeConnected, Call: call.token.Call})
		w.holdCall(key, call)
	case phone.EventCallEnd:
		w.recordEvent(history.Event{Kind: history.KindCallEnd, Call: call.token.Call, Side: call.side, Reason: w.reasons[event.Reason]})
		delete(w.calls, key)
	case phone.EventPeerSilent, phone.EventPeerResponsive: // A simulated user waits, so that the checker sees a lost hang-up.
	default:
		w.addViolation("call %d had the event %q, which no simulated user causes", call.token.Call, event.Kind)
	}
}

func (w *worker) getPlan(token population.Token) population.Plan {
	if token.IsRollCall {
		return population.Plan{Response: population.Reject}
	}
	return population.DrawPlan(w.load, token.Call)
}

func (w *worker) handleRing(device *device, key callKey, event *phone.Event) {
	token, isValid := w.parseToken(event.Data)
	if !isValid || int(max(token.Caller, token.Callee)) >= w.load.Phones {
		token = population.Token{}
	}
	w.verifyDescription(token, history.Caller, event.Data)
	if event.Caller.DisplayName != w.secrets.FormatDisplayName(token.Caller) {
		w.addViolation("call %d rang with the wrong caller's name", token.Call)
	}
	w.calls[key] = call{token: token, side: history.Callee, startTime: w.now}
	w.endNotice(device.user, key.id)
	delete(w.unsettledAttempts, key.id)
	w.recordDeviceEvent(device, history.Event{Kind: history.KindRing, Call: token.Call, Version: event.Version})
	device.phone.AcknowledgeCall(w.now, key.id)
	switch plan := w.getPlan(token); plan.Response {
	case population.Answer:
		w.scheduleAction(timerAnswer, key, plan.RingTime)
	case population.Reject:
		w.scheduleAction(timerEndCall, key, plan.RingTime)
	case population.Ignore:
	}
}

func (w *worker) handleOutcome(key callKey, call call, event *phone.Event) {
	w.recordEvent(history.Event{Kind: history.KindOutcome, Call: call.token.Call, Outcome: outcomes[event.Outcome], Reason: w.reasons[event.Reason]})
	w.announceAttempt(attemptNotice{ID: key.id, Callee: call.token.Callee, HasEnded: true})
	if event.Outcome == phone.OutcomeConnected {
		w.verifyDescription(call.token, history.Callee, event.Data)
		w.holdCall(key, call)
		return
	}
	delete(w.calls, key)
	if call.token.IsRollCall {
		w.finishRollCallAttempt(&call, event)
	} else if event.Outcome != phone.OutcomeRejected && event.Reason != phone.ReasonPowerOff && w.random.Float64() < w.load.Caller.Redial {
		due := w.now.Add(1 + population.DrawExponential(w.random, w.load.Caller.RedialDelay))
		*w.timers.Add(due) = timer{kind: timerRedial, key: key, target: uint32(call.token.Callee)}
	}
}

// holdCall marks one side as connected, and schedules the hang-up if it is that side's to make.
func (w *worker) holdCall(key callKey, call call) {
	call.isConnected = true
	w.calls[key] = call
	if plan := w.getPlan(call.token); plan.HangupSide == call.side {
		if w.isDraining {
			plan.HoldTime = 0
		}
		w.scheduleAction(timerEndCall, key, plan.HoldTime)
	}
}

// scheduleAction bypasses the wheel for a zero delay, which it would round up to a tick.
func (w *worker) scheduleAction(kind timerKind, key callKey, delay time.Duration) {
	if delay == 0 {
		w.actOnCall(kind, key)
	} else {
		*w.timers.Add(w.now.Add(delay)) = timer{kind: kind, key: key}
	}
}

// actOnCall does what a user decided earlier. The phone may be ahead of the events handled so far, as
// it may be ahead of a real user, and then refuses the action.
func (w *worker) actOnCall(kind timerKind, key callKey) {
	call, isInProgress := w.calls[key]
	if !isInProgress || call.hasHungUp {
		return
	}
	switch handset := &w.devices[key.device].phone; {
	case kind == timerAnswer:
		call.hasAnswered = handset.Answer(w.now, key.id, w.buildDescription(call.token, history.Callee)) == nil
		w.calls[key] = call
	case kind == timerCancel:
		_ = handset.Cancel(w.now, key.id)
	case handset.Hangup(w.now, key.id) != nil:
	case !call.isConnected && !call.hasAnswered:
		w.recordEvent(history.Event{Kind: history.KindReject, Call: call.token.Call})
	default:
		call.hasHungUp = true
		w.calls[key] = call
		w.recordEvent(history.Event{Kind: history.KindHangup, Call: call.token.Call, Side: call.side})
	}
}

// startDrain brings the hang-up of every connected call forward, spread evenly over duration.
func (w *worker) startDrain(duration time.Duration) {
	w.isDraining = true
	for key, call := range w.calls {
		if call.isConnected && w.getPlan(call.token).HangupSide == call.side {
			w.scheduleAction(timerEndCall, key, 1+time.Duration(w.random.Int64N(int64(duration)+1)))
		}
	}
}

// hangUpOrphans ends the answered calls that have lost a binding, or whose peer has lost power, been killed or been superseded. The others
// must be ended by the peer's hang-up, so that the checker sees a lost one, unless endsAll is set.
func (w *worker) hangUpOrphans(endsAll bool) {
	for key, call := range w.calls {
		peer := call.token.Caller
		if call.side == history.Caller {
			peer = call.token.Callee
		}
		isBindingLost := w.lostBindings[call.token.Caller].Load() || w.lostBindings[call.token.Callee].Load()
		if (call.isConnected || call.hasAnswered) && (endsAll || isBindingLost || w.wasDisruptedSince(peer, call.startTime.Add(-disruptionMargin))) {
			w.scheduleAction(timerEndCall, key, 1)
		}
	}
}
