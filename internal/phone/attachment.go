package phone

import (
	"crypto/subtle"
	"time"

	"github.com/vanterra/mist/internal/access"
	"github.com/vanterra/mist/internal/clock"
	"github.com/vanterra/mist/internal/timing"
	"github.com/vanterra/mist/internal/topology"
	"github.com/vanterra/mist/internal/wire"
)

// maxClosedPortalCount is the number of portals that a phone skips before it waits for one.
const maxClosedPortalCount = 3

// attachmentSet has bit n set for Phone.attachments[n].
type attachmentSet uint8

const bothAttachments attachmentSet = 0b11

func (s attachmentSet) contains(index int) bool { return s>>index&1 != 0 }

// attachment is the phone's relation to one portal: closed, in a handshake, or established.
type attachment struct {
	// portal stays set after the attachment closes, so that its replacement avoids it.
	portal *topology.PortalEntry
	// initiator is set during the handshake.
	initiator *access.Initiator

	session    access.Session
	token      wire.Token
	resetToken access.ResetToken
	// bounds brackets the portal's clock, in which the deadlines of both directions are written.
	bounds clock.Bounds

	// timer starts a handshake, repeats one with its cookie, or repeats a keepalive.
	timer clock.Time
	// retireTimer replaces an attachment that still answers.
	retireTimer clock.Time
	// requestTime is the first transmission of the handshake, or of the keepalive with echo.
	requestTime clock.Time
	// receiveTime is the arrival of the latest authentic packet, and isolationTime that of the first
	// one in the current run with access.Advice.Isolated.
	receiveTime, isolationTime clock.Time
	echo                       uint32
	// unansweredCount counts the handshakes or keepalives since the portal last answered.
	unansweredCount uint8

	isEstablished, isIsolated bool
	// isCookiePending makes timer send the same initiation again.
	isCookiePending bool
}

// GetPortals returns the portals of the established attachments, and zero for a missing one.
func (p *Phone) GetPortals() (portals [2]topology.RouterID) {
	for index := range p.attachments {
		if a := &p.attachments[index]; a.isEstablished {
			portals[index] = a.portal.ID
		}
	}
	return portals
}

func (p *Phone) getEstablished() (established attachmentSet) {
	for index := range p.attachments {
		if p.attachments[index].isEstablished {
			established |= 1 << index
		}
	}
	return established
}

// getAnswering returns the established attachments that have not missed a whole keepalive exchange.
func (p *Phone) getAnswering() attachmentSet {
	answering := p.getEstablished()
	for index := range p.attachments {
		if int(p.attachments[index].unansweredCount) > len(timing.KeepaliveSchedule) {
			answering &^= 1 << index
		}
	}
	return answering
}

// isReachable reports whether the binding leads to a portal that answers.
func (p *Phone) isReachable() bool { return p.binding.attachments&p.getAnswering() != 0 }

// startVisit replaces both attachments. The old portals are not told: a packet from the new address
// would link the two visits.
func (p *Phone) startVisit(now clock.Time, region topology.GroupID) {
	for index := range p.attachments {
		p.closeAttachment(index)
		p.attachments[index].timer = now
	}
	p.region, p.registrationTimer, p.throttle, p.login.deferralEnd = region, clock.Never, 0, 0
	// A random phase keeps phones that boot together from sending their keepalives together.
	p.keepaliveTimer = now.Add(p.drawBetween(timing.KeepaliveInterval/4, timing.KeepaliveInterval))
}

// closeAttachment erases an attachment, and the keys of every route that has no other.
func (p *Phone) closeAttachment(index int) {
	a := &p.attachments[index]
	switch {
	case a.initiator != nil:
		p.trackAttachment(a.initiator.Packet.ID, false)
	case a.isEstablished:
		p.trackAttachment(a.session.ID, false)
	}
	*a = attachment{portal: a.portal, timer: clock.Never, retireTimer: clock.Never}
	if p.download != nil && p.download.attachmentIndex == index {
		p.download = nil
	}
	p.binding.removeAttachment(index)
	if p.request != nil {
		p.request.previous.removeAttachment(index)
		if p.request.route.removeAttachment(index); p.request.route.attachments == 0 {
			p.request = nil
		}
	}
}

