package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// The request of a wake carries the first fragment of a held attempt as a provisional invite, so that the callee's push does not
// wait for the caller's round trip. The attempt's first transmission after the commit confirms it. An attempt that ends before that
// needs no CANCEL, because an invite that nothing confirms cannot ring. See journal/first-packet.md.

// encodeProvisionalInvite returns the signaling.Registration.Invite for the first held attempt, or nil.
func (t *callTable) encodeProvisionalInvite() (submission []byte, id CallID) {
	index := slices.IndexFunc(t.entries, (*call).isHeld)
	if index < 0 {
		return nil, id
	}
	c := t.entries[index]
	first := body{form: c.getInviteForm(), id: c.id, fragment: fragment{count: uint8(len(c.outgoing.parts))}, ciphertext: c.outgoing.parts[0]}
	encoded := signaling.PadBody(first.append(nil))
	if len(encoded) > signaling.MaxProvisionalBodySize || !t.phone.updateRoute(&c.invite.peerRoute, &c.peer) {
		return nil, id
	}
	invite := c.invite.newRefresh(c.invite.startTime, path{}, c.id)
	invite.Kind, invite.Tag, invite.Body, invite.IsProvisional = signaling.KindInvite, c.lighthouseTag, encoded, true
	return t.phone.host.observeLayer(invite.Append(nil)), c.id
}

// getRequestPayloads omits the provisional invite of an attempt that has ended.
func (g *registration) getRequestPayloads() [][]byte {
	r := g.request
	if c := g.phone.calls.findCall(r.inviteID); c != nil && c.isHeld() {
		return [][]byte{r.invitePayload}
	}
	return r.payloads
}

// hasForwardedInvite reports whether the leader has probably forwarded the whole invite of c with the committed request. A
// retransmission suggests a change of leader, which may lose the invite.
func (g *registration) hasForwardedInvite(c *call) bool {
	r := g.request
	return r != nil && r.isCommitted && r.inviteID == c.id && r.transmissionCount == 1 && len(c.outgoing.parts) == 1
}

// confirmProvisionalInvite sends a refresh as the attempt's first transmission, and reports whether it did.
func (c *call) confirmProvisionalInvite(now clock.Time, via path) bool {
	if !c.invite.isForwarded || c.invite.wasSent {
		c.invite.isForwarded = false
		return false
	}
	c.invite.wasSent, c.invite.sendTime = true, now
	c.sendByIdentity(now, via, nil)
	return true
}
