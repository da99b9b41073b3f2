package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxMissedCalls bounds the missed calls that await their report, if Config.MaxCalls is 1. Each further call adds one.
const maxMissedCalls = 16

// missedCall is an authentic invite that has failed the age rule, or whose caller has given up.
type missedCall struct {
	id         CallID
	caller     Caller
	reportTime clock.Time
	next       *missedCall
	// isScreeningDeferred keeps the entry until the application decides, also while the phone is offline.
	isScreeningDeferred bool
	// skipsDismissal is set while only an unverifiedInvite has caused the entry. A frame so long after the call would mark the
	// phone at its portal. The next release of a held invite causes the dismissal instead.
	skipsDismissal bool
	// suspensionReportTime, unless zero, bounds reportTime while a suspension waits for the deferred screening.
	suspensionReportTime clock.Time
}

func (t *callTable) findMissedCall(id CallID) *missedCall {
	missed := t.missedCalls
	for missed != nil && missed.id != id {
		missed = missed.next
	}
	return missed
}

func (t *callTable) getReportTime(missed *missedCall) clock.Time {
	if missed.suspensionReportTime != 0 && t.phone.registration.state == StateSuspending {
		return min(missed.reportTime, missed.suspensionReportTime)
	}
	return missed.reportTime
}

// mayBeMissed is isCurrent for a report as a missed call, which need not wait for the tenure's acknowledgment.
func (t *callTable) mayBeMissed(now clock.Time, delivery *signaling.Delivery) bool {
	g, maxAge := &t.phone.registration, timing.MaxAttempt
	if delivery.IsStale {
		// A lighthouse releases an older invite only after this device's query, so memory holds any later verdict.
		maxAge += timing.DeferredHoldTime
	}
	return delivery.Tenure == g.tenure && g.acceptsInvites() &&
		delivery.Age <= maxAge && !t.memory.mayBeEvicted(now, delivery.Age)
}

// getMissedCallDelay returns how long a later transmission of an invite that cannot ring now may still do so.
func (t *callTable) getMissedCallDelay(now clock.Time, delivery *signaling.Delivery) time.Duration {
	switch g := &t.phone.registration; {
	case g.isTenureAcknowledged && !t.isNewerThanTenure(now, delivery.Age-timing.FrameLifetime):
		return 0 // No transmission overstates its age by that much.
	case g.isTenureAcknowledged:
	case now.Sub(g.login.startTime) > delivery.Age:
		return timing.FencedMissedCallDelay
	case g.pushState != nil && now.Sub(g.login.startTime) <= delivery.Age-timing.AwakePushAge:
		// The attempt has woken a killed phone, and the fence waits for its invites. A delay would only risk the report.
		return 0
	}
	return timing.MissedCallDelay
}

// noteUnansweredInvite schedules the report of an invite that does not ring, if it was meant for this tenure.
func (t *callTable) noteUnansweredInvite(now clock.Time, delivery *signaling.Delivery, id CallID, caller *Caller) {
	if t.mayBeMissed(now, delivery) && !t.memory.mayPrecedeTakeover(now, delivery.Age) {
		if isIgnored := t.scheduleMissedCall(id, caller, now.Add(t.getMissedCallDelay(now, delivery))); isIgnored {
			t.dismissIgnoredInvite(now, delivery, id)
		}
	}
}

// noteAbandonedInvite schedules the immediate report of an invite that will never ring, if it was meant for this tenure.
func (t *callTable) noteAbandonedInvite(now clock.Time, partial *partialInvite) {
	if partial.opened != nil && t.mayBeMissed(partial.arrivalTime, &partial.delivery) && !t.memory.mayPrecedeTakeover(partial.arrivalTime, partial.delivery.Age) {
		t.scheduleMissedCall(partial.id, &partial.opened.caller, now)
	}
}

