package phone

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// path is how one transmission leaves the phone, or how one frame reached it.
type path struct {
	attachmentIndex int
	// flags starts as wire.FlagRetransmission, wire.SpeculativeFlags or zero.
	flags wire.Flags
	// priority applies to a registration or an invite.
	priority wire.Priority
	// tag is the transmission's reference in the access layer.
	tag uint32
	// scheduledTime, if set, replaces the present as the origin of the frame's age and deadline.
	scheduledTime clock.Time
	// isLongLived is set for an invite on a slow link, and for the fragments that may wait behind the first.
	isLongLived bool
	// isCritical marks the confirmation of a wake's invite on a long path, and the claim for it. An awake callee then rings so late that
	// no repair on an access link is in time. Those frames therefore leave the phone twice, and arrive through both portals.
	isCritical bool
	// tookBothPortals is set for a frame that has arrived with wire.FlagBothPortals, and is no retransmission.
	tookBothPortals bool
	// isFromInbox is set for an end record. Its sender needs no response, which would show when the phone has returned.
	isFromInbox bool
}

// retransmitter is the state of one message that is repeated until it is answered.
type retransmitter struct {
	// startTime is the time of the first transmission, and timer that of the next.
	startTime, timer clock.Time
	// scheduledTime is the value that startInviteTransmission gave timer.
	scheduledTime clock.Time
	// tags holds the access-layer tags of the last two transmissions. Each transmission has a fresh
	// one, because a constant tag would link the portals before and after a roam.
	tags              [2]uint32
	transmissionCount uint8
	attachmentIndex   uint8
	// intervalCount is the number of the schedule's intervals that end by timer.
	intervalCount uint8
	// leavesHome is set if the response crosses the uplink of the phone's home, which its registration has not measured.
	leavesHome bool
	// isFirstUnacknowledged is set if the first transmission has wire.FlagBestEffort, so that silent portals mean nothing yet.
	isFirstUnacknowledged bool
	// isLossKnown is set once a router has refused a transmission or asked for another, so that none is speculative.
	isLossKnown bool
}

func (r *retransmitter) hasTag(tag uint32) bool {
	return tag != 0 && (tag == r.tags[0] || tag == r.tags[1])
}

// startInviteTransmission is startTransmission for a message that states the age of its attempt. It keeps
// the schedule's times independent of the round trip, so that a transmission on schedule can state its
// exact age. One that is rounded up would end the ring before the timeout.
func (v *portalConnections) startInviteTransmission(now clock.Time, r *retransmitter, usable attachmentSet, attemptStart clock.Time) path {
	scheduledTime := max(r.scheduledTime, attemptStart)
	next := v.startTransmission(now, r, usable, timing.InviteSchedule)
	if lateness := now.Sub(scheduledTime); lateness >= 0 && lateness < timing.PathTimeouts[0]/2 {
		next.scheduledTime, r.timer = scheduledTime, r.timer.Add(-lateness)
	} else {
		r.timer = attemptStart.Add(roundUpAge(r.timer.Sub(attemptStart)))
	}
	r.scheduledTime = r.timer
	return next
}

// getInviteAge returns an upper bound on the time from attemptStart to the origin of the frame's deadline.
func getInviteAge(now, attemptStart clock.Time, via path) time.Duration {
	if via.scheduledTime != 0 {
		return via.scheduledTime.Sub(attemptStart)
	}
	return roundUpAge(now.Sub(attemptStart))
}

func roundUpAge(age time.Duration) time.Duration {
	return (age + timing.AgeStep - 1).Truncate(timing.AgeStep)
}

