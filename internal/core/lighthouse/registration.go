package lighthouse

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

var statuses = [...]signaling.Status{
	registry.Committed:    signaling.StatusCommitted,
	registry.Acknowledged: signaling.StatusAcknowledged,
	registry.Conflict:     signaling.StatusConflict,
	registry.Superseded:   signaling.StatusSuperseded,
}

// newRegistrationRequest counts a resumed registration as admitted work unless it starts a call, so that a storm of logins
// does not stop roams, nor the second request of a login that met a conflict. A spine does not pass wire.PriorityBackground on.
func newRegistrationRequest(origin *requestContext, kind signaling.EnvelopeKind) admission.Request {
	request := admission.Request{Priority: wire.PriorityAdmittedCall, Cost: 0.5}
	if kind == signaling.EnvelopeFull {
		request = admission.Request{Priority: wire.PriorityBackground, Cost: 3}
	}
	if origin.priority == wire.PriorityNewCall {
		request.Priority = wire.PriorityNewCall
	}
	return request
}

// admitRegistration makes the cheap checks, which come before any public-key operation. The parts of a push
// token have the same tag.
func (l *Lighthouse) admitRegistration(now clock.Time, origin *requestContext, kind signaling.EnvelopeKind, tag uint32) bool {
	request := newRegistrationRequest(origin, kind)
	request.Tag = tag
	switch {
	case !l.replica.IsLeader():
		l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonUnavailable}, "not_leader")
		if kind == signaling.EnvelopeResume {
			l.shareRequest(now, origin)
		}
	case !l.replica.HasRoom(request.Priority == wire.PriorityAdmittedCall):
		l.refuseForBacklog(now, origin, kind)
	case !l.limiter.Admit(now, l.Network.GetQueueDelay(), request):
		l.refuseEnvelope(now, origin, l.limiter.NewRefusal(now, request), "lighthouse_overload")
	default:
		return true
	}
	return false
}

// refuseForBacklog lets a resumed registration return at once, because it finds room before any login does.
func (l *Lighthouse) refuseForBacklog(now clock.Time, origin *requestContext, kind signaling.EnvelopeKind) {
	refusal := wire.Refusal{Reason: wire.ReasonOverload, RetryAfter: timing.MinRetryAfter}
	if kind == signaling.EnvelopeFull {
		refusal = l.loginRetries.NewRefusal(now, l.replica.GetServiceInterval(now))
	}
	l.refuseEnvelope(now, origin, refusal, "registry_backlog")
}

// handleRegistration opens envelope.
func (l *Lighthouse) handleRegistration(now clock.Time, origin *requestContext, envelope *signaling.Envelope) {
	// A request has either a random encapsulation or a random salt.
	tag := binary.BigEndian.Uint32(envelope.Encapsulation[:]) ^ binary.BigEndian.Uint32(envelope.Salt[:])
	if !l.admitRegistration(now, origin, envelope.Kind, tag) {
		return
	}
	member, opened := l.openRegistrationKey(envelope)
	if !opened || envelope.Kind == signaling.EnvelopeResume && !l.mayResume(envelope, &member) {
		origin.isUnauthorized = !opened
		l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonStaleKey}, "stale_lighthouse_key")
		return
	}
	plaintext, authentic := member.key.Open(l.buffers.opened[:0], crypt.Uplink, envelope.Sealed)
	if !authentic {
		l.Metrics.CountDrop("invalid_lighthouse_layer")
		return
	}
	origin.route.Key = member.key
	l.processRegistration(now, origin, envelope.Kind, &member, plaintext)
}

