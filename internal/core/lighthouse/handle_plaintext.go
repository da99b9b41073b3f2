package lighthouse

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// handlePlaintext is the plaintext of a handle that a lighthouse group seals.
type handlePlaintext struct {
	identity identity.ID       // KindResume
	locator  signaling.Locator // KindSender, KindReply
	tenure   uint64            // KindSender, KindReply
	// certificateExpiry is in Unix seconds.
	certificateExpiry int64 // KindResume
	// key is the phone-lighthouse key or the resume secret.
	key crypt.LayerKey // KindSender, KindResume
	// salt is the Tag of the sender's submission if locator.IsMasked is set.
	salt [handle.SaltSize]byte // KindReply
	// issueMinute is in Unix minutes, modulo 2^16.
	issueMinute uint16 // KindReply

	group topology.GroupID // KindPeer
	reply handle.Reply     // KindPeer
}

func (h *handlePlaintext) transcode(c *codec.Codec, kind handle.Kind) {
	if kind == handle.KindPeer {
		codec.Uint16(c, &h.group)
		c.Array(h.reply[:])
		return
	}
	if kind == handle.KindResume {
		c.Array(h.identity[:])
		codec.Uint64(c, &h.certificateExpiry)
	} else {
		h.locator.Transcode(c)
		codec.Uint64(c, &h.tenure)
	}
	if kind == handle.KindReply {
		codec.Uint16(c, &h.issueMinute)
		c.Array(h.salt[:])
	} else {
		c.Array(h.key[:])
	}
}

func (l *Lighthouse) readMinute() uint16 { return uint16(l.ReadWallClock().Unix() / 60) }

// isRecent reports whether reply may still draw wire.ReasonGone. Without a limit, a blocked peer could poll
// an old handle to learn when the phone is next switched on.
func (l *Lighthouse) isRecent(reply *handlePlaintext) bool {
	age := time.Duration(int16(l.readMinute()-reply.issueMinute)) * time.Minute
	return age.Abs() < timing.GoneNoticePeriod
}

func (l *Lighthouse) sealHandle(destination []byte, kind handle.Kind, plaintext *handlePlaintext) {
	encoded := codec.Append(l.buffers.handleContents[:0], func(c *codec.Codec) { plaintext.transcode(c, kind) })
	l.keyring.Seal(destination, kind, encoded)
	if kind == handle.KindReply {
		l.Random.Fill(destination[handle.SealedReplySize:])
	}
}

func (l *Lighthouse) openHandle(kind handle.Kind, sealed []byte) (handlePlaintext, bool) {
	var plaintext handlePlaintext
	if kind == handle.KindReply {
		sealed = sealed[:handle.SealedReplySize]
	}
	encoded, opened := l.keyring.Open(l.buffers.handleContents[:0], kind, sealed)
	codec.Parse(encoded, func(c *codec.Codec) { plaintext.transcode(c, kind) })
	return plaintext, opened
}
