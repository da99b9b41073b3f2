package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxClosedPortalCount is the number of portals that a phone skips before it waits for one.
const maxClosedPortalCount = 3

// maxQuickHandshakeCount leaves one login in 37 to timing.HandshakeSchedule if 30% of the portals have failed.
const maxQuickHandshakeCount = 3

// startHandshake abandons any earlier handshake, because a portal answers each ID only once.
func (v *portalConnections) startHandshake(now clock.Time, index int) {
	if v.repeatInitiation(now, index) {
		return
	}
	// Of two attachments that both fail to open, only the first reports it.
	if v.attachments[index].unansweredCount > 0 && (index == 0 || v.attachments[0].isEstablished) {
		v.reportOutage(now)
	}
	if v.maySwitchPortals() {
		v.switchPortals(now)
	} else if v.retryReservedHandshake(now, index) || v.openHandshake(now, index, access.Hello{}) {
		v.sendInitiation(now, index)
	}
}

// openHandshake replaces the attachment at index with a handshake that is not sent yet. It reports false if there is no portal for it.
func (v *portalConnections) openHandshake(now clock.Time, index int, hello access.Hello) bool {
	a := &v.attachments[index]
	unansweredCount := a.unansweredCount
	v.closeAttachment(index)
	a.unansweredCount = incrementSaturating(unansweredCount)
	a.timer = now.Add(v.getHandshakeTimeout(a))
	portal := v.findAwaitedPortal(now, index)
	if portal == nil {
		portal = v.selectPortal(index)
	}
	if portal == nil {
		return false
	}
	if s := v.findSuccession(index); s != nil {
		hello = access.Hello{Seed: crypt.LayerKey(s.secret), IsSuccessor: true}
	}
	a.portal = portal
	return v.createInitiator(now, a, hello)
}

// createInitiator completes hello, and starts a handshake with the portal of a.
func (v *portalConnections) createInitiator(now clock.Time, a *attachment, hello access.Hello) bool {
	config := &v.phone.host.config
	if hello.Seed != (crypt.LayerKey{}) && !hello.IsSuccessor {
		hello.Timestamp, hello.Lease.Policy = access.NewTimestamp(config.ReadWallClock()), v.estimate.recent.getRepairPolicy()
	}
	initiator, err := access.NewInitiatorWithHello(a.portal.PublicKey, hello, config.Random)
	if err != nil {
		return false // A portal with an invalid key is handled like one that does not answer.
	}
	a.initiator, a.requestTime = initiator, now
	v.trackAttachment(initiator.Packet.ID, true)
	return true
}

func (v *portalConnections) sendInitiation(now clock.Time, index int) {
	a := &v.attachments[index]
	a.timer, a.sendTime = now.Add(v.getHandshakeTimeout(a)), now
	if v.phone.registration.needsFirstPacket() && index == 0 && a.unansweredCount == 1 && !v.attachments[1].isEstablished {
		// With a dead portal and one lost packet neither handshake completes. The other one stays in flight, in case the link is slow.
		a.timer = now.Add(max(timing.WakeHandshakeTimeout, v.estimate.getRepairTimeout()))
	}
	if v.mustRepeatEarlyRequest(index) {
		a.timer = min(a.timer, now.Add(timing.MaxRefreshInterval))
	}
	a.initiator.Packet.Priority, a.initiator.Packet.EarlyFrame = v.getHandshakePriority(), v.sealEarlyFrame(now, index)
	v.transmitInitiation(a)
}

func (v *portalConnections) transmitInitiation(a *attachment) {
	packet, class := &a.initiator.Packet, wire.ClassControl
	if packet.EarlyFrame != nil {
		class = wire.ClassRegister
	}
	v.phone.host.config.SendPacket(v.phone, a.portal, class, packet.Append(v.phone.host.outbound[0][:0]))
}

// NeedsUpgrade reports whether a portal has refused the phone's protocol version, and none has accepted it since.
// The phone keeps trying, because one portal may be wrong or seized.
func (p *Phone) NeedsUpgrade() bool { return p.visit.needsUpgrade && p.visit.getEstablished() == 0 }

// AssumeRoundTrip gives the next visit, or one that has no attachment yet, the round trip that the driver
// has measured. On a slow link, each handshake would otherwise be abandoned before its response.
func (p *Phone) AssumeRoundTrip(roundTrip time.Duration) {
	if p.visit.getEstablished() == 0 {
		p.visit.estimate.roundTrip, p.visit.estimate.variation = roundTrip, 0
	}
}

