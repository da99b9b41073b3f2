package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// logins is the part of a Phone that tells overlapping calls of Login, Resume and Logout their results.
type logins struct {
	// waitingCount is the number of calls of Login and Resume in progress.
	waitingCount int
	// loginCount is the number of calls of Login and Resume so far.
	loginCount int
	// takeoverCount is the number of calls of Login in progress. The phone sends a takeover only while it is positive.
	takeoverCount int
	// loginOrigin is the state from which the login in progress started.
	loginOrigin loginOrigin
	// offlineCause is the error that ended the previous tenure while the login in progress was pending.
	offlineCause error
	// logoutCount is the number of completed logouts.
	logoutCount int
	// registrationCount is the number of registrations that have set StateOnline.
	registrationCount int
}

// loginOrigin decides what becomes of a login whose callers have all given up.
type loginOrigin uint8

const (
	// originOffline: the phone goes offline again.
	originOffline loginOrigin = iota
	// originRegistered: the phone keeps its registration.
	originRegistered
	// originSuspended: the login continues, because it may already have replaced the suspension. That includes one
	// that the core has abandoned.
	originSuspended
	// originLoggingOut: the logout continues.
	originLoggingOut
	// originTakeoverSent: the login continues without takeover, because it may already have displaced another device.
	originTakeoverSent
)

func (p *Phone) getLoginOrigin() loginOrigin {
	switch {
	case p.status.State == StateLoggingOut:
		return originLoggingOut
	case p.core.GetState() == phone.StateRegistered:
		return originRegistered
	case p.core.GetState() == phone.StateSuspending || p.isAsleep() || p.status.State == StateReconnecting:
		return originSuspended
	default:
		return originOffline
	}
}

// Login makes the identity reachable at this device, and displaces any other device. It returns when
// the network has acknowledged that. It fails with ErrSuperseded only if another device calls Login at the same
// moment.
//
// If ctx ends first, the phone sends nothing more that could displace a device, and is as it was before. There are
// two exceptions, in which it continues as for [Phone.Resume] and its status shows the result: it has a push
// subscription, or the network may already have accepted its request. A request that a browser, a proxy or the network
// still holds can be accepted for up to 10 s.
//
// Call it on the user's explicit request. A program that restarts calls [Phone.Resume].
func (p *Phone) Login(ctx context.Context) error {
	_, err := p.logIn(ctx, true)
	return err
}

// Resume is like [Phone.Login], but fails with ErrSuperseded if another device holds the identity. It
// also wakes a phone after [Phone.Suspend]. It then returns once the registration has committed, without waiting for
// its acknowledgment, and a call may ring before that.
func (p *Phone) Resume(ctx context.Context) error {
	hasJoined, err := p.logIn(ctx, false)
	if hasJoined && errors.Is(err, ErrSuperseded) {
		// The earlier login has been displaced, but the other device may have logged out since.
		_, err = p.logIn(ctx, false)
	}
	return err
}

// logIn also reports whether it has only waited for a login that was in progress.
func (p *Phone) logIn(ctx context.Context, takeover bool) (hasJoined bool, err error) {
	defer func() { _ = p.store.flushState() }() // The saver logs and repeats a failed write.
	var previousCount int
	wasActive := ctx.Err() == nil
	err = p.runStep(func(now clock.Time) error {
		if err := ctx.Err(); err != nil {
			if wasActive && p.isAsleep() && p.sockets == nil { // ctx ended during a slow write. A wake continues after that.
				p.loginCount++
				p.startLogin(false)
			}
			return err
		}
		p.waitingCount++
		p.loginCount++
		if takeover {
			p.takeoverCount++
		}
		previousCount = p.registrationCount
		hasJoined = !takeover && p.status.State == StateLoggingIn && !p.isLoginPending && p.core.IsCallable()
		if hasJoined {
			p.core.HandlePush(now) // The login has committed, and awaits its fence.
		} else {
			p.startLogin(takeover || p.status.State == StateLoggingIn && p.takeover)
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	err = p.WaitOnline(ctx)
	return hasJoined, p.runStep(func(now clock.Time) error {
		p.waitingCount--
		if takeover {
			p.releaseTakeover(now)
		}
		switch {
		case p.status.State == StateOnline || p.status.State == StateReconnecting:
			return nil
		case errors.Is(err, ErrNotOnline) && p.registrationCount > previousCount:
			return nil // A Suspend or Logout left StateOnline before this goroutine saw it.
		case p.status.State == StateLoggingIn && p.waitingCount == 0:
			p.cancelLogin(now)
		}
		return err
	})
}

// releaseTakeover withdraws the takeover from both the SDK and the core when the last call of Login returns.
func (p *Phone) releaseTakeover(now clock.Time) {
	p.takeoverCount--
	if p.takeoverCount > 0 {
		return
	}
	p.takeover = false
	if p.sockets != nil && p.core.IsTakeoverInFlight(now) {
		p.sockets.AbortWebSockets()
	}
	if mayHaveCommitted := p.core.CancelTakeover(now); mayHaveCommitted && p.loginOrigin != originRegistered {
		p.loginOrigin = originTakeoverSent
	}
}

func (p *Phone) cancelLogin(now clock.Time) {
	switch {
	case p.loginOrigin == originOffline && p.core.GetCallCount() == 0:
		p.goOffline(p.offlineCause)
	case p.loginOrigin == originLoggingOut && p.core.GetCallCount() == 0:
		_ = p.startLogout(now) // It fails only if the logout has completed meanwhile.
	case p.loginOrigin == originRegistered && p.core.CancelLogin(now):
		p.isLoginPending = false
		p.setState(StateReconnecting, p.status.Err)
	}
}

func (p *Phone) startLogout(now clock.Time) error {
	switch {
	case p.status.State == StateLoggingOut:
		return nil
	case p.isAsleep():
		p.startRegistration(StateLoggingOut, false)
		return nil
	case p.core.GetState() == phone.StateOffline:
		p.goOffline(nil) // A login may still be searching for a portal.
		return ErrNotOnline
	}
	p.isLoginPending = false
	if err := p.core.Logout(now); err != nil {
		return err
	}
	p.setState(StateLoggingOut, nil)
	return nil
}

// Logout ends all calls and removes the registration, so that the network holds no route to this
// device and sends it no push. It also works while the phone is suspended. If ctx ends first, the phone
// keeps trying until it is closed or logs in.
func (p *Phone) Logout(ctx context.Context) error {
	defer func() { _ = p.store.flushState() }()
	var previousCount int
	err := p.runStep(func(now clock.Time) error {
		previousCount = p.logoutCount
		return p.startLogout(now)
	})
	for err == nil {
		p.mutex.Lock()
		status, changed, isComplete := p.publishedStatus, p.statusChanged, p.logoutCount > previousCount
		p.mutex.Unlock()
		if isComplete {
			return nil
		}
		if status.State != StateLoggingOut {
			return cmp.Or(status.Err, ErrLogoutAbandoned)
		}
		err = waitForSignal(ctx, changed)
	}
	return err
}

// reloadCertificate reads the profile, in which any process may have installed a renewed membership.
func (p *Phone) reloadCertificate(certificate *identity.Certificate) {
	installed, err := p.store.profile.readCertificate()
	if err != nil {
		p.options.Logger.Warn("cannot reload the membership certificate", "error", err)
		return
	}
	*certificate = installed
	p.updateExpiryWarning(certificate)
}
