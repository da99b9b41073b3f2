package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// hasUnconfirmedEnd reports whether the peer of a call may still consider it active, and could learn of a new tenure.
func (t *callTable) hasUnconfirmedEnd() bool {
	return slices.ContainsFunc(t.entries, func(c *call) bool { return c.state != stateClosed && !c.isLingerExpired() })
}

// StartShutdown follows EndCalls and precedes PowerOff. If a peer has not confirmed the end of its call, it starts a new
// tenure, so that the lighthouses answer that peer with wire.ReasonGone. It does not resume an abandoned closing message, whose
// arrival would tell a silent peer when this phone's portals hold a trace of it. A deferred logout stops waiting for the peers.
func (p *Phone) StartShutdown(now clock.Time) {
	g := &p.registration
	if g.tenure == 0 || !p.calls.hasUnconfirmedEnd() && !g.renewsTenure() && !p.isLogoutDeferred() {
		return
	}
	g.login.isShuttingDown, g.login.takeover = true, false
	if g.state != StateLoggingOut {
		g.restartRequest(now)
	}
	p.Advance(now)
}

// listCallsForShutdown returns the calls that continue under the tenure of StartShutdown: those that still repeat their closing
// message. During a roam, no copy may have left the phone.
func (p *Phone) listCallsForShutdown() []*call {
	if !p.registration.login.isShuttingDown {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.calls.entries), func(c *call) bool { return c.state != stateClosing })
}

// IsShuttingDown reports whether the tenure of StartShutdown has yet to commit, or a closing message is still being repeated.
func (p *Phone) IsShuttingDown() bool {
	g := &p.registration
	return g.login.isShuttingDown && (g.request == nil || !g.request.isCommitted || !p.IsIdle())
}
