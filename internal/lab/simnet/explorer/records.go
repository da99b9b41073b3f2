package explorer

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// floodCallCount exceeds the records of one inbox.
	floodCallCount = 40
	// absenceDuration outlasts every attempt, and the retention of its ID.
	absenceDuration = 2 * timing.MaxAttempt
)

// callWithoutResponses starts a long attempt whose caller does not hear the callee, and therefore keeps inviting.
func (a actor) callWithoutResponses(callee *simnet.Identity) {
	if caller := a.drawCaller(callee); caller != nil {
		// The end of a connected call gets through, because this loss and a silence together can outlast a hang-up's minute.
		hasNoAnsweredCall := func(*simnet.Message) bool {
			return !slices.ContainsFunc(a.network.Calls, func(c *simnet.Call) bool {
				return c.Outcome == phone.OutcomeConnected && !c.HasEnded() && (c.Caller == caller || slices.Contains(c.Rings, caller))
			})
		}
		a.schedule(raceDuration, a.network.Drop(simnet.IsResponseTo(caller), hasNoAnsweredCall).Remove)
		_, _ = caller.StartCall(callee, simnet.CallOptions{}) // The caller may have reached its limit of calls.
	}
}

// awaitClaim calls member, and calls react at some time from the claim's arrival at a lighthouse until the ring.
// For a phone without a process, the registration of its wake is the claim.
func (a actor) awaitClaim(member *simnet.Identity, react func(claimant *simnet.Phone)) {
	if a.drawBool(0.5) {
		a.callWithoutResponses(member)
	} else {
		a.callIdentity(member)
	}
	isStarted := false
	a.schedule(raceDuration, a.network.Copy(simnet.AtHop(simnet.SpineToLighthouse), simnet.OfClass(wire.ClassInCall, wire.ClassRegister), func(message *simnet.Message) bool {
		if !isStarted && message.Origin != nil && message.Origin.Identity == member {
			isStarted = true
			a.schedule(a.Conditions.LinkDelay+a.drawLogUniform(100*time.Microsecond, 500*time.Millisecond), func() { react(message.Origin) })
		}
		return false
	}).Remove)
}

// drawCallee calls react with an identity that is awake, or with one whose phone has just suspended.
func (a actor) drawCallee(react func(*simnet.Identity)) {
	if a.drawBool(0.7) {
		react(a.drawIdentity())
	} else {
		a.startSuspension(func(p *simnet.Phone) { react(p.Identity) })
	}
}

// interruptClaim ends or replaces the claimant's process or location, or the attempt, around the commit of a claim.
func (a actor) interruptClaim() {
	a.drawCallee(func(member *simnet.Identity) {
		if a.drawBool(0.3) {
			a.schedule(a.drawFaultDuration(), a.network.Drop(simnet.IsGrant).Remove)
		}
		a.awaitClaim(member, func(claimant *simnet.Phone) {
			switch choice := a.IntN(5); {
			case choice < 2:
				claimant.PowerOff()
				a.wakeLater(claimant, 10*time.Second)
			case choice == 2:
				a.replaceBinding(member)
			case choice == 3 && canAct(claimant):
				_ = claimant.StartSuspension() // A claim in progress refuses it.
			default:
				a.endAttempts(member)
			}
		})
	})
}

// endAttempts makes the callers of callee cancel, or lose power.
func (a actor) endAttempts(callee *simnet.Identity) {
	for _, c := range a.network.Calls {
		switch {
		case c.Callee != callee || c.HasOutcome() || !canAct(c.Caller):
		case a.drawBool(0.7):
			_ = c.Cancel()
		default:
			c.Caller.PowerOff()
			a.wakeLater(c.Caller, 10*time.Second)
		}
	}
}

// failLeaderAtClaim replaces the leader around the commit of a claim, so that it may send no grant, or only the ringback.
func (a actor) failLeaderAtClaim() {
	a.drawCallee(func(member *simnet.Identity) {
		if a.drawBool(0.5) {
			a.schedule(a.drawLogUniform(100*time.Millisecond, 3*time.Second), a.network.Drop(simnet.IsGrant).Remove)
		}
		a.awaitClaim(member, func(*simnet.Phone) {
			if a.failLeader(member); a.drawBool(0.3) {
				a.replaceBinding(member)
			}
		})
	})
}

func (a actor) failLeader(member *simnet.Identity) {
	leader := a.network.GetLeader(member.Group)
	if leader == nil {
		return
	}
	switch a.IntN(4) {
	case 0:
		a.restartWithAnyDisk(leader)
	case 1:
		a.cutPaths(simnet.ToNodes(leader), simnet.ToNodes(a.listPeers(leader)...), a.drawFaultDuration())
	case 2:
		a.pauseMachine(&leader.Machine, a.drawFaultDuration())
	default:
		a.cutPowerOf(a.network.GetGroup(leader.Level, leader.Group))
	}
}

// raceGrantWithMove keeps a grant in flight while its claimant is replaced.
func (a actor) raceGrantWithMove() {
	member := a.drawIdentity()
	a.schedule(a.drawFaultDuration(), a.network.Hold(simnet.AtHop(drawElement(a.random, downwardHops)), simnet.IsGrant).Release)
	// A late claim separates the grant from the invite, whose own fence would otherwise cover it.
	if p := a.drawOnlinePhone(member); p != nil && a.drawBool(0.5) {
		a.schedule(a.drawUniform(0, timing.CoreLifetime), a.network.Hold(simnet.To(p), simnet.OfClass(wire.ClassInvite)).Release)
		a.schedule(a.drawUniform(0, time.Second), func() { a.endAttempts(member) })
	}
	a.awaitClaim(member, func(*simnet.Phone) { a.replaceBinding(member) })
}

