package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ProbePortal sends a keepalive to portal at once, if the phone is attached to it, or ends the wait for its response to a
// handshake. A driver calls it when its connection to the portal has changed.
func (p *Phone) ProbePortal(now clock.Time, portal topology.RouterID) {
	for index := range p.visit.attachments {
		switch a := &p.visit.attachments[index]; {
		case a.portal == nil || a.portal.ID != portal:
		case a.initiator != nil && !a.isCookiePending:
			a.timer = min(a.timer, now)
		default:
			p.visit.probeAttachment(now, index)
		}
	}
}

// probeAttachment starts a keepalive exchange, unless one is in progress.
func (v *portalConnections) probeAttachment(now clock.Time, index int) {
	if a := &v.attachments[index]; a.isEstablished && a.unansweredCount == 0 {
		v.startExchange(now, index)
	}
}

// startExchange continues the echoes of the previous exchange, whose late replies then seem to answer a
// transmission in the distant future, and are ignored.
func (v *portalConnections) startExchange(now clock.Time, index int) {
	a := &v.attachments[index]
	if a.unansweredCount == 1 && now < a.timer {
		a.unansweredCount = 0 // That keepalive has not timed out. On a slow link, a portal that answers would otherwise reach suspectCount.
	}
	a.echo, a.requestTime = a.lastEcho+1, now
	v.estimate.overlapped &^= 1 << index
	v.schedule.unleasedKeepalives &^= 1 << index
	v.sendKeepalive(now, index)
}

// sendKeepalive sends the next keepalive of an exchange, or gives the portal up after the last one.
func (v *portalConnections) sendKeepalive(now clock.Time, index int) {
	a := &v.attachments[index]
	switch {
	case int(a.unansweredCount) < len(timing.KeepaliveSchedule):
		a.timer = now.Add(max(timing.KeepaliveSchedule[a.unansweredCount], v.estimate.getRepairTimeout(), v.estimate.fullSizeRoundTrip))
	case v.shouldKeepSilentPortal(index):
		a.timer = now.Add(v.phone.host.drawInterval(timing.SilentPortalSchedule, 1))
	default:
		v.sendDetach(index) // The portal may still receive.
		v.replaceAttachment(now, index)
		return
	}
	a.unansweredCount = incrementSaturating(a.unansweredCount)
	// The echo tells which transmission a reply answers, and whether that one was of full size.
	request := access.Request{
		Kind: access.MessageKeepalive, Echo: a.echo + uint32(now.Sub(a.requestTime)/time.Millisecond),
		IsFullSize: a.isFullSizeDue && now == a.requestTime,
	}
	if !request.IsFullSize && v.needsPass(index) {
		request.Pass = v.phone.directory.MemberPass.DeriveNext()
	}
	if a.isRefreshDue {
		v.renewLease(now, index, &request)
	} else {
		v.addLease(now, index, &request)
	}
	if a.proofState == proofUnsent {
		v.schedule.unleasedKeepalives |= 1 << index
	}
	a.lastEcho, a.sendTime = request.Echo, now
	v.sendRequest(a, &request)
	if a.isRefreshDue && a.unansweredCount == suspectCount && v.attachments[1-index].receiveTime < a.requestTime {
		v.probeAttachment(now, 1-index) // It may have been this round's standby.
	}
	v.recordKeepalive(now, index)
}

// getQueueDrainTime returns until when the reply to the keepalives of a may wait behind other packets of a thin link. Further keepalives would
// only lengthen that queue, and end in the replacement of a portal that works. The queue holds nothing for longer than a frame's lifetime.
func (v *portalConnections) getQueueDrainTime(a *attachment) clock.Time {
	if !v.estimate.isThin() {
		return 0
	}
	gap := v.estimate.fullSizeRoundTrip
	if v.estimate.isPresumedThin() {
		gap = maxPacketGap
	}
	return min(v.getReceiveTime().Add(gap), a.requestTime.Add(timing.MaxFrameLifetime))
}

