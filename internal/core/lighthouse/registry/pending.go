package registry

import (
	"container/heap"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// batch is the requests and inbox changes of one Raft entry.
type batch struct {
	entryIndex   uint64
	entrySize    int
	proposalTime clock.Time
	// requests is in the order of the entry's rows. A finished request is nil.
	requests     []*pendingRequest
	pendingCount int
	changes      []changeKey
}

// pendingRequest is a proposed request that has not been acknowledged. Once committed, its version is
// the identity's current one, because proposing a later version removes it.
type pendingRequest struct {
	// request is the latest transmission, whose Route the reply takes.
	request         Request
	version, tenure uint64
	displaced       Route
	isCommitted     bool
	// isFirst and isRestored are those of the binding.
	isFirst, isRestored bool
	// isWake is set if a new incarnation continues the tenure, or follows a killed one on its device. It may ring at the commit, so Committed is reported at once.
	isWake bool
	// clearTimes holds, by memberIndex, the time from which nothing that the member sent to an earlier
	// version or tenure is alive.
	clearTimes [memberCount]clock.Time
	// groupClearTime is the earliest clearBounds.group that any member has reported.
	groupClearTime clock.Time
	// moveClearTime is the same for the group that served the slot before this one.
	moveClearTime clock.Time
	// tombstoneTime is when the leader next checks whether a spine has confirmed the identity's tombstones.
	tombstoneTime clock.Time
	// noticeTime is when Committed is reported if the fence is pending, or clock.Never once it has been.
	noticeTime clock.Time

	batch      *batch
	batchIndex int
	// dueTime and heapIndex are valid if isCommitted is set.
	dueTime   clock.Time
	heapIndex int
}

func (p *pendingRequest) isRepeatedBy(request *Request) bool {
	return p.request.RequestID == request.RequestID && p.request.Device == request.Device &&
		p.request.Incarnation == request.Incarnation && p.request.Logout == request.Logout
}

// expectDelay brings Committed forward if the fence cannot pass before its usual time.
func (p *pendingRequest) expectDelay(now, clearTime clock.Time) {
	if p.isCommitted && p.noticeTime != clock.Never && clearTime > p.noticeTime {
		p.noticeTime = now
	}
}

// addBounds takes the report of the member at memberIndex into account.
func (p *pendingRequest) addBounds(now clock.Time, memberIndex int, bounds clearBounds) {
	p.clearTimes[memberIndex] = min(p.clearTimes[memberIndex], bounds.own)
	p.groupClearTime = min(p.groupClearTime, bounds.group)
	p.expectDelay(now, bounds.own)
}

func (r *registrar) addPending(batch *batch, request *Request, binding *Binding, displaced Route) *pendingRequest {
	pending := &pendingRequest{
		request: *request, version: binding.Version, tenure: binding.Tenure, isFirst: binding.isFirst, isRestored: binding.isRestored,
		displaced: displaced, groupClearTime: clock.Never, tombstoneTime: distantPast, batch: batch, batchIndex: len(batch.requests),
	}
	for memberIndex := range pending.clearTimes {
		pending.clearTimes[memberIndex] = clock.Never
	}
	batch.requests = append(batch.requests, pending)
	batch.pendingCount++
	r.pending.Set(request.Identity, pending)
	return pending
}

// removePending erases a committed request, whose times would date the registration beside its identity.
func (r *registrar) removePending(pending *pendingRequest) {
	heap.Remove(&r.timers, pending.heapIndex)
	r.pending.Delete(pending.request.Identity)
	batch := pending.batch
	batch.requests[pending.batchIndex] = nil
	batch.pendingCount--
	if batch.pendingCount == 0 {
		delete(r.batches, batch.entryIndex)
	}
	*pending = pendingRequest{}
}

// reschedule must be called after a change of the request's clear times or notice time.
func (r *registrar) reschedule(pending *pendingRequest) {
	if pending.isCommitted {
		pending.dueTime = min(max(pending.getFenceTime(), pending.tombstoneTime), pending.noticeTime)
		heap.Fix(&r.timers, pending.heapIndex)
	}
}

// commitBatch starts the fences of an entry of this term that the leader has applied, and returns its batch or nil.
func (r *registrar) commitBatch(now clock.Time, entryIndex uint64, ownBounds []clearBounds) *batch {
	if len(r.uncommitted) == 0 || r.uncommitted[0].entryIndex != entryIndex {
		return nil
	}
	batch := r.uncommitted[0]
	r.uncommitted, r.commitLatency = r.uncommitted[1:], now.Sub(batch.proposalTime)
	r.uncommittedSize -= batch.entrySize
	batch.proposalTime = 0 // In freed memory it would date the entry's claims exactly.
	for index, pending := range batch.requests {
		pending.isCommitted, pending.noticeTime = true, now.Add(timing.CommitNoticeDelay)
		if pending.isWake {
			pending.noticeTime = now
		}
		pending.addBounds(now, 0, ownBounds[index])
		pending.moveClearTime = r.mover.getMoveClearTime(&pending.request.Identity)
		pending.expectDelay(now, pending.moveClearTime)
		for _, peer := range r.group.peers {
			pending.clearTimes[peer.memberIndex] = min(pending.clearTimes[peer.memberIndex], r.getSilentClearTime(now, &pending.request))
			if !peer.link.isHealthy {
				pending.expectDelay(now, pending.clearTimes[peer.memberIndex])
			}
		}
		heap.Push(&r.timers, pending)
		r.reschedule(pending)
	}
	return batch
}

// reportDueRequests reports the fences that have passed and those that take long. It requires a lease.
func (r *registrar) reportDueRequests(now clock.Time) {
	for len(r.timers) > 0 && now >= r.timers[0].dueTime {
		switch pending := r.timers[0]; {
		case now < max(pending.getFenceTime(), pending.tombstoneTime):
			r.reportPending(now, pending, Committed)
		case r.group.tombstones.IsDelivering((*[32]byte)(&pending.request.Identity)):
			// An acknowledgment at the confirmation itself would show that spine the region of the takeover.
			pending.tombstoneTime = now.Add(tombstone.DeliveryDelay)
			r.reschedule(pending)
		default:
			r.reportPending(now, pending, Acknowledged)
			r.removePending(pending)
		}
	}
	if len(r.timers) > 0 {
		r.scheduler.requestAdvance(now, r.timers[0].dueTime)
	}
}

// dropMovedRequests drops the pending requests of released slots. The phones retransmit, and the next owner
// acknowledges them after its own fence.
func (r *registrar) dropMovedRequests(now clock.Time) {
	for _, pending := range slices.Clone(r.timers) {
		if r.mover.ownership.hasMoved(&pending.request.Identity) {
			r.replacePending(now, pending)
		}
	}
}

// replacePending drops a committed request in favor of a later version, which inherits its fence
// through the members' usage logs.
func (r *registrar) replacePending(now clock.Time, pending *pendingRequest) {
	if pending.displaced.SpineGroup != 0 {
		r.reportPending(now, pending, Committed)
	}
	r.removePending(pending)
}

func (r *registrar) reportPending(now clock.Time, pending *pendingRequest, outcome Outcome) {
	r.reportResult(now, &pending.request, outcome, pending.displaced)
	pending.displaced, pending.noticeTime = Route{}, clock.Never
	r.reschedule(pending)
}

// requestHeap orders committed requests by dueTime. It implements heap.Interface.
type requestHeap []*pendingRequest

func (h *requestHeap) Len() int { return len(*h) }

func (h *requestHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }

func (h *requestHeap) Swap(i, j int) {
	requests := *h
	requests[i], requests[j] = requests[j], requests[i]
	requests[i].heapIndex, requests[j].heapIndex = i, j
}

func (h *requestHeap) Push(element any) {
	pending := element.(*pendingRequest)
	pending.heapIndex = len(*h)
	*h = append(*h, pending)
}

func (h *requestHeap) Pop() any {
	requests, last := *h, len(*h)-1
	pending := requests[last]
	requests[last], *h = nil, requests[:last]
	return pending
}

// getSilentClearTime returns silentClearTime, or a later time for a request on whose acknowledgment no user waits. All acknowledgments since
// the election would otherwise leave at once, and fill the regions' uplinks.
func (r *registrar) getSilentClearTime(now clock.Time, request *Request) clock.Time {
	if request.Takeover || request.Logout || now >= r.silentClearTime {
		return r.silentClearTime
	}
	fenceDuration := computeLeaseClearTime(now).Sub(now)
	elapsedShare := 1 - float64(r.getFenceDelay(now))/float64(fenceDuration)
	return r.silentClearTime.Add(time.Duration(elapsedShare * float64(timing.AcknowledgmentSpread)))
}
