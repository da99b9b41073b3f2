package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Logout ends all calls and removes the binding, until EventLoggedOut. The peers can be told only by that binding, so the
// phone first completes a roam or outlasts an outage, and gives them timing.SuspendCloseTimeout to confirm.
func (p *Phone) Logout(now clock.Time) error {
	if p.registration.state == StateOffline {
		return ErrNotRegistered
	}
	p.EndCalls(now, ReasonLoggedOut)
	if !p.registration.expectsCalls() || !p.isAwaitingPeer() {
		p.startLogoutRequest(now)
	} else if !p.isLogoutDeferred() {
		p.CancelTakeover(now)
		p.logoutDeadline = clock.Never
	}
	p.Advance(now)
	return nil
}

func (p *Phone) isLogoutDeferred() bool { return p.logoutDeadline != 0 }

// isAwaitingPeer reports whether a HANGUP, a CANCEL or a change of the inbox is unconfirmed. The caller of a ringing call checks
// the tenure by itself.
func (p *Phone) isAwaitingPeer() bool {
	return p.calls.incoming.HasUnconfirmedChanges() || slices.ContainsFunc(p.calls.entries, func(c *call) bool {
		return c.state == stateClosing && (c.finalKind == recordHangup || c.finalKind == recordCancel)
	})
}

// shouldDeferLogout is isAwaitingPeer, except that a shutdown waits only for a binding by which the closing messages can leave.
func (p *Phone) shouldDeferLogout() bool {
	g := &p.registration
	return p.isAwaitingPeer() && (!g.login.isShuttingDown || g.binding.attachments == 0)
}

// lacksPortalResponse is isAwaitingAccessLink from the first transmission on, when an outage may have begun unnoticed.
func (c *call) lacksPortalResponse() bool {
	return c.isAwaitingAccessLink() || c.state == stateClosing && c.transmissionCount == 1
}

// getLogoutTimer returns when advanceLogout is due. Zero is in the past.
func (p *Phone) getLogoutTimer() clock.Time {
	switch {
	case !p.isLogoutDeferred():
		return clock.Never
	case !p.shouldDeferLogout() || p.logoutDeadline == clock.Never && !slices.ContainsFunc(p.calls.entries, (*call).lacksPortalResponse):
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
