package registry

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// queueDelayFactor allows for the longest wait behind a mean queueing delay.
	queueDelayFactor = 4
	// extensionDecayDivisor is the ratio of elapsed time to the decay of election.extension.
	extensionDecayDivisor = 10
	// maxSyncsPerWrite is the number of fsyncs for which a write can wait on a healthy disk: two for a write
	// that starts a segment, two of its own, and three of a compaction on the same device. A commit takes at least one on the group's
	// second fastest disk, so a leader whose disk is no slower than that never counts as stalled.
	maxSyncsPerWrite = 7
)

// election decides when to campaign. It affects availability only, never safety.
//
// A follower ignores pre-votes until it suspects its leader, so one member's false suspicion starts
// no election.
type election struct {
	group     *group
	store     *store
	scheduler *scheduler
	consensus *consensus
	rejoin    *rejoin

	term uint64
	role raft.StateType
	// leader is the peer that this replica follows, or nil.
	leader *peer
	// isDraining and hasStaleKeys make any other member a better leader.
	isDraining, hasStaleKeys bool

	contactTime clock.Time
	// probeTime is when the first request since contactTime was sent, or clock.Never.
	probeTime clock.Time
	// activeUntil is when the group becomes idle, and fast failure detection stops.
	activeUntil  clock.Time
	campaignTime clock.Time
	timeout      time.Duration
	// rejectedTerm is the latest term whose candidate had a shorter log than this replica.
	rejectedTerm uint64

	// extension lengthens the timeouts of a probe under overload. It is a peak that decays from extensionTime on.
	extension     time.Duration
	extensionTime clock.Time
}

func newElection(consensus *consensus, scheduler *scheduler, rejoin *rejoin) *election {
	return &election{
		group: consensus.group, store: consensus.store, scheduler: scheduler, consensus: consensus, rejoin: rejoin,
		probeTime: clock.Never, activeUntil: distantPast, campaignTime: distantPast, extensionTime: distantPast, timeout: timing.MinElectionTimeout,
	}
}

func (e *election) isLeader() bool { return e.role == raft.StateLeader }

func (e *election) getExtension(now clock.Time) time.Duration {
	return max(e.extension-now.Sub(e.extensionTime)/extensionDecayDivisor, 0)
}

// recordLeaderContact notes a message from the leader, and any sign that the leader is short of CPU.
// A process without CPU time can be silent for several times its mean delay, and cannot report that delay meanwhile.
func (e *election) recordLeaderContact(now clock.Time, leader *peer) {
	network := e.group.environment.Network
	extension := queueDelayFactor * (network.GetQueueDelay() + network.GetPeer(leader.router.ID).QueueDelay)
	if e.probeTime != clock.Never && leader == e.leader {
		extension = max(extension, 2*now.Sub(e.probeTime)-timing.UnhealthyLeaderTimeout)
	}
	e.extension, e.extensionTime = min(max(extension, e.getExtension(now)), timing.MaxLeaderTimeoutExtension), now
	e.contactTime, e.probeTime = now, clock.Never
}

func (e *election) recordActivity(now clock.Time) {
	e.activeUntil = now.Add(timing.GroupActivityWindow)
}

// recordProbe notes a request that the leader must answer.
func (e *election) recordProbe(now clock.Time) { e.probeTime = min(e.probeTime, now) }

// getNextProbeTime returns when the leader's silence calls for a probe.
func (e *election) getNextProbeTime(now clock.Time) clock.Time {
	switch {
	case e.probeTime != clock.Never:
		return clock.Never
	case now < e.activeUntil:
		return e.contactTime.Add(timing.LeaderProbeInterval)
	default:
		return e.contactTime.Add(timing.LeaseRenewalInterval)
	}
}

// updateRole must be called after a change of Raft's term, role or leader. hasNewLeader is also set for this replica.
func (e *election) updateRole(now clock.Time) (isDeposed, hasNewLeader bool) {
	status := e.consensus.raft.BasicStatus()
	isNewTerm, wasLeader, previousLeader := status.GetTerm() != e.term, e.isLeader(), e.leader
	e.term, e.role, e.leader = status.GetTerm(), status.RaftState, e.group.getRaftPeer(status.Lead)
	isDeposed = wasLeader && (isNewTerm || !e.isLeader())
	switch {
	case status.Lead != raft.None:
		e.timeout, e.campaignTime = timing.MinElectionTimeout, distantPast
		hasNewLeader = isNewTerm || e.leader != previousLeader
	case isDeposed:
		// If the challenger fails, this replica probably has the longest log, so it goes first.
		e.campaignTime = now.Add(timing.ReplicationRetryInterval)
	case isNewTerm && e.term == e.rejectedTerm:
		// The candidate lacks entries that this replica has from the deposed leader, so it gets neither vote.
		e.campaignTime = now
	case isNewTerm:
		// A vote waits for the disk.
		e.campaignTime = now.Add(e.addJitter(min(e.timeout+2*e.store.syncLatency, timing.MaxElectionTimeout)))
		e.timeout = min(2*e.timeout, timing.MaxElectionTimeout)
	}
	return isDeposed, hasNewLeader
}

