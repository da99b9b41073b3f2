package calls

import (
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/attempt"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/push"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// HandleTransmission returns the reply to the caller, or zero, and whether the other members need a copy. The reply depends on
// neither the callee's existence nor its state, so nobody can test whether an address belongs to a member, or whether its phone sleeps.
func (l *Leader) HandleTransmission(now clock.Time, transmission *attempt.Transmission) (reply wire.Reason, isNews bool) {
	forward := transmission.Forward
	key := attempt.Key{Callee: transmission.Callee.Prefix, CallID: forward.GetCallID()}
	tracked := l.attempts.Get(key)
	if forward.IsProvisional && tracked.IsConfirmed() {
		return 0, false
	}
	if metricReason := l.findOverload(now, key, tracked, forward); metricReason != "" {
		l.Metrics.CountRefusal(metricReason)
		return wire.ReasonOverload, false
	}
	if forward.IsFinal || isCancel(forward) && tracked == nil && !l.attempts.HasRoom(forward.IsLowPriority) {
		if id, binding, found := l.lookupCallee(now, key.Callee); found {
			l.storeEnd(now, &id, &binding, forward)
		}
		return l.getReceipt(now, wire.ReasonForwarded), false
	}
	if forward.Kind == signaling.KindInviteRefresh && (forward.IsProvisional || tracked == nil || !tracked.IsComplete()) {
		return l.handleUnconfirmingRefresh(now, key, tracked, transmission)
	}
	var isQuery, isWakingQuery bool
	if forward.Kind == signaling.KindInvite {
		isQuery, isWakingQuery = signaling.IsQueryBody(forward.Body)
	}
	hasPassedPacer := tracked == nil || tracked.IsLowPriority
	tracked, isNews = l.addTransmission(now, key, transmission)
	hasPassedPacer = hasPassedPacer || l.paceAdmittedAttempt(now, key, isNews)
	if id, binding, found := l.lookupCallee(now, key.Callee); found {
		record := l.lookupRecord(&id, key.CallID)
		if hasPassedPacer && !forward.IsProvisional {
			l.deliverTransmission(now, &id, &binding, &record, tracked, transmission)
		}
		if isCancel(forward) {
			l.storeEnd(now, &id, &binding, forward)
		}
		if isWakingQuery {
			l.requestSinglePush(now, &id, push.CauseUnresponsive)
		}
		l.updateAttempt(now, &id, &binding, &record, tracked)
	} else if l.isServing(now) {
		l.Metrics.CountDrop("callee_not_registered")
	} else {
		l.Metrics.CountDrop("no_leader")
	}
	if forward.Kind == signaling.KindInvite && !signaling.IsCancelBody(forward.Body) {
		if index, _ := signaling.GetFragmentPosition(forward.Body); index > 0 && !isQuery || forward.IsProvisional {
			return 0, isNews
		}
	}
	return l.getReceipt(now, wire.ReasonForwarded), isNews
}

// handleUnconfirmingRefresh is HandleTransmission for a refresh that is provisional, or whose invite the leader lacks. It shows that the
// caller still waits, so it keeps a fetch from reporting the record as missed, as a provisional invite does.
func (l *Leader) handleUnconfirmingRefresh(now clock.Time, key attempt.Key, tracked *trackedAttempt, transmission *attempt.Transmission) (reply wire.Reason, isNews bool) {
	if !transmission.Forward.IsProvisional {
		reply = l.getReceipt(now, wire.ReasonResend)
	}
	if !tracked.IsConfirmed() {
		// The whole invite must still pass the checks that precede the opening of its box.
		transmission.Forward.IsProvisional, transmission.IsBoxOpened = true, false
		_, isNews = l.addTransmission(now, key, transmission)
	}
	return reply, isNews
}

func isCancel(forward *signaling.Forward) bool {
	return forward.Kind == signaling.KindInvite && signaling.IsCancelBody(forward.Body)
}

// getReceipt withholds reason while the group has no leader, so that the caller learns of its outage.
func (l *Leader) getReceipt(now clock.Time, reason wire.Reason) wire.Reason {
	if !l.isServing(now) {
		return 0
	}
	return reason
}

// HandleCopy keeps a transmission that another member has admitted. This one may lead by now.
func (l *Leader) HandleCopy(now clock.Time, transmission *attempt.Transmission) {
	key := attempt.Key{Callee: transmission.Callee.Prefix, CallID: transmission.Forward.GetCallID()}
	tracked := l.attempts.Get(key)
	if tracked == nil && l.attempts.HasRoom(transmission.Forward.IsLowPriority) || tracked != nil && (!transmission.Forward.IsProvisional || tracked.IsProvisional) {
		tracked, _ = l.addTransmission(now, key, transmission)
		l.adoptAttempt(now, tracked)
	}
}

// KeepUnservedInvite takes a transmission for a released slot that its next owner does not serve yet. It reports whether the other members
// need a copy. The caller may leave before the acquisition, so the attempt's record follows the slot like any other uncommitted one.
func (l *Leader) KeepUnservedInvite(now clock.Time, transmission *attempt.Transmission) (isNews bool) {
	forward := transmission.Forward
	key := attempt.Key{Callee: transmission.Callee.Prefix, CallID: forward.GetCallID()}
	tracked := l.attempts.Get(key)
	if forward.Kind != signaling.KindInvite || IsEnd(forward) || forward.IsProvisional && tracked.IsConfirmed() || l.findOverload(now, key, tracked, forward) != "" {
		return false
	}
	tracked, isNews = l.addTransmission(now, key, transmission)
	l.adoptAttempt(now, tracked)
	return isNews
}

// adoptAttempt continues an attempt that this member has kept as a follower.
func (l *Leader) adoptAttempt(now clock.Time, tracked *trackedAttempt) {
	id, binding, found := l.lookupCallee(now, tracked.Callee)
	if !found {
		if binding.Version != 0 && l.Replica.HasMoved(&id) {
			l.keepAttemptRecord(now, tracked) // The binding, which alone has the whole identity, is about to be erased.
		}
		return
	}
	record := l.lookupRecord(&id, tracked.CallID)
	tracked.State.isAppended = false // The proposal may have been lost with this member's earlier term.
	if tracked.IsLive(now) && isUndecided(&record) {
		l.deliverOnce(now, &id, &binding, &record, tracked)
	}
	// The previous leader has requested a push together with the record, or with the CANCEL, but may have failed before a gateway had it.
	// A burst of those repetitions would delay the first pushes of new attempts.
	if (record.State == signaling.RecordPending || tracked.IsCancelled && record.State == signaling.RecordMissed) && !tracked.State.isHandled {
		tracked.State.isHandled, tracked.State.owesPush = true, true
		if tracked.IsCancelled || tracked.GetAge(now) >= timing.AdoptedPushAge {
			tracked.State.pushCount = 1
			l.attempts.Schedule(tracked, now.Add(time.Duration(l.Random.Int64N(int64(timing.PushSchedule[0])))))
		}
	}
	if tracked.State.owesPush && !tracked.IsScheduled() {
		l.attempts.Schedule(tracked, now)
	}
	l.updateAttempt(now, &id, &binding, &record, tracked)
}

// findOverload returns the metric's reason for refusing forward, or nothing. tracked is nil for a new attempt. One that has been
// admitted with priority is never refused, and neither is the first CANCEL of any other. Only a flood of ends refuses an end.
func (l *Leader) findOverload(now clock.Time, key attempt.Key, tracked *trackedAttempt, forward *signaling.Forward) string {
	isNewCall := tracked == nil && !IsEnd(forward)
	isLowPriority := tracked != nil || forward.IsLowPriority || forward.Kind != signaling.KindInvite
	switch {
	case tracked != nil && (!tracked.IsLowPriority || isCancel(forward) && !tracked.IsCancelled):
		return ""
	case isNewCall && !l.attempts.HasRoom(forward.IsLowPriority):
		return "attempts_full"
	case isNewCall && l.Replica.IsLeader() && !l.Replica.HasInboxCapacity():
		return "inbox_backlog"
	case !l.pacer.Admit(now, getPacerKey(key), isLowPriority, IsEnd(forward) || tracked != nil && tracked.LacksFragment(forward.Body)):
		return "callee_quota"
	default:
		return ""
	}
}

// paceAdmittedAttempt reports whether a frame of an attempt of priority may be delivered. It uses the callee's reserve only if
// isNews, so that the attempt's own retransmissions cannot carry a flood.
func (l *Leader) paceAdmittedAttempt(now clock.Time, key attempt.Key, isNews bool) bool {
	if isNews {
		return l.pacer.Admit(now, getPacerKey(key), false, true)
	}
	return l.pacer.AdmitRepetition(now, getPacerKey(key))
}

func getPacerKey(key attempt.Key) uint64 { return binary.LittleEndian.Uint64(key.Callee[:]) }

// lookupCallee finds nobody unless this member serves.
func (l *Leader) lookupCallee(now clock.Time, prefix [handle.PrefixSize]byte) (id identity.ID, binding registry.Binding, found bool) {
	if !l.isServing(now) {
		return id, binding, false
	}
	id, binding, found = l.Replica.LookupPrefix(prefix)
	return id, binding, found && !l.IsRevoked(id) && !l.Replica.HasMoved(&id)
}

// mayBeListening reports whether a frame that nobody has requested may reach the phone of binding.
func mayBeListening(binding *registry.Binding) bool {
	return binding.Route.SpineGroup != 0 && binding.Presence != registry.PresenceSuspended
}

// deliverTransmission passes on the frame with its own deadline. A refresh becomes the first fragment only, so it never
// multiplies traffic. The callee requests the others from the caller.
func (l *Leader) deliverTransmission(now clock.Time, id *identity.ID, binding *registry.Binding, record *inbox.Record, tracked *trackedAttempt, transmission *attempt.Transmission) {
	forward, body := transmission.Forward, transmission.Forward.Body
	if forward.Kind == signaling.KindInviteRefresh {
		body = tracked.GetFirstFragment()
	}
	if !mayBeListening(binding) || tracked.IsCancelled && !signaling.IsCancelBody(body) {
		return
	}
	if isCalleeUnresponsive(forward, binding, record, tracked) {
		l.deliverRefresh(binding, tracked, transmission)
		return
	}
	tracked.State.deliveredVersion = binding.Version
	delivery := signaling.Delivery{Kind: signaling.KindInvite, Age: forward.Age, State: record.State, Nonce: record.Nonce, From: transmission.From, Body: body}
	l.sendFenced(now, id, &delivery, downlink.Framing{Flags: forward.Flags, Deadline: transmission.Deadline})
}

// sendFenced sends delivery down the current binding of id, under the lease, and delays the acknowledgment of the next one.
func (l *Leader) sendFenced(now clock.Time, id *identity.ID, delivery *signaling.Delivery, framing downlink.Framing) (isSent bool) {
	binding, found := l.Replica.LookupForResponse(now, id)
	if !found || binding.Route.SpineGroup == 0 {
		return false
	}
	delivery.Version, delivery.Tenure = binding.Version, binding.Tenure
	return l.Downlink.SendDelivery(&binding.Route, delivery, framing)
}

// getStoredFraming returns the framing of a message that may permit a ring, and that no frame of the caller accompanies.
func getStoredFraming(now clock.Time, tracked *trackedAttempt, flags wire.Flags) downlink.Framing {
	return downlink.Framing{Flags: flags, Deadline: min(now.Add(timing.CoreLifetime), tracked.ExpiryTime), ConfirmationTime: tracked.ConfirmationTime}
}

// HandleRegistration must follow the commit of each new version of the binding of id. It delivers the live attempts again.
func (l *Leader) HandleRegistration(now clock.Time, id *identity.ID) {
	_, binding, found := l.lookupCallee(now, getPrefix(id))
	if !found {
		return
	}
	for tracked := range l.attempts.IterateRecent(getPrefix(id)) {
		if record := l.lookupRecord(id, tracked.CallID); l.isLive(now, &record, tracked) && record.State <= signaling.RecordClaimed {
			l.deliverOnce(now, id, &binding, &record, tracked)
		}
		l.releaseQuery(now, id, &binding, tracked)
	}
}

// releaseQuery sends a recent query down a new binding. A phone that its push has woken would suspend again before the next one.
func (l *Leader) releaseQuery(now clock.Time, id *identity.ID, binding *registry.Binding, tracked *trackedAttempt) {
	if query := tracked.GetQuery(now); query != nil && mayBeListening(binding) && tracked.State.deliveredVersion < binding.Version {
		tracked.State.deliveredVersion = binding.Version
		delivery := signaling.Delivery{Kind: signaling.KindInvite, From: tracked.From, Body: query}
		l.sendFenced(now, id, &delivery, getStoredFraming(now, tracked, wire.FlagRegistered|wire.FlagBothPortals))
	}
}

// deliverOnce sends the stored invite unless this member has sent it down the current version of binding.
func (l *Leader) deliverOnce(now clock.Time, id *identity.ID, binding *registry.Binding, record *inbox.Record, tracked *trackedAttempt) {
	if mayBeListening(binding) && tracked.State.deliveredVersion < binding.Version {
		tracked.State.deliveredVersion = binding.Version
		l.releaseInvite(now, id, record, tracked)
	}
}

// releaseInvite sends the stored invite after a reply to a registration. A short invite takes both portals, like that reply. Copies of a
// longer one would congest a thin link.
func (l *Leader) releaseInvite(now clock.Time, id *identity.ID, record *inbox.Record, tracked *trackedAttempt) {
	_, fragmentCount := signaling.GetFragmentPosition(tracked.GetFirstFragment())
	l.deliverStoredInvite(now, id, record, tracked, wire.Flags(0).With(wire.FlagRegistered|wire.FlagBothPortals, fragmentCount == 1))
	l.Metrics.Events.Get("invite_released").Inc()
}

func (l *Leader) deliverStoredInvite(now clock.Time, id *identity.ID, record *inbox.Record, tracked *trackedAttempt, flags wire.Flags) {
	framing := getStoredFraming(now, tracked, flags)
	delivery := signaling.Delivery{Kind: signaling.KindInvite, Age: tracked.GetAge(now), State: record.State, Nonce: record.Nonce, From: tracked.From}
	for _, delivery.Body = range tracked.GetFragments() {
		if delivery.Body != nil {
			l.sendFenced(now, id, &delivery, framing)
		}
	}
}
