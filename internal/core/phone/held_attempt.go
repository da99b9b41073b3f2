package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// An attempt that starts during a wake is held until the wake's commit. It occupies the phone from the user's action on, and ends
// as unavailable if the phone's own group is down. See journal/dial-during-a-wake.md.

// holdsAttempts reports whether the phone has no binding, or one whose renewal would end a new attempt.
func (g *registration) holdsAttempts() bool { return g.binding.attachments == 0 || g.renewsTenure }

// isHeld reports whether the call is an attempt that waits for the first binding of a tenure.
func (c *call) isHeld() bool { return c.state == stateInviting && c.invite.isHeld }

// awaitsRenewal reports whether the call is an attempt that is held although the phone has a binding. The renewal's request
// pauses while its group is down, so the attempt monitors the access link with the heartbeats of a connected call.
func (c *call) awaitsRenewal() bool {
	return c.isHeld() && c.phone.registration.binding.attachments != 0
}

// expectPortalPacketForRenewal counts a heartbeat or a request as a transmission of each attempt that awaitsRenewal.
func (t *callTable) expectPortalPacketForRenewal(now clock.Time) {
	for _, c := range t.entries {
		if c.awaitsRenewal() {
			c.expectPortalPacket(now)
		}
	}
}

// releaseHeldAttempt starts the attempt's age and timeout at now. An age that included the wake would tell the callee and its
// lighthouses the phone's distance, and the callee derives its own timeout from the age. After a long outage they start earlier,
// because the lighthouses must remember the call ID from the provisional invite to the last transmission.
func (c *call) releaseHeldAttempt(now clock.Time) {
	invite := c.invite
	delay := min(now, invite.latestStartTime).Sub(invite.startTime)
	invite.startTime, invite.deadline, invite.isHeld = invite.startTime.Add(delay), invite.deadline.Add(delay), false
	c.deadline = invite.deadline
	invite.isAdmittedWithWake = invite.isAdmittedWithWake || c.phone.registration.takeAdmission(now)
	// A lighthouse may have refused the provisional invite. The whole one then gets the usual tries.
	invite.isConfirming, invite.isRefused = c.phone.registration.hasForwardedInvite(c) && !invite.isRefused, false
	c.selectInviteMode()
}

// replaceTenure is endTenure within a login that continues. It keeps the held attempts, which no peer has been sent.
func (g *registration) replaceTenure() {
	calls := &g.phone.calls
	held := slices.DeleteFunc(slices.Clone(calls.entries), func(c *call) bool { return !c.isHeld() })
	calls.entries = slices.DeleteFunc(calls.entries, (*call).isHeld)
	g.endTenure(ReasonSuperseded)
	calls.entries = append(calls.entries, held...)
}
