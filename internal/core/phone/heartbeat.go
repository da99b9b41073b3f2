package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A peer repeats the end of a call only for timing.ClosingPeriod. A phone in a call therefore monitors its access link, and
// probes the peer after an outage. A heartbeat is a keepalive outside any exchange, so its loss replaces no portal. An outage
// between two heartbeats shows in the next reply: the repetitions take both portals, and leave a gap in the counters of each.

// getReceiveTime returns the arrival of the latest packet from either portal.
func (v *portalConnections) getReceiveTime() clock.Time {
	return max(v.attachments[0].receiveTime, v.attachments[1].receiveTime)
}

// needsHeartbeats reports whether the call sends nothing by which it would learn that the peer has ended it.
func (c *call) needsHeartbeats() bool { return c.isProbing() && !c.isSuppressed }

// needsOutageProbe is false for a call whose next check draws its end anyway. Its peer could not answer all its calls at once.
func (c *call) needsOutageProbe() bool { return c.needsHeartbeats() && c.checkInterval == 0 }

func (c *call) getHeartbeatTimer() clock.Time {
	if !c.needsHeartbeats() && !c.awaitsRenewal() {
		return clock.Never
	}
	return max(c.phone.visit.getReceiveTime().Add(timing.FirstHeartbeatDelay), c.heartbeatTime.Add(timing.HeartbeatInterval))
}

// postponeHeartbeats follows a keepalive that serves as the heartbeat of every call.
func (t *callTable) postponeHeartbeats(now clock.Time) {
	for _, c := range t.entries {
		c.heartbeatTime = now
	}
	t.expectPortalPacketForRenewal(now)
}

// sendHeartbeat uses the portal that has sent the latest packet, and then both in turn.
func (v *portalConnections) sendHeartbeat(now clock.Time) {
	v.phone.calls.postponeHeartbeats(now)
	usable := v.phone.registration.binding.attachments
	if usable == 0 {
		return
	}
	index := int((now.Sub(v.getReceiveTime())-timing.FirstHeartbeatDelay)/timing.HeartbeatInterval) % 2
	if v.attachments[1].receiveTime > v.attachments[0].receiveTime {
		index = 1 - index
	}
	index = v.selectAttachment(index, usable)
	request := v.attachments[index].newHeartbeat()
	v.addLease(now, index, &request)
	v.attachments[index].sendTime = now
	v.sendRequest(&v.attachments[index], &request)
}

func (v *portalConnections) sendHeartbeatTo(a *attachment) { v.sendRequest(a, new(a.newHeartbeat())) }

// newHeartbeat returns a keepalive whose echo precedes the latest exchange, so that handleKeepaliveReply ignores the reply.
func (a *attachment) newHeartbeat() access.Request {
	return access.Request{Kind: access.MessageKeepalive, Echo: a.echo - 1}
}

// probeCallsAfterOutage must precede the update of attachment.receiveTime for a packet that arrives at now. mayFollowLoss
// reports that earlier frames may be missing.
func (v *portalConnections) probeCallsAfterOutage(now clock.Time, mayFollowLoss bool) {
	silence := now.Sub(v.getReceiveTime())
	switch overdue := silence - timing.HeartbeatInterval/2 - v.estimate.roundTrip; {
	case overdue >= timing.FirstHeartbeatDelay, mayFollowLoss && silence >= timing.HeartbeatInterval:
		v.phone.calls.expediteTransmissions(now)
	case overdue >= timing.HeartbeatInterval:
		v.phone.calls.expediteRequests(now)
	}
}

// mayFollowLoss reports whether the portal of a has sent, lost or held for too long a frame that the phone has not seen.
func (a *attachment) mayFollowLoss(now clock.Time, incoming *access.Incoming, reply *access.Reply) bool {
	return incoming.FollowsGap || reply.PortalStatus.ClockEpoch != a.bounds.GetEpoch() || reply.Kind == access.MessageFrame && a.isExpired(now, reply.Deadline)
}

// expediteTransmissions makes each call send the invite, PROBE or closing message that an outage may have made necessary.
func (t *callTable) expediteTransmissions(now clock.Time) {
	var pacer probePacer
	for _, c := range t.entries {
		if c.needsOutageProbe() {
			c.timer = min(c.timer, now.Add(pacer.takeDelay(c)))
		}
	}
	t.expediteRequests(now)
}

// expediteRequests is expediteTransmissions without the PROBEs. The other messages are repeated often enough that a shorter silence is an outage.
func (t *callTable) expediteRequests(now clock.Time) {
	for _, c := range t.entries {
		c.checkAccess(now)
		// The first packet to an idle phone also looks like the end of an outage, so a new attempt keeps its schedule.
		isWaitingAttempt := c.state == stateInviting && !c.session.isEstablished() && now.Sub(c.invite.startTime) >= timing.HeartbeatInterval
		if isWaitingAttempt {
			c.timer = min(c.timer, now)
		}
	}
	t.phone.expediteEnds(now)
}

// probeQuietCalls starts a probe in each call that has been quiet for long enough to have lost all repetitions of its end.
func (t *callTable) probeQuietCalls(now clock.Time) {
	var pacer probePacer
	for _, c := range t.entries {
		if c.needsOutageProbe() && c.transmissionCount == 0 && now.Sub(c.receiveTime) >= timing.ClosingPeriod {
			c.timer = min(c.timer, now.Add(pacer.takeDelay(c)))
		}
	}
}