// startTransmission counts a transmission through one of usable, which must not be empty, and sets
// the timer for the next. A retransmission changes portal. It also probes each portal that has been
// silent since the first transmission, so that the following ones avoid a dead portal.
func (v *portalConnections) startTransmission(now clock.Time, r *retransmitter, usable attachmentSet, schedule timing.Schedule) path {
	next := path{attachmentIndex: int(v.preferredIndex), tag: drawNonzero[uint32](v.phone.host.config.Random)}
	if r.transmissionCount > 0 {
		next.attachmentIndex, next.flags = 1-int(r.attachmentIndex), wire.FlagRetransmission
	}
	next.attachmentIndex = v.selectAttachment(next.attachmentIndex, usable)
	if r.transmissionCount == 0 {
		r.startTime, r.intervalCount, r.isLossKnown = now, 0, false
	} else if now.Sub(r.startTime) < timing.SpeculationPeriod && !r.isLossKnown {
		next.flags = wire.SpeculativeFlags
	}
	isSilenceSuspect := r.transmissionCount > 1 || r.transmissionCount == 1 && !r.isFirstUnacknowledged
	for index := range v.attachments {
		if isSilenceSuspect && v.attachments[index].receiveTime <= r.startTime {
			v.probeAttachment(now, index)
		}
	}
	r.transmissionCount = incrementSaturating(r.transmissionCount)
	r.attachmentIndex, r.tags = uint8(next.attachmentIndex), [2]uint32{next.tag, r.tags[0]}
	// A long path skips the transmissions of the schedule that would precede the response.
	var interval time.Duration
	pathTimeout := v.estimate.getPathTimeout()
	if r.leavesHome {
		pathTimeout = max(pathTimeout, timing.PathTimeouts[1])
	}
	for r.intervalCount = max(r.intervalCount, r.transmissionCount-1); interval < pathTimeout*9/10; {
		r.intervalCount = incrementSaturating(r.intervalCount)
		interval += v.phone.host.drawInterval(schedule, r.intervalCount)
	}
	// Stretching the longest path timeout would leave a short attempt with one transmission.
	if v.getThrottle(now) > 0 && v.estimate.getPathTimeout() < slices.Max(timing.PathTimeouts[:]) {
		interval *= timing.ThrottledBackoffFactor
	}
	r.timer = now.Add(interval)
	if v.isInCutRegion() && v.shouldBackOffForCut() {
		v.backOffForCut(now, r)
	}
	return next
}

// getDuplicatePath returns the path of a second copy of a transmission. A refusal of it is ignored.
func (v *portalConnections) getDuplicatePath(original path, usable attachmentSet) path {
	return path{attachmentIndex: v.selectAttachment(1-original.attachmentIndex, usable), flags: original.flags, priority: original.priority, scheduledTime: original.scheduledTime}
}

// selectAttachment returns index, unless the other attachment is more likely to work.
func (v *portalConnections) selectAttachment(index int, usable attachmentSet) int {
	if v.rankAttachment(1-index, usable) > v.rankAttachment(index, usable) {
		return 1 - index
	}
	return index
}

func (v *portalConnections) rankAttachment(index int, usable attachmentSet) int {
	switch a := &v.attachments[index]; {
	case !usable.contains(index):
		return 0
	case a.isIsolated:
		return 1
	case a.unansweredCount > 0:
		return 2
	case a.isPortalStalling:
		return 3
	default:
		return 4
	}
}

// shouldBypassPortal reports whether only the portal at index stalls. Its refusals and its throttle then
// describe its own host, and not the network's load.
func (v *portalConnections) shouldBypassPortal(index int) bool {
	other := &v.attachments[1-index]
	return v.attachments[index].isPortalStalling && other.isEstablished && !other.isIsolated && !other.isPortalStalling
}

// drawRetryDelay returns the time until the next transmission, after a refusal with retryAfter.
func (p *Phone) drawRetryDelay(now clock.Time, retryAfter time.Duration) time.Duration {
	retryAfter = p.registration.queuePosition.GetRetryDelay(now, retryAfter)
	// A connected call is accepted work, and cannot be ended while the phone is unreachable. So is an
	// invite that waits for a wake.
	g := &p.registration
	g.refusalCount = incrementSaturating(g.refusalCount)
	if g.binding.attachments == 0 && g.getPriority(true) != wire.PriorityBackground && (g.isWaking() || p.GetCallCount() > 0 || p.hasConnectedPeer()) {
		retryAfter = min(retryAfter, timing.InCallRetryAfter)
	}
	return p.host.drawBetween(retryAfter/2, retryAfter*3/2)
}

func incrementSaturating(count uint8) uint8 { return min(count, math.MaxUint8-1) + 1 }
