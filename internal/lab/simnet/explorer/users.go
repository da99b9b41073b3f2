package explorer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxPhonesPerIdentity bounds the devices and processes that compete for one binding.
const maxPhonesPerIdentity = 4

// addUsers logs in the first device of every identity, while the routers are still starting.
func (r *run) addUsers() {
	a := actor{r, newRandom(^r.Seed)}
	for index := range r.IdentityCount {
		p := r.network.AddPhoneInGroup(fmt.Sprint("subscriber-", index+1), a.drawLighthouseGroup())
		a.installApplication(p)
		p.Login()
	}
}

// installApplication makes the user of p react to its events.
func (a actor) installApplication(p *simnet.Phone) {
	user := actor{a.run, newRandom(a.Uint64())}
	p.Region, p.MaxCalls = a.drawRegion(), drawElement(a.random, []uint16{1, 2, 8, 8})
	if home := p.Identity.Home; home.IsRegional() && a.drawBool(0.6) {
		p.Region = home.GetRegion()
	}
	p.UsesWebSocket = a.drawBool(0.2)
	p.HandleEvent = func(event *simnet.Event) {
		user.reactToEvent(event)
		pending := a.triggers
		a.triggers = nil
		pending = slices.DeleteFunc(pending, func(trigger func(*simnet.Event) bool) bool { return trigger(event) })
		a.triggers = append(pending, a.triggers...)
	}
}

func (a actor) reactToEvent(event *simnet.Event) {
	c, side := event.Call, event.Side
	hangUp := func() error { return c.Hangup(side) }
	answerAndHangUp := func() error { return errors.Join(c.Answer(), hangUp()) }
	if event.Kind == phone.EventRing {
		a.checkRing(event)
		a.confirmRingingLater(event)
	}
	switch {
	case event.Kind == phone.EventRing && a.drawBool(0.8):
		a.scheduleCallAction(c, side, 3*time.Second, drawElement(a.random, []func() error{c.Answer, c.Answer, c.Answer, c.Reject, answerAndHangUp}))
	case event.Kind == phone.EventCalleeConnected || event.Outcome == phone.OutcomeConnected:
		if a.drawBool(0.7) && !slices.Contains(a.silencedCalls, c) {
			a.scheduleCallAction(c, side, 15*time.Second, hangUp)
		}
		if a.drawBool(0.3) {
			a.scheduleCallAction(c, side, time.Second, func() error { return c.OfferUpdate(side) })
		}
	case event.Kind == phone.EventUpdateOffered:
		respond := drawElement(a.random, []func(phone.Side) error{c.AnswerUpdate, c.AnswerUpdate, c.RejectUpdate})
		a.scheduleCallAction(c, side, time.Second, func() error { return respond(side) })
	}
}

// scheduleCallAction acts within maxDelay, if the side can then. The call's state may refuse the action.
func (a actor) scheduleCallAction(c *simnet.Call, side phone.Side, maxDelay time.Duration, act func() error) {
	a.schedule(a.drawLogUniform(5*time.Millisecond, maxDelay), func() {
		if c.IsActive(side) && canAct(c.GetPhone(side)) {
			_ = act()
		}
	})
}

// awaitEvent calls react at the first event of member that has the given kind.
func (a actor) awaitEvent(member *simnet.Identity, kind phone.EventKind, react func()) {
	a.triggers = append(a.triggers, func(event *simnet.Event) bool {
		isMatch := event.Phone.Identity == member && event.Kind == kind
		if isMatch {
			a.schedule(0, react)
		}
		return isMatch
	})
}

func canAct(p *simnet.Phone) bool { return p.IsPowered() && !p.IsPaused() }

func canCall(p *simnet.Phone) bool { return canAct(p) && p.GetState() == phone.StateRegistered }

func (a actor) drawRegion() topology.GroupID { return topology.GroupID(1 + a.IntN(a.Shape.Regions)) }

// drawIdentity favors the first identity, so that steps meet at it.
func (a actor) drawIdentity() *simnet.Identity {
	return a.network.Identities[a.IntN(1+a.IntN(a.IdentityCount))]
}

// drawPhone returns one of phones that meets condition, or nil.
func (a actor) drawPhone(phones []*simnet.Phone, condition func(*simnet.Phone) bool) *simnet.Phone {
	candidates := slices.DeleteFunc(slices.Clone(phones), func(p *simnet.Phone) bool { return !condition(p) })
	if len(candidates) == 0 {
		return nil
	}
	return drawElement(a.random, candidates)
}

// drawOnlinePhone returns a phone of member that can act and is not offline, or nil.
func (a actor) drawOnlinePhone(member *simnet.Identity) *simnet.Phone {
	return a.drawPhone(member.Phones, func(p *simnet.Phone) bool { return canAct(p) && !p.IsOffline() })
}

func (a actor) startRandomCall() { a.callIdentity(a.drawIdentity()) }

