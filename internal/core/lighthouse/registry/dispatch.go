package registry

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/push"
)

// This file passes messages, and Raft's output, to the state machines.

// HandleFrame processes a ClassControl frame from another member of the group. The clock must have
// been read after the frame arrived.
func (r *Replica) HandleFrame(now clock.Time, frame node.Frame) {
	peer := r.group.findPeer(frame.From.ID)
	if peer == nil || r.failure != nil {
		return
	}
	r.scheduler.hasWork, r.group.receiveTime = true, now
	if err := r.handleMessages(now, peer, frame.Payload); err != nil {
		r.group.environment.Metrics.CountDrop("registry_malformed")
	}
}

// HandleMoveFrame processes a ClassControl frame from another lighthouse group.
func (r *Replica) HandleMoveFrame(now clock.Time, frame node.Frame) {
	message, body, err := parseFixed[moveMessage](codec.SkipOptions(frame.Payload))
	switch {
	case err != nil || message.Version != protocolVersion:
		r.group.environment.Metrics.CountDrop("registry_malformed")
	case r.leadership != nil && r.leadership.isCurrent:
		r.scheduler.hasWork = true
		r.leadership.mover.handleMessage(now, frame.From, &message, body, findSourceReport(frame.Payload))
	}
}

func (r *Replica) handleMessages(now clock.Time, peer *peer, payload []byte) error {
	header, messages, err := r.group.parseFrame(peer, payload)
	if err == nil && r.group.isInSession(peer, &header) {
		peer.status = &header.Status
		r.handleFrameOptions(now, peer, &header, payload)
		if r.leadership != nil {
			r.leadership.handover.compareDelay(now, peer)
		}
	}
	for err == nil && len(messages) > 0 && r.failure == nil {
		var kind messageKind
		var body []byte
		kind, body, messages, err = splitMessage(codec.SkipOptions(messages))
		switch {
		case err != nil:
		case kind == kindHello:
			err = r.handleHello(now, peer, &header, body)
		case !r.group.isInSession(peer, &header) || r.group.hasOtherHistory(peer):
			peer.requestHello(true)
		case kind == kindRowRequest || kind == kindRowReply:
			err = r.rejoin.handleRowMessage(now, peer, kind, body)
		case header.RecoveryCount != r.store.state.RecoveryCount:
			peer.requestHello(true)
		case r.consensus.isStarted() && !r.demotion.isDemoted(peer):
			err = r.handleMessage(now, peer, kind, body)
		}
	}
	return err
}

func (r *Replica) appendFrameOptions(buffer []byte, now clock.Time, peer *peer) []byte {
	return r.snapshot.appendOption(r.appendContinuity(buffer, now, peer))
}

// handleFrameOptions ignores what a peer reports about another history or another forced recovery.
func (r *Replica) handleFrameOptions(now clock.Time, peer *peer, header *frameHeader, payload []byte) {
	state := &r.store.state
	peer.snapshotProgress = nil
	if r.consensus.isStarted() && !r.group.hasOtherHistory(peer) && header.RecoveryCount == state.RecoveryCount && header.Status.RecoveryTime == state.RecoveryTime {
		peer.snapshotProgress = findSnapshotProgress(payload)
		r.losses.adoptContinuity(now, findContinuityReport(payload))
	}
}

func (r *Replica) handleMessage(now clock.Time, peer *peer, kind messageKind, body []byte) error {
	switch kind {
	case kindRaft:
		return r.handleRaftMessage(now, peer, body)
	case kindLeaseGrant:
		return r.lease.handleGrant(now, body)
	case kindChunk:
		return r.handleChunk(now, peer, body)
	case kindInboxChunk:
		return r.handleInboxChunk(now, peer, body)
	case kindSnapshotProgress:
		return r.handleSnapshotProgress(now, peer, body)
	case kindNotice:
		if !r.handleNotice(now, body) {
			return errMalformed
		}
		return nil
	case kindProbe, kindLeaseRequest, kindFenceReport, kindChunkReceipt:
		if r.leadership == nil {
			return nil
		}
		return r.leadership.handleMessage(now, peer, kind, body)
	default:
		return errMalformed
	}
}

// sendHellos sends the hellos that are due. It follows processRaftOutput, so a report covers every
// message that Raft has accepted.
func (r *Replica) sendHellos(now clock.Time) {
	for _, peer := range r.group.peers {
		if !peer.isHelloDue {
			continue
		}
		message := hello{peer.challenge, peer.echo, peer.needsReply, r.rejoin.buildReport(), r.demotion.buildReport(peer, r.rejoin.isCaughtUp)}
		message.Report.IsReceiverIncluded = r.rejoin.isIncluded[peer.memberIndex]
		if r.leadership != nil {
			message.Report.IsLeader, message.Report.FenceDelay = true, r.leadership.registrar.getFenceDelay(now)
		}
		r.group.sendFixed(now, peer, kindHello, &message)
		peer.isHelloDue, peer.needsReply = false, false
	}
}

