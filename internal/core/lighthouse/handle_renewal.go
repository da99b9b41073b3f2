package lighthouse

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// renewReplyHandle returns recipient to the sender of forward, sealed under the current key, if that has requested it. The reply
// depends on nothing but the handle, whose issueMinute never rises. The new salt hides whether the key has changed.
func (l *Lighthouse) renewReplyHandle(now clock.Time, forward *signaling.Forward, recipient *contents, senderGroup topology.GroupID) {
	if forward.Kind != signaling.KindInCall || !forward.RequestsRenewal || !l.isRecent(recipient) {
		return
	}
	renewed := *recipient
	if minute := l.readMinute(); int16(minute-renewed.issueMinute) < 0 {
		renewed.issueMinute = minute
	}
	l.Random.Fill(renewed.salt[:])
	reply := signaling.Forward{
		Kind: signaling.KindRefusal, Flags: forward.Flags, To: forward.From, Refusal: wire.Refusal{Reason: wire.ReasonUnavailable, Tag: forward.Tag},
	}
	l.sealHandle(reply.From[:], handle.KindReply, &renewed)
	l.sendForward(now, &reply, senderGroup, now.Add(timing.CoreLifetime))
}