func (v *portalConnections) getHandshakeTimeout(a *attachment) time.Duration {
	schedule := timing.HandshakeSchedule
	if v.phone.registration.expectsCalls() {
		schedule = timing.RoamHandshakeSchedule
	}
	if v.isLoginAwaitingSecondPortal(a) {
		return max(timing.WakeHandshakeTimeout, v.estimate.getRepairTimeout())
	}
	if v.isLastReservation(a) && a.unansweredCount > 1 {
		return max(timing.ReservedHandshakeTimeout, v.estimate.getRepairTimeout())
	}
	return max(v.phone.host.drawInterval(schedule, a.unansweredCount), v.estimate.getRepairTimeout())
}

// isLoginAwaitingSecondPortal reports whether the other handshake of a login has measured the round trip that a needs, and no portal has
// deferred one. A phone that was off knows no lost portal, and the schedule's timeout would add a second for each that it draws.
func (v *portalConnections) isLoginAwaitingSecondPortal(a *attachment) bool {
	g := &v.phone.registration
	return g.state == StateLoggingIn && g.request == nil && g.login.deferralEnd == 0 && v.getEstablished() != 0 && !a.isEstablished &&
		a.unansweredCount <= maxQuickHandshakeCount && !v.estimate.isThin() && !v.usesWebSocket()
}

// portalRank orders the candidates for an attachment, the best last.
type portalRank uint8

const (
	portalRankPrevious portalRank = iota
	portalRankLost
	portalRankOrdinary
)

// selectPortal returns a random portal of the best rank that the other attachment does not use, or nil.
func (v *portalConnections) selectPortal(index int) (selected *topology.PortalEntry) {
	portals := getPortals(v.phone.directory, v.region)
	previous, other := v.attachments[index].portal, &v.attachments[1-index]
	bestRank, candidateCount, isProbed := portalRankPrevious, 0, v.phone.host.config.IsPortalProbed
	for portalIndex := range portals {
		portal, rank := &portals[portalIndex], portalRankOrdinary
		switch {
		case (other.isEstablished || other.initiator != nil) && portal.ID == other.portal.ID:
			continue
		case previous != nil && portal.ID == previous.ID:
			rank = portalRankPrevious
		case isProbed != nil && isProbed(portal.ID) || v.isFallbackPortal(portal.ID):
			return portal
		case v.isPortalLost(portal.ID):
			rank = portalRankLost
		}
		if rank < bestRank {
			continue
		}
		if rank > bestRank {
			bestRank, candidateCount = rank, 0
		}
		candidateCount++
		if rank == portalRankPrevious || v.phone.host.config.Random.IntN(candidateCount) == 0 {
			selected = portal
		}
	}
	return selected
}

func (v *portalConnections) handleHandshakePacket(now clock.Time, index int, packet *access.Packet) {
	a := &v.attachments[index]
	switch packet.Kind {
	case access.PacketCookie:
		v.handleCookie(now, index, packet)
	case access.PacketUpgrade:
		v.needsUpgrade = v.needsUpgrade || a.initiator.VerifyUpgradeNotice(packet)
	case access.PacketResponse:
		if session, handshakeResponse, ok := a.initiator.Finish(packet); ok {
			v.establishAttachment(now, index, &session, &handshakeResponse)
		}
	default:
	}
}

// handleCookie repeats the initiation with the portal's cookie. The packet is not authenticated, so
// its delay is capped, and a handshake that outlasts the cookie starts anew after the delay.
func (v *portalConnections) handleCookie(now clock.Time, index int, packet *access.Packet) {
	a := &v.attachments[index]
	v.revokeEarlyFrame(a)
	isRepeated := a.initiator.Packet.Cookie != access.Cookie{} && packet.RetryAfter == 0
	// A draining or full portal gives the longest delay. Another portal is tried at the timeout.
	isAwaited := v.findAwaitedPortal(now, index) != nil || v.isLastReservation(a)
	a.isPortalClosed = packet.RetryAfter >= timing.ClosedRetryAfter
	isClosed := a.isPortalClosed && (a.unansweredCount <= maxClosedPortalCount || isAwaited)
	if a.isCookiePending || isRepeated || isClosed {
		return
	}
	a.initiator.Packet.Cookie = packet.Cookie
	v.endOutage() // A busy region must not pass its load on.
	// The delay does not apply to a handshake whose priority has risen since the refused initiation.
	if packet.RetryAfter == 0 || v.getHandshakePriority() > a.initiator.Packet.Priority {
		v.sendInitiation(now, index)
		return
	}
	a.timer = now.Add(v.drawHandshakeDelay(now, packet.RetryAfter))
	a.isCookiePending = a.timer.Sub(a.requestTime) < timing.CookieLifetime
	v.phone.registration.login.deferralEnd = max(v.phone.registration.login.deferralEnd, min(a.timer.Add(timing.LoginPortalWait), v.phone.registration.login.startTime.Add(timing.MaxLoginDeferral)))
	if a.initiator.Packet.Priority == wire.PriorityNewCall {
		v.handleRefusedCallHandshake(now, index)
	}
}

