package calls

import (
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/push"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// urgentPushCount is the number of an attempt's pushes that use the urgent budget of its callee, unless it has low priority.
const urgentPushCount = 3

var pushCauses = [...]push.Cause{
	registry.PresenceAwake: push.CauseUnresponsive, registry.PresenceSuspended: push.CauseSuspended, registry.PresenceUnknown: push.CausePresenceUnknown,
}

// updateAttempt follows each transmission. It ends a cancelled attempt, and schedules wakeCallee for an undecided one.
func (l *Leader) updateAttempt(now clock.Time, id *identity.ID, binding *registry.Binding, record *inbox.Record, tracked *trackedAttempt) {
	// A CANCEL alone creates nothing. It may belong to an attempt that has rung, and whose record is gone.
	if !isUndecided(record) || record.State == signaling.RecordNone && tracked.GetFirstFragment() == nil {
		return
	}
	isAwake := binding.Route.SpineGroup != 0 && binding.Presence == registry.PresenceAwake
	if isAwake && tracked.IsProvisional {
		return // The phone has not been sent the invite, and so cannot respond yet.
	}
	if !tracked.State.isHandled {
		tracked.State.isHandled, tracked.State.owesPush = true, true
	}
	if tracked.IsCancelled {
		l.proposeChange(now, id, record, inbox.Change{Operation: inbox.Miss})
	}
	if tracked.IsScheduled() {
		return
	}
	if isAwake {
		l.attempts.Schedule(tracked, now.Add(timing.AwakePushDelay))
	} else {
		l.attempts.Schedule(tracked, now)
	}
}

// wakeCallee records and pushes an attempt to which its callee has not responded. It sends the phone no frame.
func (l *Leader) wakeCallee(now clock.Time, tracked *trackedAttempt) {
	id, binding, found := l.lookupCallee(now, tracked.Callee)
	if !found {
		return
	}
	state, record := &tracked.State, l.lookupRecord(&id, tracked.CallID)
	if record.State == signaling.RecordNone && !tracked.IsCancelled && !state.isAppended {
		state.isAppended = l.proposeChange(now, &id, &record, inbox.Change{Operation: inbox.Append})
	}
	if state.hasResponse {
		state.hasResponse = false
		return
	}
	isWaiting := tracked.IsLive(now) && isUndecided(&record)
	// A caller that uses up the budget could otherwise choose the time of a wake, long after its last frame.
	isDue := state.owesPush && (!state.isOverBudget || now < tracked.ExpiryTime)
	if !isDue && !isWaiting || state.pushCount > len(timing.PushSchedule) {
		return
	}
	if token := binding.PushToken.GetStatus(); token.ID != 0 && !token.IsGone {
		cause := pushCauses[binding.Presence]
		if state.pushCount > 0 {
			cause = push.CauseRepeated
		}
		if retryTime := l.Pushes.Request(now, &id, cause, !tracked.IsLowPriority && state.pushCount < urgentPushCount); retryTime != 0 {
			state.isOverBudget = true
			l.attempts.Schedule(tracked, retryTime)
			return
		}
	}
	if (isWaiting || tracked.IsProvisional) && state.pushCount < len(timing.PushSchedule) {
		l.attempts.Schedule(tracked, now.Add(timing.PushSchedule[state.pushCount]))
	}
	state.owesPush = false
	state.pushCount++
}

// requestSinglePush requests a push for which no caller waits. Beyond the budget there is none, because it would be late.
func (l *Leader) requestSinglePush(now clock.Time, id *identity.ID, cause push.Cause) {
	if l.Pushes.Request(now, id, cause, false) != 0 {
		l.Metrics.CountDrop("push_over_budget")
	}
}

// keepOwedPush precedes the erasure of tracked. While the group has no leader, the previous one may have committed the record and
// failed before a gateway had the push.
func (l *Leader) keepOwedPush(now clock.Time, tracked *trackedAttempt) {
	state := &tracked.State
	switch {
	case state.isOverBudget && state.owesPush:
		l.Metrics.CountDrop("push_over_budget")
	case !l.Replica.HasLease(now) && (state.owesPush || !state.isHandled):
		if id, _, found := l.Replica.LookupPrefix(tracked.Callee); found && isUnknownToCallee(l.lookupRecord(&id, tracked.CallID)) {
			l.Pushes.HandleNotice(now, &id, timing.PushLifetime-timing.AttemptRetention)
		}
	}
}

// isUnknownToCallee reports whether record is that of a call that no process has claimed or acknowledged.
func isUnknownToCallee(record inbox.Record) bool {
	return record.Kind == inbox.KindCall && len(record.Body) > 0 && record.Nonce == 0
}

// NeedsPush implements push.Group.NeedsPush.
func (l *Leader) NeedsPush(now clock.Time, id identity.ID) bool {
	if _, _, found := l.lookupCallee(now, getPrefix(&id)); !found {
		return false
	}
	for tracked := range l.attempts.IterateRecent(getPrefix(&id)) {
		if tracked.GetFirstFragment() != nil && l.lookupRecord(&id, tracked.CallID).State == signaling.RecordNone {
			return true
		}
	}
	return slices.ContainsFunc(l.Replica.ListRecords(&id), isUnknownToCallee)
}

// recordResponse suppresses the next push for an attempt that has reached its callee. It does nothing for nil. The timer runs until
// the response's change is committed, so the attempt gets its record and its later pushes if that change is void.
func recordResponse(tracked *trackedAttempt) {
	if tracked != nil {
		tracked.State.isHandled, tracked.State.owesPush, tracked.State.hasResponse = true, false, true
	}
}

// handleProposal adds the changes that follow from an accepted registration to its commit.
func (l *Leader) handleProposal(now clock.Time, request *registry.Request, previous, next *registry.Binding) {
	if request.IsRefresh {
		return
	}
	l.Pushes.Cancel(now, &request.Identity)
	holdsBinding := previous.Device == request.Device && previous.Incarnation != 0
	if request.ClaimNonce != 0 && !request.Takeover && !request.Logout && holdsBinding {
		l.claimForWake(now, request, next)
	}
	// If the group has lost the phone's latest version, its incarnation may be older than it seems.
	if next.Incarnation != previous.Incarnation && request.HeldVersion <= previous.Version {
		l.discardEndRecords(now, &request.Identity)
	}
}

// claimForWake saves a woken phone the round trip of its claims.
func (l *Leader) claimForWake(now clock.Time, request *registry.Request, next *registry.Binding) {
	id := &request.Identity
	for tracked := range l.attempts.IterateRecent(getPrefix(id)) {
		record := l.lookupRecord(id, tracked.CallID)
		claim := inbox.Change{Operation: inbox.Claim, Record: inbox.Record{Nonce: request.ClaimNonce}, Tenure: next.Tenure}
		if l.isLive(now, &record, tracked) && isUndecided(&record) && l.proposeChange(now, id, &record, claim) {
			recordResponse(tracked)
		}
	}
}

// HandleSuspension reports whether the phone counts as suspended from now on. The confirmation follows the commit of its
// acknowledgments.
func (l *Leader) HandleSuspension(now clock.Time, request *Request, binding *registry.Binding) bool {
	id := &request.Identity
	isNew := binding.Version == request.Version && binding.Presence != registry.PresenceSuspended
	l.proposeRequest(now, request)
	if isNew && l.RedeliverClaims(now, id, request.Nonce, request.Acknowledged) {
		return false
	}
	l.Replica.MarkSuspended(id, request.Version)
	if isNew {
		// The phone has ignored the invites that went down its route while the suspension was on its way up.
		l.Pushes.Cancel(now, id)
		for tracked := range l.attempts.IterateRecent(getPrefix(id)) {
			if tracked.IsLive(now) && !slices.Contains(request.Acknowledged, tracked.CallID) {
				tracked.State.hasResponse = false
				l.attempts.Schedule(tracked, now)
			}
		}
	}
	l.answerOrWait(now, request)
	return true
}

// RedeliverClaims reports whether the process with nonce has an unacknowledged claim of an attempt whose caller may still wait.
// Its delivery may have been lost, and a claimed attempt gets no further push, so the phone must not suspend yet.
func (l *Leader) RedeliverClaims(now clock.Time, id *identity.ID, nonce signaling.ClaimNonce, acknowledged []signaling.CallID) (hasClaim bool) {
	for _, record := range l.Replica.ListRecords(id) {
		if record.Nonce == 0 || record.Nonce != nonce || slices.Contains(acknowledged, record.CallID) {
			continue
		}
		if tracked := l.findAttempt(id, record.CallID); tracked.IsLive(now) {
			l.releaseInvite(now, id, &record, tracked)
			hasClaim = true
		} else if !hasExpired(now, tracked) && l.getVisibility(now, id, &record, nonce) != visibilityReported {
			hasClaim = true
		}
	}
	return hasClaim
}
