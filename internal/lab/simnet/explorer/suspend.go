package explorer

import (
	"cmp"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// startSuspension hangs up the calls of a registered phone, suspends it, and calls react once it has exited.
// The hang-ups may not have arrived by then.
func (a actor) startSuspension(react func(*simnet.Phone)) *simnet.Phone {
	p := cmp.Or(a.drawPhone(a.drawIdentity().Phones, canCall), a.drawPhone(a.network.Phones, canCall))
	if p == nil {
		return nil
	}
	a.hangUpCalls(p)
	a.drawPushConditions(p)
	a.schedule(a.drawLogUniform(time.Millisecond, timing.SuspendCloseTimeout), func() {
		if !canAct(p) {
			return
		}
		a.hangUpCalls(p)
		if p.StartSuspension() == nil {
			a.awaitEvent(p.Identity, phone.EventSuspended, func() { react(p) })
		}
	})
	return p
}

// drawPushConditions makes some pushes arrive after the attempt has ended, some twice, and some not at all.
func (a actor) drawPushConditions(p *simnet.Phone) {
	p.PushDelay = a.drawLogUniform(10*time.Millisecond, drawElement(a.random, []time.Duration{3 * time.Second, 3 * time.Second, 40 * time.Second}))
	p.PushLossCount = drawElement(a.random, []int{0, 0, 0, 1, 2, 100})
	p.DuplicatePushDelay = drawElement(a.random, []time.Duration{0, a.drawLogUniform(10*time.Millisecond, 20*time.Second)})
}

func (a actor) hangUpCalls(p *simnet.Phone) {
	for _, c := range a.network.Calls {
		for _, side := range []phone.Side{phone.SideCaller, phone.SideCallee} {
			if c.IsActive(side) && c.GetPhone(side) == p {
				_ = c.Hangup(side)
			}
		}
	}
}

func (a actor) callPhone(p *simnet.Phone) { a.callIdentity(p.Identity) }

func (a actor) suspend() { a.startSuspension(a.callPhone) }

// wake starts a suspended phone without a push, as its user does, in any region.
func (a actor) wake() {
	a.startSuspension(func(p *simnet.Phone) {
		a.schedule(a.drawFaultDuration(), func() {
			if p.IsSuspended() {
				p.Region = a.drawRegion()
				p.Wake()
			}
		})
	})
}

// interruptSuspension crashes or abandons a suspension in progress, crashes before its record is saved, or
// crashes the process that the push starts.
func (a actor) interruptSuspension() {
	interrupt := func(p *simnet.Phone, delay time.Duration) {
		a.schedule(delay+a.drawLogUniform(time.Millisecond, timing.SuspendCloseTimeout), func() {
			if canAct(p) {
				drawElement(a.random, []func(){p.PowerOff, p.Wake, p.LoginWithoutTakeover})()
			}
		})
	}
	stage := a.IntN(3)
	p := a.startSuspension(func(p *simnet.Phone) {
		a.callPhone(p)
		if stage == 1 {
			p.Record = nil
		} else {
			interrupt(p, p.PushDelay)
		}
	})
	if p != nil && stage == 0 {
		interrupt(p, 0)
	}
}

// awaitUnconfirmedRing calls p and, once it rings, calls react. The caller hears nothing and keeps inviting.
func (a actor) awaitUnconfirmedRing(p *simnet.Phone, react func(*simnet.Call)) {
	a.callWithoutResponses(p.Identity)
	a.awaitCallEvent(phone.EventRing, func(c *simnet.Call) {
		a.schedule(a.drawLogUniform(time.Millisecond, 2*time.Second), func() {
			if canAct(p) && c.GetPhone(phone.SideCallee) == p {
				react(c)
			}
		})
	})
}

// restoreSuspension wakes a phone a second time from one record, after a call has rung in between.
func (a actor) restoreSuspension() {
	a.startSuspension(func(p *simnet.Phone) {
		backup := p.Record
		a.awaitUnconfirmedRing(p, func(*simnet.Call) {
			p.Record = backup
			p.Wake()
		})
	})
}

// suspendAfterRing ignores a call and suspends. The attempt's push wakes the phone, or else its user does.
func (a actor) suspendAfterRing() {
	if p := a.drawPhone(a.network.Phones, canCallAndIsIdle); p != nil {
		a.awaitUnconfirmedRing(p, func(c *simnet.Call) {
			if c.IsActive(phone.SideCallee) && c.Ignore() == nil && p.StartSuspension() == nil {
				a.awaitEvent(p.Identity, phone.EventSuspended, func() { a.wakeLater(p, 2*time.Second) })
			}
		})
	}
}

func canCallAndIsIdle(p *simnet.Phone) bool { return canCall(p) && p.IsIdle() }

func (a actor) wakeLater(p *simnet.Phone, maxDelay time.Duration) {
	a.schedule(a.drawLogUniform(time.Millisecond, maxDelay), func() {
		if !p.IsPowered() {
			p.Wake()
		}
	})
}

// kill ends the process of an awake phone that has a push token: before a call, or after a ring that its caller
// does not know of.
func (a actor) kill() {
	p := a.drawPhone(a.network.Phones, canCallAndIsIdle)
	if p == nil || p.SetSubscription() != nil {
		return
	}
	a.drawPushConditions(p)
	a.schedule(a.drawLogUniform(100*time.Millisecond, 3*time.Second), func() {
		backup, stage := p.Record, a.IntN(3)
		if stage == 0 {
			p.PowerOff()
			a.callPhone(p)
			return
		}
		a.awaitUnconfirmedRing(p, func(*simnet.Call) {
			p.PowerOff()
			if stage == 1 {
				p.Record = backup
			}
			a.wakeLater(p, 5*time.Second)
		})
	})
}

// takeOverSuspension logs another device in while a call wakes the phone.
func (a actor) takeOverSuspension() {
	a.startSuspension(func(p *simnet.Phone) {
		a.callPhone(p)
		a.schedule(a.drawUniform(0, p.PushDelay+time.Second), func() {
			if other := a.drawPhone(p.Identity.Phones, func(other *simnet.Phone) bool { return other != p && canAct(other) }); other != nil {
				other.Login()
			}
		})
	})
}

// disturbPushGateway crashes a gateway, or loses its datagrams, while a suspended phone is called.
func (a actor) disturbPushGateway() {
	gateway := &a.network.PushGateways[a.IntN(len(a.network.PushGateways))]
	gateway.LostRequestCount, gateway.LostReplyCount, gateway.FailureCount = a.IntN(4), a.IntN(4), a.IntN(3)
	if a.drawBool(0.5) {
		gateway.Crash()
		a.schedule(a.drawFaultDuration(), gateway.Restart)
	}
	a.suspend()
}
