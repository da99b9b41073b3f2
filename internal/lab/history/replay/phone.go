package replay

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
)

// PhoneID names one incarnation of an identity.
type PhoneID struct {
	Identity    history.Identity
	Incarnation uint64
}

// Phone is the state of one incarnation.
type Phone struct {
	// Device is that of the latest login.
	Device uint64
	// LoginTime is the start of the login that awaits its acknowledgment, or Never.
	LoginTime time.Duration
	// PowerOffTime is Never while the phone has power.
	PowerOffTime time.Duration
	// logoutTime is Never unless a logout has followed the latest login.
	logoutTime time.Duration
	// ExitTime is when the process was suspended or killed, or Never while it runs.
	ExitTime time.Duration
	// LastExitTime is the latest ExitTime other than Never.
	LastExitTime time.Duration
	// WakeTime is the start of the wake that awaits its acknowledgment, or Never.
	WakeTime time.Duration
	// LastKillTime is when the process was last killed. KilledUntil is when the wake after that was
	// acknowledged, or Never. Both are math.MinInt64 before the first kill.
	LastKillTime, KilledUntil time.Duration
	// LastCallEndTime is when the phone last left a call or attempt.
	LastCallEndTime time.Duration
	// requestTime is a lower bound on the start of the registration that is acknowledged next.
	requestTime time.Duration
	// ActiveCalls counts the calls and attempts that the phone is in, and TotalCalls all that it entered.
	ActiveCalls, TotalCalls uint32
	// WasAcknowledged reports that the phone has accepted an acknowledgment.
	WasAcknowledged bool
}

// Binding is what the acknowledgments say about one identity.
type Binding struct {
	// Version is the highest acknowledged version. Incarnation accepted it at AckTime, which is Never
	// before the first acknowledgment.
	Version, Incarnation uint64
	AckTime              time.Duration
	// AvailableSince is the start of the current span in which Incarnation is acknowledged and powered
	// and no login can replace it, or Never.
	AvailableSince time.Duration
	// abandonedTime is when a login last lost power before its acknowledgment, or Never once that
	// login is known to have no effect. It may have committed all the same.
	abandonedTime time.Duration
	// rivalTime is the latest registration event of an incarnation that did not hold the identity.
	rivalTime     time.Duration
	pendingLogins uint32
	hasEvents     bool

	// Most identities have one incarnation, which is stored here to save the cache misses of a map.
	hasFirstPhone    bool
	firstIncarnation uint64
	firstPhone       Phone
}

// IsRegistered reports whether any registration has been acknowledged.
func (b *Binding) IsRegistered() bool { return b.AckTime != Never }

// GetBinding returns the state of identity.
func (s *State) GetBinding(identity history.Identity) *Binding {
	for s.bindings.length <= uint32(identity) {
		s.bindings.add(Binding{AckTime: Never, AvailableSince: Never, abandonedTime: Never})
	}
	return s.bindings.get(uint32(identity))
}

var newPhone = Phone{
	LoginTime: Never, PowerOffTime: Never, logoutTime: Never, ExitTime: Never, WakeTime: Never,
	LastExitTime: math.MinInt64, LastKillTime: math.MinInt64, KilledUntil: math.MinInt64, LastCallEndTime: math.MinInt64, requestTime: math.MinInt64,
}

// IsAsleep holds from the end of the process until the acknowledgment of the next wake.
func (p *Phone) IsAsleep() bool { return p.ExitTime != Never || p.WakeTime != Never }

// HasRunSince reports whether the phone has had power, a process and no logout at some time from since until now.
func (p *Phone) HasRunSince(since time.Duration) bool {
	return min(p.PowerOffTime, p.ExitTime, p.logoutTime) >= since
}

// applyProcessEvent leaves the binding available, because a push reaches a phone without a process.
func (p *Phone) applyProcessEvent(event *history.Event) {
	if event.Kind == history.KindWake {
		p.ExitTime, p.WakeTime = Never, event.Time
		return
	}
	p.ExitTime, p.LastExitTime, p.WakeTime = event.Time, event.Time, Never
	if event.Kind == history.KindKilled {
		p.LastKillTime, p.KilledUntil, p.ActiveCalls = event.Time, Never, 0
	}
}

