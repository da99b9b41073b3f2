package explorer

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// crossCallsAfterLogin makes a phone call back as soon as it has rebooted, while the attempt to it, which
// cannot ring before the acknowledgment, is still repeated.
func (a actor) crossCallsAfterLogin() {
	first, second := a.drawPhone(a.network.Phones, canCall), a.drawPhone(a.network.Phones, canCall)
	if first == second {
		return
	}
	second.Reboot()
	a.startCall(first, second.Identity)
	a.awaitEvent(second.Identity, phone.EventRegistered, func() {
		if canCall(second) {
			a.startCall(second, first.Identity)
		}
	})
}

// awaitCallEvent calls react at the first event of kind in any call, before the application acts on it.
func (a actor) awaitCallEvent(kind phone.EventKind, react func(*simnet.Call)) {
	a.triggers = append(a.triggers, func(event *simnet.Event) bool {
		if event.Kind == kind {
			react(event.Call)
		}
		return event.Kind == kind
	})
}

// exchangeUpdates makes both sides of the next connected call offer updates: at once, so that they cross,
// and again around their timeout.
func (a actor) exchangeUpdates() {
	a.startRandomCall()
	a.awaitCallEvent(phone.EventCalleeConnected, func(c *simnet.Call) {
		for _, delay := range []time.Duration{0, a.drawUniform(0, 3*time.Second), timing.UpdateTimeout} {
			a.schedule(delay, func() {
				for _, side := range []phone.Side{phone.SideCaller, phone.SideCallee} {
					a.scheduleCallAction(c, side, time.Second, func() error { return c.OfferUpdate(side) })
				}
			})
		}
	})
}

// silenceCall answers the next call that rings and keeps it up. From the answer or from the answer to an
// update onward, it drops the in-call messages of one side for about as long as the timeouts of a call.
func (a actor) silenceCall() {
	a.startRandomCall()
	a.awaitCallEvent(phone.EventRing, func(c *simnet.Call) {
		if len(a.silencedCalls) > 0 && !a.HasLongFaults {
			return // Two in a row can outlast the minute within which the checker expects a hang-up to arrive.
		}
		a.silencedCalls = append(a.silencedCalls, c)
		dropMessages := func() {
			sender, duration := c.GetPhone(phone.Side(a.IntN(2))), a.drawUniform(timing.SilenceTimeout, timing.UpdateTimeout+2*timing.FrameLifetime)
			a.logf("silence %s for %s", sender, duration)
			a.schedule(duration, a.network.Drop(simnet.SentBy(sender), simnet.AtHop(simnet.PortalToRelay), simnet.OfClass(wire.ClassInCall)).Remove)
		}
		a.scheduleCallAction(c, phone.SideCallee, 10*time.Millisecond, c.Answer)
		if a.drawBool(0.3) {
			dropMessages()
			return
		}
		side := phone.Side(a.IntN(2))
		a.awaitEvent(c.Callee, phone.EventCalleeConnected, func() {
			a.scheduleCallAction(c, side, time.Second, func() error { return c.OfferUpdate(side) })
		})
		a.awaitEvent(c.GetPhone(1-side).Identity, phone.EventUpdateOffered, dropMessages)
	})
}
