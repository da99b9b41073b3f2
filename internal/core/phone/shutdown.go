package phone

import "github.com/vanterra/mist/internal/protocol/clock"

// StartShutdown follows EndCalls and precedes PowerOff. The phone accepts no further invite, and a deferred logout stops waiting for
// the peers.
func (p *Phone) StartShutdown(now clock.Time) {
	g := &p.registration
	if g.tenure == 0 {
		return
	}
	g.login.isShuttingDown = true
	g.renewTenureForEnds(now)
	p.Advance(now)
}

// IsShuttingDown reports whether, after StartShutdown, the phone still repeats the end of a call, or has yet to commit the new
// tenure or the logout that follows it.
func (p *Phone) IsShuttingDown() bool {
	g := &p.registration
	return g.login.isShuttingDown && (!p.IsIdle() || g.renewsTenure || p.GetState() == StateLoggingOut && g.login.hasDeferredLogout)
}

// renewTenureForEnds precedes the phone's departure. A group that is down stores no end, so its member must learn of that end from
// this phone's group, which answers wire.ReasonGone for an earlier tenure.
func (g *registration) renewTenureForEnds(now clock.Time) {
	if !g.renewsTenure && g.phone.GetState() != StateLoggingOut && g.hasEndThatNeedsNewTenure() {
		g.renewsTenure, g.login.takeover = true, false
		g.restartRequest(now)
	}
}

func (g *registration) hasEndThatNeedsNewTenure() bool {
	return g.phone.outbox.contains(func(e *outgoingEnd) bool { return e.needsNewTenure(g.tenure) })
}

// needsNewTenure reports whether the peer may not get e, and still reaches the phone under tenure.
func (e *outgoingEnd) needsNewTenure(tenure uint64) bool {
	return !e.hasReceipt && (!e.isSpeculative || e.isIndispensable) && e.tenure == tenure
}