func (r *Replica) handleHello(now clock.Time, peer *peer, header *frameHeader, body []byte) error {
	message, err := parseExact[hello](body)
	if err != nil {
		return err
	}
	peer.echo = message.Challenge
	if header.SenderBoot != peer.boot && message.Echo == peer.challenge {
		r.replaceBoot(now, peer, header.SenderBoot)
	}
	if !r.group.isInSession(peer, header) {
		peer.requestHello(true)
		return nil
	}
	peer.status = &header.Status
	if message.NeedsReply {
		peer.requestHello(false)
		if r.leadership != nil {
			r.leadership.grantor.requestRound() // A rejoining follower needs a heartbeat.
		}
	}
	r.processRaftOutput(now) // The log must have the entries that preceded the hello.
	recoveryCount := r.store.state.RecoveryCount
	isAccepted, err := r.rejoin.handleReport(now, peer, header.RecoveryCount, &message.Report)
	if r.store.state.RecoveryCount != recoveryCount {
		r.snapshot.discard() // The recovery may have lost its entries.
	}
	if err != nil {
		r.fail(err)
	}
	if isAccepted && header.RecoveryCount == r.store.state.RecoveryCount {
		r.demotion.handleHello(peer, &message)
	}
	if isAccepted && !r.consensus.isStarted() {
		r.advanceRejoin(now) // The rest of the frame may be for a replica that has joined.
	}
	return nil
}

// replaceBoot ends the session with the peer's previous boot. Nothing from or for that boot is
// delivered afterward, and Raft forgets which entries it acknowledged.
func (r *Replica) replaceBoot(now clock.Time, peer *peer, boot uint64) {
	r.processRaftOutput(now)
	peer.clearOutbox()
	if r.election.leader == peer {
		r.election.forgetLeader()
	}
	if r.leadership != nil {
		r.leadership.forgetBoot(peer)
	}
	r.rejoin.forgetBoot(peer)
	r.demotion.forgetBoot(peer)
	r.losses.recordPeerRestart(now, peer, r.lease.getStart())
	peer.boot, peer.bootTime, peer.challenge, peer.snapshotProgress = boot, now, drawNonzero(r.group.environment.Random), nil
}

// handleChunk merges a chunk of a snapshot.
func (r *Replica) handleChunk(now clock.Time, peer *peer, body []byte) error {
	header, rows, err := parseFixed[chunkHeader](body)
	if err != nil || !areRowsValid(rows) {
		return errMalformed
	}
	if r.acceptsChunks() {
		r.mergeChunk(now, rows)
		r.store.saveChunk(recordRows, rows)
		r.sendReceipt(now, peer, header)
	}
	return nil
}

// handleInboxChunk merges an inbox.Copy of a snapshot. One from a later term than the stored one waits for its retransmission, so that
// every entry after a forced recovery follows the copy's position.
func (r *Replica) handleInboxChunk(now clock.Time, peer *peer, body []byte) error {
	header, encoded, err := parseFixed[chunkHeader](body)
	incoming, isValid := inbox.ParseCopy(encoded)
	if err != nil || !isValid {
		return errMalformed
	}
	if r.acceptsChunks() && incoming.Position.Term <= r.store.state.Term {
		r.store.inboxes.MergeCopy(r.store.getAppliedPosition(), &incoming)
		r.store.saveChunk(recordInboxes, encoded)
		r.sendReceipt(now, peer, header)
	}
	return nil
}

// acceptsChunks is false for a leader, whose state changes only by its own entries, and for a disk that is so far behind that it
// has the chunk queued already.
func (r *Replica) acceptsChunks() bool {
	return r.leadership == nil && r.store.getUnsyncedCount() < 2*transferWindow
}

func (r *Replica) sendReceipt(now clock.Time, peer *peer, header chunkHeader) {
	r.store.runWhenDurable(now, func(now clock.Time) { r.group.sendFixed(now, peer, kindChunkReceipt, &header) })
}

func (r *Replica) mergeChunk(now clock.Time, rows []byte) {
	for row, token := range iterateRows(rows) {
		r.usage.recordChange(r.mergeRow(now, row, token))
	}
	r.usage.recordChunk(now)
	r.eraser.chunkTime = now
}

func (r *Replica) mergeRow(now clock.Time, incoming *row, token *push.SealedToken) (rowIndex, change) {
	previousFloor := r.store.table.maxSlotFloor
	index, change := r.store.table.merge(incoming, token)
	if floor := r.store.table.maxSlotFloor; floor > previousFloor && floor > getVersionFloor(r.group.floorClock.readTime()) {
		r.group.epochs.RepeatAnnouncements() // The source of a move has a faster clock.
	}
	r.group.recordTombstones(incoming, &change)
	if change.isNewVersion && incoming.isSlotRow() {
		slot := incoming.getRecordedSlot()
		r.losses.recordSlotChange(now, slot, r.store.table.getSlotRecord(slot))
	}
	return index, change
}