func (e *election) advance(now clock.Time) {
	switch {
	case e.isLeader():
	case e.leader != nil:
		suspicionTime := e.getSuspicionTime()
		if now >= suspicionTime {
			e.group.environment.Logger.Info("suspecting the leader", logging.KeyNeighbor, e.leader.router.Name,
				"connected", e.leader.link.isConnected, "healthy", e.leader.link.isHealthy, "silence", now.Sub(e.contactTime))
			e.forgetLeader()
		}
		e.scheduler.requestAdvance(now, suspicionTime)
	case e.canLead(now):
		if now >= e.campaignTime {
			e.startCampaign(now)
		}
		e.scheduler.requestAdvance(now, e.campaignTime)
	}
}

func (e *election) forgetLeader() { _ = e.consensus.raft.ForgetLeader() } // A follower never refuses it.

// getSuspicionTime returns when the leader has disconnected or has left a probe unanswered. The
// timeout also grows with this router's present queueing delay: the answer may be waiting in its input.
func (e *election) getSuspicionTime() clock.Time {
	if !e.leader.link.isConnected {
		return distantPast
	}
	if e.probeTime == clock.Never {
		return clock.Never
	}
	timeout := timing.LeaderTimeout
	if !e.leader.link.isHealthy {
		timeout = timing.UnhealthyLeaderTimeout
	}
	return e.probeTime.Add(timeout + e.extension + 2*e.group.environment.Network.GetQueueDelay())
}

// getYieldTime returns the time from which any other member would make a better leader. Only a leader knows
// the group's commitLatency, and any other member passes zero.
func (e *election) getYieldTime(commitLatency time.Duration) clock.Time {
	switch waitTime, isWaiting := e.store.getOldestWaitTime(); {
	case e.isDraining || e.hasStaleKeys:
		return distantPast
	case isWaiting:
		return waitTime.Add(timing.DiskStallTimeout + maxSyncsPerWrite*commitLatency)
	default:
		return clock.Never
	}
}

// canLead reports whether the replica may campaign, and would not hand the leader's role over at once.
func (e *election) canLead(now clock.Time) bool {
	return e.rejoin.mayCampaign() && now < e.getYieldTime(0)
}

func (e *election) startCampaign(now clock.Time) {
	_ = e.consensus.raft.Campaign() // Raft ignores a campaign that it cannot start.
	e.campaignTime = now.Add(e.addJitter(timing.ReplicationRetryInterval))
}

// filterTimeoutNow reports whether Raft may see a MsgTimeoutNow. Raft ignores one during a pre-vote, which a leader's stall causes just before
// its handover. The message proves that its sender leads the term, so a heartbeat without a commit index may end that pre-vote.
func (e *election) filterTimeoutNow(now clock.Time, message *raftpb.Message) bool {
	if e.consensus.raft.BasicStatus().RaftState == raft.StatePreCandidate {
		_ = e.consensus.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: message.From, To: message.To, Term: message.Term}) // It has no error.
	}
	return e.canLead(now)
}

// filterVoteRequest reports whether Raft may see a MsgPreVote or MsgVote. Raft must have no output.
func (e *election) filterVoteRequest(now clock.Time, sender *peer, message *raftpb.Message) bool {
	candidate := logPosition{message.GetLogTerm(), message.GetIndex()}
	// A pre-vote for the current term is late: answering it with a campaign would disturb that election.
	isNewPreVote := message.GetType() == raftpb.MsgPreVote && message.GetTerm() > e.term
	if isNewPreVote && e.leader == nil && !e.isLeader() && e.isBetterCandidate(now, sender, candidate) {
		if e.role != raft.StateCandidate && e.rejoin.mayCampaign() {
			e.startCampaign(now)
		}
		return false
	}
	if message.GetType() == raftpb.MsgVote && message.GetTerm() > e.term && !e.isLeader() {
		// The leader may have returned since the pre-vote, but the candidate's term deposes it anyway.
		e.forgetLeader()
		if candidate.isBefore(e.store.getLastPosition()) {
			e.rejectedTerm = message.GetTerm()
		}
	}
	return e.rejoin.permitsLog(candidate)
}

// isBetterCandidate orders two members that have both lost their leader, so that exactly one of them
// grants the other's pre-vote. That avoids split votes without a random delay.
func (e *election) isBetterCandidate(now clock.Time, other *peer, otherPosition logPosition) bool {
	position := e.store.getLastPosition()
	if position == otherPosition {
		return e.rejoin.isCaughtUp && now < e.getYieldTime(0) && e.group.routerID < other.router.ID
	}
	return e.rejoin.isCaughtUp && otherPosition.isBefore(position)
}

// addJitter returns a random duration from duration to 1.5 times duration.
func (e *election) addJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(e.group.environment.Random.Int64N(int64(duration/2)))
}
