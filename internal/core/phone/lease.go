package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A portal retains the rest of the phone's latest lease. A caller knows when it woke or called the phone, so from the proof of an attachment on,
// that rest has the same distribution as for a phone that has been awake and idle for hours. See journal/arrival-order.md.

// keepaliveSchedule keeps the phase of the periodic keepalives uniformly distributed.
type keepaliveSchedule struct {
	// intervalSeconds is the period that visit.keepaliveTimer follows, or zero if that was expedited.
	intervalSeconds uint8
	// standbyIndex is the latest result of selectStandby.
	standbyIndex uint8
	// owedLeases holds the attachments whose next packet must carry a lease. getOwedLeaseTime bounds the wait for one.
	owedLeases attachmentSet
	// firstLeased holds the attachment that got its first lease while the other had none.
	firstLeased attachmentSet
	// unleasedFrames holds the attachments whose unacknowledged frames may precede their first lease, and unleasedKeepalives those whose latest
	// exchange does. The acknowledgment or reply then confirms no proof.
	unleasedFrames, unleasedKeepalives attachmentSet
	leaseStates                        [2]leaseState
}

// leaseState is what the phone knows about how long a portal would keep an attachment whose detach is lost.
type leaseState uint8

const (
	// leaseShort means that the portal has the initial lease or a withdrawn one.
	leaseShort leaseState = iota
	// leaseLong means that the portal may have a lease of up to timing.MaxLeaseDuration.
	leaseLong
	// leaseShortening is leaseLong, during a keepalive exchange that has carried only withdrawn leases.
	leaseShortening
)

func (s *keepaliveSchedule) getInterval() time.Duration {
	return time.Duration(s.intervalSeconds) * time.Second
}

// addLease puts a lease into a request to an attachment that is unproven or is owed one, so that it needs no keepalive for that.
func (v *portalConnections) addLease(now clock.Time, index int, request *access.Request) {
	if kept := v.findAbandonedRequest(); v.attachments[index].proofState == proofUnsent && kept != nil && !kept.isAmbiguous {
		return // restoreAbandonedRequest may yet abandon this attachment.
	}
	if v.attachments[index].proofState != proofConfirmed || v.schedule.owedLeases.contains(index) {
		v.renewLease(now, index, request)
	}
}

// renewLease puts a lease into a request to the attachment at index.
func (v *portalConnections) renewLease(now clock.Time, index int, request *access.Request) {
	a := &v.attachments[index]
	v.schedule.owedLeases &^= 1 << index
	if v.shouldDeferProof(now, index) {
		return
	}
	if a.proofState == proofWithdrawn {
		request.Lease.Seconds = uint8(v.getWithdrawnLeaseDuration() / time.Second)
		return
	}
	request.Lease.Seconds, v.schedule.leaseStates[index] = v.drawLease(now), leaseLong
	if a.proofState == proofUnsent {
		a.proofState = proofSent
		v.phone.recordPredecessor(a)
		v.schedule.firstLeased &^= 1 << index
		if v.attachments[1-index].proofState == proofUnsent {
			v.schedule.firstLeased = 1 << index
		}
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

// drawLease returns the seconds of a lease that outlasts the next keepalive. At a random moment, the time until that is uniform
// over the phone's interval. With one uniform term for each other interval, the rest of the lease has the same
// distribution for all of them. A new visit has the shortest interval, which would otherwise mark it.
func (v *portalConnections) drawLease(now clock.Time) uint8 {
	duration := max(v.keepaliveTimer.Sub(now), 0) + timing.LeaseGracePeriod
	for _, interval := range timing.KeepaliveIntervals {
		if interval != max(v.schedule.getInterval(), timing.KeepaliveInterval) {
			duration += v.phone.host.drawBetween(0, interval)
		}
	}
	return uint8(min(duration, timing.MaxLeaseDuration) / time.Second)
}
