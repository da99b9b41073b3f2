package phone

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A portal retains the phone's latest access.Lease. A caller knows when it woke or called the phone, so from a few
// seconds after a handshake on, the rest of the lease and its policy have the same distribution as for a phone
// that has been awake and idle for hours. See journal/arrival-order.md.

// maxCorrectionCount bounds the keepalives of a visit that are expedited to replace a lease's policy.
const maxCorrectionCount = 4

// keepaliveSchedule keeps the phase of the periodic keepalives uniformly distributed.
type keepaliveSchedule struct {
	// intervalSeconds is the period that visit.keepaliveTimer follows, or zero if that was expedited.
	intervalSeconds, correctionCount uint8
	// standbyIndex is the latest result of selectStandby.
	standbyIndex uint8
	// owedLeases holds the attachments whose next packet must carry a lease. getOwedLeaseTime bounds the wait for one.
	owedLeases attachmentSet
}

func (s *keepaliveSchedule) getInterval() time.Duration {
	return time.Duration(s.intervalSeconds) * time.Second
}

func (v *portalConnections) getLeaseCheckTimer() clock.Time {
	return cmp.Or(v.leaseCheckTime, clock.Never)
}

// addLease puts a lease into a request that soon follows a handshake, or to an attachment that is owed one, so that it needs no keepalive
// for that. isRepaired reports that a loss of the packet causes another one: it is a frame that is repeated, or the acknowledgment of one.
func (v *portalConnections) addLease(now clock.Time, index int, request *access.Request, isRepaired bool) {
	if v.leaseCheckTime == 0 && !v.schedule.owedLeases.contains(index) {
		return
	}
	request.Lease = v.drawLease(now)
	v.schedule.owedLeases &^= 1 << index
	if request.Kind == access.MessageEmpty {
		request.Kind = access.MessageLease
	}
	if isRepaired {
		v.attachments[index].leasePolicy = request.Lease.Policy
	}
}

// scheduleLeaseCheck must follow each handshake.
func (v *portalConnections) scheduleLeaseCheck(now clock.Time) {
	v.leaseCheckTime = now.Add(v.phone.host.drawBetween(timing.FirstKeepaliveDelay, 2*timing.FirstKeepaliveDelay))
	v.estimate.dueSampleCount, v.estimate.remainingCheckCount = uint8(len(v.estimate.recent.roundTripMilliseconds)), maxCorrectionCount
}

// advanceLeaseCheck replaces the round trips of handshakes with those of keepalives, and then gives each portal the resulting policy.
// It sends keepalives at once if the packets since a handshake have left a portal without a plausible policy.
func (v *portalConnections) advanceLeaseCheck(now clock.Time) {
	if now < v.getLeaseCheckTimer() {
		return
	}
	v.leaseCheckTime = 0
	if v.estimate.dueSampleCount > 0 && v.estimate.remainingCheckCount > 0 {
		v.requestSamples(now)
	}
	policy := v.estimate.recent.getRepairPolicy()
	for index := range v.attachments {
		switch a := &v.attachments[index]; {
		case !a.isEstablished:
		case a.isRefreshDue: // The reply to its keepalive causes any correction.
		case v.estimate.recent.lacksFullSizeSample() || !differOnlyByJitter(a.leasePolicy, policy):
			v.expediteKeepalives(now)
		case a.leasePolicy != policy:
			v.schedule.owedLeases |= 1 << index
			v.mappingTimer = min(v.mappingTimer, v.getOwedLeaseTime())
		}
	}
}

// requestSamples schedules another lease check, and sends keepalives once no packet has arrived for timing.FirstHeartbeatDelay. They
// replace a call's first heartbeat, and a short wake ends before them. Their lease follows within the 10 s for which the latest frame may show.
func (v *portalConnections) requestSamples(now clock.Time) {
	if sendTime := v.getReceiveTime().Add(timing.FirstHeartbeatDelay); now < sendTime {
		v.leaseCheckTime = sendTime
		return
	}
	v.estimate.remainingCheckCount--
	v.leaseCheckTime = now.Add(timing.FirstKeepaliveDelay)
	if !v.attachments[0].isRefreshDue && !v.attachments[1].isRefreshDue {
		v.expediteKeepalives(now)
		v.phone.calls.postponeHeartbeats(now)
	}
}

// getOwedLeaseTime returns until when a lease may wait for another packet to travel with. A phone that has just had a call's
// message can be found anyway, and a short wake usually ends before then.
func (v *portalConnections) getOwedLeaseTime() (deadline clock.Time) {
	for _, c := range v.phone.calls.entries {
		if c.receiveTime != 0 {
			deadline = max(deadline, c.receiveTime.Add(timing.MaxLeaseDelay))
		}
	}
	return deadline
}

