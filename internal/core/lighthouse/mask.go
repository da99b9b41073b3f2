package lighthouse

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// maskByBox applies the mask of the box that has key to forward. It erases the box, because a cached box or a short refresh
// would bypass the mask.
func (l *Lighthouse) maskByBox(forward *signaling.Forward, key *signaling.BoxKey) {
	mask := signaling.DeriveBoxMask(key)
	forward.Body, forward.Callee = append(l.buffers.maskedBody[:0], forward.Body...), signaling.Box{}
	mask.MaskForward(forward)
}

// maskByHandle applies the mask of recipient, if it has one, to the body of forward.
func (l *Lighthouse) maskByHandle(forward *signaling.Forward, recipient *handlePlaintext) {
	if recipient.locator.IsMasked && forward.Kind == signaling.KindInCall {
		forward.Body = append(l.buffers.maskedBody[:0], forward.Body...)
		signaling.MaskBodyPrefix(forward.Body, binary.BigEndian.Uint32(recipient.salt[:]))
	}
}
