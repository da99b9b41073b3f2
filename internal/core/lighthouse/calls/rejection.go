package calls

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// HandleRejection releases the record of rejection, and forwards its body once that is committed. If the phone were killed before the
// commit, its next process could ring for a caller that has had the rejection.
func (l *Leader) HandleRejection(now clock.Time, rejection *Request) {
	rejection.Released = []signaling.CallID{rejection.CallID}
	l.proposeRequest(now, rejection)
	l.answerOrWait(now, rejection)
}

// answerRejection discards rejection if a claim has preceded the release. The claimant may be a later process that rings. If it is the
// process that has rejected the attempt, it repeats its response when the claimed invite arrives.
func (l *Leader) answerRejection(now clock.Time, rejection *Request) bool {
	record := l.lookupRecord(&rejection.Identity, rejection.CallID)
	if isUndecided(&record) {
		return false
	}
	if record.State != signaling.RecordClaimed {
		l.ForwardBody(now, *rejection)
	}
	return true
}