// replaceAttachment closes an attachment and schedules a handshake with another portal. The delay
// spreads the phones of a failed portal, and is skipped if the phone is unreachable meanwhile.
func (p *Phone) replaceAttachment(now clock.Time, index int) {
	hadRequest := p.request != nil
	p.closeAttachment(index)
	if hadRequest && p.request == nil {
		p.scheduleRegistration(now)
	}
	p.attachments[index].timer = now
	if p.isReachable() {
		p.attachments[index].timer = now.Add(p.drawBetween(0, timing.ReplacementJitter))
	}
}

func (p *Phone) trackAttachment(id access.AttachmentID, isOpen bool) {
	if track := p.host.config.TrackAttachment; track != nil {
		track(p, id, isOpen)
	}
}

func (p *Phone) advanceAttachments(now clock.Time) {
	if now >= p.keepaliveTimer {
		// Both keepalives leave together, so that the radio wakes once.
		p.keepaliveTimer = now.Add(timing.KeepaliveInterval - p.drawBetween(0, timing.KeepaliveJitter))
		p.probeAttachment(now, 0)
		p.probeAttachment(now, 1)
	}
	for index := range p.attachments {
		a := &p.attachments[index]
		if now >= a.retireTimer {
			p.retireAttachment(now, index)
		}
		switch {
		case now < a.timer:
		case a.isEstablished:
			p.sendKeepalive(now, index)
		case a.isCookiePending:
			a.isCookiePending = false
			p.sendInitiation(now, a)
		default:
			p.startHandshake(now, index)
		}
	}
}

// retireAttachment replaces a working attachment, but not while the binding depends on it alone.
func (p *Phone) retireAttachment(now clock.Time, index int) {
	if p.binding.attachments == 1<<index {
		p.attachments[index].retireTimer = now.Add(timing.ReplacementJitter)
		return
	}
	p.sendDetach(index)
	p.replaceAttachment(now, index)
}

func (p *Phone) scheduleRetirement(now clock.Time, a *attachment) {
	if a.retireTimer == clock.Never {
		a.retireTimer = now.Add(p.drawBetween(0, timing.ReplacementJitter))
	}
}

// startHandshake abandons any earlier handshake, because a portal answers each ID only once.
func (p *Phone) startHandshake(now clock.Time, index int) {
	a := &p.attachments[index]
	unansweredCount := a.unansweredCount
	// Of two attachments that both fail to open, only the first reports it.
	if unansweredCount > 0 && p.getAnswering() == 0 && (index == 0 || p.attachments[0].isEstablished) {
		p.emitEvent(Event{Kind: EventUnreachable})
	}
	p.closeAttachment(index)
	a.unansweredCount = increment(unansweredCount)
	a.timer = now.Add(p.getHandshakeTimeout(a))
	portal := p.selectPortal(index)
	if portal == nil {
		return
	}
	a.portal = portal
	initiator, err := access.NewInitiator(portal.PublicKey, p.host.config.Random)
	if err != nil {
		return // A portal with an invalid key is handled like one that does not answer.
	}
	a.initiator, a.requestTime = initiator, now
	p.trackAttachment(initiator.Packet.ID, true)
	p.sendInitiation(now, a)
}

func (p *Phone) sendInitiation(now clock.Time, a *attachment) {
	a.timer = now.Add(p.getHandshakeTimeout(a))
	p.host.config.SendPacket(p, a.portal, a.initiator.Packet.Append(p.host.outbound[0][:0]))
}

func (p *Phone) getHandshakeTimeout(a *attachment) time.Duration {
	if p.state == StateRegistered {
		// On a slow access link the schedule alone would abandon every first handshake.
		return max(p.getInterval(timing.RoamHandshakeSchedule, a.unansweredCount), min(2*p.handshakeDuration, timing.HandshakeSchedule[0]))
	}
	return p.getInterval(timing.HandshakeSchedule, a.unansweredCount)
}

// selectPortal returns a random portal of the region that the other attachment does not use, or nil.
// It returns the attachment's previous portal only if there is no alternative.
func (p *Phone) selectPortal(index int) *topology.PortalEntry {
	portals := getPortals(p.directory, p.region)
	previous, other := p.attachments[index].portal, &p.attachments[1-index]
	var selected, fallback *topology.PortalEntry
	candidateCount := 0
	for portalIndex := range portals {
		switch portal := &portals[portalIndex]; {
		case (other.isEstablished || other.initiator != nil) && portal.ID == other.portal.ID:
		case previous != nil && portal.ID == previous.ID:
			fallback = portal
		default:
			if candidateCount++; p.host.config.Random.IntN(candidateCount) == 0 {
				selected = portal
			}
		}
	}
	if selected == nil {
		return fallback
	}
	return selected
}

