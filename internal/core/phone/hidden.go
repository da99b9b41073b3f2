package phone

import (
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// A call is hidden at a phone whose peer does not know its identity: at a withheld caller, and at the callee of a referral. The phone
// treats every message by another address than that call's own as if the call did not exist, because any difference would confirm
// the peer's guess. See journal/hidden-calls.md.

func (c *call) isHidden() bool {
	return c.side == SideCaller && c.isWithheld || c.peer.Referral != nil
}

// getDeliveredPrefix returns the prefix of a body that the peer has sent with prefix, by a handle of the call.
func (c *call) getDeliveredPrefix(prefix signaling.CallPrefix) signaling.CallPrefix {
	if c.isHidden() {
		return signaling.MaskPrefix(prefix, c.lighthouseTag)
	}
	return prefix
}

// drawNextTag returns a tag that differs from lighthouseTag. In a hidden call both give the same mask, so that the peer's handle stays
// valid, and the result differs for each step of 1 or 2.
func (c *call) drawNextTag(step uint32) uint32 {
	if c.isHidden() {
		return c.lighthouseTag ^ step
	}
	return drawNonzero[uint32](c.phone.host.config.Random)
}

// drawLocalID returns a new call.id with the prefix of id.
func (p *Phone) drawLocalID(id CallID) CallID {
	p.host.config.Random.Fill(id[signaling.CallPrefixSize:])
	return id
}

// selectLocalID returns the call.id for the incoming attempt with id. The callee of a hidden call knows that call's ID, and may reuse it.
func (t *callTable) selectLocalID(id CallID) CallID {
	if t.findCall(id) != nil || t.phone.outbox.find(id) != nil {
		return t.phone.drawLocalID(id)
	}
	return id
}

// findIncomingCall returns the call of the incoming attempt with id, or nil.
func (t *callTable) findIncomingCall(id CallID) *call {
	for _, c := range t.entries {
		if c.attempt != nil && c.attempt.ID == id {
			return c
		}
	}
	return nil
}
