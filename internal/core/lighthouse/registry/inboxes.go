package registry

import (
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// SetInboxLimits replaces inbox.DefaultLimits.
func (r *Replica) SetInboxLimits(limits inbox.Limits) { r.inboxLimits = limits }

// SetInboxHandler sets the function that a leader calls for each proposed change, in order, once it is committed or void. The
// call comes from Advance, under the lease, after the results that the same commit has made due. The handler may read the state
// and propose changes. SetInboxHandler must precede the first Advance.
func (r *Replica) SetInboxHandler(handler func(now clock.Time, id *identity.ID, callID signaling.CallID)) {
	r.handleInboxChange = handler
}

// SetProposalHandler sets the function that a leader calls when it accepts a request that replaces previous by next. For a new
// identity, previous is zero. The changes that the handler proposes join the commit of the request. SetProposalHandler must precede the first
// Advance.
func (r *Replica) SetProposalHandler(handler func(now clock.Time, request *Request, previous, next *Binding)) {
	r.handleProposal = handler
}

// HasInboxCapacity reports whether the replica is the serving leader and has room for the changes of a new attempt. It turns false
// before changes and urgent registrations are refused, and depends on no identity.
func (r *Replica) HasInboxCapacity() bool {
	return r.IsLeader() && r.leadership.recorder.hasCapacity() && !r.leadership.registrar.isNearlyFull()
}

// ProposeInboxChange copies change and queues it for the next commit. It returns false if the replica is not the serving leader, the
// backlog is full or change is malformed. An accepted change does not reach the handler if leadership is lost.
//
// A change is void if id has no binding, or the group has released its slot. An attempt that may have been claimed in a lost
// history is recorded as claimed with no nonce, whatever the operation.
func (r *Replica) ProposeInboxChange(_ clock.Time, id *identity.ID, change *inbox.Change) bool {
	r.scheduler.hasWork = true
	return r.IsLeader() && change.IsValid() && r.leadership.recorder.enqueue(id, change)
}

// LookupRecord returns the committed record of id with callID. An acknowledged or evicted record has only its CallID, State and
// Nonce. The body is valid until the next Advance or HandleFrame. Only the serving leader's inboxes are current.
func (r *Replica) LookupRecord(id *identity.ID, callID signaling.CallID) (inbox.Record, bool) {
	return r.store.inboxes.LookupRecord(id, callID)
}

// ListRecords returns the committed records of id that have a body, by Sequence. The result is read-only, and valid as long as a body.
func (r *Replica) ListRecords(id *identity.ID) []inbox.Record { return r.store.inboxes.ListRecords(id) }

// GetAppliedPosition returns that of the latest entry that LookupRecord reflects.
func (r *Replica) GetAppliedPosition() inbox.Position { return r.store.getAppliedPosition() }

// MayHaveErasedID is inbox.Store.MayHaveErasedID.
func (r *Replica) MayHaveErasedID(id *identity.ID, callID signaling.CallID, position inbox.Position) bool {
	return r.store.inboxes.MayHaveErasedID(id, callID, position)
}

// HasErasedID is inbox.Store.HasErasedID.
func (r *Replica) HasErasedID(id *identity.ID, callID signaling.CallID) bool {
	return r.store.inboxes.HasErasedID(id, callID)
}

// ForgetErasures is inbox.Store.ForgetErasures.
func (r *Replica) ForgetErasures(position inbox.Position) { r.store.inboxes.ForgetErasures(position) }

// GetDroppedCount returns the number of calls to id whose records were evicted or have expired, since it last acknowledged that count.
func (r *Replica) GetDroppedCount(id *identity.ID) uint32 { return r.store.inboxes.GetDroppedCount(id) }

// GetInboxTotals sums up this replica's inboxes.
func (r *Replica) GetInboxTotals() inbox.Totals { return r.store.inboxes.GetTotals() }
