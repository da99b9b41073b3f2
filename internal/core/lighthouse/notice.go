package lighthouse

import (
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/calls"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
)

// notice is a hint that one member passes to the others, in case one of them leads now or next. It may be lost.
type notice struct {
	kind            signaling.Kind
	phone           identity.ID             // KindSuspensionNotice, KindTokenGoneNotice, KindPushNotice
	version         uint64                  // KindSuspensionNotice
	tokenID         push.TokenID            // KindTokenGoneNotice
	displacement    displacementCopy        // KindDisplacementNotice
	uncommitted     calls.UncommittedRecord // KindRecordNotice
	lifetimeSeconds uint8                   // KindPushNotice
}

func (n *notice) transcode(c *codec.Codec) {
	codec.Uint8(c, &n.kind)
	switch n.kind {
	case signaling.KindSuspensionNotice:
		c.Array(n.phone[:])
		codec.Uint64(c, &n.version)
	case signaling.KindTokenGoneNotice:
		c.Array(n.phone[:])
		codec.Uint32(c, &n.tokenID)
	case signaling.KindDisplacementNotice:
		n.displacement.transcode(c)
	case signaling.KindRecordNotice:
		n.uncommitted.Transcode(c)
	case signaling.KindPushNotice:
		c.Array(n.phone[:])
		codec.Uint8(c, &n.lifetimeSeconds)
	default:
		c.Require(false)
	}
}

func (n *notice) append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { n.transcode(c) })
}

func (n *notice) parse(source []byte) bool {
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { n.transcode(c) })
}

func (l *Lighthouse) broadcastNotice(now clock.Time, message *notice) {
	l.replica.Broadcast(now, message.append(l.buffers.output[:0]))
}

func (l *Lighthouse) sendUncommitted(now clock.Time, record *calls.UncommittedRecord) {
	l.broadcastNotice(now, &notice{kind: signaling.KindRecordNotice, uncommitted: *record})
}

func (l *Lighthouse) sendPushNotice(now clock.Time, id identity.ID, lifetime time.Duration) {
	l.broadcastNotice(now, &notice{kind: signaling.KindPushNotice, phone: id, lifetimeSeconds: uint8(lifetime / time.Second)})
}

func (l *Lighthouse) handleNotice(now clock.Time, source []byte) bool {
	var message notice
	if !message.parse(source) {
		return false
	}
	switch message.kind {
	case signaling.KindSuspensionNotice:
		l.replica.MarkSuspended(&message.phone, message.version)
	case signaling.KindTokenGoneNotice:
		l.replica.MarkTokenGone(&message.phone, message.tokenID)
	case signaling.KindRecordNotice:
		l.calls.HandleUncommitted(now, &message.uncommitted)
	case signaling.KindPushNotice:
		l.pushes.HandleNotice(now, &message.phone, time.Duration(message.lifetimeSeconds)*time.Second)
	default:
		l.displacements.add(now, message.displacement.Displacement, message.displacement.lifetime)
	}
	return true
}
