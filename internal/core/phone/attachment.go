package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// attachmentSet has bit n set for visit.attachments[n].
type attachmentSet uint8

const bothAttachments attachmentSet = 0b11

func (s attachmentSet) contains(index int) bool { return s>>index&1 != 0 }

// portalConnections is the phone's presence at the portals of one region, from a login or network change to the
// next network change.
type portalConnections struct {
	phone       *Phone
	attachments [2]attachment
	// preferredIndex is the attachment that last delivered a frame.
	preferredIndex uint8
	// throttle is the latest access.PortalStatus.Throttle, valid until throttleExpiry.
	throttle uint8
	// needsUpgrade is set by an authentic access.PacketUpgrade. It outlasts the visit.
	needsUpgrade bool
	// isClockInSync is the result of compareClock. It outlasts the visit, and a saved record holds it.
	isClockInSync bool
	// isAwaitingDirectoryVersion is set from RequestDirectoryVersion to the next handshake response or reply to a keepalive.
	isAwaitingDirectoryVersion bool
	// reportedLost holds the attachments in a keepalive exchange that probeLostPortal has started.
	reportedLost attachmentSet
	schedule     keepaliveSchedule
	region       topology.GroupID
	// unreachableSpines holds the latest access.PortalStatus.UnreachableSpines of each attachment, unless that is isolated.
	unreachableSpines [2]topology.GroupSet
	// mappingTimer refreshes the NAT mappings, if that is due before keepaliveTimer.
	keepaliveTimer, mappingTimer clock.Time
	mapping                      mappingSearch
	estimate                     pathEstimate
	throttleExpiry               clock.Time
	// proofTimer, unless zero, is the timer of advanceProofs.
	proofTimer clock.Time
	download   *download
	// unreachableHomes is the latest access.PortalStatus.UnreachableHomes, or nil if that is empty.
	unreachableHomes *topology.HomeSet
	outage           *outage
	// failures is nil unless portals have failed. It outlasts the visit.
	failures *portalFailures
}

func (v *portalConnections) getNextTimer() clock.Time {
	next := min(v.keepaliveTimer, v.mappingTimer, v.mapping.timer, v.getWatchTimer(), v.getSearchTimer(), v.getProofTimer(), v.getPredecessorTimer(), v.getAbandonTimer())
	for index := range v.attachments {
		a := &v.attachments[index]
		next = min(next, a.timer, a.retireTimer, a.getRepairTimer(), v.getRedirectTimer(index))
	}
	if v.download != nil {
		next = min(next, v.download.timer)
	}
	return next
}

// attachment is the phone's relation to one portal: closed, in a handshake, or established.
type attachment struct {
	// portal stays set after the attachment closes, so that its replacement avoids it.
	portal *topology.PortalEntry
	// initiator is set during the handshake.
	initiator *access.Initiator

	session        access.Session
	token          wire.Token
	deliverySecret access.DeliverySecret
	resetToken     access.ResetToken
	// bounds brackets the portal's clock, in which the deadlines of both directions are written.
	bounds clock.Bounds
	sender access.Sender
	// acknowledgmentTime applies while the session's acknowledgment is due, or sender hasStalled.
	acknowledgmentTime clock.Time

	// timer starts a handshake, repeats one with its cookie, or sends a keepalive outside the periodic ones.
	timer clock.Time
	// retireTimer replaces an attachment that still answers.
	retireTimer clock.Time
	// requestTime is the first transmission of the handshake, or of the keepalive with echo.
	requestTime clock.Time
	// sendTime is the last transmission of the handshake, and then that of a packet which has refreshed the NAT mapping. While the handshake is delayed,
	// it is the last heartbeat of advanceWatch.
	sendTime clock.Time
	// receiveTime is the arrival of the latest authentic packet, and isolationTime that of the first
	// one in the current run with access.PortalStatus.Isolated. The repair of a cut sets that of both attachments.
	receiveTime, isolationTime clock.Time
	// echo and lastEcho are those of the first and the latest keepalive of the exchange.
	echo, lastEcho uint32
	// unansweredCount counts the handshakes or keepalives since the portal last answered.
	unansweredCount uint8
	proofState      proofState
	// proofCopyCount counts the leases that have accompanied the exchange of proofRequested.
	proofCopyCount uint8

	isEstablished, isIsolated, hasStalled bool
	// isPortalStalling is the latest access.PortalStatus.Stalling.
	isPortalStalling bool
	// groupOutage is the latest access.PortalStatus.GroupOutage.
	groupOutage access.GroupOutage
	// isCertificateValid is the result of recordPortalTime.
	isCertificateValid bool
	// isRefreshDue is set during a periodic keepalive exchange or that of a proof, and isFullSizeDue if it starts with a full packet.
	isRefreshDue, isFullSizeDue bool
	// isCookiePending makes timer send the same initiation again.
	isCookiePending bool
	// isPortalClosed is set once a draining or full portal has refused a handshake.
	isPortalClosed bool
	// needsGrant is set from the handshake until a frame with wire.FlagRegistered, or until requestLateGrants.
	needsGrant bool
}

