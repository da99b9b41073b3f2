package phone

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A wake sends its request in the initiation to its first portal. It derives the tokens of both attachments, so the request names
// both before either portal has answered. An attachment is *reserved* in that route until its handshake response confirms the token.
// See journal/first-packet.md.

// getSavedRoundTrip returns the savedState.roundTripMilliseconds for the next wake.
func (v *portalConnections) getSavedRoundTrip() uint16 {
	if !v.isClockInSync || v.estimate.isSlowerThan(timing.SlowRoundTrip) {
		return 0
	}
	return convertToMilliseconds(max(v.estimate.roundTrip, v.estimate.fullSizeRoundTrip))
}

// restoreRoundTrip must follow start. A measurement by the driver takes precedence over the saved one.
func (v *portalConnections) restoreRoundTrip(milliseconds uint16) {
	v.isClockInSync = milliseconds != 0
	if v.estimate.roundTrip == 0 {
		v.estimate.roundTrip = time.Duration(milliseconds) * time.Millisecond
	}
	if v.isClockInSync {
		v.estimate.recent.addRoundTrip(v.estimate.roundTrip) // It gives the initiations their repair policy.
	}
}

// compareClock records whether the wall clock agrees with either portal's. A timestamp would otherwise show its error, by which
// portals could link the phone's visits. The phone adopts no offset, because a portal could mark it with one.
func (v *portalConnections) compareClock(index int, handshakeResponse *access.HandshakeResponse) {
	read := v.phone.host.config.ReadWallClock
	portalTime := time.Unix(int64(handshakeResponse.UnixTime), 0)
	v.isClockInSync = v.isClockInSync && v.attachments[1-index].isEstablished || read != nil && read().Sub(portalTime).Abs() <= timing.MaxPhoneClockError
}

// maySendEarlyRequest reports whether the first handshakes of a wake are due. The deadline of a takeover must be known, and a token
// needs two frames.
func (v *portalConnections) maySendEarlyRequest(now clock.Time) bool {
	g, first, second := &v.phone.registration, &v.attachments[0], &v.attachments[1]
	return g.needsFirstPacket() && first.isDelayed() && second.isDelayed() && now >= max(first.timer, second.timer) &&
		v.isClockInSync && v.phone.host.config.ReadWallClock != nil && !v.estimate.isSlowerThan(timing.SlowRoundTrip) &&
		!g.login.takeover && g.getTokenUpload() == nil && !isBootstrap(v.phone.host.config.Directory) &&
		len(v.phone.host.config.Directory.Spines) > 0
}

// startEarlyRequest starts both handshakes, and a request that names them.
func (v *portalConnections) startEarlyRequest(now clock.Time) {
	v.estimate.followsEarlyRequest = true
	for index := range v.attachments {
		hello := access.Hello{IsStandby: index == 1 && v.getReserved() != 0 && !v.estimate.mayBeThin()}
		v.phone.host.config.Random.Fill(hello.Seed[:])
		a := &v.attachments[index]
		if v.openHandshake(now, index, hello) {
			a.reserveToken(hello.DeriveStatedSecret())
		}
	}
	if v.getReserved() != 0 {
		v.phone.registration.prepareRequest(now, 0)
	}
	for index := range v.attachments {
		if v.attachments[index].initiator != nil {
			v.sendInitiation(now, index)
		}
	}
}

// maxPortalSwitchCount leaves one wake in 1,400 with two failed portals if 30% of them have failed.
const maxPortalSwitchCount = 2

// maySwitchPortals reports whether the timeout of the first handshake would replace both portals of a wake. It is more likely that both have
// failed than that two packets are lost. A new WebSocket would take longer than the next timeout.
func (v *portalConnections) maySwitchPortals() bool {
	g, first, second := &v.phone.registration, &v.attachments[0], &v.attachments[1]
	return g.needsFirstPacket() && v.getReserved() == bothAttachments && g.login.portalSwitchCount < maxPortalSwitchCount &&
		!first.isRefused() && !second.isRefused() && v.hasSparePair() && !v.usesWebSocket()
}

