package registry

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// leadership is the state that a leader has for one term. It is discarded with the role: phones
// retransmit, and the next leader derives each fence anew from the members' usage logs.
type leadership struct {
	group     *group
	store     *store
	scheduler *scheduler
	consensus *consensus
	demotion  *demotion
	election  *election
	lease     *lease
	proposals *metrics.Counter

	registrar   *registrar
	recorder    *recorder
	sweeper     *sweeper
	grantor     *grantor
	handover    *handover
	snapshots   *snapshotSender
	mover       *mover
	codes       *codeRegistrar
	revocations *revocationImport
	// proposalTime is when the queued requests and changes are proposed, or clock.Never.
	proposalTime clock.Time

	// isCurrent is set once an entry of this term is applied, and with it all earlier ones.
	isCurrent bool
	isServing bool
	// isMoveTurn alternates the entries of moves and registrations, so that neither starves.
	isMoveTurn    bool
	heartbeatTime clock.Time
}

func newLeadership(now clock.Time, r *Replica) *leadership {
	mover := newMover(r.group, r.scheduler, r.ownership, r.losses)
	registrar := newRegistrar(now, r, mover)
	return &leadership{
		group: r.group, store: r.store, scheduler: r.scheduler, consensus: r.consensus, demotion: r.demotion, election: r.election, lease: r.lease,
		proposals:     r.metrics.proposals,
		registrar:     registrar,
		recorder:      newRecorder(r, registrar),
		sweeper:       newSweeper(r),
		grantor:       &grantor{group: r.group, consensus: r.consensus, lease: r.lease, registrar: registrar, term: r.election.term, renewalTime: distantPast},
		handover:      newHandover(r.consensus, r.scheduler, r.demotion),
		snapshots:     &snapshotSender{group: r.group, store: r.store, scheduler: r.scheduler, consensus: r.consensus},
		mover:         mover,
		codes:         &codeRegistrar{table: r.store.table, mover: mover, pending: map[identity.ID]struct{}{}},
		proposalTime:  clock.Never,
		revocations:   &revocationImport{table: r.store.table, mover: mover, list: &r.list, stepTime: distantPast},
		heartbeatTime: now.Add(timing.ReplicationRetryInterval),
	}
}

// forgetBoot drops the work for a peer's previous boot, and the entries that it has acknowledged.
func (l *leadership) forgetBoot(peer *peer) {
	l.snapshots.forgetBoot(peer)
	l.grantor.forgetBoot(peer)
	l.consensus.resetProgress(peer)
}

// handleMessage processes a message that only a leader can use.
func (l *leadership) handleMessage(now clock.Time, peer *peer, kind messageKind, body []byte) error {
	switch kind {
	case kindProbe:
		l.grantor.requestRound()
		return nil
	case kindLeaseRequest:
		return l.handleLeaseRequest(now, peer, body)
	case kindFenceReport:
		return l.registrar.handleFenceReport(now, peer, body)
	default:
		return l.snapshots.handleReceipt(now, peer, body)
	}
}

func (l *leadership) handleLeaseRequest(now clock.Time, peer *peer, body []byte) error {
	request, err := parseExact[leaseRequest](body)
	if err == nil {
		l.handover.compareSpineGroups(now, peer, request.SpineGroupCount)
		l.grantor.addLeaseRequest(peer, &request)
	}
	return err
}

// recordAppliedEntry must be called after each applied entry of this term.
func (l *leadership) recordAppliedEntry(now clock.Time, entry *raftpb.Entry, ownBounds []clearBounds) {
	l.isCurrent = true
	if batch := l.registrar.commitBatch(now, entry.GetIndex(), ownBounds); batch != nil {
		l.recorder.commitBatch(batch)
	}
	l.codes.recordAppliedRows(getEntryRows(entry))
	if hasSlotChanged := l.mover.recordAppliedRows(getEntryRows(entry)); hasSlotChanged {
		l.registrar.dropMovedRequests(now)
	}
}

