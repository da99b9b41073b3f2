package lighthouse

import (
	"cmp"
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// displacementCopyBatchSize is the number of copies per timing.DisplacementCopyInterval, which is about 1.6 Mbit/s.
const displacementCopyBatchSize = 20

// displacement is a notice of a takeover or a revocation, which the leader repeats because a phone does not acknowledge it. A follower
// keeps it in case it leads next. The notice of a restart is not repeated: a caller can cause one, and its late frames
// would mark the callee at its portals.
type displacement struct {
	timer.Timer
	registry.Displacement
	remainingCount int
	// endTime ends the copying, so that a member that was paused does not pass on an expired route.
	endTime clock.Time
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
	c.Bool(&d.IsRevocation)
	codec.Uint64(c, &d.lifetime)
	c.Require(d.lifetime > 0 && d.lifetime <= timing.DisplacementNoticePeriod)
}

// displacementQueue holds at most registry.MaxDisplacements notices.
type displacementQueue struct {
	isQueued erasable.Map[registry.Displacement, bool]
	timers   timer.Queue[*displacement]
	// readyLinks holds the Peer.StartTime of the latest link on which each other member was ready.
	readyLinks map[topology.RouterID]clock.Time
	// uncopied lists the notices that a member may lack. copyTime is that of their next batch, or zero.
	uncopied []*displacement
	copyTime clock.Time
}

// add queues the repetitions of added that fall within lifetime, unless they are queued already. A list of revocations leaves half of the
// queue to takeovers.
func (q *displacementQueue) add(now clock.Time, added registry.Displacement, lifetime time.Duration) {
	if count := q.isQueued.Len(); count >= registry.MaxDisplacements || added.IsRevocation && count >= registry.MaxDisplacements/2 || q.isQueued.Get(added) {
		return
	}
	laterCount := int((lifetime - 1) / timing.DisplacementNoticeInterval)
	q.isQueued.Set(added, true)
	q.timers.Set(&displacement{Displacement: added, remainingCount: laterCount + 1, endTime: now.Add(lifetime)},
		now.Add(lifetime-time.Duration(laterCount)*timing.DisplacementNoticeInterval))
}

// HasCopyBacklog reports whether a member may lack a displacement that this one has yet to send it. That member is ready
// meanwhile, so a drain must wait.
func (l *Lighthouse) HasCopyBacklog() bool { return l.displacements.copyTime != 0 }

// copyDisplacements passes every notice to the other members when one of them becomes ready. It must precede
// registry.Replica.Advance, which sends its batch.
func (l *Lighthouse) copyDisplacements(now clock.Time) {
	q := &l.displacements
	for _, member := range l.otherMembers {
		if peer := l.Network.GetPeer(member); peer.Connected && peer.Ready && peer.StartTime != q.readyLinks[member] {
			q.readyLinks[member], q.uncopied = peer.StartTime, q.timers.ListElements()
		}
	}
	if now < q.copyTime {
		return
	}
	batchSize := min(len(q.uncopied), displacementCopyBatchSize)
	for _, queued := range q.uncopied[:batchSize] {
		if now < queued.endTime {
			l.broadcastNotice(now, &notice{kind: signaling.KindDisplacementNotice, displacement: displacementCopy{queued.Displacement, queued.endTime.Sub(now)}})
		}
	}
	q.uncopied, q.copyTime = q.uncopied[batchSize:], 0
	if len(q.uncopied) > 0 {
		q.copyTime = now.Add(timing.DisplacementCopyInterval)
	}
}

// repeatDisplacementNotices returns when it or copyDisplacements must run again.
func (l *Lighthouse) repeatDisplacementNotices(now clock.Time) clock.Time {
	q := &l.displacements
	for _, added := range l.replica.TakeDisplacements() {
		if added.IsRevocation {
			l.sendDisplacementNotice(now, &added) // The first notice of a takeover accompanies its result.
		}
		q.add(now, added, timing.DisplacementNoticePeriod)
	}
	for queued := range q.timers.IterateDue(now) {
		l.sendDisplacementNotice(now, &queued.Displacement)
		queued.remainingCount--
		if queued.remainingCount > 0 {
			q.timers.Set(queued, now.Add(timing.DisplacementNoticeInterval))
		} else {
			q.isQueued.Delete(queued.Displacement)
			*queued = displacement{}
		}
	}
	return min(q.timers.GetNextTime(), cmp.Or(q.copyTime, clock.Never))
}

// sendDisplacementNotice does nothing at a follower.
func (l *Lighthouse) sendDisplacementNotice(now clock.Time, displaced *registry.Displacement) {
	switch framing := downlink.NewCallFraming(now, wire.FlagRetransmission); {
	case !l.replica.IsLeader():
	case displaced.IsRevocation:
		l.downlink.SendDelivery(&displaced.Route, &signaling.Delivery{Kind: signaling.KindRefusal, Refusal: wire.Refusal{Reason: wire.ReasonDenied}}, framing)
	default:
		l.downlink.SendSuperseded(&displaced.Route, displaced.Version, displaced.Tenure, framing)
	}
}
