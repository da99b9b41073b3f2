package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// pushQuery asks the other members whether the pendingPush with these IDs is still needed. They adopt the pushes of a member
// whose links have closed during a pause, and that member misses their notices. With a zero attempt it asks only for the verdict.
type pushQuery struct {
	attempt, heldAttempt push.AttemptID
}

func (q *pushQuery) transcode(c *codec.Codec) {
	c.Array(q.attempt[:])
	c.Array(q.heldAttempt[:])
}

// detectPause must be called in each Advance, which the renewal of the lease causes more often than timing.LinkCloseTimeout.
func (c *pushClient) detectPause(now clock.Time) {
	if c.advanceTime != 0 && now.Sub(c.advanceTime) >= timing.LinkCloseTimeout {
		c.resumeTime = now
	}
	c.advanceTime = now
}

// queryPushAfterPause reports whether it has sent a pushQuery in place of the request of p. It does so for
// timing.PushQueryTimeout after a pause and once for each later push, if the hold time of invite began before the end of that pause.
// Within timing.FinalPushLeadTime of the expiry, which the phone needs for its wake, the limit is timing.FinalPushQueryTimeout.
func (l *Lighthouse) queryPushAfterPause(now clock.Time, p *pendingPush, invite *heldInvite) bool {
	resumeTime, leadTime := l.pushes.resumeTime, invite.expiryTime.Sub(now)
	if resumeTime == 0 || invite.expiryTime.Sub(resumeTime) >= timing.InviteHoldTime || leadTime <= timing.MinPushQueryLeadTime {
		return false
	}
	if leadTime <= timing.FinalPushLeadTime && now.Sub(resumeTime) >= timing.FinalPushQueryTimeout {
		return false
	}
	if now.Sub(resumeTime) >= timing.PushQueryTimeout && now.Sub(p.startTime) >= timing.PushRetryInterval {
		return false
	}
	p.timer = now.Add(timing.PushRetryInterval)
	l.broadcastNotice(now, &notice{kind: noticeCancelled, query: pushQuery{p.attempt, p.heldAttempt}})
	return true
}

// advanceQueryDeadlines asks the other members for the verdicts of the invites whose second or final push is due in
// timing.VerdictQueryLeadTime, because a member that is cut off misses that notice. No push waits for the response. It returns
// when it must run again.
func (l *Lighthouse) advanceQueryDeadlines(now clock.Time) clock.Time {
	return l.popDueDeadlines(now, &l.pushes.queryDeadlines, func(deadline *verdictDeadline, _ *heldInvite, _ *registry.Binding) {
		l.broadcastNotice(now, &notice{kind: noticeCancelled, query: pushQuery{heldAttempt: deadline.attempt}})
	})
}

// handlePushQuery repeats the notices that the sender of query has missed.
func (l *Lighthouse) handlePushQuery(now clock.Time, query *pushQuery) {
	if l.pushes.hasVerdict(query.heldAttempt) {
		l.broadcastNotice(now, &notice{kind: noticeCancelled, attempt: query.heldAttempt, hasVerdict: true})
	}
	if l.pushes.recent.GetStatus(query.attempt) == push.StatusAccepted {
		l.broadcastNotice(now, &notice{kind: noticePushed, attempt: query.attempt})
	}
}