func (l *leadership) advance(now clock.Time) {
	l.nameHistory()
	isHandingOver := l.handover.advance(now, l.election.getYieldTime(l.registrar.commitLatency))
	mayAnswer := l.isCurrent && l.lease.isHeld(now)
	// With this replica, one peer makes a quorum.
	l.isServing = mayAnswer && slices.ContainsFunc(l.group.peers, l.canCommitWith) && !isHandingOver
	if mayAnswer {
		l.registrar.reportDueRequests(now)
		l.recorder.reportCommittedChanges(now)
		l.sweeper.advance(now)
		l.mover.advance(now)
		l.scheduler.requestAdvance(now, l.revocations.advance(now))
	}
	l.scheduleProposal(now)
	if mayAnswer && !isHandingOver && !l.registrar.isPipelineFull() && !l.store.isDiskBehind() {
		l.proposeNextEntry(now)
	}
	if l.isCurrent && l.grantor.startRound(now) {
		l.heartbeatTime = now.Add(timing.ReplicationRetryInterval)
	}
	l.snapshots.advance(now)
	l.retransmit(now)
	l.markSpareFollower(now)
	l.scheduleProposal(now)
	l.scheduler.requestAdvance(now, l.proposalTime, l.grantor.renewalTime)
}

// canCommitWith takes the silence of a peer that stalls for another stall. If it is a partition, the lease ends the service.
func (l *leadership) canCommitWith(peer *peer) bool {
	return (peer.link.isHealthy || peer.link.isStalling || peer.hasResponded) && !l.demotion.isDemoted(peer)
}

// isWaiting reports whether the leader awaits an answer from its followers.
func (l *leadership) isWaiting() bool {
	return !l.isCurrent || l.grantor.round != nil || len(l.registrar.uncommitted) > 0
}

// retransmit repeats what is outstanding. An idle group needs no ticks, because read rounds supply its heartbeats.
func (l *leadership) retransmit(now clock.Time) {
	if !l.isWaiting() {
		return
	}
	if now >= l.heartbeatTime {
		l.consensus.raft.Tick()
		l.heartbeatTime = now.Add(timing.ReplicationRetryInterval)
	}
	l.scheduler.requestAdvance(now, l.heartbeatTime)
}

// scheduleProposal paces proposals, because a commit costs about the same for one request or change as for many. On full CPUs
// it waits longer.
func (l *leadership) scheduleProposal(now clock.Time) {
	switch {
	case len(l.registrar.queue) == 0 && !l.recorder.hasWork() && l.sweeper.sweep == nil:
		l.proposalTime = clock.Never
	case l.proposalTime == clock.Never:
		l.proposalTime = clock.Time(now.Sub(0).Truncate(timing.ProposalInterval) + timing.ProposalInterval)
		if getPeriod := l.group.environment.GetBatchPeriod; getPeriod != nil {
			l.proposalTime = max(l.proposalTime, l.registrar.lastProposalTime.Add(timing.BatchPeriodsPerProposal*getPeriod()))
		}
	}
}

// proposeNextEntry proposes at most one entry, because the next one needs the index of this one in the log.
func (l *leadership) proposeNextEntry(now clock.Time) {
	isBatchDue := l.registrar.isBatchFull() || l.recorder.isFull() || now >= l.proposalTime
	isMove := l.mover.hasEntry() && (l.isMoveTurn || !isBatchDue)
	if !isMove && !isBatchDue {
		return
	}
	var data []byte
	batch := &batch{entryIndex: l.store.getLastPosition().Index + 1, proposalTime: now}
	if isMove {
		data = l.mover.takeEntry(batch.entryIndex)
	} else {
		l.proposalTime = clock.Never
		rows := l.registrar.evaluateQueue(now, batch, l.recorder.hasRoomToJoin)
		data = l.sweeper.appendSection(now, l.recorder.appendSection(now, appendSection(nil, sectionRows, rows), batch))
	}
	l.isMoveTurn, l.scheduler.hasWork = !isMove, true
	if len(data) == 0 {
		return
	}
	if !l.isWaiting() {
		l.heartbeatTime = now.Add(timing.ReplicationRetryInterval)
	}
	l.registrar.addBatch(batch, len(data))
	l.proposals.Inc()
	if err := l.consensus.raft.Propose(data); err != nil {
		panic(err) // The caller has checked that this replica leads and is not handing over.
	}
}
