package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxInboxTransmissions outlasts an election, and the 11 s for which a leader may withhold its response to a fetch. After that
// many, the phone waits for the next change or notice of a record.
const maxInboxTransmissions = 10

// inboxRequest is the one request to the phone's inbox that is in progress.
type inboxRequest struct {
	retransmitter
	submission signaling.Submission
}

// IsInboxSynchronized reports whether no fetch, release or acknowledgment waits for the lighthouses. It omits the
// acknowledgments that in-call messages have carried, until EndCalls.
func (p *Phone) IsInboxSynchronized() bool { return p.calls.incoming.IsSynchronized() }

// mayUseInbox reports whether the phone can send inbox requests. A new device waits for its acknowledgment, because until
// then the previous one may ring for a claimed record, and acknowledge it.
func (g *registration) mayUseInbox() bool {
	return g.binding.attachments != 0 && g.state != StateLoggingOut && (g.isTenureAcknowledged || g.continuesAcknowledgedBinding())
}

// getInboxTimer returns when advanceInbox is due.
func (t *callTable) getInboxTimer() clock.Time {
	switch {
	case !t.phone.registration.mayUseInbox():
		return clock.Never
	case t.inboxRequest != nil:
		return t.inboxRequest.timer
	case t.incoming.IsRequestDue():
		return t.nextInboxRequestTime
	default:
		return clock.Never
	}
}

func (t *callTable) advanceInbox(now clock.Time) {
	if now < t.getInboxTimer() {
		return
	}
	p := t.phone
	if t.inboxRequest == nil {
		t.inboxRequest = &inboxRequest{submission: t.incoming.StartRequest(drawNonzero[uint32](p.host.config.Random))}
		t.nextInboxRequestTime = now.Add(timing.InboxRequestInterval)
		if p.host.quotaUsage.countFrames(now) >= maxInboxFrameCount {
			t.nextInboxRequestTime = now.Add(timing.LoadedInboxRequestInterval)
		}
		t.rejectionDrainTime = max(t.rejectionDrainTime, now).Add(timing.RejectionInterval) // It shares the quota of the rejections.
	}
	r := t.inboxRequest
	if r.transmissionCount >= maxInboxTransmissions && p.registration.state != StateSuspending {
		t.inboxRequest = nil
		t.incoming.PauseRequests()
		return
	}
	via := p.visit.startTransmission(now, &r.retransmitter, p.registration.binding.attachments, timing.InCallSchedule)
	via.flags = via.flags.With(wire.FlagBestEffort, !via.flags.Has(wire.FlagRetransmission)) // The response confirms it.
	r.isFirstUnacknowledged = true
	p.registration.sendSubmission(now, via, &r.submission)
}

func (t *callTable) handleInboxResponse(now clock.Time, via path, response *signaling.Delivery) {
	if g := &t.phone.registration; response.Tenure != g.tenure || !g.mayUseInbox() {
		return
	}
	switch r := t.inboxRequest; {
	case response.Tag == 0:
		t.incoming.ReceiveNotice(response)
	case r == nil || response.Tag != r.submission.Tag:
		return
	default:
		t.inboxRequest = nil
		if count := t.incoming.ReceiveResponse(now, &r.submission, response); count != 0 {
			t.phone.emitEvent(Event{Kind: EventDroppedReports, Count: count})
		}
	}
	if response.HasRecord() {
		t.handleRecord(now, via, response)
	}
}
