package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// recordSuspension sets the suspendedVersion of the invite of header, if it is held. The age in header must be current.
func (h *heldInvites) recordSuspension(header *recentDelivery, binding *registry.Binding) {
	invite := h.byAttempt.Get(header.attempt)
	if invite != nil && binding.Presence == registry.PresenceSuspended && header.delivery.Age <= timing.InviteHoldTime {
		invite.suspendedVersion = binding.Version
	}
}

// hasSpineLink reports whether a healthy link to group has started by startTime.
func (l *Lighthouse) hasSpineLink(group topology.GroupID, startTime clock.Time) bool {
	_, found := l.findSpine(group, func(spine topology.RouterID) bool { return l.Network.GetPeer(spine).StartTime <= startTime })
	return found
}

// isConfirmationPending reports whether every healthy link to group is too new to have confirmed the clock, and there is one.
func (l *Lighthouse) isConfirmationPending(now clock.Time, group topology.GroupID) bool {
	return l.hasSpineLink(group, now) && !l.hasSpineLink(group, now.Add(-timing.AgeConfirmationTimeout))
}

// replaceUnconfirmedAge lets a link to group carry the stale header, if the neighbors have failed to confirm its age in
// timing.AgeConfirmationTimeout. Their wall clocks then give the age, unless that is implausibly low or too high. Without one, the
// phone decides by the record of its suspension, or else by its own wall clock, whether to show a missed call.
func (l *Lighthouse) replaceUnconfirmedAge(now clock.Time, invite *heldInvite, header *recentDelivery, group topology.GroupID) {
	linkStartTime := now.Add(-timing.AgeConfirmationTimeout)
	if l.hasSpineLink(group, header.confirmationTime) || !l.hasSpineLink(group, linkStartTime) {
		return
	}
	if age, isFound := l.findWallClockAge(now, invite); isFound && header.delivery.Age <= age && age <= max(invite.maxAge, timing.MaxWallClockAge) {
		header.confirmationTime, header.delivery.Age = linkStartTime, age
	} else if invite.suspendedVersion != 0 {
		header.confirmationTime = now
		header.delivery.Age, header.delivery.IsCancelled, header.delivery.SuspendedVersion = signaling.UnknownAge, true, invite.suspendedVersion
	} else if l.isWithinHoldTimeByMajority(now, invite) {
		header.confirmationTime = now
		header.delivery.Age, header.delivery.IsCancelled, header.delivery.StartWallTime = signaling.UnknownAge, true, invite.startWallTime
	}
}
