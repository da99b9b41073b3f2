package registry

import (
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Replica is one member of a lighthouse group. It implements node.Core. It has no protocol state of its
// own: it passes events to the state machines below, each of which uses only those that precede it.
type Replica struct {
	scheduler       *scheduler
	store           *store
	usage           *usageLog
	losses          *lossHorizon
	ownership       *ownership
	eraser          slotEraser
	expiryScan      expiryScan
	restorationScan restorationScan
	list            installedList
	group           *group
	consensus       *consensus
	demotion        *demotion
	rejoin          *rejoin
	election        *election
	lease           *lease
	delayForecast   delayForecast
	snapshot        snapshotReceiver
	// leadership is nil unless Raft is in the leader state.
	leadership *leadership

	metrics            replicaMetrics
	handleResult       func(now clock.Time, result *Result)
	handleRegistration func(*identity.ID)
	handleProposal     func(now clock.Time, request *Request, previous, next *Binding)
	handleInboxChange  func(now clock.Time, id *identity.ID, callID signaling.CallID)
	inboxLimits        inbox.Limits
	displacements      []Displacement
	tombstoneScan      tombstoneScan
	revocationScan     revocationScan
	handleNotice       func(now clock.Time, notice []byte) bool
	failure            error
}

// New loads storage and returns a replica that has yet to rejoin its group.
func New(environment node.Environment, view *topology.View, storage Storage) (*Replica, error) {
	if count := len(listPeerRouters(view)) + 1; count != memberCount {
		return nil, fmt.Errorf("lighthouse group %d has %d members, expected %d", view.Self.Group, count, memberCount)
	}
	store, err := loadStore(storage)
	if err != nil {
		return nil, err
	}
	group := newGroup(environment, store, view)
	if err := store.bindToGroup(view.Self.Group, group.buildHistoryID()); err != nil {
		return nil, err
	}
	r := &Replica{
		scheduler:          &scheduler{hasWork: true},
		store:              store,
		usage:              newUsageLog(),
		losses:             newLossHorizon(group),
		ownership:          newOwnership(store, view),
		eraser:             slotEraser{chunkTime: distantPast},
		expiryScan:         expiryScan{scanTime: distantPast},
		restorationScan:    restorationScan{scanTime: distantPast},
		group:              group,
		tombstoneScan:      tombstoneScan{chunkTime: distantPast, reportedVersions: map[rowIndex]uint64{}},
		metrics:            newReplicaMetrics(environment.Metrics),
		handleResult:       func(clock.Time, *Result) {},
		handleRegistration: func(*identity.ID) {},
		handleProposal:     func(clock.Time, *Request, *Binding, *Binding) {},
		handleInboxChange:  func(clock.Time, *identity.ID, signaling.CallID) {},
		inboxLimits:        inbox.DefaultLimits,
		handleNotice:       func(clock.Time, []byte) bool { return true },
	}
	r.consensus = &consensus{group: r.group, store: store, snapshotTime: distantPast}
	r.demotion = newDemotion(r.group, store, r.scheduler)
	r.rejoin = newRejoin(r.consensus, r.scheduler, r.demotion, r.usage, r.losses)
	r.election = newElection(r.consensus, r.scheduler, r.rejoin)
	r.lease = newLease(r.election)
	group.appendOptions, group.epochs.GetLossTime = r.appendFrameOptions, r.losses.getKnownLoss
	group.isDemotedByThird = r.demotion.isDemotedByThird
	return r, nil
}

// SetResultHandler sets the function that receives each Result, which is valid until the handler returns.
// It must precede the first Advance.
func (r *Replica) SetResultHandler(handler func(now clock.Time, result *Result)) {
	r.handleResult = handler
}

// SetRegistrationHandler sets the function that learns of each new version in an entry. It must not call the
// replica.
func (r *Replica) SetRegistrationHandler(handler func(id *identity.ID)) {
	r.handleRegistration = handler
}

// SetView implements node.Core.
func (r *Replica) SetView(_ clock.Time, view *topology.View) {
	r.group.setView(view)
	r.ownership.setView(view)
	if r.leadership != nil {
		r.leadership.mover.requestReview()
	}
	r.scheduler.hasWork = true
}

// Drain makes the replica hand leadership to a ready member, now and whenever it is elected. The
// replica goes on voting and serving. The handover starts at the next Advance.
func (r *Replica) Drain() { r.election.isDraining, r.scheduler.hasWork = true, true }

// SetStaleKeys says whether the lighthouse has missed a key rotation. It then cannot open registrations,
// so the replica hands leadership over.
func (r *Replica) SetStaleKeys(hasStaleKeys bool) {
	if hasStaleKeys != r.election.hasStaleKeys {
		r.election.hasStaleKeys, r.scheduler.hasWork = hasStaleKeys, true
	}
}

// IsComplete reports whether the replica has rejoined and has applied everything that was committed
// before it started. It may then serve Lookup.
func (r *Replica) IsComplete() bool { return r.rejoin.isComplete && r.failure == nil }

// HasLease reports whether the replica has every entry that was committed timing.ReadLease ago.
func (r *Replica) HasLease(now clock.Time) bool { return r.lease.isHeld(now) && r.failure == nil }

// HasLeaderLease reports whether the replica may send what the fence covers: it leads, has applied all earlier terms and holds a lease.
func (r *Replica) HasLeaderLease(now clock.Time) bool {
	return r.leadership != nil && r.leadership.isCurrent && r.HasLease(now)
}

// GetLeaseStart returns when the replica requested its latest lease. The lease is void for a link that
// started later, because the clock may have stood still in between (node.Peer.StartTime).
func (r *Replica) GetLeaseStart() clock.Time { return r.lease.getStart() }

// Lookup returns the binding of id, which may be stale. It needs no lease and does not allocate.
func (r *Replica) Lookup(id *identity.ID) (Binding, bool) {
	binding, _, found := r.store.table.lookup(id)
	return binding, found
}

// LookupForResponse returns the binding of id if the replica has HasLeaderLease and serves its slot, and records for the fence that
// an invite, a grant or a call record is sent to it. That frame's deadline must be at most now + timing.CoreLifetime. The recorded
// time is rounded down, because it would show the phone's round trip.
func (r *Replica) LookupForResponse(now clock.Time, id *identity.ID) (Binding, bool) {
	if !r.HasLeaderLease(now) || r.HasMoved(id) {
		return Binding{}, false
	}
	binding, index, found := r.store.table.lookup(id)
	if r.HasLostDisplacement(id, &binding) {
		return Binding{}, false
	}
	if binding.Route.SpineGroup != 0 {
		r.usage.recordInvite(now-now%clock.Time(timing.FrameLifetime-timing.CoreLifetime), index)
	}
	return binding, found
}

// FindOwner reports whether this group serves slot. If not, owner is the group that probably does, which
// is this one if the replica knows no other.
func (r *Replica) FindOwner(slot int) (owner topology.GroupID, isOwned bool) {
	return r.ownership.findOwner(slot)
}

// HasMoved reports whether the table's row for id, if any, is not this group's to use.
func (r *Replica) HasMoved(id *identity.ID) bool { return r.ownership.hasMoved(id) }

// HasReleased reports whether the group has released slot, and does not know yet that another has acquired it.
func (r *Replica) HasReleased(slot int) bool {
	if r.ownership.isOwned(slot) {
		return false
	}
	move, found := r.ownership.findNextMove(slot)
	return found && move.Target != r.ownership.view.Self.Group
}

// GetMoveProgress returns the progress as of the latest Advance. It is zero if no slot has ever moved.
func (r *Replica) GetMoveProgress() MoveProgress { return r.ownership.progress }

// IsLeader reports whether the replica accepts registrations.
func (r *Replica) IsLeader() bool { return r.leadership != nil && r.leadership.isServing }

// IsFollowing reports whether member is the leader that the replica follows, and does not suspect.
func (r *Replica) IsFollowing(member topology.RouterID) bool {
	return r.election.leader != nil && r.election.leader.router.ID == member
}

// HasRoom reports whether the replica is the serving leader, and its backlog has room for a request. Half of the
// backlog is reserved for urgent requests, so a storm of others delays them by one commit at most.
func (r *Replica) HasRoom(isUrgent bool) bool {
	return r.IsLeader() && r.leadership.registrar.hasRoom(isUrgent)
}

// GetServiceInterval returns the mean time between two results of a leader whose backlog is full.
func (r *Replica) GetServiceInterval(now clock.Time) time.Duration {
	if r.leadership == nil {
		return 0
	}
	return r.leadership.registrar.getServiceInterval(now)
}

// Submit copies request and queues it for the next Advance. It returns false if the replica is not
// the serving leader, the backlog is full or request.Incarnation is zero. An accepted request gets
// no Result if leadership is lost or a later request for the identity replaces it.
func (r *Replica) Submit(_ clock.Time, request *Request) bool {
	r.scheduler.hasWork = true
	return r.HasRoom(true) && request.Incarnation != 0 && r.leadership.registrar.enqueue(request)
}

// Advance runs due timers and flushes batched work. It is cheap if there is neither. An error is
// permanent: the replica has no lease afterward, and the router must stop.
func (r *Replica) Advance(now clock.Time) (next clock.Time, err error) {
	r.correctVersionFloor(now)
	s := r.scheduler
	s.hasWork = r.group.pollLinks() || s.hasWork || now >= s.nextTime
	for r.pollStorage(now); r.failure == nil && s.hasWork; r.pollStorage(now) {
		s.hasWork, s.nextTime = false, clock.Never
		r.runSteps(now)
	}
	if r.failure != nil {
		return clock.Never, r.failure
	}
	for _, peer := range r.group.peers {
		r.group.flushOutbox(now, peer)
	}
	return min(s.nextTime, r.group.tombstones.Advance(now), r.scanForLostDisplacements(now), r.scanForRevokedPhones(now)), nil
}

func (r *Replica) pollStorage(now clock.Time) {
	if r.failure != nil {
		return
	}
	hasAdvanced, err := r.store.poll(now)
	if err != nil {
		r.fail(err)
	}
	r.scheduler.hasWork = r.scheduler.hasWork || hasAdvanced
}

// runSteps gives every state machine one turn. A step sets hasWork if another must run again.
func (r *Replica) runSteps(now clock.Time) {
	r.usage.expire(now)
	r.processRaftOutput(now)
	if r.leadership != nil {
		r.store.compactLog(min(r.consensus.getOldestNeededIndex(), r.leadership.snapshots.getOldestNeededIndex()))
	} else if r.consensus.isStarted() {
		r.store.compactLog(r.store.state.AppliedIndex)
	}
	r.scheduler.requestAdvance(now, r.snapshot.advance(now, r.store.state.AppliedIndex))
	r.advanceRejoin(now)
	r.demotion.advance(now, r.lease.isHeld(now))
	r.rejoin.requestReports(now)
	r.sendHellos(now)
	if r.consensus.isStarted() {
		r.election.advance(now)
		r.lease.advance(now)
		r.group.expectedDelay = r.delayForecast.update(now, r.election)
		r.scheduler.requestAdvance(now, r.losses.settle(now))
		if r.rejoin.isComplete && r.store.history != 0 { // The spines would take the history's naming for a loss.
			r.scheduler.requestAdvance(now, r.group.epochs.Advance(now, r.group.spines, uint64(r.store.history), r.group.readFloorTime))
		}
		if r.leadership != nil {
			r.leadership.advance(now)
		}
		r.scheduler.hasWork = r.scheduler.hasWork || r.consensus.raft.HasReady()
	}
	if r.lease.isHeld(now) {
		r.scheduler.requestAdvance(now, r.eraser.advance(now, r.store, r.lease.getStart()), r.expiryScan.advance(now, r.store, r.list.entries, r.losses.readWallClock))
		r.scheduler.requestAdvance(now, r.restorationScan.advance(now, r.store, r.losses))
	}
	r.store.advanceCheckpoint(now)
	r.scheduler.requestAdvance(now, r.advanceSync(now))
	r.scheduler.requestAdvance(now, r.store.erasureTime)
	r.ownership.updateProgress(now)
	r.updateGauges(now)
}

func (r *Replica) advanceRejoin(now clock.Time) {
	wasStarted := r.consensus.isStarted()
	if err := r.rejoin.advance(now, r.election.leader != nil); err != nil {
		r.fail(err)
	}
	if !wasStarted {
		r.election.term = r.store.state.Term
	}
}

// fail stops the replica permanently.
func (r *Replica) fail(err error) { r.failure, r.leadership = err, nil }
