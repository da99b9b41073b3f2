package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxUnansweredRings is the number of consecutive calls of its hotline that time out before an operator's phone pauses.
const maxUnansweredRings = 3

// Errors of [Phone.SetOperatorState].
var (
	ErrNotOperator  = errors.New("the hotline's list of operators lacks this phone's address")
	ErrOtherHotline = errors.New("the phone is signed in at another hotline; sign out there first")
)

// OperatorState is the state of a hotline's operator.
type OperatorState string

// The states. It is empty for a phone that has never signed in.
const (
	OperatorAvailable OperatorState = "available"
	// OperatorPaused gets no calls, but keeps the hotline open for 15 minutes.
	OperatorPaused    OperatorState = "paused"
	OperatorSignedOut OperatorState = "signed_out"
)

var presences = map[OperatorState]hotline.Presence{
	OperatorAvailable: hotline.PresenceAvailable, OperatorPaused: hotline.PresencePaused, OperatorSignedOut: hotline.PresenceSignedOut,
}

// OperatorReason is why an operator has a state that the user did not choose.
type OperatorReason string

const (
	// OperatorUnanswered means that the phone has paused after three calls in a row that nobody answered.
	OperatorUnanswered OperatorReason = "unanswered"
	// OperatorNotListed means that the phone has signed out because the hotline does not list it, or is no hotline.
	OperatorNotListed OperatorReason = "not_listed"
)

// OperatorStatus describes the phone as an operator.
type OperatorStatus struct {
	Hotline Address        `json:"hotline"`
	State   OperatorState  `json:"state"`
	Reason  OperatorReason `json:"reason,omitempty"`
	// IsConfirmed is set once the hotline has State.
	IsConfirmed bool `json:"confirmed,omitempty"`
	// IsRingerSilent is set, with Options.DeferRinging, once a hotline's call has timed out or was ignored without ConfirmRinging.
	// The hotline then skips the phone like one that is off, until a call rings or connects, the phone is next online, or
	// SetOperatorState is called.
	IsRingerSilent bool `json:"-"`
}

// savedOperator is the part of deviceState that lets any process of a sleeping operator open its hotline's referrals.
type savedOperator struct {
	OperatorStatus
	// LastSerial is that of the latest referral that has rung. No referral up to it rings again.
	LastSerial      uint64 `json:"last_serial,string,omitempty"`
	UnansweredCount int    `json:"unanswered_count,omitempty"`
}

// operator is the state of the reports to the hotline. At most one is in flight, so they arrive in order.
type operator struct {
	answeredKey hotline.Key
	// previewedSerial is that of the latest referral that Options.PreviewCall has had.
	previewedSerial uint64
	// isProbed is set from the hotline's probe to the next confirmed report.
	isProbed bool
	// confirmed is the latest report that the hotline has answered. It is repeated at refreshTime.
	confirmed              hotline.Report
	refreshTime, retryTime clock.Time
	reportID               phone.CallID
	isReporting            bool
	// isClosing is set from Close on, and isLoggingOut from Logout to the next Login or Resume. Only startClosingReport
	// sends a report then.
	isClosing, isLoggingOut bool
	// declines holds the referrals that the user has rejected in the last timing.OperatorDeclineMemory.
	declines []decline
	// err is why the hotline has refused the latest report.
	err error
}

// decline names a rejected caller. The phone remembers it, because a hotline must not store the address, and may restart.
type decline struct {
	key hotline.Key
	// address is zero for a withheld caller.
	address Address
	expiry  clock.Time
}

func (o *operator) hasDeclined(key hotline.Key, address Address) bool {
	now := clock.Now() // An idle phone has no step that would remove an expired entry.
	return slices.ContainsFunc(o.declines, func(d decline) bool {
		return now < d.expiry && (d.key == key || !address.IsZero() && d.address.HasSameKey(address))
	})
}

// SetOperatorState signs in at a hotline, pauses or signs out. The state applies to the phone at once, and is kept in the
// profile, so it lasts through Suspend and restarts. The method returns when the hotline has confirmed it. If ctx ends first,
// the phone keeps trying whenever it is online. Like Dial, it wakes a suspended phone.
//
// The hotline's calls arrive on Incoming with Peer.Hotline set. It learns when an available operator is in any call.
func (p *Phone) SetOperatorState(ctx context.Context, address Address, state OperatorState) error {
	if _, isValid := presences[state]; !isValid || address.IsZero() {
		return fmt.Errorf("state is %q, expected %q, %q or %q with a hotline's address", state, OperatorAvailable, OperatorPaused, OperatorSignedOut)
	}
	o := &p.hotline.operator
	err := p.runStep(func(now clock.Time) error {
		saved := p.store.state.Operator
		if saved.Hotline != address {
			if presences[saved.State] != hotline.PresenceSignedOut {
				return ErrOtherHotline
			}
			saved.LastSerial, o.answeredKey = 0, 0
			_ = p.core.Hangup(now, o.reportID) // It fails unless a report to the other hotline is in flight.
		}
		o.err, o.retryTime = nil, 0
		p.saveOperator(savedOperator{OperatorStatus: OperatorStatus{Hotline: address, State: state}, LastSerial: saved.LastSerial})
		p.lifecycle.Wake(now)
		return nil
	})
	if err == nil {
		err = p.store.waitForState(ctx)
	}
	for err == nil {
		p.mutex.Lock()
		status, changed, refusal := p.status, p.statusChanged, o.err
		p.mutex.Unlock()
		switch {
		case status.Operator.IsConfirmed:
			return refusal
		case status.State == StateOffline:
			return addStatusError(ErrNotOnline, status)
		case waitForSignal(ctx, changed) != nil:
			return fmt.Errorf("%w: %w, and the phone keeps trying", ctx.Err(), errNoVerdict)
		}
	}
	return err
}

