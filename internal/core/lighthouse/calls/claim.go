package calls

import (
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// HandleClaim commits a claim for a live attempt, and answers it with the record's state. A claim for any other undecided
// attempt gets no answer: its caller may yet transmit to this leader.
func (l *Leader) HandleClaim(now clock.Time, claim *Request) {
	record, tracked := l.lookupRecord(&claim.Identity, claim.CallID), l.findAttempt(&claim.Identity, claim.CallID)
	recordResponse(tracked)
	if isUndecided(&record) {
		if !l.mayClaim(now, &record, tracked) {
			l.Metrics.CountDrop("attempt_not_live")
			return
		}
		l.proposeChange(now, &claim.Identity, &record, inbox.Change{Operation: inbox.Claim, Record: inbox.Record{Nonce: claim.Nonce}, Tenure: claim.Tenure})
	}
	l.answerOrWait(now, claim)
}

// HandleRevocation must follow each new revocation of a member of any group.
func (l *Leader) HandleRevocation() { l.revocationEndTime = clock.Never }

// isLive is attempt.Attempt.IsLive for the attempt of record. After a revocation, an undecided one also needs a transmission within the
// interval of a waiting caller. Only the caller's group knows who calls, and it forwards nothing more for a revoked member.
func (l *Leader) isLive(now clock.Time, record *inbox.Record, tracked *trackedAttempt) bool {
	return tracked.IsLive(now) && (now >= l.revocationEndTime || !isUndecided(record) || now.Sub(tracked.ArrivalTime) < timing.MaxRefreshInterval)
}

// mayClaim is isLive for a phone's claim. The caller of an invite with several fragments backs off once its callee has acknowledged
// one, so on a slow link no claim would follow a transmission within that interval.
func (l *Leader) mayClaim(now clock.Time, record *inbox.Record, tracked *trackedAttempt) bool {
	if !tracked.IsLive(now) {
		return false
	}
	_, fragmentCount := signaling.GetFragmentPosition(tracked.GetFirstFragment())
	return fragmentCount > 1 || l.isLive(now, record, tracked)
}

// answerClaim forwards the claim's RINGING only together with a grant that lets the phone ring.
func (l *Leader) answerClaim(now clock.Time, claim *Request) bool {
	record, tracked := l.lookupRecord(&claim.Identity, claim.CallID), l.findAttempt(&claim.Identity, claim.CallID)
	grant := signaling.Delivery{Kind: signaling.KindGrant, CallID: claim.CallID, State: record.State, Nonce: record.Nonce}
	switch {
	case isUndecided(&record):
		return false
	case record.State != signaling.RecordClaimed || record.Nonce != claim.Nonce:
		l.sendFenced(now, &claim.Identity, &grant, downlink.Framing{Flags: claim.Flags, Deadline: now.Add(timing.CoreLifetime)})
	case !tracked.IsLive(now):
		l.Metrics.CountDrop("attempt_not_live")
	case l.sendFenced(now, &claim.Identity, &grant, getStoredFraming(now, tracked, claim.Flags)) && len(claim.Body) > 0:
		l.ForwardBody(now, *claim)
	}
	return true
}
