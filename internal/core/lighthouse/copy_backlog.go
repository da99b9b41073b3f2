package lighthouse

import (
	"slices"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// copyBatchSize is the number of bytes of fragments per timing.InviteCopyInterval: 1.6 Mbit/s, or about 500 invites a second.
const copyBatchSize = 4 << 10

// copyBacklog lists the held invites that another member may lack, because its link is newer than they are.
type copyBacklog struct {
	linkStartTime, timer clock.Time
	// wasReady is set once the member has advertised readiness on this link.
	wasReady bool
	// retryTime is when new links may have confirmed an age that the older ones did not, or zero.
	retryTime clock.Time
	// attempts starts with those that have not been released. The size of heldInvites bounds it.
	attempts []push.AttemptID
}

// advanceCopyBacklogs copies the held invites to each member that has reconnected, so that they survive a rolling
// restart. It copies them again when the member becomes ready, because a member that lacks links to a majority of its
// neighbors cannot confirm the age of a copy. It returns when it must run again.
func (l *Lighthouse) advanceCopyBacklogs(now clock.Time) clock.Time {
	h, next := l.heldInvites, clock.Never
	if len(h.backlogs) != len(l.otherMembers) {
		h.backlogs = make([]copyBacklog, len(l.otherMembers))
	}
	for index, member := range l.otherMembers {
		backlog, peer := &h.backlogs[index], l.Network.GetPeer(member)
		if backlog.linkStartTime != 0 && (!peer.Connected || peer.StartTime != backlog.linkStartTime) {
			l.adoptPendingPushes(now)
		}
		switch {
		case !peer.Connected:
			*backlog = copyBacklog{}
		case peer.StartTime != backlog.linkStartTime || peer.Ready && !backlog.wasReady:
			*backlog = copyBacklog{linkStartTime: peer.StartTime, timer: now, wasReady: peer.Ready, attempts: h.listAttempts()}
			if peer.Ready { // Until then its replica may discard notices.
				l.scheduleDisplacementCopies(now)
			}
		case backlog.retryTime != 0 && now >= backlog.retryTime:
			backlog.retryTime, backlog.attempts = 0, h.listAttempts()
		}
		if len(backlog.attempts) > 0 && now >= backlog.timer {
			l.sendCopyBatch(now, member, backlog)
		}
		if len(backlog.attempts) > 0 {
			next = min(next, backlog.timer)
		} else if backlog.retryTime != 0 {
			next = min(next, backlog.retryTime)
		}
	}
	return next
}

// HasCopyBacklog reports whether a connected member may lack a held invite or a displacement that this one has yet to send it.
// That member is ready meanwhile, so a drain must wait.
func (l *Lighthouse) HasCopyBacklog() bool {
	return l.displacementCopyTime != 0 ||
		slices.ContainsFunc(l.heldInvites.backlogs, func(backlog copyBacklog) bool { return len(backlog.attempts) > 0 || backlog.retryTime != 0 })
}

func (h *heldInvites) listAttempts() (attempts []push.AttemptID) {
	for invite := range h.iterateInvites() {
		attempts = append(attempts, invite.header.attempt)
	}
	return attempts
}

func (l *Lighthouse) sendCopyBatch(now clock.Time, member topology.RouterID, backlog *copyBacklog) {
	backlog.timer = now.Add(timing.InviteCopyInterval)
	if !l.Network.GetPeer(member).Healthy {
		return
	}
	for size := 0; size < copyBatchSize && len(backlog.attempts) > 0; backlog.attempts = backlog.attempts[1:] {
		invite := l.heldInvites.byAttempt.Get(backlog.attempts[0])
		isConfirmed := invite != nil && l.confirmAge(now, invite) >= backlog.linkStartTime
		if invite != nil && !isConfirmed && now.Sub(backlog.linkStartTime) < timing.LinkCloseTimeout && (invite.needsConfirmedAge() || l.isAgeConfirmable(now, invite)) {
			return // The older links need a round trip to confirm the clock.
		}
		backlog.attempts[0] = push.AttemptID{}
		if invite == nil {
			continue
		}
		if retryTime := backlog.linkStartTime.Add(timing.AgeConfirmationTimeout); !isConfirmed && now < retryTime {
			backlog.retryTime = retryTime
		}
		if isConfirmed || !invite.needsConfirmedAge() {
			size += l.sendStaleCopy(now, member, invite)
		}
	}
}

// sendStaleCopy must follow confirmAge. It returns the number of bytes of the fragments.
func (l *Lighthouse) sendStaleCopy(now clock.Time, member topology.RouterID, invite *heldInvite) (size int) {
	message := inviteCopy{header: invite.postponeDeadline(now), isReleased: invite.isReleased, suspendedVersion: invite.suspendedVersion, startWallTime: invite.startWallTime}
	message.isPushPending = l.pushes.findPending(invite.header.attempt) >= 0
	if !l.pushes.hasVerdict(invite.header.attempt) && !invite.sharesFinalPush {
		message.hasWoken = invite.wakeTime != 0
		message.needsFinalPush = message.hasWoken || invite.pushedVersion == invite.header.delivery.Version
	}
	if invite.header.confirmationTime < l.Network.GetPeer(member).StartTime {
		message.isUnconfirmed = true
		message.header.delivery.Age += unconfirmedAgeOffset
	}
	for _, message.body = range invite.fragments {
		if message.body != nil {
			l.Network.Send(member, node.ClassInvite, message.header.deadline, message.append(l.buffers.output[:0]))
			size += len(message.body)
		}
	}
	return size
}