// GetPortals returns the portals of the established attachments, and zero for a missing one.
func (p *Phone) GetPortals() (portals [2]topology.RouterID) {
	for index := range p.visit.attachments {
		if a := &p.visit.attachments[index]; a.isEstablished {
			portals[index] = a.portal.ID
		}
	}
	return portals
}

func (v *portalConnections) getEstablished() (established attachmentSet) {
	for index := range v.attachments {
		if v.attachments[index].isEstablished {
			established |= 1 << index
		}
	}
	return established
}

// getAnswering returns the established attachments that have not missed a whole keepalive exchange.
func (v *portalConnections) getAnswering() attachmentSet {
	answering := v.getEstablished()
	for index := range v.attachments {
		if int(v.attachments[index].unansweredCount) > len(timing.KeepaliveSchedule) {
			answering &^= 1 << index
		}
	}
	return answering
}

// isReachable reports whether the binding leads to a portal that answers.
func (v *portalConnections) isReachable() bool {
	return v.phone.registration.binding.attachments&v.getAnswering() != 0
}

// start replaces both attachments. The old portals are not told: a packet from the new address
// would link the two visits. So would any choice that depended on the old portals or spine group.
func (v *portalConnections) start(now clock.Time, region topology.GroupID) {
	v.closeAttachments()
	for index := range v.attachments {
		v.attachments[index].portal, v.attachments[index].timer = nil, now
	}
	v.phone.registration.spineGroup = 0
	v.region, v.phone.registration.requestTimer, v.throttle, v.phone.registration.login.deferralEnd = region, clock.Never, 0, 0
	v.schedule, v.proofTimer = keepaliveSchedule{}, 0
	v.scheduleKeepalives(now, timing.KeepaliveInterval)
	v.mapping, v.estimate = mappingSearch{timer: clock.Never, upper: longestMappingIndex}, pathEstimate{roundTrip: v.estimate.roundTrip, registrationTime: v.estimate.registrationTime}
	v.mappingTimer = now.Add(v.mapping.getRefreshInterval())
}

func (v *portalConnections) closeAttachments() {
	for index := range v.attachments {
		v.closeAttachment(index)
	}
	v.discardAbandonedRequest()
	v.discardAbandonedHandshakes()
	v.endOutage()
	v.region = 0
}

// closeAttachment erases an attachment, and the keys of every route that has no other.
func (v *portalConnections) closeAttachment(index int) {
	a := &v.attachments[index]
	switch {
	case a.initiator != nil:
		v.trackAttachment(a.initiator.Packet.ID, false)
		v.recordAbandonedHandshake(a)
	case a.isEstablished:
		v.trackAttachment(a.session.ID, false)
		v.phone.recordClosedAttachment(a)
	}
	a.sender.Clear(&v.phone.host.pool)
	v.reportedLost &^= 1 << index
	v.unreachableSpines[index], v.schedule.leaseStates[index] = 0, leaseShort
	if index == 0 {
		v.mapping.restartTest(clock.Never)
	}
	*a = attachment{portal: a.portal, timer: clock.Never, retireTimer: clock.Never}
	if v.download != nil && v.download.attachmentIndex == index {
		v.download = nil
	}
	v.phone.removeRenewalAttachment(index)
	v.phone.registration.binding.removeAttachment(index)
	if v.phone.registration.request != nil {
		v.phone.registration.request.previous.removeAttachment(index)
		v.phone.registration.request.route.removeAttachment(index)
		if v.phone.registration.request.route.getNamed() == 0 {
			v.phone.registration.request = nil
		}
	}
}