// shouldKeepSilentPortal reports whether a new handshake would gain nothing. An overloaded portal drops
// keepalives and defers handshakes, but still delivers. It therefore stays while the binding depends on it
// alone, or while the other portal answers and the region has no third. Of two silent portals, the one with the better proof stays.
func (v *portalConnections) shouldKeepSilentPortal(index int) bool {
	bound, portalCount := v.phone.registration.binding.attachments, len(getPortals(v.phone.directory, v.region))
	return bound == 1<<index && portalCount > 1 ||
		bound == bothAttachments && v.attachments[1-index].unansweredCount >= suspectCount && v.hasBetterProof(index) ||
		bound == bothAttachments && portalCount == 2 && v.attachments[1-index].unansweredCount <= 1
}

func (v *portalConnections) handleKeepaliveReply(now clock.Time, index int, reply *access.Reply) {
	if v.isAwaitingDirectoryVersion {
		v.isAwaitingDirectoryVersion = false
		v.handleDirectoryVersion(now, index, reply.DirectoryVersion)
	}
	a := &v.attachments[index]
	sendTime := a.requestTime.Add(time.Duration(reply.Echo-a.echo) * time.Millisecond)
	if sendTime > now {
		return
	}
	if a.bounds.RevealsStop(reply.PortalTime, sendTime, now) {
		v.sendDetach(index)
		v.replaceAttachment(now, index) // The sample would revive frames that have expired.
		return
	}
	a.sender.ConfirmPeer(sendTime)
	a.bounds.ObserveEpoch(reply.PortalStatus.ClockEpoch, reply.PortalTime, now)
	a.bounds.ObserveRoundTrip(reply.PortalTime, sendTime, now)
	if reply.HasMoved && v.mapping.index > 0 && v.attachments[0].isEstablished {
		v.restartMappingSearch(now)
	}
	v.estimate.correctLateSample(now.Sub(sendTime))
	if a.isRefreshDue {
		v.measureExchange(now, index, now.Sub(sendTime), reply.Echo == a.echo)
		a.confirmProof(proofRequested)
	}
	if !v.schedule.unleasedKeepalives.contains(index) {
		a.confirmProof(proofSent)
	}
	if v.schedule.leaseStates[index] == leaseShortening {
		v.schedule.leaseStates[index] = leaseShort
	}
	if wasFullSize := a.isFullSizeDue && reply.Echo == a.echo; !wasFullSize && v.needsPass(index) {
		v.phone.registration.pushState.passAttachments |= 1 << index
	}
	a.unansweredCount, a.timer, a.isRefreshDue, a.isFullSizeDue = 0, clock.Never, false, false
	v.reportedLost &^= 1 << index
	v.handleDirectoryVersion(now, index, reply.DirectoryVersion)
}

// measureExchange adds a periodic exchange to the estimate. isFirst reports that the reply is to its first keepalive.
func (v *portalConnections) measureExchange(now clock.Time, index int, roundTrip time.Duration, isFirst bool) {
	a, e, mayHaveQueued := &v.attachments[index], &v.estimate, v.hasCarriedFrames(index)
	if !mayHaveQueued {
		e.addExchange(a.unansweredCount)
	}
	switch {
	case a.isFullSizeDue && isFirst:
		wasThin := e.isMeasuredThin()
		e.addFullSizeRoundTrip(roundTrip, mayHaveQueued)
		if !wasThin && e.isMeasuredThin() && v.phone.GetState() == StateRegistered {
			v.phone.emitRecord() // The wake after a kill would otherwise time out by the round trip of a small packet.
		}
	case a.isFullSizeDue:
	case mayHaveQueued:
		e.recent.addRoundTrip(min(roundTrip, e.recent.getRoundTrip()))
	default:
		v.measureRoundTrip(now, roundTrip)
	}
}

// hasCarriedFrames reports whether frames have used the access link during the exchange at index. They delay and
// displace keepalives, so its round trip is only an upper bound.
func (v *portalConnections) hasCarriedFrames(index int) bool {
	return v.estimate.overlapped.contains(index) || !v.attachments[0].sender.IsIdle() || !v.attachments[1].sender.IsIdle()
}

