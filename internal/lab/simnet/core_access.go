package simnet

import (
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// RunOnCore calls action on the phone's core. The history omits the calls that action starts, so Finish would report their events.
func (p *Phone) RunOnCore(action func(core *phone.Phone, now clock.Time)) {
	p.mustAct("run an action on the core", func(now clock.Time) error {
		action(p.core, now)
		return nil
	})
}
