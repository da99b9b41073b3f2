package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxUrgentRefusalCount is the number of refusals, for two tries at both portals, after which a wake or an idle roam waits with
// the logins. Routers refuse admitted calls only if too many phones claim one, as after a power cut, and its retries would then
// delay the roams of connected calls.
const maxUrgentRefusalCount = 4

func (v *portalConnections) getHandshakePriority() wire.Priority {
	g := &v.phone.registration
	if g.state == StateLoggingIn && v.getEstablished() != 0 && !g.login.isDeferred {
		return wire.PriorityAdmittedCall // The other portal has admitted the login as a whole.
	}
	return g.getPriority(g.binding.attachments == 0)
}

// getRequestPriority returns the priority of the request's next transmission. The repetition of a call's request that no router
// has refused is no new call, because its refusal would end an attempt whose first transmission is only late.
func (g *registration) getRequestPriority() wire.Priority {
	// A phone that has abandoned its suspension still has its portals, but rings only after the commit.
	priority := g.getPriority(!g.phone.visit.isReachable() || g.isWaking())
	if g.request.isCommitted || g.state == StateLoggingIn && (g.login.hasReply || priority == wire.PriorityNewCall && g.login.unrefusedCount > 0) {
		return wire.PriorityAdmittedCall
	}
	return priority
}

// getPriority returns the priority of the next step toward a route. lacksRoute is set if the phone has none now.
func (g *registration) getPriority(lacksRoute bool) wire.Priority {
	switch {
	case g.phone.hasAdmittedCall(), g.renewsTenure: // A renewal ends a call, and the phone misses all others until its commit.
		return wire.PriorityAdmittedCall
	case !lacksRoute || !g.expectsCalls() || g.login.isDeferred:
		return wire.PriorityBackground
	case g.isWakingToCall():
		return wire.PriorityNewCall
	case g.refusalCount < maxUrgentRefusalCount:
		return wire.PriorityAdmittedCall
	case slices.ContainsFunc(g.phone.calls.entries, (*call).isUnsent):
		return wire.PriorityNewCall
	default:
		return wire.PriorityBackground
	}
}

func (g *registration) isWakingToCall() bool { return g.isWaking() && g.login.isForCall }

// takeAdmission reports whether a recent wake has been admitted as a call that no attempt has yet made. An application that needs a relay
// wakes the phone first, and dials once it has a candidate.
func (g *registration) takeAdmission(now clock.Time) bool {
	l := &g.login
	isAdmitted := l.isForCall && l.isCommitted && !l.isAdmissionTaken && now.Sub(l.startTime) < timing.CallAdmissionLifetime
	l.isAdmissionTaken = l.isAdmissionTaken || isAdmitted
	return isAdmitted
}

// hasAdmittedCall reports whether the phone is a party of a call or attempt that the routers have admitted.
func (p *Phone) hasAdmittedCall() bool {
	return p.hasConnectedPeer() || slices.ContainsFunc(p.calls.entries, func(c *call) bool {
		return c.isActive() && (c.state != stateInviting || c.getInvitePriority() == wire.PriorityAdmittedCall)
	})
}

func (c *call) getInvitePriority() wire.Priority {
	// A wake in the phone's home does not cross the uplink, and so admits no call that does.
	if c.invite.isAdmittedWithWake && !c.leavesHome || c.isInviteAdmitted() {
		return wire.PriorityAdmittedCall
	}
	return wire.PriorityNewCall
}

// isUnsent reports whether the call is an attempt that has not left the phone.
func (c *call) isUnsent() bool { return c.state == stateInviting && !c.invite.wasSent }