// processRegistration authenticates a registration and submits it to the registry.
func (l *Lighthouse) processRegistration(now clock.Time, origin *requestContext, kind signaling.EnvelopeKind, member *handlePlaintext, plaintext []byte) {
	var registration signaling.Registration
	if !registration.Parse(plaintext, kind) {
		l.Metrics.CountDrop("invalid_lighthouse_layer")
		return
	}
	isAuthentic := l.verifyProof(kind, member, &registration)
	if isAuthentic && l.isExpiryDisputed(member) {
		l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonUnavailable}, "wrong_clock")
		return
	}
	if !isAuthentic || !l.isMember(member) {
		// A denial takes the phone offline, so it is sealed: a spine must not be able to forge it.
		l.Metrics.CountRefusal("denied")
		origin.isUnauthorized = true
		delivery := signaling.Delivery{Kind: signaling.KindRefusal, Refusal: wire.Refusal{Reason: wire.ReasonDenied}}
		if isAuthentic && !l.isRevoked(&member.identity) {
			delivery.Refusal.RetryAfter = timing.ExpiryRetryInterval // The only cause is this router's wall clock, which may be wrong.
		}
		l.downlink.SendDelivery(&origin.route, &delivery, origin.getReplyFraming(now))
		return
	}
	origin.flags &^= wire.FlagNoMemberPass
	switch l.senderQuota.Check(now, getQuotaKey(member.identity[:]), wire.ClassRegister) {
	case admission.Accept:
		switch {
		case !l.hasRevocations && registration.IsKeyRequest:
			l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonUnavailable}, "revocations_behind")
		case registration.IsKeyRequest:
			reply := signaling.RegistrationReply{Status: signaling.StatusKeyOnly, RequestID: registration.RequestID, DirectoryKey: l.view.DirectoryKey}
			l.downlink.SendDelivery(&origin.route, &signaling.Delivery{Kind: signaling.KindRegistration, Reply: reply}, origin.getReplyFraming(now))
		case l.replica.HasMoved(&member.identity):
			if origin.referralCount == 0 {
				origin.resume = l.sealResumeHandle(&member.identity, member.certificateExpiry, &member.key)
			}
			l.referRegistration(origin, &member.identity, plaintext)
		case !l.servesIdentity(&member.identity):
			// The phone's directory may be newer than this router's view.
			l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonUnavailable}, "slot_not_served")
		case !l.hasRevocations:
			l.refuseEnvelope(now, origin, wire.Refusal{Reason: wire.ReasonUnavailable}, "revocations_behind")
		case !l.submitRegistration(now, origin, member, &registration):
			l.refuseForBacklog(now, origin, kind)
		}
	case admission.Refuse:
		l.refuseEnvelope(now, origin, admission.QuotaRefusal, "sender_quota")
	case admission.Drop:
		l.Metrics.CountDrop("sender_quota")
	}
}

// openRegistrationKey returns the phone-lighthouse key, and for a resumption the member too.
func (l *Lighthouse) openRegistrationKey(envelope *signaling.Envelope) (handlePlaintext, bool) {
	if envelope.Kind == signaling.EnvelopeFull {
		key, opened := l.task.decapsulate(l.keyring, envelope.GetKeyRequest())
		return handlePlaintext{key: key}, opened
	}
	member, opened := l.openHandle(handle.KindResume, envelope.Resume[:])
	member.key = signaling.DeriveResumedKey(&member.key, &envelope.Salt)
	return member, opened
}

// mayResume is false where only a full registration can succeed or is safe: after the certificate has
// expired, across key generations, since whoever seized the old one knows the secret, and for a slot that
// has moved, whose owner needs the proof.
func (l *Lighthouse) mayResume(envelope *signaling.Envelope, member *handlePlaintext) bool {
	return l.keyring.HasCurrentGeneration(envelope.Resume[:]) && !l.hasExpired(member) && !l.replica.HasMoved(&member.identity)
}

// verifyProof verifies a full registration's proof and copies its identity and expiry to member.
func (l *Lighthouse) verifyProof(kind signaling.EnvelopeKind, member *handlePlaintext, registration *signaling.Registration) bool {
	if kind == signaling.EnvelopeFull {
		certificate := &registration.Certificate
		if !l.task.verifyProof(newProof(l.view, &member.key, registration)) {
			return false
		}
		member.identity, member.certificateExpiry = certificate.GetID(), certificate.GetExpiry().Unix()
	}
	return true
}

func (l *Lighthouse) isMember(member *handlePlaintext) bool {
	return !l.hasExpired(member) && !l.isRevoked(&member.identity)
}

func (l *Lighthouse) hasExpired(member *handlePlaintext) bool {
	return l.ReadWallClock().Unix() >= member.certificateExpiry
}

