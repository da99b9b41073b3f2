package lighthouse

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// handOverInvites passes each held invite whose slot has moved to one member of its new group, where the phone will wake.
// It returns when it must run again.
func (l *Lighthouse) handOverInvites(now clock.Time) clock.Time {
	h := l.heldInvites
	if h.size == 0 {
		return clock.Never
	}
	if now < h.handoverTimer {
		return h.handoverTimer
	}
	h.handoverTimer = now.Add(timing.MoveReviewInterval)
	if !l.replica.HasLease(now) {
		return h.handoverTimer
	}
	size := 0
	for invite := range h.iterateInvites() {
		// A pending push needs its invite.
		owner, _ := l.replica.FindOwner(invite.header.recipient.GetSlot())
		if owner == l.view.Self.Group || l.pushes.findPending(invite.header.attempt) >= 0 {
			continue
		}
		member, found := l.Network.Select(topology.Lighthouse, owner, node.SelectNearest)
		if !found || l.confirmAge(now, invite) < l.Network.GetPeer(member).StartTime {
			continue
		}
		size += l.sendStaleCopy(now, member, invite)
		h.remove(invite)
		if size >= copyBatchSize {
			h.handoverTimer = now.Add(timing.InviteCopyInterval)
			break
		}
	}
	return h.handoverTimer
}
