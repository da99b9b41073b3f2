package lighthouse

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// renewReplyHandle returns recipient to the sender of forward, sealed under the current key, if that has requested it. The reply
// depends on nothing but the handle, whose issueMinute never rises. The new salt hides whether the key has changed.
// A handle that is no longer recent keeps its epoch, so that repeated renewals cannot keep it valid without end.
func (l *Lighthouse) renewReplyHandle(now clock.Time, forward *signaling.Forward, recipient *handlePlaintext, senderGroup topology.GroupID) {
	if forward.Kind != signaling.KindInCall || !forward.RequestsRenewal {
		return
	}
	renewed, isRecent := *recipient, l.isRecent(recipient)
	if minute := l.readMinute(); int16(minute-renewed.issueMinute) < 0 {
		if !isRecent {
			return
		}
		renewed.issueMinute = minute
	}
	if !renewed.locator.IsMasked {
		l.Random.Fill(renewed.salt[:])
	}
	reply := signaling.Forward{
		Kind: signaling.KindRefusal, Flags: forward.Flags, To: forward.From, Refusal: wire.Refusal{Reason: wire.ReasonUnavailable, Tag: forward.Tag},
	}
	if isRecent {
		l.sealHandle(reply.From[:], handle.KindReply, &renewed)
	} else {
		encoded := codec.Append(l.buffers.handleContents[:0], func(c *codec.Codec) { renewed.transcode(c, handle.KindReply) })
		if !l.keyring.SealAtEpochOf(forward.To[:], reply.From[:], handle.KindReply, encoded) {
			return
		}
		l.Random.Fill(reply.From[handle.SealedReplySize:])
	}
	l.sendForward(now, &reply, senderGroup, now.Add(l.getForwardLifetime(senderGroup)))
}
