package lighthouse

import (
	"time"
)

// While neighbors dispute its wall clock, a lighthouse decides a membership only if all those clocks agree on it.

// readLatestTime returns the wall time by the latest of the clocks that may be right.
func (l *Lighthouse) readLatestTime() time.Time {
	return l.ReadWallClock().Add(l.Network.GetClockDispute().MaxLag)
}

// isExpiryDisputed reports whether the certificate of member has expired by some of those clocks, but not by all.
func (l *Lighthouse) isExpiryDisputed(member *handlePlaintext) bool {
	wallTime, dispute := l.ReadWallClock(), l.Network.GetClockDispute()
	return wallTime.Add(-dispute.MaxLead).Unix() < member.certificateExpiry && member.certificateExpiry <= wallTime.Add(dispute.MaxLag).Unix()
}
