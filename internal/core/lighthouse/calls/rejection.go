package calls

import "github.com/vanterra/mist/internal/protocol/clock"

// HandleRejection forwards the body of rejection once its record can no longer be claimed. The phone's inbox request makes that change.
// If the phone were killed before the commit, its next process could ring for a caller that has had the rejection.
func (l *Leader) HandleRejection(now clock.Time, rejection *Request) { l.answerOrWait(now, rejection) }

func (l *Leader) answerRejection(now clock.Time, rejection *Request) bool {
	record := l.lookupRecord(&rejection.Identity, rejection.CallID)
	if isUndecided(&record) {
		return false
	}
	l.ForwardBody(now, *rejection)
	return true
}
