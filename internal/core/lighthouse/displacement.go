package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// maxDisplacements bounds Lighthouse.displacements. A device beyond it gets only the first notice.
	maxDisplacements = 4096
	// displacementNoticeCount is the number of repetitions of a notice.
	displacementNoticeCount = int(timing.DisplacementNoticePeriod / timing.DisplacementNoticeInterval)
)

// displacement is a notice of a takeover, which the leader repeats because a phone does not acknowledge it. It names no identity.
type displacement struct {
	route           registry.Route
	version, tenure uint64
	sendTime        clock.Time
	remainingCount  int
}

// notifyDisplaced tells the phone at the end of result.Displaced that its tenure has ended.
func (l *Lighthouse) notifyDisplaced(now clock.Time, result *registry.Result) {
	binding := &result.Binding
	l.sendSuperseded(&result.Displaced, binding, newCallFraming(now, wire.FlagRetransmission))
	// Only a change of device is repeated. A caller can cause a restart, whose late frames would mark the callee at its portals.
	isOtherDevice := result.Request.Takeover && binding.Version > result.Request.ExpectedVersion+registry.DeviceVersionGap
	if isOtherDevice && len(l.displacements) < maxDisplacements {
		l.displacements = append(l.displacements, displacement{
			result.Displaced, binding.Version, binding.Tenure, now.Add(timing.DisplacementNoticeInterval), displacementNoticeCount,
		})
	}
}

// repeatDisplacementNotices returns when it must run again.
func (l *Lighthouse) repeatDisplacementNotices(now clock.Time) clock.Time {
	for len(l.displacements) > 0 {
		notice := l.displacements[0]
		if now < notice.sendTime {
			return notice.sendTime
		}
		l.sendSuperseded(&notice.route, &registry.Binding{Version: notice.version, Tenure: notice.tenure}, newCallFraming(now, wire.FlagRetransmission))
		l.displacements[0], l.displacements = displacement{}, l.displacements[1:]
		notice.sendTime, notice.remainingCount = now.Add(timing.DisplacementNoticeInterval), notice.remainingCount-1
		if notice.remainingCount > 0 {
			l.displacements = append(l.displacements, notice)
		}
	}
	return clock.Never
}
