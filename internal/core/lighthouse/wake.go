package lighthouse

import (
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// wakeCallee holds an invite for a phone that has a push token and may be asleep, and requests the attempt's
// push. A phone that has not suspended counts as asleep once its caller retransmits, unless that attempt has
// woken it. The caller gets no response.
func (l *Lighthouse) wakeCallee(now clock.Time, binding *registry.Binding, header *recentDelivery, forward *signaling.Forward) {
	// Only the first fragment shows that the caller retransmits, because the others state a higher age.
	index, _ := signaling.GetFragmentIndex(forward.Body)
	isRepeated := index == 0 && forward.Flags.Has(wire.FlagRetransmission) && forward.Age >= timing.AwakePushAge
	held := l.heldInvites.byAttempt.Get(header.attempt)
	extendsHeldInvite := index > 0 && held != nil && held.header.delivery.Version == binding.Version
	switch {
	case signaling.IsCancelBody(forward.Body):
		l.broadcastNotice(now, &notice{kind: noticeCancelled, attempt: header.attempt})
	case binding.Presence != registry.PresenceAwake || isRepeated && !l.pushes.isKnown(header.attempt) || extendsHeldInvite:
		isFirstTransmission := !held.hasFirstFragment() && index == 0 && !forward.Flags.Has(wire.FlagRetransmission) && forward.Age <= timing.AgeStep
		l.holdInvite(now, binding, header, forward.Body)
		l.heldInvites.recordSuspension(header, binding)
		if invite := l.heldInvites.byAttempt.Get(header.attempt); invite != nil && isFirstTransmission {
			invite.unsentVersion = invite.suspendedVersion
		}
	}
}

// holdInvite omits a decided attempt, whose caller may keep retransmitting. See eraseDecidedInvite.
func (l *Lighthouse) holdInvite(now clock.Time, binding *registry.Binding, header *recentDelivery, body []byte) {
	if binding.PushToken.GetStatus().IsGone || l.pushes.hasVerdict(header.attempt) {
		return
	}
	l.addRecentStopToAge(now, header)
	// The leader needs a recent deadline to release the invite without an age query.
	previous := l.heldInvites.byAttempt.Get(header.attempt)
	isLater := previous != nil && header.delivery.Age.Truncate(timing.AgeStep) > previous.header.delivery.Age
	if l.heldInvites.addFragment(now, header, body) || isLater {
		l.sendInviteCopies(&inviteCopy{header: *header, body: body})
	}
	if l.heldInvites.byAttempt.Get(header.attempt).hasFirstFragment() {
		l.startPush(now, header.attempt, header, binding)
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
func (l *Lighthouse) handleSuspension(now clock.Time, origin *origin, sender *contents, id *identity.ID, binding *registry.Binding, submission *signaling.Submission) {
	version := submission.Version
	if binding.Version < version {
		l.Metrics.CountDrop("replica_behind")
		return
	}
	if binding.Version == version && submission.ReceivedInvites != nil && l.resendLostInvites(now, id, binding, submission.ReceivedInvites[:]) {
		return // The phone repeats its suspension.
	}
	reply := signaling.Delivery{Kind: signaling.KindSuspension, Version: version, Token: binding.PushToken.GetStatus()}
	l.broadcastNotice(now, &notice{kind: noticeSuspended, phone: *id, version: version, hasVerdict: submission.ReceivedInvites != nil, decidedCalls: submission.DecidedCalls})
	if !l.referSuspension(now, origin, sender, submission) {
		l.sendDelivery(&origin.route, &reply, origin.getReplyFraming(now))
	}
}

// referSuspension reports whether it leaves the confirmation to a second member, which repeats the notice. This member may be
// cut off, and the others would then keep registry.PresenceAwake. Without a lease and a healthy peer it confirms alone, because
// spines select it only if no member is ready.
func (l *Lighthouse) referSuspension(now clock.Time, origin *origin, sender *contents, submission *signaling.Submission) bool {
	if origin.referralCount > 0 {
		return false
	}
	// The leader's replica cannot lag behind the phone's version.
	member, isFound := l.Network.Select(topology.Lighthouse, l.view.Self.Group, origin.flags.GetPolicy(node.SelectLeader))
	if !isFound || !l.Network.GetPeer(member).Healthy {
		return l.replica.HasLease(now)
	}
	message := referral{kind: referSubmission, count: 1, flags: origin.flags, route: origin.route, phone: *sender, payload: submission.Append(l.buffers.plaintext[:0])}
	l.Network.Send(member, origin.class, origin.deadline, message.append(l.buffers.output[:0]))
	return true
}

// applySuspension also holds the invites that went down the route while the suspension was on its way up. The
// phone has ignored them, unless message lists them as decided.
func (l *Lighthouse) applySuspension(now clock.Time, message *notice) {
	id := &message.phone
	l.replica.MarkSuspended(id, message.version, message.hasVerdict)
	// The verdict itself may have been lost, or have reached a member of release 569f4cb.
	for _, invite := range slices.Clone(l.heldInvites.byCallee.Get(*id)) {
		if message.isDecided(invite.prefix) {
			l.applyNotice(now, &notice{kind: noticeCancelled, attempt: invite.header.attempt, hasVerdict: true})
		}
	}
	binding, _ := l.replica.Lookup(id)
	if binding.Presence != registry.PresenceSuspended {
		return
	}
	for header, body := range l.deliveries.iterateDeliveries(id) {
		switch {
		case header.attempt == push.AttemptID{} || now.Sub(header.sendTime) > timing.RedeliveryWindow:
		case signaling.IsCancelBody(body):
			l.heldInvites.cancel(header.attempt)
		case !message.isDecided(signaling.GetCallPrefix(body)):
			l.holdInvite(now, &binding, header, body)
		}
	}
}