// raceRetainedID leaves only the retained ID of an attempt that has rung and is still repeated. It then makes the group reload or
// move that ID, and starts a process that has not rung.
func (a actor) raceRetainedID() {
	member := a.drawIdentity()
	a.callWithoutResponses(member)
	a.awaitEvent(member, phone.EventRing, func() {
		if p := a.drawOnlinePhone(member); p != nil {
			a.hangUpCalls(p)
		}
		a.schedule(a.drawLogUniform(100*time.Millisecond, 2*time.Second), func() {
			drawElement(a.random, []func(*simnet.Identity){a.failLeader, a.moveIdentity, a.floodIdentity, func(*simnet.Identity) {}})(member)
			a.schedule(a.drawLogUniform(10*time.Millisecond, 3*time.Second), func() { a.replaceProcessOrWake(member) })
		})
	})
}

func (a actor) replaceProcessOrWake(member *simnet.Identity) {
	if p := a.drawOnlinePhone(member); p != nil && a.drawBool(0.7) {
		p.Wake()
	} else {
		a.replaceBinding(member)
	}
}

// raceUnacknowledgedTakeover lets a displaced device take its identity back, and kills it during that fence. Its wake holds the
// binding, but must not ring before an acknowledgment.
func (a actor) raceUnacknowledgedTakeover() {
	member := a.drawIdentity()
	first := a.drawPhone(member.Phones, canCall)
	if first == nil || first.SetSubscription() != nil {
		return
	}
	a.schedule(time.Second, func() {
		backup := first.Record
		a.takeOverIdentity(member)
		a.awaitEvent(member, phone.EventRegistered, func() {
			if !canAct(first) {
				return
			}
			a.callIdentity(member)
			first.Login()
			a.schedule(a.drawLogUniform(100*time.Millisecond, 3*time.Second), func() {
				if first.PowerOff(); a.drawBool(0.5) {
					first.Record = backup
				}
				a.callIdentity(member)
				a.wakeLater(first, 2*time.Second)
			})
		})
	})
}

// deferAcknowledgments makes an application keep its rings and reports unacknowledged for a while, or until it is killed.
func (a actor) deferAcknowledgments() {
	p := a.drawOnlinePhone(a.drawIdentity())
	if p == nil {
		return
	}
	p.DefersAcknowledgments = true
	a.callPhone(p)
	a.startShortCall(p.Identity)
	a.schedule(a.drawFaultDuration(), func() {
		if p.DefersAcknowledgments = false; !canAct(p) {
			return
		}
		if a.drawBool(0.5) {
			p.AcknowledgeCalls()
		}
		drawElement(a.random, []func(){p.AcknowledgeCalls, p.Wake, func() { _ = p.StartSuspension() }})()
	})
}

// screenCallers gives every caller one verdict for a while.
func (a actor) screenCallers() {
	p := drawElement(a.random, a.drawIdentity().Phones)
	screening := drawElement(a.random, []phone.Screening{phone.ScreeningIgnore, phone.ScreeningRefuse, phone.ScreeningBusy, phone.ScreeningDefer})
	p.ScreenCaller = func(phone.Caller) phone.Screening { return screening }
	a.schedule(a.drawFaultDuration(), func() { p.ScreenCaller = nil })
	a.callPhone(p)
}

// startShortCall starts an attempt that is cancelled, or times out, before it can ring.
func (a actor) startShortCall(callee *simnet.Identity) {
	if caller := a.drawCaller(callee); caller != nil {
		if c, err := caller.StartCall(callee, simnet.CallOptions{Timeout: a.drawLogUniform(50*time.Millisecond, time.Second)}); err == nil {
			a.scheduleCallAction(c, phone.SideCaller, 100*time.Millisecond, c.Cancel)
		}
	}
}

func (a actor) floodIdentity(member *simnet.Identity) {
	for range floodCallCount {
		a.schedule(a.drawUniform(0, timing.FrameLifetime), func() { a.startShortCall(member) })
	}
}

// fillInbox floods a phone that has no process, and starts it while another caller waits.
func (a actor) fillInbox() {
	p := a.drawOnlinePhone(a.drawIdentity())
	if p == nil {
		return
	}
	p.PowerOff()
	p.IgnoresPush = true
	a.floodIdentity(p.Identity)
	a.schedule(a.drawUniform(0, timing.FrameLifetime), func() { a.callPhone(p) })
	a.schedule(a.drawUniform(timing.FrameLifetime/2, 2*timing.FrameLifetime), func() {
		p.IgnoresPush = false
		a.wakeLater(p, time.Second)
	})
}

// startAbsence switches a phone off, and calls it. endAbsences starts it, unless another step has.
func (a actor) startAbsence() {
	if p := a.drawOnlinePhone(a.drawIdentity()); p != nil {
		p.PowerOff()
		p.IgnoresPush = true
		a.callPhone(p)
		a.startShortCall(p.Identity)
	}
}

// endAbsences starts a phone of each identity that has records and no online phone, so that the roll call empties its inbox.
func (r *run) endAbsences() {
	n := r.network
	n.Heal()
	n.RunUntil(n.IsReady, simnet.RecoveryTimeout)
	absent := slices.DeleteFunc(slices.Clone(n.Identities), func(member *simnet.Identity) bool {
		return n.CountRecords(member) == 0 || slices.ContainsFunc(member.Phones, func(p *simnet.Phone) bool { return !p.IsOffline() })
	})
	if len(absent) > 0 && r.hasStep(absence) {
		r.counts["long absences"]++
		n.Run(absenceDuration)
	}
	for _, member := range absent {
		for _, p := range member.Phones {
			if !p.IsPowered() {
				p.Wake()
			}
		}
	}
}