func (p *Phone) saveOperator(saved savedOperator) {
	if saved != p.store.state.Operator {
		p.store.state.Operator = saved
		p.store.saveState()
	}
}

func (p *Phone) getReferrer() (identity.Address, bool) {
	address := p.store.state.Operator.Hotline
	return address.value, !address.IsZero()
}

// screenReferral decides on a referred call, for which the application has chosen screening. The hotline passes a refused caller
// on at once, and that caller cannot tell who has refused.
func (p *Phone) screenReferral(caller *phone.Caller, screening phone.Screening) phone.Screening {
	saved, serial := &p.store.state.Operator, hotline.ParseNote(caller.Referral.Note).Serial
	p.hotline.operator.isProbed = p.hotline.operator.isProbed || serial == 0
	if report, _ := p.deriveReport(); serial > saved.LastSerial && (report.IsBusy || saved.State != OperatorAvailable) {
		p.hotline.operator.refreshTime = 0 // The hotline has an earlier state.
	}
	switch {
	case serial <= saved.LastSerial: // A response would show an earlier caller that the phone is on.
		return phone.ScreeningIgnore
	case saved.State != OperatorAvailable || p.hotline.operator.isLoggingOut:
		return phone.ScreeningBusy
	case screening == phone.ScreeningIgnore || p.hotline.operator.hasDeclined(hotline.ParseNote(caller.Referral.Note).Key, newPeer(*caller).Address):
		return phone.ScreeningRefuse
	default:
		return screening
	}
}

func (c *Call) recordReferredRing(note hotline.Note) {
	saved := c.phone.store.state.Operator
	c.referralKey, saved.LastSerial = note.Key, max(saved.LastSerial, note.Serial)
	c.phone.saveOperator(saved)
}

func (c *Call) recordReferredResult() {
	saved := c.phone.store.state.Operator
	isUnconfirmed := c.phone.options.DeferRinging && !c.isRingConfirmed && c.isUnanswered
	if isUnconfirmed && (c.result.Outcome == OutcomeTimedOut || c.keepsCallbackRequest) {
		saved.IsRingerSilent = true
	}
	switch c.result.Outcome {
	case OutcomeConnected:
		saved.UnansweredCount, c.phone.hotline.operator.answeredKey = 0, c.referralKey
	case OutcomeTimedOut:
		if !isUnconfirmed {
			saved.countUnansweredCall()
		}
	default:
		if o := &c.phone.hotline.operator; c.result.Reason == ReasonDeclined {
			o.declines = append(o.declines, decline{c.referralKey, c.peer.Address, clock.Now().Add(timing.OperatorDeclineMemory)})
		}
	}
	c.phone.saveOperator(saved)
}

func (s *savedOperator) countUnansweredCall() {
	if s.UnansweredCount++; s.UnansweredCount >= maxUnansweredRings && s.State == OperatorAvailable {
		s.State, s.Reason, s.IsConfirmed = OperatorPaused, OperatorUnanswered, false
	}
}

// recordPreviewResult follows the report of a referral. One that the user has been shown until its timeout counts like a ring.
func (p *Phone) recordPreviewResult(report *phone.Event) {
	if saved := p.store.state.Operator; report.HasTimedOut && hotline.ParseNote(report.Caller.Referral.Note).Serial == p.hotline.operator.previewedSerial {
		saved.countUnansweredCall()
		p.saveOperator(saved)
	}
}

// deriveReport returns the phone's state, and whether that includes a referral that still rings.
func (p *Phone) deriveReport() (report hotline.Report, isRinging bool) {
	saved := &p.store.state.Operator
	report = hotline.Report{Presence: presences[saved.State], LastSerial: saved.LastSerial, AnsweredKey: p.hotline.operator.answeredKey}
	for _, call := range p.calls {
		if isReferred := !call.peer.Hotline.IsZero(); call.endReason == "" && !call.isPeerSilent && (isReferred || saved.State == OperatorAvailable) {
			report.IsBusy, isRinging = true, isRinging || isReferred && call.result.Outcome == ""
		}
	}
	return report, isRinging
}

