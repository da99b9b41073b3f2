package registry

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A follower is spare while entries commit before its acknowledgments could arrive. It applies them as promptly as
// the other one, but syncs its disk only once per timing.SpareSyncInterval. Raft's safety does not depend on when it does.

// markSpareFollower sets peer.isSpare, which the next frame carries. A single slow commit clears it.
func (l *leadership) markSpareFollower(now clock.Time) {
	latency := l.registrar.getCommitLatency(now)
	for _, peer := range l.group.peers {
		other, network := l.group.getOtherPeer(peer), l.group.environment.Network
		cost := network.GetPeer(peer.router.ID).PathCost
		peer.isSpare = l.registrar.commitLatency > 0 && latency < cost && l.canCommitWith(other) && network.GetPeer(other.router.ID).PathCost < cost
	}
}

// advanceSync requests the sync of new entries, or returns when it will.
func (r *Replica) advanceSync(now clock.Time) clock.Time {
	s, leader := r.store, r.election.leader
	if !s.needsSync {
		return clock.Never
	}
	if now < s.spareSyncTime && leader != nil && leader.status != nil && leader.status.IsReceiverSpare {
		return s.spareSyncTime
	}
	s.spareSyncTime = now.Add(timing.SpareSyncInterval)
	s.requestSync()
	return clock.Never
}
