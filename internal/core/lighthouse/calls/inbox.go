package calls

import (
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// visibility is what a fetch does with a record.
type visibility uint8

const (
	// visibilityHidden belongs to an attempt that may still ring at the requester, and for which no fetch waits.
	visibilityHidden visibility = iota
	// visibilityUnknown belongs to a record whose caller has only just fallen silent, or has yet to send this leader its invite.
	visibilityUnknown
	// visibilityAbandoned belongs to a pending record whose caller is silent. The fetch makes it missed.
	visibilityAbandoned
	visibilityReported
)

// getVisibility decides for the process with nonce, which may be zero.
func (l *Leader) getVisibility(now clock.Time, id *identity.ID, record *inbox.Record, nonce signaling.ClaimNonce) visibility {
	if record.Kind == inbox.KindEnd || record.State == signaling.RecordMissed {
		return visibilityReported
	}
	tracked := l.findAttempt(id, record.CallID)
	switch {
	case !mayRingAt(record, nonce):
		return visibilityReported
	case l.isLive(now, record, tracked) || l.isDeliveredToAwakePhone(id, tracked):
		return visibilityHidden
	case !isUndecided(record) && hasExpired(now, tracked) && !tracked.IsCancelled:
		if binding, _ := l.Replica.Lookup(id); mayBeListening(&binding) {
			return visibilityHidden // The caller's next transmission can still make it ring.
		}
		return visibilityReported
	case tracked != nil && !tracked.IsCancelled, tracked == nil && l.isRecovering(now, id) && l.mayBeInProgress(record):
		return visibilityUnknown
	case isUndecided(record):
		return visibilityAbandoned
	default:
		return visibilityReported // The requester releases its own claim, unless it has rung.
	}
}

// hasExpired reports whether the caller of a confirmed invite has been silent for too long for a grant. No fetch or suspension
// waits for the claim of such an attempt, because their retransmissions would mark the phone at its portal until the attempt's erasure.
func hasExpired(now clock.Time, tracked *trackedAttempt) bool {
	return tracked.IsConfirmed() && tracked.GetFirstFragment() != nil && !tracked.IsLive(now)
}

// isDeliveredToAwakePhone reports whether the caller's next transmission, if any, reaches a phone that has been sent the invite. No
// fetch waits for such an attempt. Any caller can leave one pending and cause a fetch, whose retransmissions would mark the phone at its
// portal long after that caller's last frame.
func (l *Leader) isDeliveredToAwakePhone(id *identity.ID, tracked *trackedAttempt) bool {
	binding, _ := l.Replica.Lookup(id)
	return tracked != nil && !tracked.IsCancelled && mayBeListening(&binding) && tracked.State.deliveredVersion == binding.Version
}

// mayBeInProgress saves the wait for an old record. A wrong wall clock can only turn a ring into a report.
func (l *Leader) mayBeInProgress(record *inbox.Record) bool {
	return l.ReadWallClock().Sub(time.Unix(int64(record.UnixMinute)*60, 0)) < timing.MaxAttempt+2*time.Minute
}

// HasRecords reports whether the process with nonce has anything to fetch.
func (l *Leader) HasRecords(now clock.Time, id *identity.ID, nonce signaling.ClaimNonce) bool {
	for _, record := range l.Replica.ListRecords(id) {
		if l.getVisibility(now, id, &record, nonce) != visibilityHidden {
			return true
		}
	}
	return l.Replica.GetDroppedCount(id) > 0
}

// HandleInboxRequest answers request once its changes are committed, unless its Tag is zero.
func (l *Leader) HandleInboxRequest(now clock.Time, request *Request) {
	l.proposeRequest(now, request)
	if request.Tag != 0 {
		l.answerOrWait(now, request)
	}
}

func (l *Leader) proposeRequest(now clock.Time, request *Request) {
	for _, callIDs := range [...][]signaling.CallID{request.Acknowledged, request.Released} {
		for _, callID := range callIDs {
			recordResponse(l.findAttempt(&request.Identity, callID))
		}
	}
	l.visitChanges(now, request, func(record inbox.Record, change inbox.Change) {
		l.proposeChange(now, &request.Identity, &record, change)
	})
}

func (l *Leader) hasUncommittedChange(now clock.Time, request *Request) (hasChange bool) {
	l.visitChanges(now, request, func(inbox.Record, inbox.Change) { hasChange = true })
	return hasChange
}

// visitChanges calls visit for each change of request that the committed state lacks.
func (l *Leader) visitChanges(now clock.Time, request *Request, visit func(inbox.Record, inbox.Change)) {
	id := &request.Identity
	for _, callID := range request.Acknowledged {
		if record := l.lookupRecord(id, callID); l.isKnown(id, &record) && record.State != signaling.RecordAcknowledged {
			visit(record, inbox.Change{Operation: inbox.Acknowledge})
		}
	}
	for _, callID := range request.Released {
		record := l.lookupRecord(id, callID)
		if record.Kind == inbox.KindCall && l.isKnown(id, &record) && mayRingAt(&record, request.Nonce) {
			visit(record, inbox.Change{Operation: inbox.Miss, Record: inbox.Record{Nonce: request.Nonce}})
		}
	}
	if count := request.AcknowledgedDropCount; count != 0 && count <= l.Replica.GetDroppedCount(id) {
		if record := l.lookupRecord(id, request.getID()); record.State == signaling.RecordNone {
			visit(record, inbox.Change{Operation: inbox.AcknowledgeDrops, DropCount: count})
		}
	}
	for _, record := range l.Replica.ListRecords(id) {
		if request.Fetches && l.getVisibility(now, id, &record, request.Nonce) == visibilityAbandoned {
			visit(record, inbox.Change{Operation: inbox.Miss})
		}
	}
}

// getID names an inbox request and its retransmissions.
func (r *Request) getID() (id signaling.CallID) {
	binary.BigEndian.PutUint64(id[:], uint64(r.Nonce))
	binary.BigEndian.PutUint32(id[len(id)-4:], r.Tag)
	return id
}

// mayRingAt reports whether the process with nonce, which may be zero, has claimed record or still can.
func mayRingAt(record *inbox.Record, nonce signaling.ClaimNonce) bool {
	return isUndecided(record) || nonce != 0 && record.Nonce == nonce
}

// isKnown reports whether record exists, or an invite can create it. A phone cannot fill its inbox with IDs of its choice.
func (l *Leader) isKnown(id *identity.ID, record *inbox.Record) bool {
	tracked := l.findAttempt(id, record.CallID)
	return record.State != signaling.RecordNone || tracked != nil && tracked.GetFirstFragment() != nil
}

// findNextReport returns the first record after cursor that the process with nonce must get. isFinal is false if a later
// call may return one although this one does not.
func (l *Leader) findNextReport(now clock.Time, id *identity.ID, nonce signaling.ClaimNonce, cursor uint32) (next inbox.Record, isFinal bool) {
	for _, record := range l.Replica.ListRecords(id) {
		switch visibility := l.getVisibility(now, id, &record, nonce); {
		case record.Sequence <= cursor || visibility == visibilityHidden:
		case visibility == visibilityReported:
			return record, true
		default:
			// The cursor must not pass this record.
			return inbox.Record{}, false
		}
	}
	return inbox.Record{}, true
}

// answerInboxRequest leaves a fetch unanswered while the leader cannot tell what it must return. The phone retransmits.
func (l *Leader) answerInboxRequest(now clock.Time, request *Request, binding *registry.Binding) {
	var record inbox.Record
	if request.Fetches {
		var isFinal bool
		if record, isFinal = l.findNextReport(now, &request.Identity, request.Nonce, request.Cursor); !isFinal {
			return
		}
	}
	response := l.newResponse(now, &request.Identity, &record, request.Nonce, request.Cursor)
	response.Tag = request.Tag
	if framing := downlink.NewCallFraming(now, request.Flags); response.HasRecord() {
		l.sendFenced(now, &request.Identity, &response, framing)
	} else {
		response.Version, response.Tenure = binding.Version, binding.Tenure
		l.Downlink.SendDelivery(&request.Route, &response, framing)
	}
}

// newResponse returns a response with record, which may be zero, for a phone that has fetched up to cursor.
func (l *Leader) newResponse(now clock.Time, id *identity.ID, record *inbox.Record, nonce signaling.ClaimNonce, cursor uint32) signaling.Delivery {
	next, isFinal := l.findNextReport(now, id, nonce, max(cursor, record.Sequence))
	return signaling.Delivery{
		Kind: signaling.KindInboxResponse, HasMore: next.State != signaling.RecordNone || !isFinal, DroppedCount: l.Replica.GetDroppedCount(id),
		CallID: record.CallID, State: record.State, Nonce: record.Nonce, Cursor: record.Sequence, UnixMinute: record.UnixMinute,
		IsEndRecord: record.Kind == inbox.KindEnd, Body: record.Body,
	}
}

// reportEndedAttempt sends an end record, or once the record of a recent attempt that no process can claim any more.
func (l *Leader) reportEndedAttempt(now clock.Time, id *identity.ID, record *inbox.Record, tracked *trackedAttempt) {
	hasEnded := len(record.Body) > 0 && !isUndecided(record) && record.Nonce == 0
	switch {
	case record.Kind == inbox.KindEnd:
		l.sendUnsolicited(now, id, record, 0)
	case hasEnded && tracked != nil && !tracked.State.isReported:
		tracked.State.isReported = true
		if tracked.State.isRefreshUnanswered {
			record = &inbox.Record{} // The phone is probably off. Otherwise it fetches the record at this notice.
		}
		l.sendUnsolicited(now, id, record, 0)
	}
}

func (l *Leader) sendUnsolicited(now clock.Time, id *identity.ID, record *inbox.Record, flags wire.Flags) {
	if _, binding, found := l.lookupCallee(now, getPrefix(id)); found && mayBeListening(&binding) {
		response := l.newResponse(now, id, record, 0, 0)
		l.sendFenced(now, id, &response, downlink.NewCallFraming(now, flags))
	}
}

// HandleRefresh makes a phone that stays awake fetch the records that wait for it. It sends no record: a refresh has no nonce, and a
// phone that got its own claim as a report would release an attempt that can still ring.
func (l *Leader) HandleRefresh(now clock.Time, id *identity.ID) {
	if l.HasRecords(now, id, 0) {
		l.sendUnsolicited(now, id, &inbox.Record{}, wire.FlagDeferrable)
	}
}

// FindClaimedCall returns the ID of the claimed record of id that has prefix. Any member may call it.
func (l *Leader) FindClaimedCall(id *identity.ID, prefix signaling.CallPrefix) (signaling.CallID, bool) {
	for _, record := range l.Replica.ListRecords(id) {
		if record.State == signaling.RecordClaimed && record.CallID.GetPrefix() == prefix {
			return record.CallID, true
		}
	}
	return signaling.CallID{}, false
}