func (l *Lighthouse) submitRegistration(now clock.Time, origin *requestContext, member *handlePlaintext, registration *signaling.Registration) bool {
	request := registry.Request{
		Identity:          member.identity,
		ExpectedVersion:   registration.ExpectedVersion,
		HeldVersion:       registration.HeldVersion,
		HeldTenure:        registration.HeldTenure,
		Device:            registration.Device,
		Incarnation:       registration.Incarnation,
		RequestID:         registration.RequestID,
		ClaimNonce:        registration.ClaimNonce,
		Takeover:          registration.Takeover,
		VersionOffset:     uint16(l.Random.IntN(registry.VersionOffsetLimit)),
		Logout:            registration.Logout,
		RenewsTenure:      registration.RenewsTenure,
		Route:             origin.route,
		CertificateExpiry: member.certificateExpiry,
		Flags:             origin.flags,
		Resume:            origin.resume,
	}
	if registration.Takeover && origin.isFromMember {
		return true // A logout relies on a takeover's deadline, and no link has checked that since it was kept.
	}
	if l.calls.HasAttempts(&member.identity) {
		l.shareRequest(now, origin)
	}
	// The floor orders a takeover, and a device's first login, against the versions from before a loss of data.
	if _, hasBinding := l.replica.Lookup(&member.identity); registration.Takeover || !hasBinding && registration.HeldVersion == 0 && !registration.Logout {
		request.VersionFloor = l.replica.GetVersionFloor(&member.identity)
	}
	if len(registration.TokenPart) > 0 {
		request.PushToken = l.tokenUploads.addPart(now, &member.identity, registration)
		if request.PushToken == nil {
			return true
		}
	}
	if !l.replica.Submit(now, &request) {
		return false
	}
	l.serveWake(now, origin, &member.identity, registration)
	return true
}

// sendResult answers a registration, and tells the phone that it displaced.
func (l *Lighthouse) sendResult(now clock.Time, result *registry.Result) {
	request, binding := &result.Request, &result.Binding
	if request.IsRefresh {
		if result.Displaced.SpineGroup != 0 {
			l.sendOutranked(&result.Displaced, binding.Version, downlink.NewCallFraming(now, wire.FlagRetransmission))
		}
		if result.Outcome == registry.Superseded {
			l.sendOutranked(&request.Route, request.HeldVersion, downlink.NewCallFraming(now, wire.FlagRetransmission))
		}
		return
	}
	if result.Displaced.SpineGroup != 0 && !request.Logout {
		l.downlink.SendSuperseded(&result.Displaced, binding.Version, binding.Tenure, downlink.NewCallFraming(now, wire.FlagRetransmission))
	}

	delivery := signaling.Delivery{Kind: signaling.KindRegistration, Reply: signaling.RegistrationReply{
		Status: statuses[result.Outcome], RequestID: request.RequestID,
		Version: binding.Version, Tenure: binding.Tenure, Incarnation: binding.Incarnation, Resume: request.Resume, DirectoryKey: l.view.DirectoryKey,
	}}
	if request.Resume == (handle.Resume{}) {
		delivery.Reply.Resume = l.sealResumeHandle(&request.Identity, request.CertificateExpiry, &request.Route.Key)
	}
	if (result.Outcome == registry.Committed || result.Outcome == registry.Acknowledged) && !request.Logout {
		l.sealHandle(delivery.Reply.Sender[:], handle.KindSender, &handlePlaintext{locator: signaling.NewLocator(&request.Identity), tenure: binding.Tenure, key: request.Route.Key})
		delivery.Reply.TURN, delivery.Reply.Token = l.turnIssuer.IssueCredential(l.readLatestTime()), binding.PushToken.GetStatus()
		delivery.Reply.HasRecords = l.calls.HasRecords(now, &request.Identity, request.ClaimNonce)
	}
	framing := downlink.NewRegistrationFraming(now, request.Flags)
	framing.Flags = framing.Flags.With(wire.FlagPrecedesInvite, request.ClaimNonce != 0 && l.calls.HasAttempts(&request.Identity))
	l.downlink.SendDelivery(&request.Route, &delivery, framing)
	l.recordRegistration(&request.Identity) // The previous leader may have committed it.
}

// sealResumeHandle returns the handle by which a phone resumes or refreshes the registration that has key.
func (l *Lighthouse) sealResumeHandle(id *identity.ID, certificateExpiry int64, key *crypt.LayerKey) (sealed handle.Resume) {
	l.sealHandle(sealed[:], handle.KindResume, &handlePlaintext{identity: *id, certificateExpiry: certificateExpiry, key: signaling.DeriveResumeSecret(key)})
	return sealed
}
