// Package lifecycle turns an application's overlapping and abandoned requests to log in, log out and suspend into calls of a
// phone.Phone, and gives each request its result. It does no I/O, so the SDK and the deterministic simulation run the same code.
//
// A driver passes each event of the phone to HandleEvent, and calls Reconcile after each step, until no event is left.
// See journal/lifecycle-in-the-core.md.
package lifecycle

import (
	"errors"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// The results of operations, besides those of package phone.
var (
	ErrNotOnline        = errors.New("the phone is not logged in")
	ErrLogoutAbandoned  = errors.New("a login started before the network had acknowledged the logout")
	ErrSuspendAbandoned = errors.New("a login or logout started before the phone had suspended")
	ErrSuperseded       = errors.New("another device has logged in with this identity")
	ErrDenied           = errors.New("the network refused the membership certificate: it is expired, revoked or of another network")
)

// State is the registration as the application sees it.
type State uint8

// The states. The driver is connected in all but StateOffline, StateSuspended and the end of StateSuspending.
const (
	StateOffline State = iota
	StateLoggingIn
	// StateOnline means that a call would reach the phone, and StateReconnecting that it is registered but none would.
	StateOnline
	StateReconnecting
	StateLoggingOut
	StateSuspending
	StateSuspended
)

var stateNames = [...]string{"offline", "logging_in", "online", "reconnecting", "logging_out", "suspending", "suspended"}

func (s State) String() string { return stateNames[s] }

// IsRegistered reports whether s is StateOnline or StateReconnecting.
func (s State) IsRegistered() bool { return s == StateOnline || s == StateReconnecting }

// Driver does the I/O of a Lifecycle.
type Driver interface {
	// Connect opens the sockets if they are closed, and looks for a region. The driver then calls UseRegion or GoOffline,
	// which it may do before Connect returns.
	Connect()
	// Disconnect sends the phone's last packets, and closes the sockets.
	Disconnect()
	// AbortStreams discards what the transport has yet to deliver, so that a cancelled takeover does not arrive later.
	AbortStreams()
	// SaveState starts to save state, for the New of the next process.
	SaveState(state SavedState)
	// FlushState calls handleResult once the latest state is saved or its write has failed. It must not wait for that. The driver
	// calls handleResult before it returns, or in a step of its own.
	FlushState(handleResult func(now clock.Time, err error))
	// IsRenewing reports whether work that a suspension would end is due or in progress: a renewal of the membership, or the search for better portals.
	IsRenewing() bool
	// IsReportPending reports whether an operator's hotline lacks its present state.
	IsReportPending() bool
}

// SavedState is what a device keeps between processes.
type SavedState struct {
	// Version is phone.Config.VersionHint, and SupersedingVersion the argument of phone.Config.SetSupersedingVersion.
	Version, SupersedingVersion uint64
	// Record is set for as long as a push can start the phone.
	Record *Record
	// IsSubscriptionRefused is set from a phone.ErrSubscriptionGone until the phone accepts a subscription.
	IsSubscriptionRefused bool
	// HasLoggedOut is the result of phone.Phone.HasLoggedOut.
	HasLoggedOut bool
	// Ends is the result of phone.Phone.EncodeEnds.
	Ends string
}

// Record is a record for phone.Phone.Wake. It is replaced, never modified.
type Record struct {
	Data []byte
	// Time is approximately when the phone emitted it, by this process's clock.
	Time clock.Time
}

// Lifecycle is the only caller of its phone's Login, Wake, Logout, Suspend and PowerOff.
type Lifecycle struct {
	core   *phone.Phone
	driver Driver

	state State
	// cause is why the phone is in StateOffline, or nil.
	cause error
	// operations holds those in progress, the oldest first.
	operations []*Operation
	login      login
	// saved is the current state, and written the latest argument of Driver.SaveState.
	saved, written SavedState
	// pendingRecord is set while the phone has suspended, and StateSuspending continues until this record is saved.
	pendingRecord *Record
}

// New returns the lifecycle of an offline phone, whose configuration has the versions of saved.
func New(core *phone.Phone, driver Driver, saved SavedState) *Lifecycle {
	_ = core.RestoreEnds([]byte(saved.Ends)) // The first Reconcile erases a damaged value.
	core.RestoreLogout(saved.HasLoggedOut)
	return &Lifecycle{core: core, driver: driver, saved: saved, written: saved}
}

// GetState returns the state, and in StateOffline the error that caused it, if any.
func (l *Lifecycle) GetState() (state State, cause error) { return l.state, l.cause }

// IsAsleep reports whether the network may hold a push token of this device, and the phone has not woken.
func (l *Lifecycle) IsAsleep() bool {
	return l.saved.Record != nil && l.core.GetState() == phone.StateOffline
}

// HandleEvent ignores the events that do not concern the registration.
func (l *Lifecycle) HandleEvent(now clock.Time, event *phone.Event) {
	switch event.Kind {
	case phone.EventRegistered, phone.EventResumed:
		l.handleRegistered(now, event.Version)
	case phone.EventRecord:
		l.saveRecord(now, event)
	case phone.EventSuspended:
		l.handleSuspended(now, event)
	case phone.EventSubscriptionGone:
		l.handleSuspensionAbandoned(now, phone.ErrSubscriptionGone)
	case phone.EventSuperseded:
		l.handleTenureEnd(now, ErrSuperseded)
	case phone.EventLoggedOut:
		l.finishOperations(now, nil, kindLogout)
		l.handleTenureEnd(now, nil)
	case phone.EventDenied:
		l.GoOffline(now, ErrDenied)
	default:
	}
}

// Reconcile follows the state of the phone, advances the operations, and saves what has changed.
func (l *Lifecycle) Reconcile(now clock.Time) {
	if l.core.GetState() != phone.StateSuspending && l.pendingRecord == nil {
		l.handleSuspensionAbandoned(now, phone.ErrCallInProgress)
	}
	switch isCallable := l.core.IsCallable() && !l.core.IsHomeRemoved(); {
	case l.state == StateOnline && !isCallable:
		l.state = StateReconnecting
	case l.state == StateReconnecting && isCallable && !l.core.IsRegistering():
		l.state = StateOnline
	}
	l.advanceSubscribers(now)
	l.saveChanges()
}

// GetNextTimer returns when Reconcile is next due without another cause, or clock.Never.
func (l *Lifecycle) GetNextTimer() clock.Time {
	next := clock.Never
	for _, operation := range l.operations {
		next = min(next, operation.timer)
	}
	return next
}

// GoOffline powers the phone off, and fails every operation with cause, unless that is nil. The binding stays.
func (l *Lifecycle) GoOffline(now clock.Time, cause error) {
	l.core.PowerOff()
	l.driver.Disconnect()
	l.login.needsRegion = false
	l.setState(now, StateOffline, cause)
}

// Stop is the GoOffline before the end of a process. It also saves a commit that no event has reported.
func (l *Lifecycle) Stop(now clock.Time, cause error) {
	l.GoOffline(now, cause)
	if l.core.GetSupersedingVersion() == 0 {
		l.saved.Version = max(l.saved.Version, l.core.GetHeldVersion())
	}
	l.saveChanges()
}

// setState fails the operations that cannot complete from state.
func (l *Lifecycle) setState(now clock.Time, state State, cause error) {
	l.state, l.cause = state, cause
	if state != StateSuspending {
		l.pendingRecord = nil
	}
	for _, operation := range l.listOperations() {
		if err := operation.getErrorInState(state); err != nil {
			if cause != nil {
				err = cause
			}
			l.finishOperation(now, operation, err)
		}
	}
}

func (l *Lifecycle) saveRecord(now clock.Time, event *phone.Event) {
	l.saved.Version, l.saved.Record = event.Version, &Record{Data: event.Data, Time: now}
}

func (l *Lifecycle) saveChanges() {
	l.saved.SupersedingVersion, l.saved.Ends = l.core.GetSupersedingVersion(), string(l.core.EncodeEnds())
	l.saved.HasLoggedOut = l.core.HasLoggedOut()
	if l.saved != l.written {
		l.written = l.saved
		l.driver.SaveState(l.saved)
	}
}
