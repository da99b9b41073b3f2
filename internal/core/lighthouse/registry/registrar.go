package registry

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// Bounds on the leader's backlog.
const (
	// maxUncommittedBatchCount and maxUncommittedSize bound pipelining. A disk syncs all waiting entries at once, so its latency
	// limits the rate only beyond 3.2 s of proposals, or beyond this size. A link of 5 Mbit/s carries that in half a timing.FrameLifetime.
	maxUncommittedBatchCount = 128
	maxUncommittedSize       = 2 << 20
	// pipelineCount is the number of requests that a leader commits per commit latency, at least.
	pipelineCount = 4 * chunkRowCount
	// maxQueuedCount bounds the requests that are not yet proposed or await a read round. They wait for
	// at most two commit latencies, however long those are.
	maxQueuedCount = 2 * pipelineCount
	// maxPendingCount bounds the requests that await their commit or fence.
	maxPendingCount = 1 << 16
	// maxRestorationCount bounds the requests that wait for tombstones, so that others find room. Phones repeat the rest.
	maxRestorationCount = pipelineCount / 2
)

// fullBatchCount is the number of requests that is worth a commit without waiting for more.
const fullBatchCount = 128

// registrar takes each request of a leader through its evaluation, its commit and its fence. pending.go
// has the last two.
type registrar struct {
	group          *group
	table          *table
	scheduler      *scheduler
	usage          *usageLog
	mover          *mover
	handleResult   func(now clock.Time, result *Result)
	handleProposal func(now clock.Time, request *Request, previous, next *Binding)
	// result is the argument of handleResult, which would otherwise be allocated for each call.
	result Result

	queue []Request
	// blockedCount is the number of queued requests that wait for an earlier one of their identity, or for tombstones.
	blockedCount int
	// restorationCount is the number of requests for which the latest evaluateQueue lacked tombstones.
	restorationCount int
	// isEvaluating is set while evaluateQueue runs, so that the inbox changes of handleProposal find room.
	isEvaluating bool
	// refusals holds the refused requests that await the next read round.
	refusals         []Request
	lastProposalTime clock.Time

	// pending has at most one request for each identity.
	pending erasable.Map[identity.ID, *pendingRequest]
	// batches holds, by entry index, the batches that have a pending request.
	batches     map[uint64]*batch
	uncommitted []*batch
	// uncommittedSize is the size of the entries of uncommitted.
	uncommittedSize int
	// commitLatency is the time from the proposal of the latest committed batch to its commit.
	commitLatency time.Duration
	timers        requestHeap
	// silentClearTime bounds the clear time of another member that reports nothing.
	silentClearTime clock.Time
}

func newRegistrar(now clock.Time, replica *Replica, mover *mover) *registrar {
	r := &registrar{
		group: replica.group, table: replica.store.table, scheduler: replica.scheduler, usage: replica.usage, mover: mover,
		handleResult: replica.handleResult, handleProposal: replica.handleProposal,
		lastProposalTime: distantPast, batches: map[uint64]*batch{},
	}
	r.recordElection(now)
	return r
}

// hasRoom reports whether the backlog can take a request. Its last pipelineCount entries are reserved for urgent requests.
func (r *registrar) hasRoom(isUrgent bool) bool {
	count := len(r.queue)
	if !isUrgent {
		count += pipelineCount
	}
	return count+len(r.refusals) < maxQueuedCount && count+r.pending.Len() < maxPendingCount
}

// isNearlyFull reports whether urgent requests have taken half of their reserve.
func (r *registrar) isNearlyFull() bool {
	return len(r.queue)+len(r.refusals) >= maxQueuedCount-pipelineCount/2
}

func (r *registrar) getServiceInterval(now clock.Time) time.Duration {
	return r.getCommitLatency(now) / pipelineCount
}

// getCommitLatency returns commitLatency, or the age of the oldest uncommitted batch if that is greater.
func (r *registrar) getCommitLatency(now clock.Time) time.Duration {
	latency := r.commitLatency
	if len(r.uncommitted) > 0 {
		latency = max(latency, now.Sub(r.uncommitted[0].proposalTime))
	}
	return latency
}

// enqueue returns false if the table has no room for a new identity.
func (r *registrar) enqueue(request *Request) bool {
	_, _, found := r.table.lookup(&request.Identity)
	if !found && r.table.getRowCount()+r.pending.Len()+len(r.queue) >= maxBindingCount {
		return false
	}
	r.queue = append(r.queue, *request)
	return true
}

func (r *registrar) isPipelineFull() bool {
	return len(r.uncommitted) >= maxUncommittedBatchCount || r.uncommittedSize >= maxUncommittedSize
}

func (r *registrar) isBatchFull() bool { return len(r.queue)-r.blockedCount >= fullBatchCount }

// evaluateQueue evaluates queued requests, and returns the rows of those that it has added to batch. It stops
// early once hasChangeRoom is false.
func (r *registrar) evaluateQueue(now clock.Time, batch *batch, hasChangeRoom func() bool) []byte {
	rows := make([]byte, 0, min(len(r.queue), chunkRowCount)*rowSize)
	var blocked []Request
	unread := r.queue
	r.restorationCount, r.isEvaluating = 0, true
	for r.queue = nil; len(unread) > 0 && len(rows) < chunkSize && hasChangeRoom(); unread = unread[1:] {
		if !r.evaluateRequest(now, &unread[0], batch, &rows) {
			blocked = append(blocked, unread[0])
		}
	}
	r.queue, r.blockedCount = slices.Concat(blocked, unread, r.queue), len(blocked)
	r.lastProposalTime, r.isEvaluating = now, false
	return rows
}

