package hotline

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

// newBurstLimiter admits a whole burst of callers although their frames fill the quota, because the routers lose nothing of a short excess
// that a retransmission would not repair. In a lasting rush it adds one caller a second.
func newBurstLimiter() *rate.Limiter { return rate.NewLimiter(1, joinBurst+maxUnansweredJoins) }

func (h *Hotline) isOperator(caller client.Peer) bool {
	_, isListed := slices.BinarySearch(*h.operators.Load(), caller.Address.String())
	return isListed
}

// admitCall gives new callers only what the others leave of the phone's quota, after a burst. It refuses the excess at once: a deferred caller
// would repeat its invite until its timeout, and so use up the quota of invites that the operators and the standby need.
// The phone calls it with its own mutex held, so it must not use Hotline.mutex.
func (h *Hotline) admitCall(caller client.Peer, description []byte, hasSpareQuota bool) bool {
	var address string
	if !caller.IsWithheld {
		address = caller.Address.String()
	}
	_, isCalledBack := h.callbackEffects.Load(address)
	switch request := hotline.Parse(description); {
	case h.isOperator(caller) || request.Kind == hotline.KindStandby && h.keys.isStandbyProof(request.Data, address):
		return true
	case h.joinPacer.Tokens() < -maxUnansweredJoins:
		return isCalledBack
	default:
		return hasSpareQuota || h.keys.openTicket(request.Ticket) != 0 || isCalledBack || h.burstLimiter.Allow()
	}
}