func (r *Replica) handleRaftMessage(now clock.Time, peer *peer, body []byte) error {
	message, err := parseRaftMessage(body)
	if err != nil {
		return err
	}
	message.From, message.To = new(peer.getRaftID()), new(uint64(selfRaftID))
	isAccepted := true
	switch message.GetType() {
	case raftpb.MsgTimeoutNow:
		isAccepted = r.election.filterTimeoutNow(now, message)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.processRaftOutput(now)
		isAccepted = r.election.filterVoteRequest(now, peer, message)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		peer.hasResponded = true
	case raftpb.MsgSnap:
		message.Snapshot.Metadata.ConfState = buildConfState()
		fallthrough
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if message.GetTerm() >= r.store.state.Term {
			r.election.recordLeaderContact(now, peer)
		}
		isAccepted = message.GetType() == raftpb.MsgHeartbeat || !r.store.isDiskBehind()
	default:
	}
	if !isAccepted {
		return nil
	}
	if message.GetType() == raftpb.MsgSnap {
		return r.installSnapshot(now, message)
	}
	return r.consensus.raft.Step(message)
}

// processRaftOutput carries out everything that Raft has decided.
func (r *Replica) processRaftOutput(now clock.Time) {
	for r.consensus.isStarted() && r.consensus.raft.HasReady() {
		ready := r.consensus.raft.Ready()
		if ready.SoftState != nil || ready.GetTerm() > r.election.term {
			r.handleRoleChange(now)
		}
		for _, message := range ready.Messages {
			r.processRaftMessage(now, message)
		}
		for _, readState := range ready.ReadStates {
			if r.leadership != nil {
				r.leadership.grantor.finishRound(now, readState)
			}
		}
	}
}

func (r *Replica) processRaftMessage(now clock.Time, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		r.consensus.appendToLog(now, message)
	case raftpb.MsgStorageApply:
		for _, entry := range message.GetEntries() {
			r.applyEntry(now, entry)
		}
		r.consensus.deliverMessages(now, message.GetResponses()...)
	case raftpb.MsgHeartbeat:
		// The followers would take the heartbeats of a leader that cannot hear them for answers to their probes.
		if !r.group.hasLostInput(now) {
			r.consensus.deliverMessages(now, message)
		}
	case raftpb.MsgSnap:
		if r.leadership != nil && message.GetTerm() == r.election.term {
			r.metrics.transfers.Inc()
			r.leadership.snapshots.startTransfer(now, message)
		}
	default:
		r.consensus.deliverMessages(now, message)
	}
}

func (r *Replica) handleRoleChange(now clock.Time) {
	isDeposed, hasNewLeader := r.election.updateRole(now)
	if isDeposed {
		r.leadership = nil
		r.group.environment.Logger.Info("lost leadership", "term", r.election.term)
	}
	if r.leadership == nil && r.election.isLeader() {
		r.leadership = newLeadership(now, r)
		r.metrics.elections.Inc()
		r.group.environment.Logger.Info("won election", "term", r.election.term)
	}
	if hasNewLeader {
		r.lease.renewalTime = distantPast
	}
}

// applyEntry applies a committed entry, and tells the leader how long each of its rows must wait for
// this replica.
func (r *Replica) applyEntry(now clock.Time, entry *raftpb.Entry) {
	r.store.markApplied(entry)
	if chunk := getEntrySection(entry, sectionTombstones); chunk != nil {
		r.group.tombstones.ImportChunk(chunk)
	}
	rows := getEntryRows(entry)
	bounds := make([]clearBounds, 0, len(rows)/rowSize)
	for row, token := range iterateRows(rows) {
		index, change := r.mergeRow(now, row, token)
		bounds = append(bounds, r.usage.recordRow(now, index, change, row.hasFlag(flagFirst)))
		// A move imports rows before it acquires their slot, and their phones may have suspended at the source.
		if change.isNewVersion && r.lease.isHeld(now) && !r.HasMoved(row.getID()) {
			r.store.table.markAwake(index)
		}
		if change.isNewVersion {
			r.handleRegistration(row.getID())
		}
		if change.displaced.SpineGroup != 0 && len(r.displacements) < MaxDisplacements {
			r.displacements = append(r.displacements, Displacement{Route: change.displaced, Version: row.getVersion(), Tenure: row.getTenure()})
		}
		if change.isNewVersion && row.isRevocationRow() {
			r.NotifyRevoked(row[:])
		}
	}
	if len(entry.GetData()) > 0 {
		r.election.recordActivity(now)
	}
	switch {
	case entry.GetTerm() != r.election.term:
		// Whoever proposed the entry has lost its pending requests together with its leadership.
	case r.leadership != nil:
		r.leadership.recordAppliedEntry(now, entry, bounds)
	case r.election.leader != nil && len(bounds) > 0:
		r.group.send(now, r.election.leader, kindFenceReport, func(buffer []byte) []byte { return appendFenceReport(buffer, now, entry.GetIndex(), bounds) })
	}
}
