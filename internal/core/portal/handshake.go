package portal

import (
	"crypto/subtle"
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxUnprovenHandshakes per timing.QuotaWindow are answered without a cookie. Packets with forged
// source addresses can therefore use about 2% of a CPU. A handshake stops counting at its attachment's first
// packet, which proves the address, so that wakes do not pay a round trip for a storm of logins.
const maxUnprovenHandshakes = 600

// unprovenHandshakeKey counts those handshakes in Portal.quota. No attachment has the delivery ID zero.
const unprovenHandshakeKey = 0

func (p *Portal) handleInitiation(now clock.Time, from access.Endpoint, initiation *access.Packet) {
	if p.attachments.findByID(initiation.ID) != nil {
		p.Metrics.CountDrop("duplicate_handshake")
		return
	}
	if p.draining {
		p.refuseHandshake(now, from, initiation, timing.ClosedRetryAfter, "draining")
		return
	}
	isUnproven := !p.hasValidCookie(now, from, initiation)
	if isUnproven && !p.countUnprovenHandshake(now) {
		p.refuseHandshake(now, from, initiation, 0, "cookie_required")
		return
	}
	if !p.admitHandshake(now, from, initiation) {
		if isUnproven {
			p.quota.RefundRequest(unprovenHandshakeKey) // Refused callers must not cost the callees a round trip for a cookie.
		}
		return
	}
	if !p.reserveEntry() {
		p.refuseHandshake(now, from, initiation, timing.ClosedRetryAfter, "table_full")
		return
	}
	p.completeHandshake(now, from, initiation, isUnproven)
}

// completeHandshake answers an initiation that the portal has admitted.
func (p *Portal) completeHandshake(now clock.Time, from access.Endpoint, initiation *access.Packet, isUnproven bool) {
	var responder access.Responder
	if !responder.ReadInitiation(p.received[:], &p.staticKey, initiation) {
		p.Metrics.CountDrop("invalid_handshake")
		return
	}
	hello, wallTime := &responder.Hello, p.ReadWallClock()
	isFresh := hello.IsFresh(wallTime)
	delivery := p.assignDelivery(now, hello, isFresh)
	if delivery == 0 {
		p.Metrics.CountDrop("duplicate_handshake")
		return
	}
	handshakeResponse := access.HandshakeResponse{
		Token:            wire.NewToken(p.view.Self.ID, p.boot, delivery),
		ResetToken:       p.deriveResetToken(initiation.ID),
		PortalTime:       now,
		ClockEpoch:       p.clockEpoch.number,
		DirectoryVersion: p.directoryVersion,
		UnixTime:         uint32(wallTime.Round(time.Second).Unix()),
	}
	session, response := responder.WriteResponse(p.output[:0], &handshakeResponse, p.Random)
	entry := attachment{
		session: session, delivery: delivery, endpoint: removeSourceHash(from),
		remainingSweeps: p.countSweeps(now, timing.InitialLeaseDuration), isUnproven: isUnproven, awaitsRedirect: hello.IsSuccessor,
	}
	entry.quota.refill(p.Random.Uint64())
	p.attachments.insertEntry(&entry)
	if p.awaitedDeliveries.takeDelivery(delivery) {
		p.markRegistered(p.attachments.findByID(initiation.ID))
	}
	p.holdPolicy(now, p.attachments.findByID(initiation.ID), hello.Lease.Policy)
	p.socket.SendPacket(from, response)
	switch {
	case len(initiation.EarlyFrame) == 0:
	case isFresh:
		p.forwardEarlyFrame(now, p.attachments.findByID(initiation.ID), hello, initiation.EarlyFrame)
	default:
		p.Metrics.CountDrop("stale_initiation")
	}
}

// handleAbandon spares an attachment with a longer lease than the initial one, so that nobody has more time to find the preimage of its ID.
func (p *Portal) handleAbandon(from access.Endpoint, packet *access.Packet) {
	entry := p.attachments.findByID(packet.ID.DeriveID())
	if entry != nil && entry.endpoint.IP == from.IP && time.Duration(entry.remainingSweeps)*timing.AttachmentSweepInterval <= timing.InitialLeaseDuration {
		p.removeAttachment(entry)
	}
}

// countUnprovenHandshake charges a handshake from an unverified address, and reports whether it is within the limit.
func (p *Portal) countUnprovenHandshake(now clock.Time) (isPermitted bool) {
	return p.quota.CountRequest(now, unprovenHandshakeKey) <= maxUnprovenHandshakes
}

func (p *Portal) refuseHandshake(now clock.Time, to access.Endpoint, initiation *access.Packet, retryAfter time.Duration, metricReason string) {
	p.Metrics.CountRefusal(metricReason)
	p.sendPacket(to, &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: p.deriveCookie(now, to), RetryAfter: retryAfter})
}

// hasValidCookie accepts the cookies of this period and the previous one.
func (p *Portal) hasValidCookie(now clock.Time, from access.Endpoint, initiation *access.Packet) bool {
	matches := func(issueTime clock.Time) bool {
		expected := p.deriveCookie(issueTime, from)
		return subtle.ConstantTimeCompare(expected[:], initiation.Cookie[:]) == 1
	}
	return initiation.Cookie != access.Cookie{} && (matches(now) || matches(now.Add(-timing.CookieLifetime)))
}

// deriveCookie binds a cookie to the port as well, so that phones behind one NAT share none.
func (p *Portal) deriveCookie(issueTime clock.Time, endpoint access.Endpoint) access.Cookie {
	context := binary.BigEndian.AppendUint16(endpoint.IP[:], endpoint.Port)
	context = binary.BigEndian.AppendUint64(context, uint64(issueTime/clock.Time(timing.CookieLifetime)))
	key := p.cookieKey.Derive("cookie", context)
	return access.Cookie(key[:])
}

func (p *Portal) deriveResetToken(id access.AttachmentID) access.ResetToken {
	key := p.resetKey.Derive("reset token", binary.BigEndian.AppendUint64(nil, uint64(id)))
	return access.ResetToken(key[:])
}