func (v *portalConnections) hasSparePair() bool {
	return len(getPortals(v.phone.directory, v.region)) >= 2*len(v.attachments)
}

func (v *portalConnections) usesWebSocket() bool {
	usesWebSocket := v.phone.host.config.UsesWebSocket
	return usesWebSocket != nil && usesWebSocket(v.phone)
}

// switchPortals starts a new request through two other portals. If the previous one has committed, the new one meets a conflict with the
// phone's own incarnation, and is repeated unless restoreAbandonedRequest applies.
func (v *portalConnections) switchPortals(now clock.Time) {
	abandoned := v.copyAbandonedRequest()
	v.phone.registration.login.portalSwitchCount++
	for index := range v.attachments {
		v.recordSilentPortal(v.attachments[index].portal.ID)
		v.closeAttachment(index)
		if v.phone.registration.login.portalSwitchCount == maxPortalSwitchCount {
			v.attachments[index].unansweredCount = 1 // The link may have become slow, so the last pair gets longer timeouts.
		}
	}
	v.startEarlyRequest(now)
	v.keepAbandonedRequest(abandoned)
}

// getReserved returns the attachments that are in a handshake, and whose tokens the phone has derived.
func (v *portalConnections) getReserved() (reserved attachmentSet) {
	for index := range v.attachments {
		if a := &v.attachments[index]; a.initiator != nil && a.token != (wire.Token{}) {
			reserved |= 1 << index
		}
	}
	return reserved
}

// retryReservedHandshake repeats a handshake that has timed out, and reports whether it did. It keeps the portal and the token,
// so a lost packet costs no second registration.
func (v *portalConnections) retryReservedHandshake(now clock.Time, index int) bool {
	a := &v.attachments[index]
	if !v.getReserved().contains(index) || a.isRefused() {
		return false
	}
	hello := access.Hello{Seed: crypt.LayerKey(a.deliverySecret), IsSuccessor: true}
	isEarly := a.initiator.Hello.Timestamp != 0
	if isEarly {
		hello = access.Hello{Seed: a.initiator.Hello.Seed, IsRetry: true}
	}
	if isUrgent := isEarly && (!a.initiator.Hello.IsRetry || v.mustRepeatEarlyRequest(index)); !isUrgent && !v.shouldRetryReservedPortal(index) {
		v.releaseReservedToken(now, index)
		return false
	}
	v.trackAttachment(a.initiator.Packet.ID, false)
	v.recordAbandonedHandshake(a)
	a.unansweredCount++
	return v.createInitiator(now, a, hello)
}

// mustRepeatEarlyRequest reports whether the handshake at index carries a provisional invite, and no portal has answered. The packets
// may have woken the callee although their replies are lost, and only further ones keep the attempt from being reported as
// missed. The other attachment tries other portals meanwhile.
func (v *portalConnections) mustRepeatEarlyRequest(index int) bool {
	return index == 0 && v.getReserved().contains(index) && v.getEstablished() == 0 && v.phone.registration.hasHeldInvite()
}

