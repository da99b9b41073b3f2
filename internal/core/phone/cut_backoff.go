package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A phone repeats a message that a cut stops only every timing.CutRetryInterval. At the repair, all phones of a region have such
// messages, and no router may refuse those of a call. Those for which nobody waits therefore leave after a random delay. See journal/cut-storm.md.
//
// The portals of a region without a home report only their isolation. Just the registration then backs off, because the minute of a
// hang-up counts from the repair only in a cut.

// isInCutRegion reports whether the portals have told that the region, which has a home, reaches no other. It is false for a member of that
// home while the portals do not reach it either, because that outage also stops calls that cross no border.
func (v *portalConnections) isInCutRegion() bool {
	isHomeDown := v.isAtHome() && v.attachments[0].isIsolated && v.attachments[1].isIsolated
	return v.unreachableHomes.Contains(topology.GlobalHome) && !isHomeDown
}

// isLastinglyIsolated reports whether the portal of a serves no frame of this phone, for another reason than a restart of its relays.
func (v *portalConnections) isLastinglyIsolated(a *attachment) bool {
	return a.isIsolated && (v.isInCutRegion() || a.receiveTime.Sub(a.isolationTime) >= timing.IsolationTimeout)
}

// isAwaitingRepair reports whether a cut stops all frames of the phone.
func (v *portalConnections) isAwaitingRepair() bool {
	return v.getWorking() == 0 && (v.isLastinglyIsolated(&v.attachments[0]) || v.isLastinglyIsolated(&v.attachments[1]))
}

// shouldBackOffForCut is false during an attempt, whose transmissions must disprove a portal status that is older than the repair.
func (v *portalConnections) shouldBackOffForCut() bool {
	return v.isAwaitingRepair() && !v.phone.calls.hasAttempt()
}

func (t *callTable) hasAttempt() bool {
	return slices.ContainsFunc(t.entries, func(c *call) bool { return c.state == stateInviting })
}

// isPeerBeyondCut is false for a peer without an identity, such as a withheld caller, whose home is unknown.
func (v *portalConnections) isPeerBeyondCut(peer *Caller) bool {
	return peer.ID != identity.ID{} && v.isInCutRegion() && v.isCutOffFrom(peer.Home)
}

func (p *Phone) isEndStoppedByCut(e *outgoingEnd) bool {
	return !e.hasReceipt && p.visit.isPeerBeyondCut(&e.peer)
}

// backOffForCut follows a transmission of r.
func (v *portalConnections) backOffForCut(now clock.Time, r *retransmitter) {
	r.timer = now.Add(v.phone.host.drawInterval(timing.Schedule{timing.CutRetryInterval}, 1))
}

// isWakingWithPush reports whether the lighthouses push to the phone until the commit of its wake.
func (g *registration) isWakingWithPush() bool {
	h := g.pushState
	return g.isWaking() && !g.login.takeover && h != nil && h.tokenID != 0 && h.upload == nil && !h.isGone
}

// IsWakeDelayed reports whether the phone's wake waits for its delay after a repair, or with the logins. HandlePush and Call end that wait.
func (p *Phone) IsWakeDelayed() bool {
	g := &p.registration
	return g.isWakingWithPush() && g.request != nil && (g.request.isDelayed || g.refusalCount >= maxUrgentRefusalCount)
}

// backOffRequestForCut also makes a wake background work if a push continues it at once, as after a refusal.
func (g *registration) backOffRequestForCut(now clock.Time) {
	g.phone.visit.backOffForCut(now, &g.request.retransmitter)
	g.request.isRefused = !g.request.isCommitted
	if g.isWakingWithPush() {
		g.login.isForCall, g.refusalCount = false, max(g.refusalCount, maxUrgentRefusalCount)
	}
}

// drawRepairTime returns when to repeat a message that has waited since startTime. The delay is no longer than that wait, because
// a short cut leaves few messages.
func (p *Phone) drawRepairTime(now, startTime clock.Time) clock.Time {
	return now.Add(p.host.drawBetween(0, min(max(now.Sub(startTime), 0), timing.RepairSpread)))
}

