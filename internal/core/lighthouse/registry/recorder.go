package registry

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Bounds on the encoded size of the queued changes. Each entry takes the whole queue, and must fit in a frame.
const (
	// fullChangeSize is worth a commit without waiting for more.
	fullChangeSize = 64 << 10
	// From admissionChangeSize on the leader admits no new attempt, and from maxAppendSize on it accepts no inbox.Append.
	admissionChangeSize = 256 << 10
	maxAppendSize       = 384 << 10
	maxChangeSize       = 512 << 10
	// maxJoinedChangeSize applies to the changes that join the commit of a registration.
	maxJoinedChangeSize = 640 << 10
)

// recorder takes each inbox change of a leader through its evaluation and its commit, and proposes the sweeps.
type recorder struct {
	store        *store
	scheduler    *scheduler
	registrar    *registrar
	losses       *lossHorizon
	limits       *inbox.Limits
	handleChange func(now clock.Time, id *identity.ID, callID signaling.CallID)

	// queue holds pointers, so that its growth leaves no copy of a change in freed memory. The exact times of a record and of
	// its claim would show the callee's round trip.
	queue      []*inbox.LoggedChange
	queuedSize int
	// changeCount is the number of changes that have entered the queue.
	changeCount uint64
	// committed holds the changes that await handleChange.
	committed []changeKey

	// sweep awaits its proposal, unless it is nil.
	sweep     *inbox.Sweep
	sweepStep uint8
	sweepTime clock.Time
}

// changeKey names the record of a proposed change.
type changeKey struct {
	identity identity.ID
	callID   signaling.CallID
}

// newRecorder waits a whole period for its first sweep, because the previous leader may just have swept any inbox.
func newRecorder(now clock.Time, r *Replica, registrar *registrar) *recorder {
	return &recorder{
		store: r.store, scheduler: r.scheduler, registrar: registrar, losses: r.losses, limits: &r.inboxLimits, handleChange: r.handleInboxChange,
		sweepTime: now.Add(clock.Stretch(timing.InboxSweepPeriod)),
	}
}

func (r *recorder) hasCapacity() bool { return r.queuedSize < admissionChangeSize && r.canRetainID() }

func (r *recorder) canRetainID() bool {
	return r.store.inboxes.GetTotals().RetainedCount < r.limits.MaxRetainedCount
}

// enqueue returns false if the queue has no room for change.
func (r *recorder) enqueue(id *identity.ID, change *inbox.Change) bool {
	maxSize := maxChangeSize
	switch {
	case r.registrar.isEvaluating:
		maxSize = maxJoinedChangeSize
	case change.Operation == inbox.Append:
		maxSize = maxAppendSize
	}
	if r.queuedSize >= maxSize {
		return false
	}
	queued := &inbox.LoggedChange{Identity: *id, Change: *change}
	queued.Record.Body = bytes.Clone(change.Record.Body)
	if record, _ := r.store.inboxes.LookupRecord(id, change.Record.CallID); len(record.Body) > 0 {
		queued.Record.Body = nil // The call ID outlasts this change, even if the record is evicted.
	}
	r.queue = append(r.queue, queued)
	r.changeCount++
	r.queuedSize += inbox.LoggedChangeOverhead + len(queued.Record.Body)
	return true
}

func (r *recorder) hasWork() bool { return len(r.queue) > 0 || r.sweep != nil }

// hasRoomToJoin reports whether the entry has room for the claims of another registration. A full queue leaves room for some.
func (r *recorder) hasRoomToJoin() bool {
	return r.queuedSize < maxJoinedChangeSize-inbox.MaxRecordCount*(inbox.LoggedChangeOverhead+signaling.MaxBodySize)
}

func (r *recorder) isFull() bool { return r.queuedSize >= fullChangeSize }

// appendSections appends the queued changes and the sweep to the entry of batch, whose requests must have been evaluated.
func (r *recorder) appendSections(now clock.Time, data []byte, batch *batch) []byte {
	wallTime := r.losses.readWallClock()
	changes := make([]byte, 0, r.queuedSize)
	for _, change := range r.queue {
		batch.changes = append(batch.changes, changeKey{change.Identity, change.Record.CallID})
		r.evaluateChange(now, change)
		if change.Operation == inbox.Void {
			*change = inbox.LoggedChange{}
		} else {
			change.Record.UnixMinute = cmp.Or(change.Record.UnixMinute, inbox.GetUnixMinute(wallTime))
			change.RecordLimit = r.limits.GetRecordLimit(r.store.inboxes.GetTotals())
		}
		changes = change.Append(changes)
		*change = inbox.LoggedChange{}
	}
	data = appendSection(data, sectionInboxChanges, changes)
	if r.sweep != nil {
		data = appendSection(data, sectionInboxSweep, appendFixed(nil, r.sweep))
		r.scheduleSweep(now)
	}
	r.queue, r.queuedSize, r.sweep = nil, 0, nil
	return data
}

// evaluateChange resolves the conditions of change that depend on more than its inbox.
func (r *recorder) evaluateChange(now clock.Time, change *inbox.LoggedChange) {
	id := &change.Identity
	binding := r.registrar.getProposedBinding(id)
	record, isKnown := r.store.inboxes.LookupRecord(id, change.Record.CallID)
	decidesAttempt := change.Record.Kind == inbox.KindCall && change.Operation >= inbox.Append && change.Operation <= inbox.Miss
	switch {
	case binding.Version == 0 || !r.registrar.mover.mayEvaluate(id):
		change.Operation = inbox.Void
	case !isKnown && len(change.Record.Body) == 0 && change.Operation != inbox.AcknowledgeDrops && !r.canRetainID():
		change.Operation = inbox.Void
	case decidesAttempt && record.State <= signaling.RecordPending && r.losses.mayPrecedeLoss(now, change, &record, binding.isRestored):
		change.Operation, change.Record.Nonce = inbox.Claim, 0
	case change.Operation == inbox.Claim && change.Tenure != binding.Tenure:
		change.Operation = inbox.Void
	}
}

// reportCommittedChanges requires a lease.
func (r *recorder) reportCommittedChanges(now clock.Time) {
	committed := r.committed
	r.committed = nil
	for index := range committed {
		r.handleChange(now, &committed[index].identity, committed[index].callID)
	}
	clear(committed)
}

func (r *recorder) commitBatch(batch *batch) {
	r.committed = slices.Concat(r.committed, batch.changes)
	clear(batch.changes)
	batch.changes = nil
}

// prepareSweep queues the next sweep that is due and would change an inbox.
func (r *recorder) prepareSweep(now clock.Time) {
	totals := r.store.inboxes.GetTotals()
	if totals.InboxCount == 0 || r.sweep != nil {
		return
	}
	if now >= r.sweepTime {
		sweep := r.limits.BuildSweep(r.sweepStep, totals, r.losses.readWallClock())
		r.sweepStep = (r.sweepStep + 1) % inbox.SweepStepCount
		if r.store.inboxes.NeedsSweep(&sweep) {
			r.sweep = &sweep
		}
		r.scheduleSweep(now)
	}
	r.scheduler.requestAdvance(now, r.sweepTime)
}

func (r *recorder) scheduleSweep(now clock.Time) {
	r.sweepTime = now.Add(clock.Stretch(timing.InboxSweepPeriod / inbox.SweepStepCount))
}
