package simnet

import "github.com/vanterra/mist/internal/protocol/clock"

// CancelTakeover makes the login in progress continue without takeover, as the SDK does when the context of Login ends.
func (p *Phone) CancelTakeover() {
	p.mustAct("cancel the takeover", func(now clock.Time) error {
		p.core.CancelTakeover(now)
		p.core.Advance(now)
		return nil
	})
}