// noteDeferredInvite schedules the report of an invite that got ScreeningDefer, because this transmission may be the last.
// A suspension waits only until the next one is overdue: if that arrives, the call can still ring.
func (t *callTable) noteDeferredInvite(partial *partialInvite) {
	t.scheduleMissedCall(partial.id, &partial.opened.caller, partial.getExpiryTime())
	if missed := t.findMissedCall(partial.id); missed != nil && (missed.suspensionReportTime == 0 || !partial.delivery.IsStale) {
		missed.isScreeningDeferred, missed.reportTime = true, partial.getExpiryTime()
		// The intervals of timing.InviteSchedule grow with the age.
		missed.suspensionReportTime = partial.arrivalTime.Add(min(2*(partial.lowestAge+timing.AgeStep), timing.MaxInviteInterval))
	}
}

// expediteMissedCall makes the report of id due, if one is scheduled.
func (t *callTable) expediteMissedCall(now clock.Time, id CallID) {
	if missed := t.findMissedCall(id); missed != nil {
		missed.reportTime = min(missed.reportTime, now)
	}
}

// flushMissedCalls reports every authentic invite that has not rung, because the phone is about to go offline.
func (t *callTable) flushMissedCalls(now clock.Time) {
	for _, partial := range t.partialInvites {
		t.noteAbandonedInvite(now, partial)
	}
	t.reportMissedCalls(now, clock.Never)
}

// scheduleMissedCall sends nothing, because the attempt may be ringing at another device.
func (t *callTable) scheduleMissedCall(id CallID, caller *Caller, reportTime clock.Time) (isIgnored bool) {
	link, count := &t.missedCalls, 0
	for ; *link != nil && (*link).id != id; link = &(*link).next {
		count++
	}
	switch {
	case *link != nil:
		(*link).reportTime, (*link).skipsDismissal = min((*link).reportTime, reportTime), false
	case t.memory.isUnreported(id) && count < maxMissedCalls+int(t.phone.config.MaxCalls)-1:
		screening := t.phone.screenCaller(*caller)
		if screening != ScreeningRing && screening != ScreeningDefer {
			return true
		}
		*link = &missedCall{id: id, caller: *caller, reportTime: reportTime, isScreeningDeferred: screening == ScreeningDefer}
	}
	return false
}

func (t *callTable) getMissedCallTimer() clock.Time {
	next := clock.Never
	for missed := t.missedCalls; missed != nil; missed = missed.next {
		next = min(next, t.getReportTime(missed))
	}
	return next
}

// rescreenMissedCall returns the screening at the time of the report. Only a block overrides an earlier ScreeningRing.
func (t *callTable) rescreenMissedCall(missed *missedCall) Screening {
	if t.memory.isUnreported(missed.id) {
		screening := t.phone.screenCaller(missed.caller)
		if missed.isScreeningDeferred || screening == ScreeningIgnore || screening == ScreeningRefuse {
			return screening
		}
	}
	return ScreeningRing
}

// reportMissedCalls reports those that are due by dueTime and have had no response since they were
// noted. Each leaves a tombstone, so it neither rings nor is reported again.
func (t *callTable) reportMissedCalls(now, dueTime clock.Time) {
	for link := &t.missedCalls; *link != nil; {
		missed := *link
		if t.getReportTime(missed) > dueTime {
			link = &missed.next
			continue
		}
		screening := t.rescreenMissedCall(missed)
		if screening == ScreeningDefer {
			retryTime := now.Add(timing.ScreeningRetryInterval)
			if missed.reportTime <= dueTime {
				missed.reportTime = retryTime
			}
			missed.suspensionReportTime, link = retryTime, &missed.next
			continue
		}
		*link = missed.next
		isShown := screening == ScreeningRing && t.memory.isUnreported(missed.id)
		if isShown {
			t.removeInvite(missed.id)
			t.memory.remember(now, missed.id, verdictMissed)
			t.phone.emitShownCalls(now)
			t.phone.emitEvent(Event{Kind: EventMissedCall, Call: missed.id, Side: SideCallee, Caller: missed.caller})
		}
		if (isShown || screening != ScreeningRing) && !missed.skipsDismissal {
			t.dismissInvite(now, missed.id)
		}
	}
}