// isReportPending reports whether the phone can reach its hotline, and has news for it. One that only previews calls reports
// only its own pause, and in response to a probe.
func (p *Phone) isReportPending() bool {
	saved := &p.store.state.Operator
	if saved.Hotline.IsZero() || p.getState() != lifecycle.StateOnline {
		return false
	}
	if p.options.PreviewCall != nil {
		return !saved.IsConfirmed && saved.Reason == OperatorUnanswered || p.hotline.operator.isProbed
	}
	if !saved.IsConfirmed {
		return true
	}
	report, isRinging := p.deriveReport()
	previous := p.hotline.operator.confirmed
	return !isRinging && !saved.IsRingerSilent && report != previous && (saved.State != OperatorSignedOut || report.AnsweredKey != previous.AnsweredKey)
}

// hasRungOrConnected reports whether a current call shows that the application can ring.
func (p *Phone) hasRungOrConnected() bool {
	for _, call := range p.calls {
		if call.endReason == "" && (call.isRingConfirmed || call.result.Outcome == OutcomeConnected) {
			return true
		}
	}
	return false
}

// advanceOperator sends only a new state while IsRingerSilent is set, because each report resets the hotline's count of misses.
func (p *Phone) advanceOperator(now clock.Time) {
	saved, o := &p.store.state.Operator, &p.hotline.operator
	saved.IsRingerSilent = saved.IsRingerSilent && p.getState() == lifecycle.StateOnline && !p.hasRungOrConnected()
	o.declines = slices.DeleteFunc(o.declines, func(d decline) bool { return now >= d.expiry })
	if saved.Hotline.IsZero() || o.isReporting || o.isClosing || o.isLoggingOut || now < o.retryTime {
		return
	}
	report, isRinging := p.deriveReport()
	isRefreshDue := now >= o.refreshTime && !isRinging && !saved.IsRingerSilent && p.options.PreviewCall == nil && p.getState() == lifecycle.StateOnline
	if !p.isReportPending() && !isRefreshDue {
		return
	}
	address := saved.Hotline
	id, err := p.startRequest(now, address, hotline.Message{Kind: hotline.KindReport, Report: report}, func(now clock.Time, reply hotline.Message, err error) {
		if o.isReporting = false; address == p.store.state.Operator.Hotline {
			p.handleReportVerdict(now, report, reply.Verdict, err)
		}
	})
	o.reportID, o.isReporting = id, err == nil
	if errors.Is(err, ErrInvalidCallee) {
		p.handleReportVerdict(now, report, 0, err)
	}
}

func (p *Phone) handleReportVerdict(now clock.Time, report hotline.Report, verdict hotline.Verdict, err error) {
	saved, o := p.store.state.Operator, &p.hotline.operator
	if errors.Is(err, errNoVerdict) {
		if o.retryTime = now.Add(timing.QueueRetryInterval); errors.Is(err, errRequestOverload) {
			o.retryTime = now.Add(timing.RefusedReportRetryInterval)
		}
		return
	}
	if err == nil && verdict != hotline.VerdictAccepted {
		err = ErrNotOperator
	}
	if err != nil && saved.State != OperatorSignedOut {
		saved.State, saved.Reason, o.err, report.Presence = OperatorSignedOut, OperatorNotListed, err, hotline.PresenceSignedOut
	}
	o.confirmed, o.refreshTime, o.isProbed = report, now.Add(timing.OperatorReportInterval), false
	if saved.State == OperatorSignedOut {
		o.refreshTime = clock.Never
	}
	saved.IsConfirmed = report.Presence == presences[saved.State] && !o.isLoggingOut
	p.saveOperator(saved)
}

// startClosingReport follows the end of all calls. Unless a push can start the phone again, it tells the hotline to send no
// caller. The saved state stays, and the next login reports it.
func (p *Phone) startClosingReport(now clock.Time) {
	saved, o := &p.store.state.Operator, &p.hotline.operator
	report, _ := p.deriveReport()
	if p.store.state.Suspension == nil || o.isLoggingOut {
		report.Presence, report.IsBusy = hotline.PresenceSignedOut, false
	}
	if saved.Hotline.IsZero() || p.options.PreviewCall != nil || p.getState() != lifecycle.StateOnline || saved.IsConfirmed && report == o.confirmed {
		return
	}
	_, err := p.startRequest(now, saved.Hotline, hotline.Message{Kind: hotline.KindReport, Report: report}, func(clock.Time, hotline.Message, error) {
		o.isReporting = false
	})
	o.isReporting, o.refreshTime = err == nil, 0
}

// reportLogout tells the hotline of an awake operator to send no caller, and waits briefly for its confirmation. It reports whether
// it has set isLoggingOut.
func (p *Phone) reportLogout(ctx context.Context) (hasReported bool) {
	o := &p.hotline.operator
	_ = p.runStep(func(now clock.Time) error { // The logout reports a closed phone.
		if hasReported = presences[p.store.state.Operator.State] != hotline.PresenceSignedOut && p.getState() == lifecycle.StateOnline; hasReported {
			saved := p.store.state.Operator
			o.isLoggingOut, saved.IsConfirmed = true, false // The hotline will have another state until the next report.
			p.saveOperator(saved)
			p.startClosingReport(now)
		}
		return nil
	})
	if hasReported {
		p.waitWhilePending(ctx, timing.CloseTimeout, func(clock.Time) bool { return o.isReporting && o.isLoggingOut })
	}
	return hasReported
}
