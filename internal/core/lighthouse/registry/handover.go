package registry

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// handover passes the leader's role to a member that would serve better.
type handover struct {
	group     *group
	scheduler *scheduler
	consensus *consensus
	demotion  *demotion

	// deadline is when the handover in progress is canceled, or else when the next may start.
	deadline clock.Time
	// preferenceTimes holds, by memberIndex, when a member will have reached more spine groups than the
	// leader for timing.SpineLossTimeout, or has been found to have more CPU time, or clock.Never.
	preferenceTimes [memberCount]clock.Time
	starvations     [memberCount]starvation
}

func newHandover(consensus *consensus, scheduler *scheduler, demotion *demotion) *handover {
	h := &handover{group: consensus.group, scheduler: scheduler, consensus: consensus, demotion: demotion, deadline: distantPast}
	for memberIndex := range h.preferenceTimes {
		h.preferenceTimes[memberIndex], h.starvations[memberIndex].startTime = clock.Never, clock.Never
	}
	return h
}

// compareFollower notes how many spine groups a follower reaches, and whether it has the CPU time that the leader lacks.
// The phones of a group that the leader does not reach cannot register. requestCount measures the leader's work so far.
func (h *handover) compareFollower(now clock.Time, follower *peer, groupCount uint16, requestCount uint64) {
	preferenceTime := &h.preferenceTimes[follower.memberIndex]
	*preferenceTime = min(*preferenceTime, now.Add(timing.SpineLossTimeout))
	if groupCount <= h.group.spineLinks.groupCount {
		*preferenceTime = clock.Never
	}
	hasMoreCPUTime := h.starvations[follower.memberIndex].update(now, h.group.environment.Network, follower, requestCount)
	if hasMoreCPUTime && groupCount >= h.group.spineLinks.groupCount {
		*preferenceTime = now
	}
}

// advance transfers leadership if there is a successor. From yieldTime on, any ready member is one. It reports
// whether a transfer is in progress, during which Raft accepts no proposal.
func (h *handover) advance(now, yieldTime clock.Time) (isHandingOver bool) {
	isHandingOver = h.consensus.raft.BasicStatus().LeadTransferee != raft.None
	if isHandingOver && now >= h.deadline {
		h.consensus.raft.TransferLeader(selfRaftID) // This cancels the transfer.
		isHandingOver, h.deadline = false, now.Add(timing.HandoverRetryInterval)
	}
	if successor := h.findSuccessor(now, yieldTime); successor != nil && now >= h.deadline {
		h.group.environment.Logger.Info("handing over leadership", logging.KeyNeighbor, successor.router.Name, "spine_groups", int(h.group.spineLinks.groupCount))
		h.consensus.raft.TransferLeader(successor.getRaftID())
		isHandingOver, h.deadline = true, now.Add(timing.MinElectionTimeout)
	}
	h.scheduler.requestAdvance(now, h.deadline, yieldTime)
	h.scheduler.requestAdvance(now, h.preferenceTimes[:]...)
	return isHandingOver
}

// findSuccessor returns the ready peer with the longest log, among those that would make a better leader, or nil.
func (h *handover) findSuccessor(now, yieldTime clock.Time) (successor *peer) {
	var longestMatch uint64
	// Such a leader cannot decide the memberships that expire between its clock and those of its neighbors.
	isContradicted := h.group.isClockContradicted()
	h.consensus.visitFollowers(func(peer *peer, progress tracker.Progress) {
		isBetter := now >= min(yieldTime, h.preferenceTimes[peer.memberIndex]) || isContradicted && peer.status != nil && !peer.status.IsClockContradicted
		if isBetter && h.demotion.canJoinQuorum(peer) && peer.link.isReady && progress.Match > longestMatch {
			successor, longestMatch = peer, progress.Match
		}
	})
	return successor
}
