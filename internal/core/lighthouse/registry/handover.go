package registry

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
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
	// isExtended is set once a stall has postponed the deadline of the handover in progress.
	isExtended bool
	// preferenceTimes holds, by memberIndex, when a member will have reached more spine groups than the
	// leader for timing.SpineLossTimeout, or clock.Never.
	preferenceTimes  [memberCount]clock.Time
	spineGroupCounts [memberCount]uint16
	delayComparisons [memberCount]delayComparison
}

func newHandover(consensus *consensus, scheduler *scheduler, demotion *demotion) *handover {
	h := &handover{group: consensus.group, scheduler: scheduler, consensus: consensus, demotion: demotion, deadline: distantPast}
	for memberIndex := range h.preferenceTimes {
		h.preferenceTimes[memberIndex], h.delayComparisons[memberIndex].startTime = clock.Never, clock.Never
	}
	return h
}

// compareSpineGroups notes how many spine groups a follower reaches. The phones of a group that the leader does not reach cannot register.
func (h *handover) compareSpineGroups(now clock.Time, follower *peer, groupCount uint16) {
	h.spineGroupCounts[follower.memberIndex] = groupCount
	preferenceTime := &h.preferenceTimes[follower.memberIndex]
	*preferenceTime = min(*preferenceTime, now.Add(timing.SpineLossTimeout))
	if groupCount <= h.group.spineLinks.groupCount {
		*preferenceTime = clock.Never
	}
}

// compareDelay must follow each update of follower.status.
func (h *handover) compareDelay(now clock.Time, follower *peer) {
	h.delayComparisons[follower.memberIndex].update(now, h.group, follower.status)
}

// isFaster reports whether follower would serve the same spine groups with a much lower delay.
func (h *handover) isFaster(follower *peer) bool {
	return h.delayComparisons[follower.memberIndex].isConfirmed && follower.link.isHealthy && h.spineGroupCounts[follower.memberIndex] >= h.group.spineLinks.groupCount
}

// advance transfers leadership if there is a successor. From yieldTime on, any ready member is one. It reports
// whether a transfer is in progress, during which Raft accepts no proposal.
func (h *handover) advance(now, yieldTime clock.Time) (isHandingOver bool) {
	isHandingOver = h.consensus.raft.BasicStatus().LeadTransferee != raft.None
	if isHandingOver && now.Sub(h.deadline) > timing.LinkSlownessTolerance && !h.isExtended {
		// This member has stalled, so the request for its vote may be unread. Another entry would make that request fail.
		h.deadline, h.isExtended = now.Add(timing.ReplicationRetryInterval), true
	}
	if isHandingOver && now >= h.deadline {
		h.consensus.raft.TransferLeader(selfRaftID) // This cancels the transfer.
		isHandingOver, h.deadline = false, now.Add(timing.HandoverRetryInterval)
	}
	if successor := h.findSuccessor(now, yieldTime); successor != nil && now >= h.deadline {
		h.group.environment.Logger.Info("handing over leadership", logging.KeyNeighbor, successor.router.Name, "spine_groups", int(h.group.spineLinks.groupCount),
			"delay", h.group.expectedDelay.getDuration())
		h.startTransfer(now, successor)
		isHandingOver, h.deadline, h.isExtended = true, now.Add(timing.MinElectionTimeout), false
	}
	h.scheduler.requestAdvance(now, h.deadline, yieldTime)
	h.scheduler.requestAdvance(now, h.preferenceTimes[:]...)
	return isHandingOver
}

// startTransfer makes successor campaign. Raft would first await its acknowledgment of the last entry, which takes a round trip
// and needs this member to run again. The link keeps the order of messages, so it suffices that the entry has been sent. If
// the successor lacks the entry nevertheless, it loses an ordinary election.
func (h *handover) startTransfer(now clock.Time, successor *peer) {
	raftID, lastIndex := successor.getRaftID(), h.consensus.store.getLastPosition().Index
	status := h.consensus.raft.Status()
	h.consensus.raft.TransferLeader(raftID)
	if progress := status.Progress[raftID]; progress.State == tracker.StateReplicate && progress.Match < lastIndex && progress.Next > lastIndex {
		h.consensus.deliverMessages(now, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(raftID), Term: new(status.GetTerm())})
	}
}

// findSuccessor returns the ready peer with the longest log, among those that would make a better leader, or nil.
func (h *handover) findSuccessor(now, yieldTime clock.Time) (successor *peer) {
	var longestMatch uint64
	// Such a leader cannot decide the memberships that expire between its clock and those of its neighbors.
	isContradicted := h.group.isClockContradicted()
	h.consensus.visitFollowers(func(peer *peer, progress tracker.Progress) {
		isBetter := now >= min(yieldTime, h.preferenceTimes[peer.memberIndex]) || h.isFaster(peer) ||
			isContradicted && peer.status != nil && !peer.status.IsClockContradicted
		if isBetter && h.demotion.canJoinQuorum(peer) && peer.link.isReady && progress.Match > longestMatch {
			successor, longestMatch = peer, progress.Match
		}
	})
	return successor
}
