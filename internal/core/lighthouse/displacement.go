package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// displacementNoticeCount is the number of repetitions of a notice.
const displacementNoticeCount = int(timing.DisplacementNoticePeriod / timing.DisplacementNoticeInterval)

// displacement is a notice of a takeover, which the leader repeats because a phone does not acknowledge it. A follower
// keeps it in case it leads next. The notice of a restart is not repeated: a caller can cause one, and its late frames
// would mark the callee at its portals.
type displacement struct {
	registry.Displacement
	sendTime       clock.Time
	remainingCount int
}

// repeatDisplacementNotices returns when it must run again.
func (l *Lighthouse) repeatDisplacementNotices(now clock.Time) clock.Time {
	for _, added := range l.replica.TakeDisplacements() {
		if len(l.displacements) < registry.MaxDisplacements {
			l.displacements = append(l.displacements, displacement{added, now.Add(timing.DisplacementNoticeInterval), displacementNoticeCount})
		}
	}
	for len(l.displacements) > 0 {
		notice := l.displacements[0]
		if now < notice.sendTime {
			return notice.sendTime
		}
		if l.replica.IsLeader() {
			l.sendSuperseded(&notice.Route, &registry.Binding{Version: notice.Version, Tenure: notice.Tenure}, newCallFraming(now, wire.FlagRetransmission))
		}
		l.displacements[0], l.displacements = displacement{}, l.displacements[1:]
		notice.sendTime, notice.remainingCount = now.Add(timing.DisplacementNoticeInterval), notice.remainingCount-1
		if notice.remainingCount > 0 {
			l.displacements = append(l.displacements, notice)
		}
	}
	return clock.Never
}
