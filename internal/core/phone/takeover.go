package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// IsTakeoverInFlight reports whether a transmitted takeover may still commit.
func (p *Phone) IsTakeoverInFlight(now clock.Time) bool {
	return !p.registration.login.isCommitted && now < p.registration.takeoverExpiry
}

// CancelTakeover makes the login in progress continue without takeover. It reports whether a takeover has been
// transmitted, and so may have committed or may do so until its frame expires.
func (p *Phone) CancelTakeover(now clock.Time) bool {
	g := &p.registration
	if p.IsTakeoverInFlight(now) {
		// The access link would repeat the frames for seconds, also those of a takeover that a logout has replaced.
		for index := range p.visit.attachments {
			p.visit.attachments[index].sender.Discard(&p.host.pool, wire.ClassRegister)
		}
	}
	if g.state != StateLoggingIn || !g.login.takeover {
		return false
	}
	g.login.takeover = false
	if g.request != nil && !g.request.isCommitted {
		g.restartRequest(now) // Its sealed payload has the flag.
	}
	return g.login.isCommitted || g.takeoverExpiry > g.login.startTime
}