// addBatch must be called before batch is proposed. The batch of a move has no requests.
func (r *registrar) addBatch(batch *batch, entrySize int) {
	batch.entrySize = entrySize
	r.uncommittedSize += entrySize
	if batch.pendingCount > 0 {
		r.batches[batch.entryIndex] = batch
	}
	r.uncommitted = append(r.uncommitted, batch)
}

// evaluateRequest answers request or adds its row to batch. It returns false if the request must wait
// for an uncommitted one for the same identity, or for tombstones.
//
// The table is the state to which the row will be applied: all entries of earlier terms are applied,
// and no entry of this term is outstanding for the identity.
func (r *registrar) evaluateRequest(now clock.Time, request *Request, batch *batch, rows *[]byte) bool {
	if !r.mover.mayEvaluate(&request.Identity) {
		return true // The retransmission is referred to the slot's next owner.
	}
	pending := r.pending.Get(request.Identity)
	if pending != nil && pending.isRepeatedBy(request) {
		pending.request = *request
		if pending.isCommitted {
			r.reportPending(now, pending, Committed)
		}
		return true
	}
	if pending != nil && !pending.isCommitted {
		return false
	}
	if r.awaitsEpochs(now, request) || r.awaitsTombstones(now, request) {
		r.restorationCount++
		return r.restorationCount > maxRestorationCount
	}
	binding, index := r.lookupBinding(request)
	if r.findRefusalOrDisplacement(request, &binding) != 0 {
		r.refusals = append(r.refusals, *request)
		return true
	}
	var displaced Route
	previous := binding
	if !request.isRetransmission(&binding) {
		if binding.Incarnation != request.Incarnation && binding.Presence != PresenceSuspended {
			displaced = binding.Route
		}
		request.VersionFloor = r.getLeastVersion(request)
		binding = request.buildBinding(&binding)
		binding.isRestored = binding.isRestored && r.mover.losses.isRestorationRelevant(now, &request.Identity)
		if r.isGapPremature(now, request, index, &previous, &binding) {
			return true // A queued takeover could outlast its deadline, so the phone must retransmit it.
		}
	} else if usage, _ := r.usage.get(index); usage.acknowledgedVersion == binding.Version {
		r.reportResult(now, request, Acknowledged, Route{})
		return true
	}
	// A retransmission whose fence is unknown repeats its row, which makes every member report.
	if pending != nil {
		r.replacePending(now, pending)
	}
	pending = r.addPending(batch, request, &binding, displaced)
	pending.isWake = previous.Incarnation != binding.Incarnation && (previous.Tenure == binding.Tenure || request.ClaimNonce != 0)
	*rows = appendRow(*rows, &request.Identity, &binding)
	if binding.Version != previous.Version {
		r.handleProposal(now, request, &previous, &binding)
	}
	return true
}

// getLeastVersion completes the VersionFloor of request with what the spines have returned.
func (r *registrar) getLeastVersion(request *Request) uint64 {
	floor := max(request.VersionFloor, getVersionFloor(r.group.epochs.GetInheritedTime()))
	switch {
	case request.Takeover:
		return max(floor, r.group.findDisplacement(&request.Identity, request.Device).Version)
	case request.VersionFloor != 0:
		return getFirstVersion(floor)
	default:
		return 0
	}
}

// isGapPremature reports whether request, by replacing previous with next, would skip versions before usage.nextGapTime.
func (r *registrar) isGapPremature(now clock.Time, request *Request, index rowIndex, previous, next *Binding) bool {
	if previous.Version == 0 || request.isAheadOf(previous) || next.Version-previous.Version <= TakeoverVersionGap {
		return false
	}
	usage, _ := r.usage.get(index)
	return now < usage.nextGapTime
}

// getProposedBinding returns the Version, Tenure and isRestored of id at the end of the log. Version is zero if id has no binding.
func (r *registrar) getProposedBinding(id *identity.ID) Binding {
	if pending := r.pending.Get(*id); pending != nil {
		return Binding{Version: pending.version, Tenure: pending.tenure, isRestored: pending.isRestored}
	}
	binding, _, _ := r.table.lookup(id)
	return binding
}

func (r *registrar) hasRefusals() bool { return len(r.refusals) > 0 }

func (r *registrar) takeRefusals() (refusals []Request) {
	refusals, r.refusals = r.refusals, nil
	return refusals
}

// reportRefusal answers a request after a read round has shown that no other leader has changed its
// binding. A deposed leader's Superseded would log the current device out.
func (r *registrar) reportRefusal(now clock.Time, request *Request) {
	if !r.mover.mayEvaluate(&request.Identity) {
		return
	}
	binding, _ := r.lookupBinding(request)
	if outcome := r.findRefusalOrDisplacement(request, &binding); outcome != 0 {
		r.reportResult(now, request, outcome, Route{})
	} else {
		r.queue = append(r.queue, *request)
	}
}

// reportResult calls the result handler with the identity's current binding.
func (r *registrar) reportResult(now clock.Time, request *Request, outcome Outcome, displaced Route) {
	binding, index := r.lookupBinding(request)
	if outcome == Acknowledged {
		r.usage.recordAcknowledgment(now, index, binding.Version)
	}
	if outcome == Superseded {
		// Only a tombstone refuses a request that is ahead of the table. The phone would take a lower version for a delayed reply.
		binding.Version = max(binding.Version, request.HeldVersion)
	}
	r.result = Result{*request, outcome, binding, displaced}
	r.handleResult(now, &r.result)
	r.result = Result{}
}