// resumeCallsAfterRepair schedules the messages of the calls that the cut has stopped, which are all if wasAwaitingRepair is set.
// They are also all away from home, where isPeerBeyondCut holds for every peer, even while one portal already works.
func (p *Phone) resumeCallsAfterRepair(now clock.Time, wasAwaitingRepair bool) {
	includesOwnHome := wasAwaitingRepair || !p.visit.isAtHome()
	var pacer probePacer
	for _, c := range p.calls.entries {
		if c.isActive() && (includesOwnHome || c.peer.Home != p.GetHome()) {
			c.resumeAfterRepair(now, &pacer)
		}
	}
	p.resumeEndsAfterRepair(now, includesOwnHome)
}

// resumeAfterRepair delays only a probe, or the messages for a silent peer. A user waits for any other, and an offer has a timeout.
func (c *call) resumeAfterRepair(now clock.Time, pacer *probePacer) {
	c.checkAccess(now)
	dueTime := now
	if c.isPeerSilent {
		dueTime = c.phone.drawRepairTime(now, c.receiveTime)
	}
	if m := c.messages; m != nil && m.transmissionCount > 0 {
		m.timer = min(m.timer, dueTime)
	}
	switch {
	case c.state == stateInviting && now.Sub(c.invite.startTime) < timing.HeartbeatInterval: // A new attempt keeps its schedule.
	case c.needsOutageProbe() || c.isProbing() && c.transmissionCount > 0:
		c.timer = min(c.timer, c.phone.drawRepairTime(now, c.receiveTime).Add(pacer.takeDelay(c)))
	case c.transmissionCount > 0:
		c.timer = min(c.timer, dueTime)
	}
}

// resumeAfterRepair delays no request without which the phone misses calls. The relays pace the logins.
func (g *registration) resumeAfterRepair(now clock.Time) {
	p := g.phone
	if g.request == nil {
		p.visit.probeDirectory(now) // The core may have replaced its keys during the cut.
	}
	switch r := g.request; {
	case r == nil || r.isPaused:
	case (g.isWakingWithPush() || r.isCommitted && g.mayRing(g.tenure)) && !p.calls.hasAttempt():
		r.timer, r.isDelayed = p.drawRepairTime(now, r.startTime), !r.isCommitted
	default:
		r.timer = min(r.timer, now)
	}
	if h := g.pushState; g.state == StateSuspending && h.transmissionCount > 0 {
		h.timer = min(h.timer, p.drawRepairTime(now, h.startTime))
	}
	if r := p.calls.inboxRequest; r != nil && r.transmissionCount > 0 {
		r.timer = min(r.timer, p.drawRepairTime(now, r.startTime))
	}
}

// mayHaveMissedRetirement reports whether a directory that arrives at now may be from during a cut. The core has then already erased the keys of the
// binding, so the phone misses calls until it registers. The spines of a regional home keep theirs for as long as usual.
func (v *portalConnections) mayHaveMissedRetirement(now clock.Time) bool {
	repairTime := v.attachments[0].isolationTime
	isRepaired := repairTime != 0 && repairTime == v.attachments[1].isolationTime && now.Sub(repairTime) < timing.MaxKeepaliveInterval
	return !v.isAtHome() && (isRepaired || v.isAwaitingRepair())
}

// resumeEndsAfterRepair starts a new round for each end that has no receipt. It delays only the CANCEL of an attempt without a response,
// because any other peer stays busy until the end arrives.
func (p *Phone) resumeEndsAfterRepair(now clock.Time, includesOwnHome bool) {
	for _, e := range p.outbox.entries {
		isWithinHome := !includesOwnHome && e.kind != 0 && e.peer.Home == p.GetHome()
		if e.hasReceipt || isWithinHome || !e.isTransmitting() && (e.isSpeculative || p.visit.isEndCutOff(e)) {
			continue
		}
		e.roundDeadline, e.isFirstRound = 0, true
		if !signaling.IsCancelBody(e.body) || p.isLogoutDeferred() || p.registration.login.isShuttingDown {
			e.restart(now)
		} else {
			e.restart(p.drawRepairTime(now, e.startTime))
		}
	}
}

// isDelayed reports whether the round of resumeEndsAfterRepair has yet to start.
func (e *outgoingEnd) isDelayed(now clock.Time) bool { return e.isTransmitting() && e.startTime > now }
