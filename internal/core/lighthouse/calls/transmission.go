package calls

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/core/lighthouse/attempt"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// HandleTransmission requires the lease. It returns the reply to the caller, or zero. That reply depends on neither the callee's
// existence nor its state, so nobody can test whether an address belongs to a member, or whether its phone sleeps.
func (l *Leader) HandleTransmission(now clock.Time, transmission *attempt.Transmission) wire.Reason {
	forward := transmission.Forward
	key := attempt.Key{Callee: transmission.Callee.Prefix, CallID: forward.GetCallID()}
	tracked := l.attempts.Get(key)
	if metricReason := l.findOverload(now, key, tracked, forward); metricReason != "" {
		l.Metrics.CountRefusal(metricReason)
		return wire.ReasonOverload
	}
	if forward.Kind == signaling.KindInviteRefresh && (tracked == nil || !tracked.IsComplete()) {
		return wire.ReasonResend
	}
	tracked = l.attempts.Add(now, key, transmission)
	if id, binding, found := l.lookupCallee(key.Callee); found {
		record := l.lookupRecord(&id, key.CallID)
		l.deliverTransmission(now, &id, &binding, &record, tracked, transmission)
		l.updateAttempt(now, &id, &binding, &record, tracked)
	} else {
		l.Metrics.CountDrop("callee_not_registered")
	}
	if forward.Kind == signaling.KindInvite && !signaling.IsCancelBody(forward.Body) {
		if index, _ := signaling.GetFragmentPosition(forward.Body); index > 0 {
			return 0
		}
	}
	return wire.ReasonForwarded
}

// findOverload returns the metric's reason for refusing forward, or nothing. tracked is nil for a new attempt.
func (l *Leader) findOverload(now clock.Time, key attempt.Key, tracked *trackedAttempt, forward *signaling.Forward) string {
	isFurtherFragment := tracked != nil && tracked.LacksFragment(forward.Body)
	switch {
	case tracked == nil && !l.attempts.HasRoom(forward.IsLowPriority):
		return "attempts_full"
	case tracked == nil && !l.Replica.HasInboxCapacity():
		return "inbox_backlog"
	case !l.pacer.Admit(now, binary.LittleEndian.Uint64(key.Callee[:]), forward.IsLowPriority, isFurtherFragment):
		return "callee_quota"
	default:
		return ""
	}
}

func (l *Leader) lookupCallee(prefix [handle.PrefixSize]byte) (id identity.ID, binding registry.Binding, found bool) {
	id, binding, found = l.Replica.LookupPrefix(prefix)
	return id, binding, found && !l.IsRevoked(&id) && !l.Replica.HasMoved(&id)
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
	if _, binding, found := l.lookupCallee(getPrefix(id)); !found || !mayBeListening(&binding) {
		return
	}
	for tracked := range l.attempts.IterateRecent(getPrefix(id)) {
		if record := l.lookupRecord(id, tracked.CallID); tracked.IsLive(now) && record.State <= signaling.RecordClaimed {
			l.deliverStoredInvite(now, id, &record, tracked)
		}
	}
}

func (l *Leader) deliverStoredInvite(now clock.Time, id *identity.ID, record *inbox.Record, tracked *trackedAttempt) {
	// A short invite takes both portals, like the reply that it follows. Copies of a longer one would congest a thin link.
	_, fragmentCount := signaling.GetFragmentPosition(tracked.GetFirstFragment())
	framing := getStoredFraming(now, tracked, wire.Flags(0).With(wire.FlagRegistered, fragmentCount == 1))
	delivery := signaling.Delivery{Kind: signaling.KindInvite, Age: tracked.GetAge(now), State: record.State, Nonce: record.Nonce, From: tracked.From}
	for _, delivery.Body = range tracked.GetFragments() {
		if delivery.Body != nil {
			l.sendFenced(now, id, &delivery, framing)
		}
	}
	l.Metrics.Events.Get("invite_released").Inc()
}
