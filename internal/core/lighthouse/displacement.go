package lighthouse

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// displacementCopyBatchSize is the number of copies per timing.InviteCopyInterval. They have about copyBatchSize bytes.
const displacementCopyBatchSize = 20

// displacement is a notice of a takeover, which the leader repeats because a phone does not acknowledge it. A follower
// keeps it in case it leads next. The notice of a restart is not repeated: a caller can cause one, and its late frames
// would mark the callee at its portals.
type displacement struct {
	registry.Displacement
	sendTime       clock.Time
	remainingCount int
	// endTime ends the copying, so that a member that was paused does not pass on an expired route.
	endTime   clock.Time
	needsCopy bool
}

// displacementCopy passes a displacement to a member that has restarted, because no disk may keep its route.
type displacementCopy struct {
	registry.Displacement
	// lifetime is the time until the last repetition.
	lifetime time.Duration
}

func (d *displacementCopy) transcode(c *codec.Codec) {
	codec.Uint16(c, &d.Route.SpineGroup)
	c.Array(d.Route.SpineHandle[:])
	c.Array(d.Route.Key[:])
	codec.Uint64(c, &d.Version)
	codec.Uint64(c, &d.Tenure)
	codec.Uint64(c, &d.lifetime)
	c.Require(d.lifetime > 0 && d.lifetime <= timing.DisplacementNoticePeriod)
}

// addDisplacement queues the repetitions of added that fall within lifetime, unless they are queued already.
func (l *Lighthouse) addDisplacement(now clock.Time, added registry.Displacement, lifetime time.Duration) {
	if len(l.displacements) >= registry.MaxDisplacements ||
		slices.ContainsFunc(l.displacements, func(queued displacement) bool { return queued.Displacement == added }) {
		return
	}
	laterCount := int((lifetime - 1) / timing.DisplacementNoticeInterval)
	sendTime := now.Add(lifetime - time.Duration(laterCount)*timing.DisplacementNoticeInterval)
	index := len(l.displacements)
	for index > 0 && l.displacements[index-1].sendTime > sendTime {
		index--
	}
	l.displacements = slices.Insert(l.displacements, index, displacement{Displacement: added, sendTime: sendTime, remainingCount: laterCount + 1, endTime: now.Add(lifetime)})
}

// scheduleDisplacementCopies makes copyDisplacements pass every queued notice to the other members.
func (l *Lighthouse) scheduleDisplacementCopies(now clock.Time) {
	for index := range l.displacements {
		l.displacements[index].needsCopy, l.displacementCopyTime = true, now
	}
}

// copyDisplacements must precede registry.Replica.Advance, which sends its batch.
func (l *Lighthouse) copyDisplacements(now clock.Time) {
	if l.displacementCopyTime == 0 || now < l.displacementCopyTime {
		return
	}
	copyCount := 0
	for index := range l.displacements {
		queued := &l.displacements[index]
		if !queued.needsCopy || now >= queued.endTime {
			continue
		}
		if copyCount == displacementCopyBatchSize {
			l.displacementCopyTime = now.Add(timing.InviteCopyInterval)
			return
		}
		queued.needsCopy = false
		copyCount++
		l.broadcastNotice(now, &notice{kind: noticeCancelled, displacement: displacementCopy{queued.Displacement, queued.endTime.Sub(now)}})
	}
	l.displacementCopyTime = 0
}

// repeatDisplacementNotices returns when it must run again.
func (l *Lighthouse) repeatDisplacementNotices(now clock.Time) clock.Time {
	for _, added := range l.replica.TakeDisplacements() {
		l.addDisplacement(now, added, timing.DisplacementNoticePeriod)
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
