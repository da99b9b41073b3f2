package lifecycle

import (
	"errors"
	"slices"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// login is the progress of the latest login, or of the logout of a suspended phone.
type login struct {
	// needsRegion is set until UseRegion has started it in the phone.
	needsRegion bool
	// hasWoken is set if Wake has started it in the phone without a region, until UseRegion.
	hasWoken bool
	origin   loginCause
	// previousCause is the error that ended the previous tenure while needsRegion was set.
	previousCause error
}

// loginCause decides what becomes of a login whose operations are all cancelled.
type loginCause uint8

const (
	// originOffline: the phone goes offline again.
	originOffline loginCause = iota
	// originRegistered: the phone keeps its registration.
	originRegistered
	// originSuspended: the login continues, because it may already have replaced the suspension. That includes one
	// that the phone has abandoned.
	originSuspended
	// originLoggingOut: the logout continues.
	originLoggingOut
	// originTakeoverSent: the login continues without takeover, because it may already have displaced another device.
	originTakeoverSent
)

func (l *Lifecycle) getOrigin() loginCause {
	switch {
	case l.state == StateLoggingOut:
		return originLoggingOut
	case l.core.GetState() == phone.StateRegistered:
		return originRegistered
	case l.core.GetState() == phone.StateSuspending || l.IsAsleep() || l.state == StateReconnecting:
		return originSuspended
	default:
		return originOffline
	}
}

// Login registers the phone, and displaces any other device for as long as the operation is in progress.
func (l *Lifecycle) Login(now clock.Time, handleResult ResultHandler) *Operation {
	l.finishOperations(now, ErrSuspendAbandoned, kindSuspend)
	operation := l.addOperation(kindLogin, handleResult)
	l.startLogin(now)
	return operation
}

// Resume registers or wakes the phone, or fails with ErrSuperseded. It is also the reaction to a push message.
func (l *Lifecycle) Resume(now clock.Time, handleResult ResultHandler) *Operation {
	l.finishOperations(now, ErrSuspendAbandoned, kindSuspend)
	operation := l.addOperation(kindResume, handleResult)
	operation.hasJoined = l.state == StateLoggingIn && !l.login.needsRegion && l.core.IsCallable()
	if operation.hasJoined {
		l.core.HandlePush(now) // Another login would restart the fence.
	} else {
		l.startLogin(now)
	}
	return operation
}

// Wake starts the login of a suspended or suspending phone, for an outgoing call. It reports whether a wake is in progress. The
// phone then holds an attempt, also while the driver looks for a region.
func (l *Lifecycle) Wake(now clock.Time) bool {
	switch {
	case l.state == StateSuspending && l.core.GetState() == phone.StateSuspending: // The phone still has its portals.
		l.finishOperations(now, ErrSuspendAbandoned, kindSuspend)
		l.login = login{origin: originSuspended}
		l.setState(now, StateLoggingIn, nil)
	case l.state == StateSuspending || l.canWake():
		l.finishOperations(now, ErrSuspendAbandoned, kindSuspend)
		l.startLogin(now)
	}
	if l.IsWaking() {
		l.core.AbandonSuspension(now)
	}
	if record := l.saved.Record; l.IsWaking() && l.login.needsRegion && l.IsAsleep() {
		l.login.hasWoken = l.core.WakeWithoutRegion(now, record.Data, now.Sub(record.Time)) == nil
	}
	l.core.RetryWake(now)
	return l.IsWaking()
}

// IsWaking reports whether the login of a suspended, suspending or killed phone is in progress.
func (l *Lifecycle) IsWaking() bool {
	return l.state == StateLoggingIn && l.login.origin == originSuspended
}

func (l *Lifecycle) canWake() bool {
	return l.IsAsleep() && (l.state == StateOffline || l.state == StateSuspended)
}

// RestartLogin powers a connected phone off, and logs it in again at the next UseRegion. The driver must look for a region.
func (l *Lifecycle) RestartLogin(now clock.Time) {
	l.core.PowerOff()
	l.awaitRegion(now, StateLoggingIn)
}

func (l *Lifecycle) startLogin(now clock.Time) {
	l.awaitRegion(now, StateLoggingIn)
	l.driver.Connect()
}

func (l *Lifecycle) awaitRegion(now clock.Time, state State) {
	if l.state != StateLoggingIn {
		l.login = login{origin: l.getOrigin()}
	}
	l.login.needsRegion = true
	l.setState(now, state, nil)
}

// IsWakeWithoutRegion reports whether a suspended or killed phone has yet to get the region of its wake.
func (l *Lifecycle) IsWakeWithoutRegion() bool {
	return l.IsAsleep() || l.login.hasWoken && l.login.needsRegion
}

// NeedsRegion reports whether a login or logout waits for UseRegion.
func (l *Lifecycle) NeedsRegion() bool { return l.login.needsRegion }

// UseRegion starts that login or logout at the portals of region, or fails with phone.ErrUnknownRegion. If the saved record is
// damaged, the phone starts a new tenure instead of waking.
func (l *Lifecycle) UseRegion(now clock.Time, region topology.GroupID) error {
	record, takeover := l.saved.Record, l.hasOperation(kindLogin)
	if l.login.hasWoken && l.core.GetState() == phone.StateLoggingIn && !l.hasOperation(kindLogin, kindResume) {
		// A Login would give the wake the priority of a callee's.
		err := l.core.ChangeNetwork(now, region)
		l.login.needsRegion, l.login.hasWoken = err != nil, err != nil
		return err
	}
	wake := l.core.WakeToCall // It sends nothing yet, so a takeover or logout can still replace its request.
	if l.state == StateLoggingIn && !takeover && l.hasOperation(kindResume) {
		wake = l.core.Wake
	}
	hasWoken := record != nil && wake(now, region, record.Data, now.Sub(record.Time)) == nil
	if !hasWoken || takeover {
		if err := l.core.Login(now, region, takeover); err != nil {
			return err
		}
	}
	l.login.needsRegion, l.login.hasWoken = false, false
	if l.state == StateLoggingOut {
		return l.core.Logout(now)
	}
	return nil
}

func (l *Lifecycle) withdrawTakeover(now clock.Time) {
	if l.core.IsTakeoverInFlight(now) {
		l.driver.AbortStreams()
	}
	if mayHaveCommitted := l.core.CancelTakeover(now); mayHaveCommitted && l.login.origin != originRegistered {
		l.login.origin = originTakeoverSent
	}
}

func (l *Lifecycle) cancelLogin(now clock.Time) {
	switch {
	case l.login.origin == originOffline && l.core.GetCallCount() == 0:
		l.GoOffline(now, l.login.previousCause)
	case l.login.origin == originLoggingOut && l.core.GetCallCount() == 0:
		l.startLogout(now)
	case l.login.origin == originRegistered:
		if isRegistered := l.core.CancelLogin(now); isRegistered {
			l.login.needsRegion = false
			l.setState(now, StateReconnecting, nil)
		}
	}
}

// Logout removes the registration, also of a suspended phone.
func (l *Lifecycle) Logout(now clock.Time, handleResult ResultHandler) *Operation {
	operation := l.addOperation(kindLogout, handleResult)
	l.startLogout(now)
	return operation
}

func (l *Lifecycle) startLogout(now clock.Time) {
	switch {
	case l.state == StateLoggingOut:
	case l.IsAsleep():
		l.awaitRegion(now, StateLoggingOut)
		l.driver.Connect()
	case l.core.GetState() != phone.StateOffline:
		_ = l.core.Logout(now) // It fails only for an offline phone.
		l.login.needsRegion = false
		l.setState(now, StateLoggingOut, nil)
	default: // A login may still need its region.
		l.finishOperations(now, ErrNotOnline, kindLogout)
		l.GoOffline(now, nil)
	}
}

func (l *Lifecycle) handleRegistered(now clock.Time, version uint64) {
	if l.login.needsRegion || l.state != StateLoggingIn && !l.state.IsRegistered() {
		return
	}
	if l.saved.Record == nil { // Otherwise the next record holds the version.
		l.saved.Version = version
	}
	l.setState(now, StateOnline, nil)
	l.finishOperations(now, nil, kindLogin, kindResume)
}

// handleTenureEnd lets a login that needs its region continue: the phone has not started it, so the event concerns an earlier one.
func (l *Lifecycle) handleTenureEnd(now clock.Time, cause error) {
	l.saved.Record = nil
	l.login.origin, l.login.previousCause = originOffline, cause
	if l.login.needsRegion {
		return
	}
	// The login that these have joined is displaced, but the other device may have logged out since.
	repeated := slices.DeleteFunc(l.listOperations(), func(operation *Operation) bool { return !operation.hasJoined || !errors.Is(cause, ErrSuperseded) })
	for _, operation := range repeated {
		l.removeOperation(operation)
		operation.hasJoined = false
	}
	l.GoOffline(now, cause)
	if len(repeated) > 0 {
		l.operations = repeated
		l.startLogin(now)
	}
}
