package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The request of a wake carries the first fragment of a held attempt as a provisional invite, so that the callee's push does not
// wait for the caller's round trip. The attempt's first transmission after the commit confirms it. An attempt that ends before that
// needs no CANCEL, because an invite that nothing confirms cannot ring. See journal/first-packet.md.

// needsProvisionalInvite reports whether the attempt is held, or has probably been lost at the portals that the phone is leaving.
func (c *call) needsProvisionalInvite() bool {
	return c.isHeld() || c.state == stateInviting && c.phone.registration.login.isFailingOver && c.invite.wasSent && !c.isInviteAdmitted()
}

// encodeProvisionalInvite returns both forms of the signaling.Registration.Invite for the first attempt that needs one, or nil.
func (t *callTable) encodeProvisionalInvite(now clock.Time) (invite, refresh []byte, id CallID) {
	index := slices.IndexFunc(t.entries, (*call).needsProvisionalInvite)
	if index < 0 {
		return nil, nil, id
	}
	c := t.entries[index]
	encoded := c.encodeFirstFragment(c.invite)
	if len(encoded) > signaling.MaxProvisionalBodySize || !t.phone.updateRoute(&c.invite.peerRoute, &c.peer) {
		return nil, nil, id
	}
	if c.isHeld() {
		c.invite.latestStartTime = min(c.invite.latestStartTime, now.Add(timing.MaxUncountedHold))
		now = c.invite.startTime // Its age starts at the commit.
	}
	submission := c.invite.newRefresh(now, path{})
	submission.IsProvisional = true
	refresh = t.phone.host.observeLayer(submission.Append(nil))
	submission.Kind, submission.Body = signaling.KindInvite, encoded
	return t.phone.host.observeLayer(submission.Append(nil)), refresh, c.id
}

// hasHeldInvite reports whether the request in progress carries the provisional invite of an attempt that has not ended.
func (g *registration) hasHeldInvite() bool {
	if g.request == nil {
		return false
	}
	c := g.phone.calls.findCall(g.request.inviteID)
	return c != nil && c.needsProvisionalInvite()
}

// getRequestPayloads omits the provisional invite of an attempt that has ended. Once the invite can no longer ring in time, a
// refresh replaces it, which keeps the attempt from being reported as missed and is short enough to pass a full uplink.
func (g *registration) getRequestPayloads(now clock.Time) [][]byte {
	r := g.request
	switch {
	case !g.hasHeldInvite():
		return r.payloads
	case now.Sub(r.startTime) < timing.SpeculationPeriod || g.login.unrefusedCount <= 1:
		return [][]byte{r.invitePayload}
	default:
		return [][]byte{r.refreshPayload}
	}
}

// hasForwardedInvite reports whether the leader has probably forwarded the whole invite of c with the committed request.
func (g *registration) hasForwardedInvite(c *call) bool {
	r := g.request
	return r != nil && r.isCommitted && r.inviteID == c.id && len(c.outgoing.parts) == 1
}

// confirmProvisionalInvite sends a refresh in place of the whole invite, and reports whether it did. A leader that lacks the
// provisional invite asks for it.
func (c *call) confirmProvisionalInvite(now clock.Time, via path) bool {
	invite := c.invite
	isResendDue := invite.isResendDue
	invite.isResendDue = false
	if !invite.isConfirming || isResendDue {
		return false
	}
	via.isCritical = c.isFirstConfirmation() && c.phone.visit.estimate.isLongPath()
	c.sendByIdentity(now, via, nil)
	return true
}

// isFirstConfirmation reports whether the only transmission is the refresh that confirms a provisional invite.
func (c *call) isFirstConfirmation() bool { return c.invite.isConfirming && c.transmissionCount == 1 }