// expediteKeepalives sends the next periodic keepalives by deadline.
func (v *portalConnections) expediteKeepalives(deadline clock.Time) {
	if deadline < v.keepaliveTimer {
		v.keepaliveTimer, v.schedule.intervalSeconds = deadline, 0
	}
}

// scheduleKeepalives sets the timer of the next periodic keepalives, and returns the time until then. It draws a new
// phase unless those that leave now are on the schedule of interval.
func (v *portalConnections) scheduleKeepalives(now clock.Time, interval time.Duration) time.Duration {
	jitter := timing.KeepaliveJitter
	if v.schedule.getInterval() != interval {
		jitter = interval
	}
	v.keepaliveTimer, v.schedule.intervalSeconds = now.Add(interval-v.phone.host.drawBetween(0, jitter)), uint8(interval/time.Second)
	return v.keepaliveTimer.Sub(now)
}

// drawLease returns a lease that outlasts the next keepalive. At a random moment, the time until that is uniform
// over the phone's interval. With one uniform term for each other interval, the rest of the lease has the same
// distribution for all of them. A new visit has the shortest interval, which would otherwise mark it.
func (v *portalConnections) drawLease(now clock.Time) access.Lease {
	duration := max(v.keepaliveTimer.Sub(now), 0) + timing.LeaseGracePeriod
	for _, interval := range timing.KeepaliveIntervals {
		if interval != max(v.schedule.getInterval(), timing.KeepaliveInterval) {
			duration += v.phone.host.drawBetween(0, interval)
		}
	}
	return access.Lease{Seconds: uint8(min(duration, timing.MaxLeaseDuration) / time.Second), Policy: v.estimate.recent.getRepairPolicy()}
}

// correctLease must be called after a periodic exchange. A policy that rests on a stalled handshake, or lacks the round trip
// of a full packet, would mark a new visit until the next keepalive. Jitter changes the policies of old visits too.
func (v *portalConnections) correctLease(now clock.Time, index int) {
	recent, other := &v.estimate.recent, &v.attachments[1-index]
	isOutdated := recent.lacksFullSizeSample() || !differOnlyByJitter(v.attachments[index].leasePolicy, recent.getRepairPolicy())
	if isOutdated && !other.isFullSizeDue && v.schedule.intervalSeconds != 0 && v.schedule.correctionCount < maxCorrectionCount {
		v.schedule.correctionCount++
		v.expediteKeepalives(now.Add(timing.AccessAckDelay))
	}
}

// differOnlyByJitter reports whether two policies are equal, apart from timeouts within a factor of two on a short link.
func differOnlyByJitter(left, right access.RepairPolicy) bool {
	shorter, longer := min(left.GetTimeout(), right.GetTimeout()), max(left.GetTimeout(), right.GetTimeout())
	if longer <= timing.MaxUnduplicatedTimeout && longer < 2*shorter {
		left.TimeoutTicks = right.TimeoutTicks
	}
	return left == right
}

// recentSamples describes the access link without a history. Zero means unknown.
type recentSamples struct {
	// roundTripMilliseconds holds the latest two round trips, which normally come from different portals.
	roundTripMilliseconds [2]uint16
	fullSizeMilliseconds  uint16
}

func convertToMilliseconds(duration time.Duration) uint16 {
	return uint16(min(max(duration.Milliseconds(), 1), math.MaxUint16))
}

func (s *recentSamples) addRoundTrip(sample time.Duration) {
	latest := convertToMilliseconds(sample)
	if s.roundTripMilliseconds[0] == 0 {
		s.roundTripMilliseconds[0] = latest
	}
	s.roundTripMilliseconds = [2]uint16{latest, s.roundTripMilliseconds[0]}
}

// getRoundTrip returns the shorter sample.
func (s *recentSamples) getRoundTrip() time.Duration {
	return time.Duration(min(s.roundTripMilliseconds[0], s.roundTripMilliseconds[1])) * time.Millisecond
}

// getEstimate returns the estimate of a new visit whose only sample is the class of the round trip.
func (s *recentSamples) getEstimate() pathEstimate {
	classes := timing.RoundTripClasses[:]
	index, _ := slices.BinarySearch(classes[:len(classes)-1], s.getRoundTrip())
	return pathEstimate{
		roundTrip: classes[index], minMilliseconds: convertToMilliseconds(s.getRoundTrip()),
		fullSizeRoundTrip: time.Duration(s.fullSizeMilliseconds) * time.Millisecond,
	}
}

func (s *recentSamples) lacksFullSizeSample() bool {
	estimate := s.getEstimate()
	return estimate.mayBeThin() && estimate.fullSizeRoundTrip == 0
}

func (s *recentSamples) getRepairPolicy() access.RepairPolicy {
	estimate := s.getEstimate()
	return estimate.getRepairPolicy()
}