func (v *portalConnections) trackAttachment(id access.AttachmentID, isOpen bool) {
	if track := v.phone.host.config.TrackAttachment; track != nil {
		track(v.phone, id, isOpen)
	}
}

func (v *portalConnections) advance(now clock.Time) {
	if v.maySendEarlyRequest(now) {
		v.startEarlyRequest(now)
	}
	v.advanceMappingSearch(now)
	v.advanceKeepalives(now)
	v.advanceProofs(now)
	v.advancePredecessors(now)
	v.repeatAbandons(now)
	v.advanceWatch(now)
	v.advanceSearch(now)
	for index := range v.attachments {
		a := &v.attachments[index]
		v.advanceRepair(now, index)
		v.advanceRedirect(now, index)
		if now >= a.retireTimer {
			v.retireAttachment(now, index)
		}
		switch {
		case now < a.timer:
		case a.isEstablished && a.unansweredCount == 0:
			v.startExchange(now, index)
		case a.isEstablished && now < v.getQueueDrainTime(a):
			a.timer = v.getQueueDrainTime(a)
		case a.isEstablished:
			v.sendKeepalive(now, index)
		case a.isCookiePending:
			a.isCookiePending = false
			v.sendInitiation(now, index)
		default:
			v.startHandshake(now, index)
		}
	}
}

// retireAttachment replaces a working attachment, but not while the binding depends on it alone, or
// while the driver has yet to leave a region that the directory no longer lists.
func (v *portalConnections) retireAttachment(now clock.Time, index int) {
	isRegionRemoved := len(getPortals(v.phone.directory, v.region)) == 0
	if isRegionRemoved && !v.isAwaitingPortals() {
		v.phone.emitEvent(Event{Kind: EventUnreachable})
	}
	// Until the commit, the token of a request can have no successor.
	r := v.phone.registration.request
	awaitsCommit := r != nil && !r.isCommitted && r.route.attachments.contains(index) && now.Sub(r.startTime) < timing.DrainTimeout/3
	if isRegionRemoved || awaitsCommit || v.phone.registration.binding.attachments&v.getWorking() == 1<<index {
		v.attachments[index].retireTimer = now.Add(timing.ReplacementJitter)
		return
	}
	v.sendDetach(index)
	v.replaceAttachment(now, index)
}

func (v *portalConnections) scheduleRetirement(now clock.Time, a *attachment) {
	if a.retireTimer == clock.Never {
		a.retireTimer = now.Add(v.phone.host.drawBetween(0, timing.ReplacementJitter))
	}
	for index := range v.attachments {
		v.expediteReplacement(now, index)
	}
}

// HandlePacket processes a packet from a portal. It does not retain source.
func (p *Phone) HandlePacket(now clock.Time, source []byte) {
	var packet access.Packet
	if !packet.Parse(source) {
		return
	}
	if p.isDeparting() {
		p.handleDeparturePacket(&packet)
		return
	}
	p.visit.recordLateResponse(&packet)
	p.visit.handleLateResponse(now, &packet)
	p.visit.postponeHandshakeTimeouts(now, &packet)
	if packet.AnswersProbe() {
		p.visit.handleOutageProbeReply(now, &packet)
	}
	for index := range p.visit.attachments {
		switch a := &p.visit.attachments[index]; {
		case a.initiator != nil && a.initiator.Packet.ID == packet.ID:
			p.visit.handleHandshakePacket(now, index, &packet)
		case !a.isEstablished || a.session.ID != packet.ID:
		case packet.Kind == access.PacketData:
			p.visit.handleDataPacket(now, index, &packet)
		case packet.Kind == access.PacketProbeReply:
			p.visit.mapping.handleReply(now, p.visit.estimate.roundTrip, packet.Port)
		case a.isResetBy(&packet):
			p.visit.replaceAttachment(now, index)
			// A portal forgets an attachment after a long silence of the phone, which affects both.
			p.visit.probeAttachment(now, 1-index)
		}
	}
	if p.registration.state != StateOffline && !p.isDeparting() {
		p.visit.requestLateGrants(now)
		p.visit.endAbandonedHandshakes(now)
		p.registration.advance(now)
	}
}