// callIdentity calls callee from another identity that is able to, if there is one.
func (a actor) callIdentity(callee *simnet.Identity) {
	if caller := a.drawCaller(callee); caller != nil {
		a.startCall(caller, callee)
	}
}

func (a actor) drawCaller(callee *simnet.Identity) *simnet.Phone {
	return a.drawPhone(a.network.Phones, func(p *simnet.Phone) bool { return canCall(p) && p.Identity != callee })
}

func (a actor) startCall(caller *simnet.Phone, callee *simnet.Identity) {
	timeouts := []time.Duration{a.drawLogUniform(50*time.Millisecond, 10*time.Second), 10 * time.Second, 20 * time.Second, timing.MaxAttempt}
	sizes := []int{32 + a.IntN(2000), phone.MaxDescriptionSize}
	if a.drawBool(0.85) {
		sizes = []int{32}
	}
	c, err := caller.StartCall(callee, simnet.CallOptions{
		Timeout:          drawElement(a.random, timeouts),
		DescriptionSize:  drawElement(a.random, sizes),
		WithholdCallerID: a.drawBool(0.2),
	})
	if err == nil && a.drawBool(0.2) {
		a.scheduleCallAction(c, phone.SideCaller, 5*time.Second, c.Cancel)
	}
}

// crossCalls makes two phones call each other within about a round trip.
func (a actor) crossCalls() {
	first, second := a.drawPhone(a.network.Phones, canCall), a.drawPhone(a.network.Phones, canCall)
	if first == nil {
		return
	}
	a.startCall(first, second.Identity)
	a.schedule(a.drawLogUniform(time.Millisecond, time.Second), func() {
		if canCall(second) {
			a.startCall(second, first.Identity)
		}
	})
}

func (a actor) roam() { a.roamIdentity(a.drawIdentity()) }

func (a actor) roamIdentity(member *simnet.Identity) {
	if p := a.drawOnlinePhone(member); p != nil {
		p.Roam(a.drawRegion())
	}
}

// roamRepeatedly writes enough entries that the logs are compacted and a lagging replica needs a snapshot.
func (a actor) roamRepeatedly() {
	for range 8 * a.IdentityCount {
		a.schedule(a.drawUniform(0, 8*time.Second), func() { a.roamIdentity(drawElement(a.random, a.network.Identities)) })
	}
}

func (a actor) takeOver() { a.takeOverIdentity(a.drawIdentity()) }

// takeOverIdentity logs in a new device, or an earlier one with or without a restart.
func (a actor) takeOverIdentity(member *simnet.Identity) {
	p := a.drawPhone(member.Phones, func(p *simnet.Phone) bool { return !p.IsPaused() && !p.IsRegistered() })
	if len(member.Phones) < maxPhonesPerIdentity && (p == nil || a.drawBool(0.3)) {
		p = member.Phones[0].AddDevice()
		a.installApplication(p)
	} else if p == nil {
		p = drawElement(a.random, member.Phones)
	}
	if !canAct(p) {
		p.Reboot()
	}
	p.Login()
}

func (a actor) startCompetingLogins() {
	member := a.drawIdentity()
	for range 2 + a.IntN(2) {
		a.schedule(a.drawLogUniform(time.Millisecond, 2*time.Second), func() { a.takeOverIdentity(member) })
	}
}

func (a actor) reboot() { a.rebootIdentity(a.drawIdentity()) }

func (a actor) rebootIdentity(member *simnet.Identity) {
	p := a.drawOnlinePhone(member)
	if p == nil || a.drawBool(0.2) {
		p = drawElement(a.random, member.Phones)
	}
	p.Reboot()
}

func (a actor) powerOff() {
	p := drawElement(a.random, a.drawIdentity().Phones)
	p.PowerOff()
	a.schedule(a.drawFaultDuration(), func() {
		if !p.IsPowered() {
			p.Reboot()
		}
	})
}

func (a actor) logOut() {
	p := a.drawOnlinePhone(a.drawIdentity())
	if p == nil || p.Logout() != nil {
		return
	}
	a.schedule(a.drawFaultDuration(), func() {
		if canAct(p) {
			drawElement(a.random, []func(){p.Login, p.LoginWithoutTakeover})()
		}
	})
}

func (a actor) startSecondProcess() { a.replaceProcess(a.drawIdentity()) }

// replaceProcess starts a new process on a device whose old process is paused, and later resumes.
func (a actor) replaceProcess(member *simnet.Identity) {
	if old := a.drawOnlinePhone(member); old != nil && len(member.Phones) < maxPhonesPerIdentity {
		a.pauseMachine(&old.Machine, a.drawFaultDuration())
		p := old.AddProcess()
		a.installApplication(p)
		p.LoginWithoutTakeover()
	}
}

func (a actor) pausePhone() {
	if p := a.drawOnlinePhone(a.drawIdentity()); p != nil {
		a.pauseMachine(&p.Machine, a.drawFaultDuration())
	}
}

func (a actor) rebindNAT() { drawElement(a.random, a.drawIdentity().Phones).RebindNAT() }