// drawHandshakeDelay returns the delay after a refused handshake. A phone that is reachable through a portal that will
// stay takes no position in the queue and waits its whole length, so that phones without a portal go first.
func (v *portalConnections) drawHandshakeDelay(now clock.Time, retryAfter time.Duration) time.Duration {
	isRetiring := min(v.attachments[0].retireTimer, v.attachments[1].retireTimer) != clock.Never
	if !v.isReachable() || isRetiring || retryAfter >= timing.ClosedRetryAfter {
		return v.phone.drawRetryDelay(now, retryAfter)
	}
	retryAfter = min(max(retryAfter, timing.MinRetryAfter), timing.MaxQueueWait)
	return v.phone.host.drawBetween(retryAfter/2, retryAfter*3/2)
}

func (v *portalConnections) establishAttachment(now clock.Time, index int, session *access.Session, handshakeResponse *access.HandshakeResponse) {
	v.probeCallsAfterOutage(now, true)
	v.discardFallbackPortals()
	a := &v.attachments[index]
	requestTime, sendTime := a.requestTime, a.sendTime
	isHonored, hasEarlyFrame := a.token.GetDelivery() == handshakeResponse.Token.GetDelivery(), a.initiator.Packet.EarlyFrame != nil && !a.initiator.Hello.IsStandby
	*a = attachment{
		portal: a.portal, session: *session, token: handshakeResponse.Token, resetToken: handshakeResponse.ResetToken,
		timer: clock.Never, retireTimer: clock.Never, sendTime: sendTime, receiveTime: now, isEstablished: true,
		deliverySecret: a.initiator.Hello.FindSecret(handshakeResponse), needsGrant: true,
	}
	if h := v.phone.registration.pushState; h != nil {
		h.passAttachments &^= 1 << index
	}
	v.needsUpgrade, v.isAwaitingDirectoryVersion = false, false
	v.compareClock(index, handshakeResponse)
	v.recordPortalTime(index, handshakeResponse)
	v.phone.calls.revokeCallRefusal()
	a.bounds.ObserveEpoch(handshakeResponse.ClockEpoch, handshakeResponse.PortalTime, now)
	a.bounds.ObserveRoundTrip(handshakeResponse.PortalTime, requestTime, now)
	roundTripTime := now.Sub(sendTime)
	v.measureRoundTrip(now, roundTripTime)
	v.scheduleProof(now, index, now.Sub(requestTime))
	if index == 0 {
		v.mapping.restartTest(now.Add(v.getMappingTestDelay()))
	}
	if sendTime.Sub(requestTime) > timing.MaxClockUncertainty {
		v.probeAttachment(now, index)
	}

	// The other handshake of a login now has a higher priority, and need not wait for its turn.
	if other := &v.attachments[1-index]; v.phone.registration.state == StateLoggingIn && other.isCookiePending {
		other.timer = now
	} else if other.initiator != nil && v.isLoginAwaitingSecondPortal(other) {
		other.timer = min(other.timer, other.sendTime.Add(v.getHandshakeTimeout(other)))
	}

	if !v.attachments[1-index].isEstablished {
		v.preferredIndex = uint8(index)
	}
	if isNamed := v.confirmReservation(now, index, roundTripTime, isHonored, hasEarlyFrame); !isNamed && !v.adoptSuccessor(now, index) {
		v.phone.registration.scheduleRequest(now.Add(v.getRequestDelay(index, roundTripTime)))
		if v.phone.registration.expectsCalls() {
			v.reserveSecondToken() // The request would not wait for a handshake with a third portal.
		}
	}
	if v.outage != nil {
		v.probeAttachment(now, index) // A handshake response does not say whether the portal is isolated.
	}
	v.handleDirectoryVersion(now, index, handshakeResponse.DirectoryVersion)
}

// getRequestDelay returns how long a request waits for the other handshake, after that at index has taken roundTripTime. One
// registration that names both portals is cheaper than two, and survives the loss of either.
func (v *portalConnections) getRequestDelay(index int, roundTripTime time.Duration) time.Duration {
	switch g := &v.phone.registration; {
	case v.attachments[1-index].isEstablished || len(getPortals(v.phone.directory, v.region)) == 1:
		return 0
	case g.state == StateLoggingIn && !g.expectsCalls():
		return timing.LoginPortalWait
	default:
		return min(timing.RoamPortalWait+roundTripTime/2, timing.LoginPortalWait)
	}
}