// HandlePacket processes a packet from a portal. It does not retain source.
func (p *Phone) HandlePacket(now clock.Time, source []byte) {
	var packet access.Packet
	if !packet.Parse(source) {
		return
	}
	for index := range p.attachments {
		switch a := &p.attachments[index]; {
		case a.initiator != nil && a.initiator.Packet.ID == packet.ID:
			p.handleHandshakePacket(now, index, &packet)
		case !a.isEstablished || a.session.ID != packet.ID:
		case packet.Kind == access.PacketData:
			p.handleDataPacket(now, index, &packet)
		case packet.Kind == access.PacketReset && subtle.ConstantTimeCompare(packet.ResetToken[:], a.resetToken[:]) == 1:
			p.replaceAttachment(now, index)
			// A portal forgets an attachment after a long silence of the phone, which affects both.
			p.probeAttachment(now, 1-index)
		}
	}
	if p.state != StateOffline {
		p.advanceRegistration(now)
	}
}

func (p *Phone) handleHandshakePacket(now clock.Time, index int, packet *access.Packet) {
	a := &p.attachments[index]
	switch packet.Kind {
	case access.PacketCookie:
		p.handleCookie(now, a, packet)
	case access.PacketResponse:
		if session, welcome, ok := a.initiator.Finish(packet, p.host.config.Random); ok {
			p.establishAttachment(now, index, &session, &welcome)
		}
	default:
	}
}

// handleCookie repeats the initiation with the portal's cookie. The packet is not authenticated, so
// its delay is capped, and a handshake that outlasts the cookie starts anew after the delay.
func (p *Phone) handleCookie(now clock.Time, a *attachment, packet *access.Packet) {
	isRepeated := a.initiator.Packet.Cookie != access.Cookie{} && packet.RetryAfter == 0
	// A draining or full portal gives the longest delay. Another portal is tried at the timeout.
	isClosed := packet.RetryAfter >= timing.MaxRetryAfter && a.unansweredCount <= maxClosedPortalCount
	if a.isCookiePending || isRepeated || isClosed {
		return
	}
	a.initiator.Packet.Cookie = packet.Cookie
	if packet.RetryAfter == 0 {
		p.sendInitiation(now, a)
		return
	}
	a.timer = now.Add(p.drawRetryDelay(packet.RetryAfter))
	a.isCookiePending = a.timer.Sub(a.requestTime) < timing.CookieLifetime
	p.login.deferralEnd = max(p.login.deferralEnd, min(a.timer.Add(timing.LoginPortalWait), p.login.startTime.Add(timing.MaxLoginDeferral)))
}

func (p *Phone) establishAttachment(now clock.Time, index int, session *access.Session, welcome *access.Welcome) {
	a := &p.attachments[index]
	requestTime := a.requestTime
	*a = attachment{
		portal: a.portal, session: *session, token: welcome.Token, resetToken: welcome.ResetToken,
		timer: clock.Never, retireTimer: clock.Never, receiveTime: now, isEstablished: true,
	}
	a.bounds.ObserveRoundTrip(welcome.PortalTime, requestTime, now)
	roundTripTime := now.Sub(requestTime)
	p.handshakeDuration = roundTripTime
	if roundTripTime > timing.MaxClockUncertainty {
		p.probeAttachment(now, index)
	}

	// One registration that names both portals is cheaper than two, and survives the loss of either.
	var delay time.Duration
	switch {
	case p.attachments[1-index].isEstablished || len(getPortals(p.directory, p.region)) == 1:
	case p.state == StateLoggingIn:
		delay = timing.LoginPortalWait
	default:
		delay = min(timing.RoamPortalWait+roundTripTime/2, timing.LoginPortalWait)
	}
	if !p.attachments[1-index].isEstablished {
		p.preferredIndex = uint8(index)
	}
	p.scheduleRegistration(now.Add(delay))
	p.handleDirectoryVersion(now, index, welcome.DirectoryVersion)
}
