package registry

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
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

// recorder takes each inbox change of a leader through its evaluation and its commit.
type recorder struct {
	store        *store
	registrar    *registrar
	losses       *lossHorizon
	limits       *inbox.Limits
	handleChange func(now clock.Time, id *identity.ID, callID signaling.CallID)

	// queue holds pointers, so that its growth leaves no copy of a change in freed memory. The exact times of a record and of
	// its claim would show the callee's round trip.
	queue      []*inbox.LoggedChange
	queuedSize int
	// committed holds the changes that await handleChange.
	committed []changeKey
}

// changeKey names the record of a proposed change.
type changeKey struct {
	identity identity.ID
	callID   signaling.CallID
}

func newRecorder(r *Replica, registrar *registrar) *recorder {
	return &recorder{
		store: r.store, registrar: registrar, losses: r.losses, limits: &r.inboxLimits, handleChange: r.handleInboxChange,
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
	r.queuedSize += inbox.LoggedChangeOverhead + len(queued.Record.Body)
	return true
}

func (r *recorder) hasWork() bool { return len(r.queue) > 0 }

// hasRoomToJoin reports whether the entry has room for the claims of another registration. A full queue leaves room for some.
func (r *recorder) hasRoomToJoin() bool {
	return r.queuedSize < maxJoinedChangeSize-inbox.MaxRecordCount*(inbox.LoggedChangeOverhead+signaling.MaxBodySize)
}

func (r *recorder) isFull() bool { return r.queuedSize >= fullChangeSize }

// appendSection appends the queued changes to the entry of batch, whose requests must have been evaluated.
func (r *recorder) appendSection(now clock.Time, data []byte, batch *batch) []byte {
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
	r.queue, r.queuedSize = nil, 0
	return appendSection(data, sectionInboxChanges, changes)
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
