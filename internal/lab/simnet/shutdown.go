package simnet

import (
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Close runs the network while the phone shuts down with the steps and timeouts of the SDK's Close.
func (p *Phone) Close() {
	p.mustAct("end all calls", func(now clock.Time) error { p.core.EndCalls(now, phone.ReasonPowerOff); return nil })
	p.network.RunUntil(p.IsIdle, timing.CloseTimeout)
	p.mustAct("shut down", func(now clock.Time) error { p.core.StartShutdown(now); return nil })
	p.network.RunUntil(func() bool { return !p.core.IsShuttingDown() }, timing.ShutdownTimeout)
	p.PowerOff()
}
