package lighthouse

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// releaseInvites sends the held invites of the phones that have registered down their new bindings, at once and again
// after timing.ReleaseRepeatDelay. Only the leader does the first, since it learns of a commit first. A follower keeps them due in
// case it leads next. It returns when it must run again.
func (l *Lighthouse) releaseInvites(now clock.Time) clock.Time {
	l.advanceClockContinuity(now)
	l.advanceNeighborClocks(now)
	h := l.heldInvites
	next := min(h.removeExpired(now), l.advanceCopyBacklogs(now), l.handOverInvites(now))
	for index := len(h.due) - 1; index >= 0 && h.due[index].repeatTime == 0; index-- {
		h.due[index].repeatTime = now.Add(timing.ReleaseRepeatDelay)
		l.eraseInviteAfterLegacyLogout(h.findDue(h.due[index]))
		l.extendHoldAfterLateWake(now, h.findDue(h.due[index]))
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
			l.finishDueInvite(now, invite)
		}
		h.due[0], h.due, h.sentCount = dueInvite{}, h.due[1:], max(h.sentCount-1, 0)
	}
	return next
}

// eraseInviteAfterLegacyLogout erases invite if its callee has logged out, sends no verdicts, and may have received it. A phone of
// release 569f4cb forgets its rings at a logout, and would show the call as missed. It does nothing for nil.
func (l *Lighthouse) eraseInviteAfterLegacyLogout(invite *heldInvite) {
	if invite == nil || invite.wakeTime != 0 {
		return
	}
	binding, _ := l.replica.Lookup(&invite.header.recipient)
	followsSuspension := binding.Tenure == invite.suspendedVersion+1
	if binding.Device == invite.header.device && binding.Incarnation == 0 && !followsSuspension {
		l.heldInvites.remove(invite)
	}
}

// finishDueInvite repeats the release, whose frame a failed router may have lost. Every member does, because the leader
// may lack the invite. A verdict has normally removed it by then. It stays due while no link may carry it.
func (l *Lighthouse) finishDueInvite(now clock.Time, invite *heldInvite) {
	invite.dueCount = 0
	// An invite that the phone has not answered before its suspension waits whole for the next wake.
	if binding, _ := l.replica.Lookup(&invite.header.recipient); binding.Presence != registry.PresenceSuspended || binding.Version > invite.header.delivery.Version {
		l.setReleaseDeadline(now, invite)
		l.heldInvites.markReleased(invite)
	}
	if needsRetry := l.releaseInvite(now, invite); needsRetry {
		h := l.heldInvites
		h.markDue(invite)
		h.due[len(h.due)-1].repeatTime = now.Add(timing.ReleaseRepeatDelay)
	}
}

// postponeDeadline returns the header of an invite that is sent at now.
//
// It postpones the deadline by the time of the wait and by getLifetimeExtension, and adds at least as much to the age. That keeps
// what the age rule assumes: an invite expires within its age and timing.FrameLifetime of its attempt's start.
func (i *heldInvite) postponeDeadline(now clock.Time) recentDelivery {
	header, postponement := i.header, now.Sub(i.header.sendTime)+i.header.getLifetimeExtension()
	header.sendTime, header.deadline = now, header.deadline.Add(postponement)
	header.delivery.Age += clock.Stretch(postponement)
	header.delivery.IsCancelled, header.delivery.IsStale = i.isCancelled, true
	return header
}

// getLifetimeExtension returns the part of timing.CoreLifetime that the frame has spent before sendTime, if less than
// timing.MinStaleLifetime remained, and otherwise zero. Every stale release could expire on its way with that remainder.
func (d *recentDelivery) getLifetimeExtension() time.Duration {
	if lifetime := d.deadline.Sub(d.sendTime); lifetime < timing.MinStaleLifetime {
		return timing.CoreLifetime - lifetime
	}
	return 0
}

// resendLostInvites sends the invites that the phone's registration has released and that are not among received, and
// reports whether there are any. Their attempts get no second push, so the phone must not suspend without them.
func (l *Lighthouse) resendLostInvites(now clock.Time, id *identity.ID, binding *registry.Binding, received []signaling.CallPrefix) (hasLostInvite bool) {
	for _, invite := range l.heldInvites.byCallee.Get(*id) {
		if !invite.hasFirstFragment() || invite.header.delivery.Version >= binding.Version || slices.ContainsFunc(received, invite.hasPrefix) {
			continue
		}
		header, isReleasable := l.prepareRelease(now, invite)
		if group := binding.Route.SpineGroup; !isReleasable || !l.hasSpineLink(group, header.confirmationTime) && !l.isConfirmationPending(now, group) {
			continue
		}
		hasLostInvite = true
		if l.replica.HasLease(now) {
			l.sendHeldFragments(now, &header, invite.fragments[:1], wire.FlagRetransmission)
		}
	}
	return hasLostInvite
}

// prepareRelease returns the stale header of an invite that is sent at now, and whether the binding permits that.
func (l *Lighthouse) prepareRelease(now clock.Time, invite *heldInvite) (header recentDelivery, isReleasable bool) {
	l.confirmAge(now, invite)
	header = invite.postponeDeadline(now)
	binding, _ := l.replica.Lookup(&header.recipient)
	isExpired := header.delivery.Age > invite.maxAge
	l.replaceUnconfirmedAge(now, invite, &header, binding.Route.SpineGroup)
	return header, binding.Device == header.device && binding.Presence != registry.PresenceSuspended && binding.Route.SpineGroup != 0 &&
		!l.isRevoked(&header.recipient) && !isExpired
}

// releaseInvite lets a recent transmission keep its deadline, so that it rings like any frame that was delayed. An older
// one is stale: the phone rings only after the caller has answered an age query.
func (l *Lighthouse) releaseInvite(now clock.Time, invite *heldInvite) (needsRetry bool) {
	header, isReleasable := l.prepareRelease(now, invite)
	if !isReleasable {
		return false
	}
	var flags wire.Flags
	if invite.fragments[1] == nil && !invite.isReleased {
		// Like the reply that it follows, it takes both portals. Copies of a longer invite would congest a thin link.
		flags = wire.FlagRegistered
	}
	staleFragments, original := invite.fragments[:], &invite.header
	if lifetime := original.deadline.Sub(now); !original.delivery.IsStale && !invite.isCancelled && lifetime >= timing.MinReleaseLifetime {
		recent := header
		recent.deadline, recent.delivery.IsStale = original.deadline, false
		l.sendHeldFragments(now, &recent, invite.fragments[:], flags)
		staleFragments = nil
		if lifetime < timing.SafeReleaseLifetime {
			staleFragments = invite.fragments[:1]
		}
	}
	needsRetry = l.sendHeldFragments(now, &header, staleFragments, flags)
	if !invite.isReleased {
		l.Metrics.Events.Get("invite_released").Inc()
	}
	return needsRetry
}

// sendHeldFragments is a new forward, so it needs the lease and delays the next fence.
func (l *Lighthouse) sendHeldFragments(now clock.Time, header *recentDelivery, fragments [][]byte, flags wire.Flags) (lacksLink bool) {
	binding, _ := l.replica.LookupForInvite(now, &header.recipient)
	header.delivery.Version, header.delivery.Tenure = binding.Version, binding.Tenure
	for _, fragment := range fragments {
		if fragment != nil && binding.Route.SpineGroup != 0 {
			lacksLink = !l.sendLoggedDelivery(&binding.Route, header, fragment, flags)
		}
	}
	return lacksLink
}
