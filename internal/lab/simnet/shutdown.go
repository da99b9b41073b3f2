package simnet

import (
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Close runs the network while the phone shuts down with the steps and timeouts of the SDK's Close.
func (p *Phone) Close() {
	for _, call := range p.network.Calls {
		switch {
		case call.Caller == p && call.Outcome == phone.OutcomeConnected && call.IsActive(phone.SideCaller):
			_ = call.Hangup(phone.SideCaller) // The call is active, so it does not fail.
		case call.isCalleeConnected && call.GetPhone(phone.SideCallee) == p && call.IsActive(phone.SideCallee):
			_ = call.Hangup(phone.SideCallee)
		}
	}
	p.mustAct("end all calls", func(now clock.Time) error { p.core.EndCalls(now, phone.ReasonPowerOff); return nil })
	p.network.RunUntil(p.IsIdle, timing.CloseTimeout)
	p.mustAct("shut down", func(now clock.Time) error { p.core.StartShutdown(now); return nil })
	p.network.RunUntil(func() bool { return !p.core.IsShuttingDown() }, timing.ShutdownTimeout)
	core := p.core
	p.PowerOff()
	p.savedEnds = core.EncodeEnds()
}

// HasSavedEnds reports whether the device keeps the end of a call for its next process.
func (p *Phone) HasSavedEnds() bool { return len(p.savedEnds) > 0 }
