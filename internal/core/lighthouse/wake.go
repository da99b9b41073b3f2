package lighthouse

import (
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// wakeCallee holds an invite for a phone that has a push token and may be asleep, and requests the attempt's
// push. A phone that has not suspended counts as asleep once its caller retransmits, unless that attempt has
// woken it. The caller gets no response.
func (l *Lighthouse) wakeCallee(now clock.Time, binding *registry.Binding, header *recentDelivery, forward *signaling.Forward) {
	// Only the first fragment starts a push. It names the caller, and the others state a higher age.
	index, _ := signaling.GetFragmentIndex(forward.Body)
	isRepeated := index == 0 && forward.Flags.Has(wire.FlagRetransmission) && forward.Age >= timing.AwakePushAge
	held := l.heldInvites.byAttempt.Get(header.attempt)
	extendsHeldInvite := index > 0 && held != nil && held.header.delivery.Version == binding.Version
	switch {
	case signaling.IsCancelBody(forward.Body):
		l.broadcastNotice(now, &notice{kind: noticeCancelled, attempt: header.attempt})
	case binding.Presence != registry.PresenceAwake || isRepeated && !l.pushes.isKnown(header.attempt) || extendsHeldInvite:
		l.holdInvite(now, binding, header, forward.Body)
		l.heldInvites.recordSuspension(header, binding)
		isFirstTransmission := held == nil && index == 0 && !forward.Flags.Has(wire.FlagRetransmission) && forward.Age <= timing.AgeStep
		if invite := l.heldInvites.byAttempt.Get(header.attempt); invite != nil && isFirstTransmission {
			invite.unsentVersion = invite.suspendedVersion
		}
	}
}

func (l *Lighthouse) holdInvite(now clock.Time, binding *registry.Binding, header *recentDelivery, body []byte) {
	if binding.PushToken.GetStatus().IsGone {
		return
	}
	l.addRecentStopToAge(now, header)
	// The leader needs a recent deadline to release the invite without an age query.
	previous := l.heldInvites.byAttempt.Get(header.attempt)
	isLater := previous != nil && header.delivery.Age.Truncate(timing.AgeStep) > previous.header.delivery.Age
	if l.heldInvites.addFragment(now, header, body) || isLater {
		l.sendInviteCopies(&inviteCopy{header: *header, body: body})
	}
	if l.heldInvites.byAttempt.Get(header.attempt) != nil && !l.pushes.start(now, header.attempt, header.attempt, &header.recipient, binding.Presence) {
		l.Metrics.CountDrop("pending_pushes_full")
	}
}

// eraseDecidedInvite makes the group forget an invite that callee has answered or dismissed. It would otherwise pass the
// portals again at each registration, and a profile that is restored from a backup would show it as missed.
func (l *Lighthouse) eraseDecidedInvite(now clock.Time, callee *identity.ID, prefix signaling.CallPrefix) {
	for _, invite := range slices.Clone(l.heldInvites.byCallee.Get(*callee)) { // The notice removes it from that slice.
		if invite.hasPrefix(prefix) {
			l.broadcastNotice(now, &notice{kind: noticeCancelled, attempt: invite.header.attempt, hasVerdict: true})
		}
	}
}

// handleSuspension tells the group that the phone of binding leaves the route of version, and tells the phone
// which push token will wake it. It needs neither a commit nor a leader.
func (l *Lighthouse) handleSuspension(now clock.Time, origin *origin, id *identity.ID, binding *registry.Binding, submission *signaling.Submission) {
	version := submission.Version
	if binding.Version < version {
		l.Metrics.CountDrop("replica_behind")
		return
	}
	if binding.Version == version && submission.ReceivedInvites != nil && l.resendLostInvites(now, id, binding, submission.ReceivedInvites[:]) {
		return // The phone repeats its suspension.
	}
	reply := signaling.Delivery{Kind: signaling.KindSuspension, Version: version, Token: binding.PushToken.GetStatus()}
	l.broadcastNotice(now, &notice{kind: noticeSuspended, phone: *id, version: version, hasVerdict: submission.ReceivedInvites != nil})
	l.sendDelivery(&origin.route, &reply, origin.getReplyFraming(now))
}

// applySuspension also holds the invites that went down the route while the suspension was on its way up. The
// phone has ignored them.
func (l *Lighthouse) applySuspension(now clock.Time, id *identity.ID, version uint64, sendsVerdicts bool) {
	l.replica.MarkSuspended(id, version, sendsVerdicts)
	binding, _ := l.replica.Lookup(id)
	if binding.Presence != registry.PresenceSuspended {
		return
	}
	for header, body := range l.deliveries.iterateDeliveries(id) {
		switch {
		case header.attempt == push.AttemptID{} || now.Sub(header.sendTime) > timing.RedeliveryWindow:
		case signaling.IsCancelBody(body):
			l.heldInvites.cancel(header.attempt)
		default:
			l.holdInvite(now, &binding, header, body)
		}
	}
}
