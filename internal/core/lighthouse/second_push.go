package lighthouse

import (
	"crypto/sha256"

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
	l.pushes.verdictDeadlines = append(l.pushes.verdictDeadlines, verdictDeadline{attempt, now.Add(timing.VerdictTimeout), true})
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
	if !invite.isReleased && l.replica.ExpectsVerdicts(&invite.header.recipient) {
		l.pushes.verdictDeadlines = append(l.pushes.verdictDeadlines, verdictDeadline{attempt: invite.header.attempt, time: now.Add(timing.VerdictTimeout)})
	}
}

// advanceVerdictDeadlines starts the second pushes that are due, and returns when it must run again.
func (l *Lighthouse) advanceVerdictDeadlines(now clock.Time) clock.Time {
	c := &l.pushes
	for ; len(c.verdictDeadlines) > 0; c.verdictDeadlines = c.verdictDeadlines[1:] {
		deadline := &c.verdictDeadlines[0]
		if now < deadline.time {
			return deadline.time
		}
		if invite := l.heldInvites.byAttempt.Get(deadline.attempt); invite != nil && invite.hasVerdictDeadline == deadline.isDeferred {
			l.startSecondPush(now, &invite.header)
		}
		*deadline = verdictDeadline{}
	}
	return clock.Never
}

// startSecondPush does nothing for a suspended phone, which has shown its pending invites before it exited.
func (l *Lighthouse) startSecondPush(now clock.Time, header *recentDelivery) {
	binding, _ := l.replica.Lookup(&header.recipient)
	if binding.Device != header.device || binding.Presence == registry.PresenceSuspended {
		return
	}
	// Every member derives the same ID, so a gateway merges their requests, but not with those of the first push.
	digest := sha256.Sum256(header.attempt[:])
	if !l.pushes.start(now, push.AttemptID(digest[:]), header.attempt, &header.recipient, binding.Presence) {
		l.Metrics.CountDrop("pending_pushes_full")
	}
}
