package explorer

import (
	"time"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// callFromSleep suspends a phone, and later wakes it for a call. The first packet of that wake may be delayed or replayed.
func (a actor) callFromSleep() {
	a.startSuspension(func(p *simnet.Phone) {
		a.schedule(a.drawFaultDuration(), func() {
			callee := a.drawPhone(a.network.Phones, func(other *simnet.Phone) bool { return other.Identity != p.Identity })
			if !p.IsSuspended() || callee == nil {
				return
			}
			intercept := drawElement(a.random, []func(...simnet.Filter) *simnet.Rule{a.network.Copy, a.network.Hold})
			initiation := intercept(simnet.From(p), simnet.OfClass(wire.ClassRegister)).Limit(1)
			p.WakeToCall()
			a.startCall(p, callee.Identity)
			initiation.Remove()
			if a.drawBool(0.3) {
				a.schedule(a.drawLogUniform(time.Millisecond, time.Second), func() {
					if canAct(p) {
						p.PowerOff()
					}
				})
			}
			a.schedule(a.drawLogUniform(10*time.Millisecond, 30*time.Second), func() { a.replayAsFresh(initiation) })
		})
	})
}

// replayAsFresh sends the packets of rule to portals whose wall clocks are so wrong that they accept them.
func (a actor) replayAsFresh(rule *simnet.Rule) {
	for _, message := range rule.Messages {
		for _, portal := range a.network.GetLevel(topology.Portal) {
			if &portal.Machine == message.To {
				age := a.network.GetTime() - message.Time
				portal.WallClockOffset -= age
				a.network.Schedule(time.Second, func() { portal.WallClockOffset += age })
			}
		}
		message.Send()
	}
}
