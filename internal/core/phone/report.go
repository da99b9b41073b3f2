package phone

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone/incoming"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// AcknowledgeCall reports that the application has taken the EventRing or EventCallReport with id, so that no later process
// reports the call. It is valid in every state, and has no effect for any other id.
func (p *Phone) AcknowledgeCall(now clock.Time, id CallID) {
	table := &p.calls.incoming
	if attempt := table.FindUnacknowledged(id); attempt != nil {
		table.Acknowledge(now, attempt)
		// One request confirms a full list of the acknowledgments that in-call messages have carried.
		table.FlushAcknowledgments(signaling.MaxListedCalls - 1)
		p.submitAcknowledgments(now)
	}
}

// AcknowledgeDroppedReports reports that the application has taken count of the calls of the latest EventDroppedReports.
func (p *Phone) AcknowledgeDroppedReports(now clock.Time, count uint32) {
	if p.calls.incoming.AcknowledgeDrops(count) {
		p.submitAcknowledgments(now)
	}
}

// handleRecord reports, releases or acknowledges the record in an inbox response.
func (t *callTable) handleRecord(now clock.Time, via path, response *signaling.Delivery) {
	if response.IsEndRecord {
		t.handleEndRecord(now, via, response)
		return
	}
	if c := t.findIncomingCall(response.CallID); c != nil {
		c.handleClaimRecord(now, t.incoming.IsOwnClaim(response))
	}
	attempt := t.incoming.ReceiveRecord(now, response)
	if attempt == nil {
		return
	}
	var b body
	var opened openedInvite
	isAuthentic := b.parse(response.Body) && b.form <= formWithheldInvite
	if isAuthentic {
		opened, isAuthentic = t.phone.openInvite(attempt.ID, b.form == formWithheldInvite, b.ciphertext)
	}
	report := incoming.Report{
		Caller: opened.caller, Time: time.Unix(60*int64(response.UnixMinute), 0), IsUnconfirmed: response.State == signaling.RecordClaimed,
	}
	switch {
	case isAuthentic && attempt.HasYielded && t.hasReachedPeer(&opened.caller):
		t.incoming.Acknowledge(now, attempt) // The caller's statement alone would let any member call without a report.
	case isAuthentic:
		t.screenReport(now, attempt, report)
	case !opened.hasUnlistedSigner:
		t.incoming.Acknowledge(now, attempt)
	case t.phone.isDirectoryCurrentFor(report.Time):
		// The handshake still proves the caller's key. Unless a retired signer has certified that, the caller may have invented it, and
		// must get no further than by withholding its ID.
		report.Caller.DisplayName = ""
		report.IsUncertified = !opened.certificate.Verify(t.phone.directory.RetiredSigners)
		t.screenReport(now, attempt, report)
	default:
		t.hasUnverifiedRecord = true
	}
}

// handleEndRecord passes the stored end to its call, if the phone still has that.
func (t *callTable) handleEndRecord(now clock.Time, via path, response *signaling.Delivery) {
	via.isFromInbox = true
	var b body
	switch {
	case !b.parse(response.Body):
	case b.form == formCancel:
		t.handleBlindCancel(now, via, response, &b)
	case b.form >= formResponse:
		t.dispatchRecord(now, via, response, &b)
	}
	t.incoming.ReceiveEndRecord(now, response)
}

// isDirectoryCurrentFor reports whether no later directory can add the signer of a call that was placed at callTime.
func (p *Phone) isDirectoryCurrentFor(callTime time.Time) bool {
	readWallClock := p.host.config.ReadWallClock
	return !p.IsDownloading() && readWallClock != nil && readWallClock().Sub(callTime).Abs() >= timing.SignerPropagationTime
}

// screenReport emits report, unless the application blocks its caller or defers that decision.
func (t *callTable) screenReport(now clock.Time, attempt *incomingAttempt, report incoming.Report) {
	if !t.admitReport(now, attempt, report) {
		return
	}
	attempt.Advance(now, incoming.StateReported)
	if attempt.Refusal == 0 && !t.isRingingUnconfirmed() {
		attempt.Refusal = uint8(recordGone) // The caller may still wait.
	}
	t.phone.emitEvent(Event{
		Kind: EventCallReport, Call: attempt.ID, Side: SideCallee, Caller: report.Caller, Time: report.Time, IsUnconfirmed: report.IsUnconfirmed,
		HasTimedOut: attempt.HasTimedOut,
	})
}

// admitReport reports whether the application admits the caller of report. Otherwise it acknowledges or defers attempt.
func (t *callTable) admitReport(now clock.Time, attempt *incomingAttempt, report incoming.Report) bool {
	screening := t.phone.screenCaller(report.Caller)
	if report.IsUncertified && !screening.isBlocked() && screening != ScreeningDefer {
		screening = t.phone.screenCaller(Caller{Withheld: true})
	}
	switch {
	case screening.isBlocked():
		t.incoming.Acknowledge(now, attempt)
	case screening == ScreeningDefer:
		attempt.Advance(now, incoming.StateReportDeferred)
		report.RetryTime = now.Add(timing.ScreeningRetryInterval)
		attempt.Report = &report
	default:
		return true
	}
	return false
}

// advanceReports repeats the deferred screenings. A report is emitted only at the arrival of its record, which the fence covers:
// another device may have taken over and acknowledged it during the deferral.
func (t *callTable) advanceReports(now clock.Time) {
	for attempt := range t.incoming.Iterate() {
		if attempt.Report != nil && now >= attempt.Report.RetryTime && t.admitReport(now, attempt, *attempt.Report) {
			t.incoming.RefetchRecord(now, attempt)
		}
	}
}
