package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Logout ends all calls and removes the binding, until EventLoggedOut. The peers can be told only by that binding, so the
// phone first completes a roam or outlasts an outage, and gives them timing.SuspendCloseTimeout to confirm.
func (p *Phone) Logout(now clock.Time) error {
	if p.registration.state == StateOffline {
		return ErrNotRegistered
	}
	p.cancelDeparture(now, p.visit.region)
	p.EndCalls(now, ReasonLoggedOut)
	if !p.registration.expectsCalls() || !p.isAwaitingPeer() {
		p.startLogoutRequest(now)
	} else if !p.isLogoutDeferred() {
		p.CancelTakeover(now)
		p.logoutDeadline, p.registration.login.hasDeferredLogout = clock.Never, true
	}
	p.Advance(now)
	return nil
}

func (p *Phone) isLogoutDeferred() bool { return p.logoutDeadline != 0 }

// isAwaitingPeer reports whether the end of a call or a change of the inbox is unconfirmed. The caller of a ringing call checks
// the tenure by itself, and so needs no GONE.
func (p *Phone) isAwaitingPeer() bool {
	return p.calls.incoming.HasUnconfirmedChanges() || p.outbox.contains(func(e *outgoingEnd) bool { return e.isTransmitting() && e.kind != recordGone })
}

// shouldDeferLogout is isAwaitingPeer, except that a shutdown waits only for a binding by which the closing messages can leave.
func (p *Phone) shouldDeferLogout() bool {
	g := &p.registration
	return p.isAwaitingPeer() && (!g.login.isShuttingDown || g.binding.attachments == 0)
}

// isAwaitingAccessLink reports whether an end that the phone is transmitting may not have left it.
func (p *Phone) isAwaitingAccessLink() bool {
	return p.outbox.contains(func(e *outgoingEnd) bool {
		return e.awaitsReceipt() && (p.registration.binding.attachments == 0 || e.transmissionCount <= 1 || p.visit.getReceiveTime() <= e.startTime)
	})
}

// getLogoutTimer returns when advanceLogout is due. Zero is in the past.
func (p *Phone) getLogoutTimer() clock.Time {
	switch {
	case !p.isLogoutDeferred():
		return clock.Never
	case !p.shouldDeferLogout() || p.logoutDeadline == clock.Never && !p.isAwaitingAccessLink():
		return 0
	default:
		return p.logoutDeadline
	}
}

func (p *Phone) advanceLogout(now clock.Time) {
	switch {
	case now < p.getLogoutTimer():
	case p.logoutDeadline == clock.Never && p.shouldDeferLogout():
		p.logoutDeadline = now.Add(timing.SuspendCloseTimeout)
	default:
		p.startLogoutRequest(now)
	}
}

func (p *Phone) startLogoutRequest(now clock.Time) {
	if p.registration.tenure == 0 {
		// The known version may be another incarnation's, whose binding must stay.
		p.registration.version = 0
	}
	// The request may commit even if a Login abandons it, so no call may ring before the next acknowledgment.
	p.registration.state, p.registration.isTenureAcknowledged, p.logoutDeadline = StateLoggingOut, false, 0
	p.registration.acknowledgedVersion = 0
	p.registration.restartRequest(now)
}
