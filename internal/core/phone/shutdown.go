package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// hasUnconfirmedEnd reports whether the peer of a call may still consider it active.
func (t *callTable) hasUnconfirmedEnd() bool {
	return slices.ContainsFunc(t.entries, func(c *call) bool { return c.state != stateClosed })
}

// StartShutdown follows EndCalls and precedes PowerOff. If a peer has not confirmed the end of its call, it starts a new
// tenure, so that the lighthouses answer that peer with wire.ReasonGone. It does not repeat the closing message, whose
// arrival would tell a silent peer when this phone's portals hold a trace of it.
func (p *Phone) StartShutdown(now clock.Time) {
	g := &p.registration
	if g.tenure == 0 || !p.calls.hasUnconfirmedEnd() && !g.renewsTenure() {
		return
	}
	g.login.isShuttingDown, g.login.takeover = true, false
	if g.state != StateLoggingOut {
		g.restartRequest(now)
	}
	p.Advance(now)
}

// IsShuttingDown reports whether the tenure of StartShutdown has yet to commit. The commit powers the phone off.
func (p *Phone) IsShuttingDown() bool { return p.registration.login.isShuttingDown }
