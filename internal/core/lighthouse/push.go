package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/push"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	protocol "github.com/vanterra/mist/internal/protocol/push"
)

// PushSender sends datagram, which is valid only during the call, without blocking. It reports whether it did.
type PushSender = push.Sender

// SetPushSender lets the lighthouse wake sleeping phones. The driver passes replies to HandlePushReply.
func (l *Lighthouse) SetPushSender(send PushSender) { l.pushes.Gateways.SetSender(send) }

// HandlePushReply processes a datagram from a push gateway. The driver must call Advance next.
func (l *Lighthouse) HandlePushReply(now clock.Time, datagram []byte) {
	if id, goneTokenID := l.pushes.HandleReply(now, datagram); goneTokenID != 0 {
		l.replica.MarkTokenGone(&id, goneTokenID)
		l.broadcastNotice(now, &notice{kind: signaling.KindTokenGoneNotice, phone: id, tokenID: goneTokenID})
	}
}

// getPushToken returns nil for a displaced device that a loss of data has restored, which must not learn of calls.
func (l *Lighthouse) getPushToken(id *identity.ID) *protocol.SealedToken {
	binding, _ := l.replica.Lookup(id)
	if l.replica.HasLostDisplacement(id, &binding) {
		return nil
	}
	return binding.PushToken
}
