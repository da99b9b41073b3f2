package lighthouse

import (
	"crypto/sha256"
	"slices"
	"sort"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// verdictDeadline is the time by which a callee that is still running has rung, refused or dismissed the invite of attempt.
type verdictDeadline struct {
	attempt push.AttemptID
	time    clock.Time
	// isDeferred is set if the callee has said that it waits for the caller. That replaces the deadline of the release.
	isDeferred bool
}

// addDeadline inserts deadline into queue, and schedules the query that precedes its push.
func (c *pushClient) addDeadline(queue *[]verdictDeadline, deadline verdictDeadline) {
	*queue = insertDeadline(*queue, deadline)
	c.queryDeadlines = insertDeadline(c.queryDeadlines, verdictDeadline{attempt: deadline.attempt, time: deadline.time.Add(-timing.VerdictQueryLeadTime)})
}

func insertDeadline(queue []verdictDeadline, deadline verdictDeadline) []verdictDeadline {
	return slices.Insert(queue, sort.Search(len(queue), func(index int) bool { return queue[index].time > deadline.time }), deadline)
}

// scheduleSecondPush makes every member set the verdictDeadline of the held invite with prefix, for whose caller callee is
// waiting. The phone keeps that invite only in memory, so after a kill it needs another wake to show it.
func (l *Lighthouse) scheduleSecondPush(now clock.Time, callee *identity.ID, prefix signaling.CallPrefix) {
	for _, invite := range l.heldInvites.byCallee.Get(*callee) {
		if invite.hasPrefix(prefix) && !invite.hasVerdictDeadline {
			l.broadcastNotice(now, &notice{kind: noticePushed, attempt: invite.header.attempt, defersVerdict: true})
		}
	}
}

// setVerdictDeadline also keeps the invite of attempt for at least timing.DeferredHoldTime. Only its first call has an effect.
func (l *Lighthouse) setVerdictDeadline(now clock.Time, attempt push.AttemptID) {
	h := l.heldInvites
	invite := h.byAttempt.Get(attempt)
	if invite == nil || invite.hasVerdictDeadline {
		return
	}
	invite.hasVerdictDeadline = true
	l.pushes.addDeadline(&l.pushes.verdictDeadlines, verdictDeadline{attempt, now.Add(timing.VerdictTimeout), true})
	age := min(invite.postponeDeadline(now).delivery.Age, timing.InviteHoldTime)
	invite.maxAge = max(invite.maxAge, age+timing.DeferredHoldTime)
	if expiryTime := now.Add(timing.DeferredHoldTime); expiryTime > invite.expiryTime {
		h.getList(invite).Remove(invite.element)
		invite.expiryTime = expiryTime
		h.insertInOrder(invite)
	}
}

// setReleaseDeadline sets this member's verdictDeadline at the end of the first release of invite, because the callee may have
// been killed before that arrived. The hold time stays, since the phone may not remember an older attempt.
func (l *Lighthouse) setReleaseDeadline(now clock.Time, invite *heldInvite) {
	if !invite.isReleased && (invite.wakeTime != 0 || l.replica.ExpectsVerdicts(&invite.header.recipient)) {
		l.pushes.addDeadline(&l.pushes.verdictDeadlines, verdictDeadline{attempt: invite.header.attempt, time: now.Add(timing.VerdictTimeout)})
	}
}

// extendHoldAfterLateWake treats a wake like a query if the invite would expire before the second push could start the phone
// again. It needs an attempt that began during the suspension, which the phone cannot have shown and forgotten.
func (l *Lighthouse) extendHoldAfterLateWake(now clock.Time, invite *heldInvite) {
	if invite == nil || invite.unsentVersion == 0 || invite.wakeTime == 0 || invite.expiryTime.Sub(now) >= timing.DeferredHoldTime {
		return
	}
	// Without a lease, the member may have applied that version long after its commit.
	if binding, _ := l.replica.Lookup(&invite.header.recipient); binding.Version == invite.unsentVersion+1 && l.replica.HasLease(now) {
		l.broadcastNotice(now, &notice{kind: noticePushed, attempt: invite.header.attempt, defersVerdict: true})
	}
}

// advanceVerdictDeadlines starts the second pushes that are due, and returns when it must run again. A suspended phone gets
// none, because it has shown its pending invites before it exited.
func (l *Lighthouse) advanceVerdictDeadlines(now clock.Time) clock.Time {
	return l.popDueDeadlines(now, &l.pushes.verdictDeadlines, func(deadline *verdictDeadline, invite *heldInvite, binding *registry.Binding) {
		if invite.hasVerdictDeadline == deadline.isDeferred && binding.Presence != registry.PresenceSuspended {
			l.repeatPush(now, invite, binding, "")
		}
	})
}

// popDueDeadlines passes each due element of queue to handleDeadline, if its invite is still held for the binding's device and
// has had no verdict. It returns the time of the next element.
func (l *Lighthouse) popDueDeadlines(now clock.Time, queue *[]verdictDeadline, handleDeadline func(*verdictDeadline, *heldInvite, *registry.Binding)) clock.Time {
	for ; len(*queue) > 0; *queue = (*queue)[1:] {
		deadline := &(*queue)[0]
		if now < deadline.time {
			return deadline.time
		}
		if invite := l.heldInvites.byAttempt.Get(deadline.attempt); invite.hasFirstFragment() && !l.pushes.hasVerdict(deadline.attempt) {
			if binding, _ := l.replica.Lookup(&invite.header.recipient); binding.Device == invite.header.device {
				handleDeadline(deadline, invite, &binding)
			}
		}
		*deadline = verdictDeadline{}
	}
	return clock.Never
}

// repeatPush derives the push's ID from label. Every member derives the same, so a gateway merges their requests, but not with
// those of an earlier push.
func (l *Lighthouse) repeatPush(now clock.Time, invite *heldInvite, binding *registry.Binding, label string) {
	header := &invite.header
	digest := sha256.Sum256(append([]byte(label), header.attempt[:]...))
	l.startPush(now, push.AttemptID(digest[:]), header, binding)
}
