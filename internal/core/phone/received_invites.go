package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// receivedInvites lists the invites whose first fragment has arrived in one tenure. A suspension carries it, so that the
// lighthouses can repeat a held invite that was lost.
type receivedInvites struct {
	prefixes [signaling.MaxHeldInvites]signaling.CallPrefix
	tenure   uint64
	// count includes the entries that have been replaced.
	count int
}

// addInvite lets only a stale invite replace an entry. A flood of others could otherwise prevent a suspension.
func (r *receivedInvites) addInvite(delivery *signaling.Delivery) {
	r.selectTenure(delivery.Tenure)
	if prefix := signaling.GetCallPrefix(delivery.Body); (delivery.IsStale || r.count < len(r.prefixes)) && !slices.Contains(r.prefixes[:], prefix) {
		r.prefixes[r.count%len(r.prefixes)] = prefix
		r.count++
	}
}

// selectTenure empties the list of another tenure, whose end has discarded the invites that had not rung.
func (r *receivedInvites) selectTenure(tenure uint64) {
	if r.tenure != tenure {
		*r = receivedInvites{tenure: tenure}
	}
}

// listDecidedCalls returns the value of signaling.Submission.DecidedCalls.
func (m *callMemory) listDecidedCalls() (prefixes [signaling.DecidedCallsSize]byte) {
	size := 0
	for _, entry := range slices.Backward(m.entries) {
		if entry.verdict != verdictDiscarded {
			size += copy(prefixes[size:], entry.id[:signaling.CallPrefixSize])
		}
	}
	return prefixes
}
