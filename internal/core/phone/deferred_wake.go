package phone

import (
	"math"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A router that refuses the wake of a caller refuses its call. The attempt ends as busy, and the wake is deferred: it continues
// as background work after about timing.DeferredWakeDelay, or at once for another Call, a push or a Login. Meanwhile the
// lighthouses still hold the phone as suspended, so a call reaches it by a push. See journal/call-admission.md.

// handleRefusedCallHandshake follows the refusal of a handshake with wire.PriorityNewCall at index. Either portal can admit the call.
func (v *portalConnections) handleRefusedCallHandshake(now clock.Time, index int) {
	g, other := &v.phone.registration, &v.attachments[1-index]
	if other.initiator != nil && !other.isCookiePending {
		for _, c := range v.phone.calls.entries {
			if c.isUnsent() && !c.invite.isRefused {
				c.startRefusalGrace(now)
			}
		}
		return
	}
	g.refuseUnsentAttempts(now)
}

// revokeCallRefusal follows an established attachment.
func (t *callTable) revokeCallRefusal() {
	for _, c := range t.entries {
		if c.isUnsent() {
			c.invite.isRefused, c.deadline = false, c.invite.deadline
		}
	}
}

// refuseUnsentAttempts ends the attempts that wait for a route, and backs off.
func (g *registration) refuseUnsentAttempts(now clock.Time) {
	p := g.phone
	for _, c := range p.calls.entries {
		if c.isUnsent() {
			c.reportEnd(now, OutcomeBusy, ReasonOverload)
			c.close(now)
		}
	}
	backoff := timing.RedialBackoffSchedule
	p.visit.throttle, p.visit.throttleExpiry = math.MaxUint8, now.Add(p.host.drawInterval(backoff, max(g.refusalCount/2, 1)))
	if !g.isWakingToCall() {
		return
	}
	g.login.isDeferred = true
	retryTime := now.Add(p.host.drawBetween(timing.DeferredWakeDelay/2, timing.DeferredWakeDelay*3/2))
	for index := range p.visit.attachments {
		if !p.visit.attachments[index].isEstablished {
			p.visit.closeAttachment(index)
			p.visit.attachments[index].timer = retryTime
		}
	}
	if g.request != nil {
		g.request.timer = retryTime
	}
}

// expediteWake lets a wake or roam that waits out a refusal continue at now, because its priority has risen. It also shortens a
// wake's backoff after a loss, which could outlast the attempt. A response that is only slow still has the time to arrive.
func (g *registration) expediteWake(now clock.Time) {
	v := &g.phone.visit
	for index := range v.attachments {
		switch a := &v.attachments[index]; {
		case g.binding.attachments != 0:
		case a.isCookiePending || g.login.isDeferred && !a.isEstablished && a.initiator == nil:
			a.timer = now
		case a.initiator != nil && g.isWaking() && !a.isRefused() && !v.estimate.isThin():
			a.timer = min(a.timer, max(now, a.sendTime.Add(max(timing.MaxRoundTrip, v.estimate.getRepairTimeout()))))
		}
	}
	switch r := g.request; {
	case r == nil:
	case r.isRefused || r.isDelayed:
		r.timer = now
	case g.mayHaveWaitingCaller(now) && !r.isPaused && r.timer != clock.Never:
		r.timer = min(r.timer, now.Add(max(timing.MaxRefreshInterval, v.estimate.getPathTimeout())))
	}
	g.login.isDeferred = false
}

// mayHaveWaitingCaller reports whether the request of a wake is uncommitted, and the attempt of the latest push may still be live.
func (g *registration) mayHaveWaitingCaller(now clock.Time) bool {
	h := g.pushState
	return g.isWaking() && !g.request.isCommitted && h != nil && h.resumeTime != 0 && now.Sub(h.resumeTime) < timing.MaxFrameLifetime
}

// IsWakeDeferred reports whether the routers have refused the call for which the phone is waking.
func (p *Phone) IsWakeDeferred() bool {
	return p.registration.isWakingToCall() && p.registration.login.isDeferred
}

// RetryWake continues a deferred wake for another call, unless the phone still backs off.
func (p *Phone) RetryWake(now clock.Time) {
	if p.IsWakeDeferred() && p.visit.getThrottle(now) < math.MaxUint8 {
		p.registration.expediteWake(now)
	}
}

// MayAbandonWake reports whether the wake is deferred, and the lighthouses still hold the suspension from which it started.
func (p *Phone) MayAbandonWake() bool {
	g := &p.registration
	return p.IsWakeDeferred() && g.isTenureAcknowledged && g.login.unrefusedCount == 0 && g.getTokenUpload() == nil
}

// AbandonWake returns to that suspension if it has subscription, and reports whether it did. The phone is then offline, and the record of
// WakeToCall stays valid.
func (p *Phone) AbandonWake(subscription push.Subscription) bool {
	if !p.MayAbandonWake() {
		return false
	}
	if digest, err := p.getSubscriptionDigest(&subscription); err != nil || digest != p.registration.pushState.digest {
		return false
	}
	p.detach()
	return true
}

// handleRequestOverload processes a router's wire.ReasonOverload for the request in progress.
func (g *registration) handleRequestOverload(now clock.Time, refusal *wire.Refusal) {
	r := g.request
	if r.isRefused {
		return // The reply has come through both portals.
	}
	if g.login.unrefusedCount == 1 {
		g.login.unrefusedCount = 0
	}
	isForCall := !r.isCommitted && g.getPriority(!g.phone.visit.isReachable()) == wire.PriorityNewCall
	r.isRefused, r.timer = !r.isCommitted, now.Add(g.phone.drawRetryDelay(now, refusal.RetryAfter))
	if isForCall {
		g.refuseUnsentAttempts(now)
	}
}