// advanceKeepalives serves both attachments together, so that the radio wakes once. Between keepalives
// it refreshes short-lived NAT mappings with packets that draw no reply.
func (v *portalConnections) advanceKeepalives(now clock.Time) {
	if now < min(v.keepaliveTimer, v.mappingTimer) {
		return
	}
	isKeepaliveDue, interval := now >= v.keepaliveTimer, v.mapping.getRefreshInterval()
	var refreshed attachmentSet
	isFullSizeDue := v.estimate.needsFullSizeSample(v.schedule.intervalSeconds == 0)
	v.mappingTimer = now.Add(interval)
	if v.attachments[0].isEstablished {
		v.mapping.advanceCheck(now, isKeepaliveDue)
	}
	var standby attachmentSet
	if isKeepaliveDue {
		if interval <= timing.KeepaliveInterval {
			standby = v.selectStandby(isFullSizeDue)
		}
		v.schedule.owedLeases, v.estimate.followsEarlyRequest = v.schedule.owedLeases|standby, false
		delay := v.scheduleKeepalives(now, max(interval, timing.KeepaliveInterval))
		refreshed = v.phone.registration.advanceRefresh(now, (delay + time.Second - 1).Truncate(time.Second))
	}
	for index := range v.attachments {
		switch a := &v.attachments[index]; {
		case !a.isEstablished:
		case refreshed.contains(index): // The refresh renews the attachment, and the portal acknowledges it.
		case isKeepaliveDue && int(a.unansweredCount) > len(timing.KeepaliveSchedule):
			a.isRefreshDue = true // A silent portal has its own schedule.
		case isKeepaliveDue && (!standby.contains(index) || refreshed != 0):
			// The full-size keepalive leaves last, so that the other does not wait behind it.
			a.isRefreshDue, a.isFullSizeDue = true, isFullSizeDue && v.getEstablished()>>index == 1
			v.startExchange(now, index)
		case a.unansweredCount == 0:
			v.refreshMapping(now, index)
		}
	}
}

// refreshMapping sends a packet that draws no reply, or sets mappingTimer if that can wait.
func (v *portalConnections) refreshMapping(now clock.Time, index int) {
	a, dueTime := &v.attachments[index], now
	// At a longer interval, a check of the NAT relies on regular refreshes.
	if next := a.sendTime.Add(v.mapping.getRefreshInterval()); v.mapping.index == 0 && next.Sub(now) > timing.KeepaliveJitter {
		dueTime = next
	}
	if v.schedule.owedLeases.contains(index) {
		dueTime = min(dueTime, v.getOwedLeaseTime())
	}
	if now < dueTime {
		v.mappingTimer = min(v.mappingTimer, dueTime)
		return
	}
	v.sendEmpty(now, index, access.RepairPolicy{})
}

// sendEmpty sends an acknowledgment, with policy unless that is zero, and a lease if one is due.
func (v *portalConnections) sendEmpty(now clock.Time, index int, policy access.RepairPolicy) {
	request := access.Request{Kind: access.MessageEmpty, Lease: access.Lease{Policy: policy}}
	v.addLease(now, index, &request)
	if request.Lease != (access.Lease{}) {
		request.Kind = access.MessageLease
	}
	v.attachments[index].sendTime = now
	v.sendRequest(&v.attachments[index], &request)
}

// selectStandby selects the attachments whose next keepalive need not be answered. At the shortest interval the
// portals answer in turn, which still notices the loss of either within timing.MaxKeepaliveInterval. Both have just answered a wake, whose
// long initiation has also shown whether the link may be thin.
func (v *portalConnections) selectStandby(isFullSizeDue bool) attachmentSet {
	first, second := &v.attachments[0], &v.attachments[1]
	switch {
	case v.schedule.getInterval() != timing.KeepaliveInterval || v.getWorking() != bothAttachments || first.unansweredCount+second.unansweredCount > 0:
		return 0
	case v.estimate.followsEarlyRequest && !v.estimate.recent.lacksFullSizeSample():
		return bothAttachments
	case isFullSizeDue || v.proofTimer != 0:
		return 0
	default:
		v.schedule.standbyIndex ^= 1
		return 1 << v.schedule.standbyIndex
	}
}

func (v *portalConnections) sendDetach(index int) {
	if a := &v.attachments[index]; a.isEstablished {
		v.sendRequest(a, &access.Request{Kind: access.MessageDetach})
	}
}

// getThrottle returns the share of new attempts, in 255ths, that the phone must not send.
func (v *portalConnections) getThrottle(now clock.Time) uint8 {
	if now >= v.throttleExpiry {
		return 0
	}
	return v.throttle
}
