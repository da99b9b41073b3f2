package lighthouse

import (
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// announceWake makes every member set the wakeTime of the invites that registration may release. A member that has restarted
// since the suspension would not know otherwise that the phone sends verdicts.
func (l *Lighthouse) announceWake(now clock.Time, callee *identity.ID, registration *signaling.Registration) {
	for _, invite := range l.heldInvites.byCallee.Get(*callee) {
		if registration.SendsVerdicts && registration.Device == invite.header.device && invite.hasFirstFragment() {
			l.broadcastNotice(now, &notice{kind: noticePushed, attempt: invite.header.attempt, hasVerdict: true})
		}
	}
}

// scheduleFinalPush applies a noticePushed or an inviteCopy. It schedules no push that is due in less than minDelay.
func (l *Lighthouse) scheduleFinalPush(now clock.Time, attempt push.AttemptID, isWake bool, minDelay time.Duration) {
	invite, c := l.heldInvites.byAttempt.Get(attempt), &l.pushes
	if invite == nil {
		return
	}
	if isWake {
		invite.wakeTime = now
	}
	if invite.pushedVersion != 0 {
		return
	}
	invite.pushedVersion = invite.header.delivery.Version
	if pushTime := invite.expiryTime.Add(-timing.FinalPushLeadTime); pushTime.Sub(now) >= minDelay {
		c.addDeadline(&c.finalDeadlines, verdictDeadline{attempt: attempt, time: pushTime})
	}
}

// advanceFinalDeadlines starts the final pushes that are due, and returns when it must run again. One is due if the callee has not
// registered since the first push, as after an early kill, or has left the invite undecided, as during a deferred screening.
func (l *Lighthouse) advanceFinalDeadlines(now clock.Time) clock.Time {
	return l.popDueDeadlines(now, &l.pushes.finalDeadlines, func(_ *verdictDeadline, invite *heldInvite, binding *registry.Binding) {
		isDue := binding.Version == invite.pushedVersion
		if invite.wakeTime != 0 && !isDue {
			isDue = now.Sub(invite.wakeTime) > timing.ReleaseRepeatDelay+timing.VerdictTimeout
		}
		if isDue && !invite.sharesFinalPush {
			l.repeatPush(now, invite, binding, "final")
			l.heldInvites.shareFinalPush(now, invite)
		}
	})
}

// shareFinalPush cancels the callee's final pushes within timing.PushRefillInterval after that of invite. One wake releases
// all its invites, and more pushes would exhaust the rate limit of its endpoint.
func (h *heldInvites) shareFinalPush(now clock.Time, invite *heldInvite) {
	for _, other := range h.byCallee.Get(invite.header.recipient) {
		if other != invite && other.expiryTime.Sub(now) < timing.FinalPushLeadTime+timing.PushRefillInterval {
			other.sharesFinalPush = true
		}
	}
}
