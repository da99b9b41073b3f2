package incoming

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// inbox is the state of the exchange with the lighthouses that belongs to no single attempt.
type inbox struct {
	// cursor is that of the fetch in progress, if isFetching.
	cursor uint32
	// reportedDropCount is the part of the inbox's count of dropped records that the application has received. Of that, it has
	// acknowledged acknowledgedDropCount.
	reportedDropCount, acknowledgedDropCount uint32
	// isDropCountSent is set while a request that has carried acknowledgedDropCount has no response.
	isDropCountSent bool
	// needsFetch starts a fetch from the first record, after the one in progress.
	isFetching, needsFetch bool
	isPaused               bool
}

// StartFetch makes the next requests read every record.
func (t *Table[Invite]) StartFetch() { t.inbox.needsFetch, t.inbox.isPaused = true, false }

// PauseRequests stops the requests until ResumeRequests or the next change.
func (t *Table[Invite]) PauseRequests() { t.inbox.isPaused = true }

// ResumeRequests undoes PauseRequests.
func (t *Table[Invite]) ResumeRequests() { t.inbox.isPaused = false }

// FlushAcknowledgments makes the next request repeat the acknowledgments that in-call messages have carried, if there
// are more than maxCount.
func (t *Table[Invite]) FlushAcknowledgments(maxCount int) {
	t.ResumeRequests()
	if len(t.ListAcknowledgments(maxCount+1)) <= maxCount {
		return
	}
	for _, attempt := range t.attempts {
		attempt.isInCall, attempt.isCarried = false, false
	}
}

// AcknowledgeDrops subtracts count from the result of ReceiveResponse, unless it exceeds that. It reports whether that needs a request.
func (t *Table[Invite]) AcknowledgeDrops(count uint32) bool {
	if count == 0 || count > t.inbox.reportedDropCount-t.inbox.acknowledgedDropCount {
		return false
	}
	t.inbox.acknowledgedDropCount += count
	t.inbox.isPaused = false
	return true
}

// subtractDrops removes count acknowledged drops, as the lighthouses do.
func (b *inbox) subtractDrops(count uint32) {
	b.reportedDropCount -= count
	b.acknowledgedDropCount -= count
	b.isDropCountSent = false
}

// HasUnconfirmedChanges reports whether a release or an acknowledgment needs a request.
func (t *Table[Invite]) HasUnconfirmedChanges() bool {
	return t.inbox.acknowledgedDropCount != 0 || slices.ContainsFunc(t.attempts, (*Attempt[Invite]).needsRequest)
}

// IsSynchronized reports whether no change and no fetch needs a request.
func (t *Table[Invite]) IsSynchronized() bool {
	return !t.inbox.isFetching && !t.inbox.needsFetch && !t.HasUnconfirmedChanges()
}

// DelaysSuspension reports whether a request is needed or a report is deferred. It omits the attempts that the application
// never sees, because an ignored caller could otherwise keep the phone awake.
func (t *Table[Invite]) DelaysSuspension() bool {
	return t.inbox.isFetching || t.inbox.needsFetch || t.inbox.acknowledgedDropCount != 0 ||
		slices.ContainsFunc(t.attempts, func(attempt *Attempt[Invite]) bool {
			return attempt.state == StateReleasing || attempt.state == StateReportDeferred || attempt.isShown && attempt.needsRequest()
		})
}

// IsRequestDue reports whether the phone should call StartRequest, if it has no request in progress.
func (t *Table[Invite]) IsRequestDue() bool { return !t.inbox.isPaused && !t.IsSynchronized() }

// ListAcknowledgments returns up to maxCount unconfirmed acknowledgments, first those of attempts that the application has seen.
func (t *Table[Invite]) ListAcknowledgments(maxCount int) (ids []signaling.CallID) {
	for _, isShown := range [...]bool{true, false} {
		for _, attempt := range t.attempts {
			if attempt.state == StateAcknowledging && attempt.isShown == isShown && len(ids) < maxCount {
				ids = append(ids, attempt.ID)
			}
		}
	}
	return ids
}

// ConfirmAcknowledgments records that the lighthouses have committed the acknowledgments of ids.
func (t *Table[Invite]) ConfirmAcknowledgments(now clock.Time, ids []signaling.CallID) {
	t.confirmState(now, ids, StateAcknowledging, StateAcknowledged)
}

func (t *Table[Invite]) confirmState(now clock.Time, ids []signaling.CallID, requested, confirmed State) {
	for _, id := range ids {
		if attempt := t.Find(id); attempt != nil && attempt.state == requested {
			attempt.Advance(now, confirmed)
		}
	}
}

// StartRequest returns the next inbox request. The phone repeats it unchanged until ReceiveResponse, or discards it.
func (t *Table[Invite]) StartRequest(tag uint32) signaling.Submission {
	if t.inbox.isDropCountSent {
		// The discarded request may have taken effect, and a new one would then acknowledge later drops. The count is read anew.
		t.inbox.subtractDrops(t.inbox.acknowledgedDropCount)
		t.inbox.needsFetch = true
	}
	t.inbox.isDropCountSent = t.inbox.acknowledgedDropCount != 0
	request := signaling.Submission{
		Kind: signaling.KindInboxRequest, Tag: tag, Nonce: t.nonce,
		Acknowledged: t.ListAcknowledgments(signaling.MaxListedCalls), AcknowledgedDropCount: t.inbox.acknowledgedDropCount,
	}
	for _, attempt := range t.attempts {
		if attempt.state == StateReleasing && len(request.Released) < signaling.MaxListedCalls {
			request.Released = append(request.Released, attempt.ID)
		}
	}
	// A released record can precede the cursor.
	if len(request.Released) > 0 || t.inbox.needsFetch && !t.inbox.isFetching {
		t.inbox.isFetching, t.inbox.needsFetch, t.inbox.cursor = true, false, 0
	}
	request.Fetches, request.Cursor = t.inbox.isFetching, t.inbox.cursor
	return request
}

// ReceiveResponse applies the response to request, except for its record. It returns the count of dropped records that the
// application has not acknowledged if that has risen, and otherwise zero.
func (t *Table[Invite]) ReceiveResponse(now clock.Time, request *signaling.Submission, response *signaling.Delivery) (droppedCount uint32) {
	t.ConfirmAcknowledgments(now, request.Acknowledged)
	t.confirmState(now, request.Released, StateReleasing, StateReleased)
	inbox := &t.inbox
	if request.Fetches {
		inbox.isFetching, inbox.cursor = response.HasRecord() && response.HasMore, 0
	}
	if inbox.isFetching {
		inbox.cursor = response.Cursor
	}
	inbox.subtractDrops(request.AcknowledgedDropCount)
	if response.DroppedCount <= inbox.reportedDropCount {
		return 0
	}
	inbox.reportedDropCount = response.DroppedCount
	return inbox.reportedDropCount - inbox.acknowledgedDropCount
}

// ReceiveNotice applies an inbox response that answers no request, except for its record.
func (t *Table[Invite]) ReceiveNotice(notice *signaling.Delivery) {
	if notice.HasMore || notice.DroppedCount > t.inbox.reportedDropCount {
		t.StartFetch()
	}
}
