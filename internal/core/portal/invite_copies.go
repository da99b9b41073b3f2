package portal

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A near caller's retransmissions reach each portal nine times in 1.65 s. They repair faults above the portal, and would
// fill a thin access link before the phone can state its policy. See journal/thin-links.md.

// unansweredInvites describes the invites that a portal has forwarded since the phone's latest frame, or its acknowledgment of all frames.
// It is zero if there are none.
type unansweredInvites struct {
	firstTime, latestTime clock.Time
	// isRepeated is set if the portal itself repeats one of them.
	isRepeated bool
}

func (u *unansweredInvites) getExpiry() clock.Time {
	if u.firstTime == 0 {
		return clock.Never
	}
	return u.firstTime.Add(timing.SpeculationPeriod)
}

// admitInvite records an invite with flags, and reports whether to forward it. It drops only a best-effort retransmission, and only
// while the phone's response to an earlier invite is overdue.
func (p *Portal) admitInvite(now clock.Time, entry *attachment, flags wire.Flags) bool {
	r := p.repairs.findOrAdd(entry)
	u, isBestEffort := &r.invites, flags.Has(wire.FlagBestEffort)
	isOverdue := u.firstTime != 0 && now.Sub(u.firstTime) >= timing.DefaultRepairTimeout
	minInterval := timing.DefaultRepairTimeout
	if u.isRepeated && !r.sender.IsIdle() {
		minInterval = timing.RepeatedInviteInterval
	}
	if isBestEffort && flags.Has(wire.FlagRetransmission) && isOverdue && now.Sub(u.latestTime) < minInterval {
		return false
	}
	if u.firstTime == 0 {
		u.firstTime = now
	}
	u.latestTime, u.isRepeated = now, u.isRepeated || !isBestEffort
	p.updateRepair(entry)
	return true
}
