package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// releaseInvites sends the held invites of the phones that have registered down their new bindings, at once and again
// after timing.ReleaseRepeatDelay. Only the leader does, which learns of a commit first. A follower keeps them due in
// case it leads next. It returns when it must run again.
func (l *Lighthouse) releaseInvites(now clock.Time) clock.Time {
	h := l.heldInvites
	next := min(h.removeExpired(now), l.advanceCopyBacklogs(now))
	for index := len(h.due) - 1; index >= 0 && h.due[index].repeatTime == 0; index-- {
		h.due[index].repeatTime = now.Add(timing.ReleaseRepeatDelay)
	}
	hasLease := l.replica.HasLease(now)
	mayRelease := hasLease && l.replica.IsLeader()
	for ; mayRelease && h.sentCount < len(h.due); h.sentCount++ {
		if invite := h.findDue(h.due[h.sentCount]); invite != nil {
			l.releaseInvite(now, invite)
		}
	}
	for len(h.due) > 0 {
		invite := h.findDue(h.due[0])
		switch {
		case invite == nil:
		case now < h.due[0].repeatTime:
			return min(next, h.due[0].repeatTime)
		case !hasLease:
			return next
		default:
			l.finishDueInvite(now, invite, mayRelease)
		}
		h.due[0], h.due, h.sentCount = dueInvite{}, h.due[1:], max(h.sentCount-1, 0)
	}
	return next
}

// finishDueInvite repeats the release, whose frame a failed router may have lost.
func (l *Lighthouse) finishDueInvite(now clock.Time, invite *heldInvite, mayRelease bool) {
	invite.dueCount = 0
	// An invite that the phone has not answered before its suspension waits whole for the next wake.
	if binding, _ := l.replica.Lookup(&invite.header.recipient); binding.Presence != registry.PresenceSuspended || binding.Version > invite.header.delivery.Version {
		l.heldInvites.markReleased(invite)
	}
	if mayRelease {
		l.releaseInvite(now, invite)
	}
}

// postponeDeadline returns the header of an invite that is sent at now.
//
// It postpones the deadline by the time of the wait, and adds at least as much to the age. That keeps
// what the age rule assumes: an invite expires within its age and timing.FrameLifetime of its attempt's start.
func (i *heldInvite) postponeDeadline(now clock.Time) recentDelivery {
	header, holdTime := i.header, now.Sub(i.header.sendTime)
	header.sendTime, header.deadline = now, header.deadline.Add(holdTime)
	header.delivery.Age += clock.Stretch(holdTime)
	header.delivery.IsCancelled, header.delivery.IsStale = i.isCancelled, true
	return header
}

// confirmAge advances and returns the invite's confirmationTime, until which links have shown that the clock has not
// stood still since its arrival. A stop would make its age too low, so only a link that started by then may carry it.
func (l *Lighthouse) confirmAge(invite *heldInvite) clock.Time {
	confirmed := &invite.header.confirmationTime
	for index := range l.view.Neighbors {
		if peer := l.Network.GetPeer(l.view.Neighbors[index].ID); peer.Connected && peer.StartTime <= *confirmed {
			*confirmed = max(*confirmed, peer.ConfirmationTime)
		}
	}
	return *confirmed
}

// releaseInvite is a new forward, so it needs the lease and delays the next fence.
//
// A recent transmission keeps its deadline, and rings like any frame that was delayed. An older one is stale: the
// phone rings only after the caller has answered an age query.
func (l *Lighthouse) releaseInvite(now clock.Time, invite *heldInvite) {
	l.confirmAge(invite)
	header := invite.postponeDeadline(now)
	binding, _ := l.replica.Lookup(&header.recipient)
	// A phone may have forgotten that an older attempt has rung, and would report it as missed.
	if binding.Device != header.device || binding.Presence == registry.PresenceSuspended || l.isRevoked(&header.recipient) ||
		header.delivery.Age > timing.InviteHoldTime {
		return
	}
	binding, _ = l.replica.LookupForInvite(now, &header.recipient)
	if binding.Route.SpineGroup == 0 {
		return
	}
	if original := &invite.header; !original.delivery.IsStale && !invite.isCancelled && original.deadline.Sub(now) >= timing.MinReleaseLifetime {
		header.deadline, header.delivery.IsStale = original.deadline, false
	}
	header.delivery.Version, header.delivery.Tenure = binding.Version, binding.Tenure
	var flags wire.Flags
	if invite.fragments[1] == nil && !invite.isReleased {
		// Like the reply that it follows, it takes both portals. Copies of a longer invite would congest a thin link.
		flags = wire.FlagRegistered
	}
	for _, fragment := range invite.fragments {
		if fragment != nil {
			l.sendLoggedDelivery(&binding.Route, &header, fragment, flags)
		}
	}
	if !invite.isReleased {
		l.Metrics.Events.Get("invite_released").Inc()
	}
}
