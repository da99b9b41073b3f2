package signaling

import (
	"crypto/subtle"
	"encoding/binary"
)

// A phone that hides its identity in a call must be reachable for that call only by the call's own handles or box, and for no other
// call by those. Its lighthouse group therefore applies a mask to the call ID of each message that arrives by one of them. The peer
// does not know the mask, and so can produce the result by no other address. See journal/hidden-calls.md.

// TagCounterMask selects the bits of a Submission.Tag that have no effect on MaskPrefix, so that one call can have several tags.
const TagCounterMask = 0b11

// MaskPrefix returns the prefix with which a phone receives a body that has prefix, by the handle of a Submission with HidesSender and tag.
func MaskPrefix(prefix CallPrefix, tag uint32) CallPrefix {
	binary.BigEndian.PutUint32(prefix[:], binary.BigEndian.Uint32(prefix[:])^(tag|TagCounterMask))
	return prefix
}

// MaskBodyPrefix applies MaskPrefix to the body of a parsed KindInCall.
func MaskBodyPrefix(body []byte, tag uint32) {
	prefix := MaskPrefix(GetCallPrefix(body), tag)
	copy(body[1:], prefix[:])
}

// BoxMask is the mask of a box from SealMaskedBoxes. Each of its methods is its own inverse.
type BoxMask [len(CallID{}) - CallPrefixSize]byte

// DeriveBoxMask returns the mask of a box that shares key with the callee's group.
func DeriveBoxMask(key *BoxKey) BoxMask {
	derived := key.Derive("box mask", nil)
	return BoxMask(derived[:])
}

// MaskCallID keeps the prefix, by which the records of the call name it.
func (m *BoxMask) MaskCallID(id *CallID) {
	subtle.XORBytes(id[CallPrefixSize:], id[CallPrefixSize:], m[:])
}

// MaskCancelSecret masks the start of secret.
func (m *BoxMask) MaskCancelSecret(secret *[cancelSecretSize]byte) {
	subtle.XORBytes(secret[:], secret[:], m[:])
}

// MaskForward masks the call ID or the cancel secret of a parsed forward that is addressed by identity. It modifies forward.Body in place.
func (m *BoxMask) MaskForward(forward *Forward) {
	switch {
	case forward.Kind == KindInviteRefresh:
		m.MaskCallID(&forward.CallID)
	case IsCancelBody(forward.Body):
		m.MaskCancelSecret((*[cancelSecretSize]byte)(forward.Body[1:]))
	default:
		m.MaskCallID((*CallID)(forward.Body[1:]))
	}
}
