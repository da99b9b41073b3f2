package link

import (
	"slices"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// After an outage of all links to a group, the phones on both sides repeat the messages that have waited for its end. No router can
// refuse those, and they can be several times what an uplink carries. See journal/overflow-after-a-repair.md.

const (
	// outageRefreshCount is timing.OutageBacklogTime in refreshes.
	outageRefreshCount = uint8(timing.OutageBacklogTime / timing.LinkRefreshInterval)
	// maxJitterDelayFactor times a path's jitter exceeds its delay without any queue.
	maxJitterDelayFactor = 3
)

// outageState is the zero value unless its link has ended an outage within timing.OutageBacklogTime.
type outageState struct {
	// remainingRefreshCount is the number of refreshes until the end of that time.
	remainingRefreshCount uint8
	// retransmissionTime is from when the next retransmission may pass a queue.
	retransmissionTime clock.Time
}

func (o *outageState) followsOutage() bool { return o.remainingRefreshCount > 0 }

// overflowsAfterOutage reports whether the link follows an outage, and its path does not deliver what it sends. A delay alone
// does not show that, because the queue may belong to another flow.
func (r *recovery) overflowsAfterOutage() bool {
	return r.followsOutage() && (r.congestion.isCongested() || r.congestion.isOverloaded())
}

// refreshOutage must be called for each refresh. It erases retransmissionTime, which is that of a frame.
func (o *outageState) refreshOutage() {
	*o = outageState{remainingRefreshCount: max(o.remainingRefreshCount, 1) - 1}
}

// endsOutage reports whether a new link to p follows an earlier one, and no other member of its group has been reachable meanwhile.
func (m *Mesh) endsOutage(p *peer) bool {
	return p.endTime != 0 && !slices.ContainsFunc(m.groups[node.GetDestination(p.router)].members, func(member *peer) bool {
		return member.connected && !member.followsOutage()
	})
}

// admitRetransmission decides on a frame with node.Route.IsRetransmission. In an overflow it would displace a first transmission, whose
// phone would then repeat that too. One passes in each timing.OutageRetransmissionInterval, because so few cannot have caused the queue.
func (s *sender) admitRetransmission(now clock.Time) bool {
	// A smoothed round trip would take seconds to show the queue on a link with few packets.
	delay := s.roundTrip.latest - s.roundTrip.settledBase + s.getSendDelay(now)
	switch {
	case !s.overflowsAfterOutage() || delay <= max(timing.OutageQueueTarget, maxJitterDelayFactor*s.roundTrip.jitter):
		return true
	case now < s.retransmissionTime:
		return false
	}
	s.retransmissionTime = now.Add(timing.OutageRetransmissionInterval)
	return true
}
