package calls

import (
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Receipt addresses the reply to a forward.
type Receipt struct {
	// Group has sealed To.
	Group topology.GroupID
	To    handle.Reply
	Tag   uint32
	Flags wire.Flags
}

// HandleFinalMessage stores body, once for each call, as an end record of id. If the recipient's tenure has ended, only the
// record's ID is committed. Every message waits for a commit, also one whose record exists: an earlier receipt would tell a blocked
// peer that the phone has not fetched that record. An end record causes no push.
func (l *Leader) HandleFinalMessage(now clock.Time, id *identity.ID, body []byte, hasTenureEnded bool, receipt Receipt) {
	change := newEndChange(signaling.GetCallPrefix(body), body)
	if hasTenureEnded {
		change.Operation = inbox.Acknowledge
	}
	request := Request{Identity: *id, Submission: signaling.Submission{Kind: signaling.KindInCall, CallID: change.Record.CallID}, receipt: receipt}
	if l.proposeEnd(now, id, &change) {
		l.requests.removeKey(request.getKey())
		l.requests.add(now, &request)
	}
}

func newEndChange(prefix signaling.CallPrefix, body []byte) inbox.Change {
	return inbox.Change{Operation: inbox.Append, Record: inbox.Record{Kind: inbox.KindEnd, CallID: signaling.GetEndRecordID(prefix), Body: body}}
}

// proposeEnd reports whether the registry has accepted change.
func (l *Leader) proposeEnd(now clock.Time, id *identity.ID, change *inbox.Change) bool {
	if !l.Replica.HasInboxCapacity() || !l.Replica.ProposeInboxChange(now, id, change) {
		l.Metrics.CountDrop("inbox_backlog")
		return false
	}
	return true
}

// storeEndByIdentity stores a CANCEL or a final message that no handle addresses. Any member can send one, so it has low priority. A
// suspended phone has no calls.
func (l *Leader) storeEndByIdentity(now clock.Time, id *identity.ID, binding *registry.Binding, forward *signaling.Forward) {
	change := newEndChange(forward.GetCallID().GetPrefix(), forward.Body)
	change.Record.IsLowPriority = true
	_, isStored := l.Replica.LookupRecord(id, change.Record.CallID)
	if !isStored && binding.Presence != registry.PresenceSuspended && len(forward.Body) <= signaling.MaxFinalBodySize {
		l.proposeEnd(now, id, &change)
		l.keepUncommitted(now, &UncommittedRecord{identity: *id, record: change.Record, position: l.uncommitted.position}, now)
	}
}

// storeEnd follows a transmission for which IsEnd holds. It stores a CANCEL only if its attempt may have rung.
func (l *Leader) storeEnd(now clock.Time, id *identity.ID, binding *registry.Binding, forward *signaling.Forward) {
	if forward.IsFinal || mayHaveRung(new(l.lookupRecord(id, forward.GetCallID())), forward.Age) {
		l.storeEndByIdentity(now, id, binding, forward)
	}
}

// IsEnd reports whether forward, which is addressed by identity, is a CANCEL or a final message. Neither is admitted as a new call.
func IsEnd(forward *signaling.Forward) bool { return forward.IsFinal || isCancel(forward) }

// discardEndRecords follows the acceptance of a new incarnation, which has no calls. A peer can store so many end records that
// fetching them would keep the phone awake, and mark it at its portal, for minutes.
func (l *Leader) discardEndRecords(now clock.Time, id *identity.ID) {
	for _, record := range l.Replica.ListRecords(id) {
		if record.Kind == inbox.KindEnd {
			l.Replica.ProposeInboxChange(now, id, &inbox.Change{Operation: inbox.Acknowledge, Record: inbox.Record{Kind: inbox.KindEnd, CallID: record.CallID}})
		}
	}
}

// mayHaveRung reports whether the attempt of a CANCEL with age may have rung. No grant follows a CANCEL, and an acknowledged
// record leaves its ID for longer than timing.MaxAttempt.
func mayHaveRung(record *inbox.Record, age time.Duration) bool {
	return record.State == signaling.RecordClaimed || record.State == signaling.RecordAcknowledged || record.State == signaling.RecordNone && age > timing.MaxAttempt
}

// answerFinalMessage follows the commit of a change of record. A change that follows the release of its slot is void, and gets no
// receipt, so the sender's retransmission is referred to the next owner. One that a full inbox has made void gets its receipt,
// because a recipient could otherwise prolong the sender's retransmissions.
func (l *Leader) answerFinalMessage(now clock.Time, id *identity.ID, record *inbox.Record) {
	waiting := l.requests.byKey.Get(requestKey{*id, signaling.KindInCall, record.CallID})
	if waiting == nil {
		return
	}
	if !l.Replica.HasMoved(id) {
		if record.State == signaling.RecordNone {
			l.Metrics.CountDrop("record_void")
		}
		l.SendReceipt(now, waiting.receipt)
	}
	l.requests.remove(waiting)
}

// RepeatEndRecord sends the end record of the call with prefix, if id has one, down route. Any member may call it: a phone that
// still sends messages of that call has missed its end.
func (l *Leader) RepeatEndRecord(now clock.Time, id *identity.ID, binding *registry.Binding, prefix signaling.CallPrefix, route *registry.Route, flags wire.Flags) {
	if record := l.lookupRecord(id, signaling.GetEndRecordID(prefix)); record.Kind == inbox.KindEnd {
		response := l.newResponse(now, id, &record, 0, 0)
		response.Version, response.Tenure = binding.Version, binding.Tenure
		l.Downlink.SendDelivery(route, &response, downlink.NewCallFraming(now, flags))
	}
}
