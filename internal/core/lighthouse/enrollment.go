package lighthouse

import (
	"net/netip"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The requests that a lighthouse passes to the issuer per timing.QuotaWindow.
const (
	// senderRequestLimit applies to one code or one member, and covers timing.RegistrationSchedule.
	senderRequestLimit = 4
	// kindRequestLimit applies to invitations and to renewals separately, so that a new issuer key stops no invitation.
	kindRequestLimit = 600
)

// IssuerSender sends datagram, which is valid only during the call, without blocking. It reports whether it did.
type IssuerSender func(issuer netip.AddrPort, datagram []byte) bool

// issuerChannel holds no state per request: the route to the phone travels in an enrollment.ReturnHandle.
type issuerChannel struct {
	send      IssuerSender
	returnKey crypt.LayerKey
	// pollTime is when a leader next polls the issuer.
	pollTime clock.Time
}

// returnRoute is the plaintext of an enrollment.ReturnHandle.
type returnRoute struct {
	registry.Route
	flags    wire.Flags
	deadline clock.Time
}

func (r *returnRoute) transcode(c *codec.Codec) {
	codec.Uint64(c, &r.deadline)
	codec.Uint8(c, &r.flags)
	codec.Uint16(c, &r.SpineGroup)
	c.Array(r.SpineHandle[:])
	c.Array(r.Key[:])
}

// SetIssuerSender lets the lighthouse pass requests to the issuer. The driver calls HandleIssuerDatagram with replies.
func (l *Lighthouse) SetIssuerSender(send IssuerSender) {
	l.issuer.send = send
	l.Random.Fill(l.issuer.returnKey[:])
}

// handleEnrollment admits envelope like a login, and passes it to the issuer if it comes from a member or
// from the holder of a code.
func (l *Lighthouse) handleEnrollment(now clock.Time, origin *requestContext, envelope *signaling.Envelope) {
	if l.view.Issuer == nil || l.issuer.send == nil {
		l.Metrics.CountDrop("no_issuer")
		return
	}
	if cost := newRegistrationRequest(origin, signaling.EnvelopeFull); !l.limiter.Admit(now, l.Network.GetQueueDelay(), cost) {
		l.refuseEnvelope(now, origin, l.limiter.NewRefusal(now, cost), "lighthouse_overload")
		return
	}
	var opened bool
	origin.route.Key, opened = l.keyring.Decapsulate(envelope.Generation, envelope.Encapsulation, signaling.EnrollmentKeyLabel)
	if !opened {
		origin.isUnauthorized = true
		l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonStaleKey}, "stale_lighthouse_key")
		return
	}
	var request enrollment.Request
	plaintext, isAuthentic := origin.route.Key.Open(l.buffers.opened[:0], crypt.Uplink, envelope.Sealed)
	switch {
	case !isAuthentic || !request.ParseSigned(plaintext, &origin.route.Key):
		l.Metrics.CountDrop("invalid_lighthouse_layer")
	case request.IsRenewal && l.isExpiryDisputed(&handlePlaintext{certificateExpiry: request.Certificate.GetExpiry().Unix()}):
		l.refuseEnvelope(now, origin, admission.QuotaRefusal, "wrong_clock")
	case !l.mayEnroll(&request):
		l.sendEnrollmentReply(now, &returnRoute{Route: origin.route, flags: origin.flags}, &enrollment.Reply{})
	case l.revocationVersion < l.view.Revocations.ListVersion || l.isAwaitingRevocations || !l.replica.HasLease(now):
		// A revoked member's new certificate could outlast its entry in the list.
		l.refuseEnvelope(now, origin, admission.QuotaRefusal, "revocations_behind")
	case !l.chargeEnrollmentQuota(now, &request):
		l.refuseEnvelope(now, origin, admission.QuotaRefusal, "enrollment_quota")
	default:
		l.forwardEnrollment(&returnRoute{origin.route, origin.flags, now.Add(timing.IssuerReplyTimeout)}, &request)
	}
}

func (l *Lighthouse) mayEnroll(request *enrollment.Request) bool {
	member := handlePlaintext{identity: request.GetID(), certificateExpiry: request.Certificate.GetExpiry().Unix()}
	switch {
	case l.isRevoked(&member.identity):
		return false
	case request.IsRenewal:
		return !l.hasExpired(&member) && request.Certificate.Verify(l.view.ListMemberSigners())
	default:
		return request.Ticket.Verify(l.view.Issuer.ChannelKey)
	}
}

func (l *Lighthouse) chargeEnrollmentQuota(now clock.Time, request *enrollment.Request) bool {
	senderKey, kindKey := getQuotaKey(request.Ticket.ID[:]), uint64(0)
	if id := request.GetID(); request.IsRenewal {
		senderKey, kindKey = getQuotaKey(id[:]), 1
	}
	return l.senderQuota.CountRequest(now, senderKey) <= senderRequestLimit && l.senderQuota.CountRequest(now, kindKey) <= kindRequestLimit
}

func (l *Lighthouse) forwardEnrollment(route *returnRoute, request *enrollment.Request) {
	datagram := enrollment.Datagram{Message: request.Append(l.buffers.plaintext[:0])}
	encoded := codec.Append(l.buffers.opened[:0], func(c *codec.Codec) { route.transcode(c) })
	l.issuer.returnKey.Seal(datagram.Return[:0], crypt.Uplink, encoded)
	if l.issuer.send(l.view.Issuer.Address, datagram.Seal(l.buffers.output[:0], l.view.Issuer.ChannelKey, crypt.Uplink)) {
		l.Metrics.Events.Get("issuer_request").Inc()
	} else {
		l.Metrics.CountDrop("no_issuer")
	}
}

// HandleIssuerDatagram passes the issuer's reply to the phone, or its code rows to the registry. It does not retain sealed.
func (l *Lighthouse) HandleIssuerDatagram(now clock.Time, sealed []byte) {
	if l.handleCodeRows(sealed) {
		return
	}
	var datagram enrollment.Datagram
	var reply enrollment.Reply
	if l.view.Issuer == nil || !datagram.Open(l.buffers.opened[:0], sealed, l.view.Issuer.ChannelKey, crypt.Downlink) || !reply.Parse(datagram.Message) {
		l.Metrics.CountDrop("invalid_issuer_reply")
		return
	}
	var route returnRoute
	plaintext, isAuthentic := l.issuer.returnKey.Open(l.buffers.plaintext[:0], crypt.Uplink, datagram.Return[:])
	codec.Parse(plaintext, func(c *codec.Codec) { route.transcode(c) })
	if !isAuthentic || now > route.deadline {
		l.Metrics.CountDrop("stale_issuer_reply")
		return
	}
	if enrollment.GetIssueTime(datagram.Message).Sub(l.ReadWallClock()).Abs() > timing.MaxIssuerClockSkew {
		l.Metrics.CountDrop("issuer_clock")
		return
	}
	l.Metrics.Events.Get("issuer_reply").Inc()
	l.sendEnrollmentReply(now, &route, &reply)
}

func (l *Lighthouse) sendEnrollmentReply(now clock.Time, route *returnRoute, reply *enrollment.Reply) {
	framing := downlink.NewRegistrationFraming(now, route.flags)
	if !reply.IsGranted {
		l.Metrics.CountRefusal("enrollment_denied")
		framing.Flags &^= wire.FlagRegistered
	}
	l.downlink.SendPlaintext(&route.Route, reply.Append(l.buffers.plaintext[:0]), framing)
}