// GetPhone returns the state of an incarnation.
func (s *State) GetPhone(id PhoneID) *Phone {
	binding := s.GetBinding(id.Identity)
	if !binding.hasFirstPhone {
		binding.firstPhone, binding.firstIncarnation, binding.hasFirstPhone = newPhone, id.Incarnation, true
	}
	if binding.firstIncarnation == id.Incarnation {
		return &binding.firstPhone
	}
	return getOrAdd(&s.phoneIDs, &s.phones, id, &newPhone)
}

// GetCurrentPhoneID returns the incarnation that holds the highest acknowledged version of identity.
func (s *State) GetCurrentPhoneID(identity history.Identity) PhoneID {
	return PhoneID{identity, s.GetBinding(identity).Incarnation}
}

// IsAvailable reports whether the incarnation has held its identity, powered and with no login
// pending, from since until now.
func (s *State) IsAvailable(id PhoneID, since time.Duration) bool {
	binding := s.GetBinding(id.Identity)
	return binding.Incarnation == id.Incarnation && binding.AvailableSince != Never && binding.AvailableSince <= since
}

// HasSingleIncarnation reports whether no incarnation of identity but the current one has been active from since until now.
func (s *State) HasSingleIncarnation(identity history.Identity, since time.Duration) bool {
	binding, ownLoginCount := s.GetBinding(identity), uint32(0)
	if s.GetPhone(s.GetCurrentPhoneID(identity)).LoginTime != Never {
		ownLoginCount = 1
	}
	return binding.rivalTime <= since && binding.pendingLogins == ownLoginCount
}

// IsUndisturbed is IsAvailable for a phone that has not been killed since then. It also holds for an
// identity whose registrations the history omits.
func (s *State) IsUndisturbed(id PhoneID, since time.Duration) bool {
	return s.IsAvailable(id, since) && s.GetPhone(id).LastKillTime < since || !s.GetBinding(id.Identity).hasEvents
}

func (s *State) applyRegistration(event *history.Event) {
	binding, phone := s.GetBinding(event.Identity), s.GetPhone(PhoneID{event.Identity, event.Incarnation})
	binding.hasEvents = true
	if event.Incarnation != binding.Incarnation {
		binding.rivalTime = event.Time
	}
	wasPending := phone.LoginTime != Never
	if wasPending {
		binding.pendingLogins--
	}
	phone.WakeTime = Never
	switch event.Kind {
	case history.KindLogin:
		binding.pendingLogins++
		phone.ExitTime, phone.Device = Never, event.Device
		phone.LoginTime, phone.requestTime = min(phone.LoginTime, event.Time), event.Time
		phone.PowerOffTime, phone.logoutTime = Never, Never
	case history.KindRegisterAck:
		// A registration that started after the abandoned login lost power has changed the version
		// that the login's compare-and-swap expects.
		if binding.abandonedTime <= phone.requestTime {
			binding.abandonedTime = Never
		}
		phone.LoginTime, phone.requestTime, phone.WasAcknowledged = Never, event.Time, true
		if phone.KilledUntil == Never {
			phone.KilledUntil = event.Time
		}
		binding.acknowledgeVersion(event)
	case history.KindPowerOff:
		phone.LoginTime, phone.PowerOffTime, phone.ActiveCalls = Never, event.Time, 0
		if wasPending {
			binding.abandonedTime = event.Time
		}
	default:
		phone.LoginTime, phone.logoutTime = Never, min(phone.logoutTime, event.Time)
		if wasPending {
			binding.abandonedTime = event.Time
		}
	}
	if binding.IsRegistered() && binding.Incarnation != event.Incarnation {
		phone = s.GetPhone(PhoneID{event.Identity, binding.Incarnation})
	}
	isContested := binding.pendingLogins > 0 || binding.abandonedTime != Never
	if !binding.IsRegistered() || isContested || phone.PowerOffTime != Never || phone.logoutTime != Never {
		binding.AvailableSince = Never
	} else {
		binding.AvailableSince = min(binding.AvailableSince, event.Time)
	}
}

func (b *Binding) acknowledgeVersion(event *history.Event) {
	if b.IsRegistered() && event.Version <= b.Version {
		return
	}
	if b.Incarnation != event.Incarnation {
		b.AvailableSince = Never
	}
	b.Version, b.Incarnation, b.AckTime = event.Version, event.Incarnation, event.Time
}
