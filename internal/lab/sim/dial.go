package sim

import (
	"errors"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// prepareCaller starts the application of an idle user, and keeps it running until action, which is due later.
func (w *worker) prepareCaller(callerIndex uint32, due clock.Time, action timer) {
	caller := &w.users[callerIndex]
	device := w.devices[caller.active]
	w.setDialing(caller, true)
	if device.isAsleep {
		w.wakePhone(device, device.phone.WakeToCall)
	}
	w.processDeviceEvents(device)
	action.key.device = caller.active
	if due <= w.now { // The wheel's horizon would not cover it.
		w.handleTimer(due, &action)
	} else {
		*w.timers.Add(due) = action
	}
}

func (w *worker) setDialing(caller *user, isDialing bool) {
	w.counters.dialingCount += boolToInt(isDialing) - boolToInt(caller.isDialing)
	caller.isDialing = isDialing
}

// releaseCaller ends prepareCaller, and reports whether the user is still able to start an attempt.
func (w *worker) releaseCaller(callerIndex uint32) bool {
	caller := &w.users[callerIndex]
	w.setDialing(caller, false)
	return w.isFree(caller) && (w.isRegistered(caller) || w.devices[caller.active].isWaking)
}

// startCall records an attempt that was due at scheduled. It waits for the caller's wake, if that is pending.
func (w *worker) startCall(scheduled clock.Time, callerIndex uint32, callee history.Identity, isRollCall bool) {
	caller := &w.users[callerIndex]
	device := w.devices[caller.active]
	w.callCount++
	token := population.Token{
		Call:   (w.callCount*maxWorkers+uint64(w.index))*uint64(w.shardCount) + uint64(w.shardIndex),
		Caller: caller.identity, Callee: callee, IsRollCall: isRollCall,
	}
	attempt := &waitingAttempt{call{token: token, side: history.Caller, startTime: w.now}, phone.Attempt{
		Callee: w.getIdentityKey(callee), CalleeHome: w.getHome(callee), Timeout: w.load.Caller.Timeout,
	}}
	if isRollCall {
		attempt.parameters.Timeout = max(attempt.parameters.Timeout, minRollCallTimeout)
	}
	w.counters.attemptCount++
	event := history.Event{
		Kind: history.KindCallStart, Call: token.Call, Identity: caller.identity, Incarnation: uint64(device.incarnation),
		Callee: callee, Homes: [...]history.Region{w.getHomeRegion(caller.identity), w.getHomeRegion(callee)},
		Regions: [...]history.Region{w.getCurrentRegion(caller.identity), w.getCurrentRegion(callee)},
	}
	event.Cohort = w.classifyAttempt(&event, &attempt.parameters.Callee)
	w.recordEventAt(scheduled, event)
	w.setDialing(caller, true)
	device.waitingAttempt = attempt
	w.processDeviceEvents(device)
	if device.waitingAttempt != nil {
		w.addDeviceTimer(attempt.getDeadline(), timerPollDevice, device)
	}
}

// waitingAttempt is an attempt that has started in the history, but not yet in the phone.
type waitingAttempt struct {
	call       call
	parameters phone.Attempt
}

func (a *waitingAttempt) getDeadline() clock.Time { return a.call.startTime.Add(a.parameters.Timeout) }

// placeWaitingAttempt passes the device's waiting attempt to its phone, or ends it, unless it must wait longer.
func (w *worker) placeWaitingAttempt(device *device) {
	attempt, state := device.waitingAttempt, device.phone.GetState()
	failure := phone.Event{Outcome: phone.OutcomeTimedOut}
	switch {
	case !device.isPowered:
		failure.Reason = phone.ReasonPowerOff
	case state == phone.StateOffline:
		failure.Reason = phone.ReasonSuperseded
	case w.now >= attempt.getDeadline():
		failure.Reason = phone.ReasonTimeout
	case device.phone.GetCallCount() > 0: // A call came in during the wake.
		failure.Outcome = phone.OutcomeBusy
	default:
		attempt.parameters.Description = w.buildDescription(attempt.call.token, history.Caller)
		id, err := device.phone.Call(w.now, attempt.parameters)
		if errors.Is(err, phone.ErrNotRegistered) {
			return
		}
		w.endWait(device)
		if w.checkOperation("call", err) {
			w.calls[callKey{id, device.phone.GetIndex()}] = attempt.call
			token := &attempt.call.token
			notice := attemptNotice{ID: id, Call: token.Call, Caller: token.Caller, Callee: token.Callee}
			w.attempts.add(notice)
			w.announceAttempt(notice)
		}
		return
	}
	w.endWait(device)
	w.handleOutcome(callKey{device: device.phone.GetIndex()}, attempt.call, &failure)
}

func (w *worker) endWait(device *device) {
	device.waitingAttempt = nil
	w.setDialing(&w.users[device.user], false)
}