// sealEarlyFrame returns the request for the initiation at index, or nil. While neither portal has answered, it travels in that to the
// first portal and in each retry. The second portal gets a standby copy, which crosses the uplink only if the first has failed.
func (v *portalConnections) sealEarlyFrame(now clock.Time, index int) []byte {
	g, hello := &v.phone.registration, &v.attachments[index].initiator.Hello
	r := g.request
	isDuplicate := r != nil && r.route.reserved == bothAttachments && index == 1 && !hello.IsRetry
	if r == nil || r.route.attachments != 0 || !r.route.reserved.contains(index) || isDuplicate && !hello.IsStandby {
		return nil
	}
	r.transmissionCount = 0
	unrefusedCount := g.login.unrefusedCount
	via := g.startRequestTransmission(now, 1<<index)
	r.scheduledTime = r.timer
	if hello.IsStandby {
		// The copy is no repetition, and is forwarded only in place of the original. A retransmission takes the other portal than that.
		via.priority, r.attachmentIndex, g.login.unrefusedCount = v.attachments[0].initiator.Packet.Priority, 0, unrefusedCount
	}
	via.flags = via.flags.With(wire.FlagBothPortals, !hello.IsRetry)
	// A caller's reply needs no repair: it takes both portals, and on a short link the request's own retransmission still rings in time.
	// That would not bring a callee its invite.
	isShortLink := v.estimate.getRepairTimeout() <= timing.MaxUnduplicatedTimeout
	via.flags = via.flags.With(wire.FlagBestEffort, !hello.IsRetry && g.isWakingToCall() && isShortLink)
	frame := v.newFrameRequest(via, &r.route, wire.ClassRegister, g.getRequestPayloads(now)[0])
	return hello.SealEarlyFrame(frame.Append(v.phone.host.outbound[0][:0]))
}

// hasUnrefusedRequest reports whether the initiation of a counts in login.unrefusedCount.
func (a *attachment) hasUnrefusedRequest() bool {
	return a.initiator != nil && a.initiator.Packet.EarlyFrame != nil && !a.initiator.Hello.IsStandby
}

// repeatInitiation sends the first initiation at index again unchanged if only the other portal has refused the call, and reports
// whether it did. A portal drops the copy of an initiation that it has admitted, so its refusal proves that the request has not
// left. After a retry the phone could not tell, and would have to finish its wake while the routers are overloaded.
func (v *portalConnections) repeatInitiation(now clock.Time, index int) bool {
	a, other := &v.attachments[index], &v.attachments[1-index]
	if !other.isRefused() || a.isRefused() || !v.getReserved().contains(index) || a.initiator.Packet.Priority != wire.PriorityNewCall || a.unansweredCount != 1 {
		return false
	}
	a.unansweredCount++
	a.timer = now.Add(max(timing.WakeHandshakeTimeout, v.estimate.getRepairTimeout()))
	v.transmitInitiation(a)
	return true
}

// revokeEarlyFrame follows a cookie, with which the portal has refused the initiation of a and its frame.
func (v *portalConnections) revokeEarlyFrame(a *attachment) {
	if count := &v.phone.registration.login.unrefusedCount; a.hasUnrefusedRequest() && *count > 0 && *count < math.MaxUint8 {
		*count--
	}
	a.initiator.Packet.EarlyFrame = nil
}

// confirmReservation follows the handshake response at index, and reports whether the newest route names that attachment. isHonored is set if the
// portal has used the derived token, and so has forwarded the request if hasEarlyFrame is.
func (v *portalConnections) confirmReservation(now clock.Time, index int, roundTripTime time.Duration, isHonored, hasEarlyFrame bool) (isNamed bool) {
	g := &v.phone.registration
	isNamed = g.binding.confirmAttachment(index, isHonored)
	r := g.request
	if r == nil {
		return isNamed
	}
	r.previous.confirmAttachment(index, isHonored)
	isFirst := r.route.attachments == 0
	isNamed = r.route.confirmAttachment(index, isHonored)
	switch {
	case r.route.attachments == 0:
		g.request = nil
	case !isNamed || r.isCommitted || r.isRefused:
	case hasEarlyFrame && (isFirst || r.transmissionCount == 0):
		r.transmissionCount, r.timer = 1, r.scheduledTime
	case isFirst:
		// The other portal has the request, unless that is dead or the packet lost. Its handshake response may still be on its way.
		r.transmissionCount, r.timer = 0, now.Add(max(timing.RoamPortalWait, roundTripTime/2))
	}
	return isNamed
}

// confirmAttachment ends the reservation at index, and reports whether the route now has that attachment.
func (r *route) confirmAttachment(index int, isHonored bool) bool {
	if r.reserved.contains(index) && isHonored {
		r.attachments |= 1 << index
	}
	r.reserved &^= 1 << index
	return r.attachments.contains(index)
}
