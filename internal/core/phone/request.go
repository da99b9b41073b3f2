package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxUnansweredCount is the number of transmissions of a request without any answer after which the
// phone suspects its spine group. It outlasts an election.
const maxUnansweredCount = 10

// request is one compare-and-swap on the binding. Its ID, keys and attachments never change; a phone
// that needs others starts a new request.
type request struct {
	// payloads holds the wire.SpineEnvelope, or one for each part of a push token.
	payloads [][]byte
	// invitePayload is the same request with the provisional invite of the attempt inviteID, or nil. refreshPayload has its refresh.
	invitePayload, refreshPayload []byte
	inviteID                      CallID
	// earlyInvites wait for the reply.
	earlyInvites []earlyInvite
	retransmitter
	id, expectedVersion uint64
	route               route
	// previous is the binding that the request replaced, once it isCommitted.
	previous        route
	unansweredCount uint8

	isResumed, isCommitted bool
	// isOutdated becomes resumption.isOutdated.
	isOutdated bool
	// isRefused is set while the request waits out a refusal, and isPrompted once recordCommitted acted.
	isRefused, isPrompted bool
	// isDelayed is set from the repair of a cut until the next transmission of a wake's request.
	isDelayed bool
	// isDenied is set after a denial that is not final. The retry is a new request, which has the current certificate.
	isDenied bool
	// isKeyRequest is signaling.Registration.IsKeyRequest. needsOtherGroup is set once the group that it drew cannot help.
	isKeyRequest, needsOtherGroup bool
	// isPaused is set while the request waits for minutes, after such a denial or for the return of its lighthouse group.
	isPaused bool
}

// getOtherRoute returns the route besides the binding by which frames can arrive.
func (r *request) getOtherRoute() *route {
	if r.isCommitted {
		return &r.previous
	}
	return &r.route
}

// recordCommitted retransmits the request by retransmissionTime, after a call message arrived by its route. The
// reply was lost or is late, and the phone cannot respond without the handles in it.
func (r *request) recordCommitted(retransmissionTime clock.Time) {
	if !r.isPrompted {
		r.isPrompted, r.timer = true, min(r.timer, retransmissionTime)
	}
}

// startRequest sends a new request for the established attachments. It continues the backoff of an
// abandoned request that had transmissionCount transmissions.
func (g *registration) startRequest(now clock.Time, transmissionCount uint8) {
	if g.prepareRequest(now, transmissionCount) {
		g.transmitRequest(now)
	}
}

// prepareRequest is startRequest without the transmission. It reports false if it has scheduled another try.
func (g *registration) prepareRequest(now clock.Time, transmissionCount uint8) bool {
	r := &request{id: drawNonzero[uint64](g.phone.host.config.Random), expectedVersion: g.version, isKeyRequest: g.phone.needsKeyRequest()}
	if g.state == StateLoggingIn {
		r.expectedVersion = max(g.version, g.phone.config.VersionHint)
		if g.omitsHeldVersion() {
			r.expectedVersion = max(g.version, g.heldVersion)
		}
	}
	r.route.attachments, r.startTime, r.transmissionCount = g.phone.visit.getEstablished(), now, transmissionCount
	g.phone.visit.reserveSecondToken()
	r.route.reserved = g.phone.visit.getReserved()
	if err := g.sealRequest(r); err != nil {
		// The directory holds an invalid group key. Another spine group or directory may not.
		g.spineGroup = 0
		g.restartRequest(now.Add(timing.MaxRetryAfter))
		return false
	}
	g.request, g.requestTimer = r, clock.Never
	return true
}

// sealRequest sets up the request's keys and encodes its payload. The phone-spine key is fresh even
// for a resumed request, because anything reused would be visible at the portals of two visits.
func (g *registration) sealRequest(r *request) error {
	lighthouse := g.phone.getOwnLighthouseKey()
	if r.isKeyRequest {
		lighthouse = g.phone.drawLighthouseKey()
	}
	envelopes, err := g.sealRegistration(r, lighthouse)
	if err != nil {
		return err
	}
	if g.login.isSpineGroupCommitted {
		g.spineGroup = 0 // An unchanged group would distinguish the replacement of a portal from a roam.
	}
	spine, isListed := g.phone.visit.findSpineKey(g.spineGroup)
	if !isListed {
		spine = g.selectOtherSpineGroup()
	}
	if err := g.phone.visit.completeRoute(&r.route, spine, lighthouse); err != nil {
		return err
	}
	if r.invitePayload != nil {
		r.invitePayload, r.refreshPayload = g.sealForSpine(&r.route, r.invitePayload, false), g.sealForSpine(&r.route, r.refreshPayload, false)
	}
	for _, envelope := range envelopes {
		r.payloads = append(r.payloads, g.sealForSpine(&r.route, envelope, false))
	}
	return nil
}

// completeRoute gives r a fresh phone-spine key, and records its groups and their key generations.
func (v *portalConnections) completeRoute(r *route, spine, lighthouse topology.GroupKey) (err error) {
	r.encapsulation, r.spineKey, err = crypt.Encapsulate(spine.PublicKey, wire.SpineKeyLabel, v.phone.host.config.Random)
	r.spineGroup, r.spineGeneration = spine.ID, spine.Generation
	r.lighthouseGroup, r.lighthouseGeneration = lighthouse.ID, lighthouse.Generation
	r.relayGeneration = getRegion(v.phone.directory, v.region).KeyGeneration
	return err
}

// sealForSpine returns the wire.SpineEnvelope of sealed, which may be in outbound[1].
func (g *registration) sealForSpine(r *route, sealed []byte, isOneWay bool) []byte {
	envelope := wire.SpineEnvelope{Generation: r.spineGeneration, Encapsulation: r.encapsulation}
	uplink := wire.SpineUplink{LighthouseGroup: r.lighthouseGroup, IsOneWay: isOneWay, MemberPass: g.phone.directory.MemberPass, Payload: sealed}
	return r.spineKey.Seal(envelope.Append(nil, wire.ClassRegister), crypt.Uplink, uplink.Append(g.phone.host.outbound[0][:0], wire.ClassRegister))
}

// sealRegistration returns the request's signaling.Envelope for each payload, and puts those of invitePayload and refreshPayload there. It does not resume
// across a key generation, so that a seized key opens nothing that follows its replacement.
func (g *registration) sealRegistration(r *request, lighthouse topology.GroupKey) (envelopes [][]byte, err error) {
	if g.phone.host.config.Enrollment != nil {
		sealed, err := g.phone.sealEnrollment(&r.route, lighthouse)
		return [][]byte{sealed}, err
	}
	random, key := g.phone.host.config.Random, &r.route.lighthouseKey
	message := signaling.Registration{
		ExpectedVersion: r.expectedVersion, HeldVersion: g.heldVersion, HeldTenure: g.tenure,
		Device: g.phone.config.Device, Incarnation: g.incarnation, RequestID: r.id,
		Takeover: g.state == StateLoggingIn && g.login.takeover, Logout: g.state == StateLoggingOut, RenewsTenure: g.renewsTenure,
	}
	if g.isWaking() && !g.login.takeover && g.phone.host.config.PreviewCall == nil {
		message.ClaimNonce = g.phone.calls.incoming.GetNonce()
	}
	if g.omitsHeldVersion() {
		message.HeldVersion, message.HeldTenure = 0, 0
	}
	token := g.getTokenUpload()
	if r.isKeyRequest {
		// Another group has no use for the device's state.
		message, token = signaling.Registration{IsKeyRequest: true, Device: r.id, Incarnation: r.id, RequestID: r.id}, nil
	}
	var envelope signaling.Envelope
	r.isResumed = !r.isKeyRequest && g.resumption.group == lighthouse.ID && g.resumption.generation == lighthouse.Generation
	if r.isResumed {
		envelope.Kind, envelope.Resume = signaling.EnvelopeResume, g.resumption.handle
		random.Fill(envelope.Salt[:])
		*key = signaling.DeriveResumedKey(&g.resumption.secret, &envelope.Salt)
	} else {
		envelope.Kind, envelope.Generation = signaling.EnvelopeFull, lighthouse.Generation
		envelope.Encapsulation, *key, err = crypt.Encapsulate(lighthouse.PublicKey, signaling.KeyLabel, random)
		if err != nil {
			return nil, err
		}
		if reload := g.phone.host.config.ReloadCertificate; reload != nil {
			reload(&g.phone.config.Certificate)
		}
		message.Certificate = g.phone.config.Certificate
		message.Sign(&g.phone.config.PrivateKey, key)
	}
	isCompact := r.isResumed && g.needsFirstPacket() && !message.Takeover && !g.resumption.isOutdated
	// A killed phone's record can be older than its directory.
	message.IsUnpadded = isCompact && g.tenure != 0
	sealMessage := func() []byte {
		return key.Seal(envelope.Append(nil), crypt.Uplink, message.Append(g.phone.host.outbound[0][:0], envelope.Kind))
	}
	if token == nil {
		envelopes = [][]byte{sealMessage()}
		var refresh []byte
		if isCompact {
			message.Invite, refresh, r.inviteID = g.phone.calls.encodeProvisionalInvite(r.startTime)
		}
		if message.Invite != nil {
			r.invitePayload = sealMessage()
			message.Invite = refresh
			r.refreshPayload = sealMessage()
		}
		return envelopes, nil
	}
	for message.TokenPartIndex = range uint8(push.TokenPartCount) {
		message.TokenPart = token.GetPart(message.TokenPartIndex)
		envelopes = append(envelopes, sealMessage())
	}
	return envelopes, nil
}

func (g *registration) retransmitRequest(now clock.Time) {
	switch r := g.request; {
	case r.unansweredCount >= maxUnansweredCount:
		g.selectOtherSpineGroup()
		g.startRequest(now, r.transmissionCount)
	case r.isDenied || r.needsOtherGroup:
		g.startRequest(now, r.transmissionCount)
	case r.isRefused && r.route.attachments != g.phone.visit.getEstablished():
		// The second portal has answered meanwhile. One request for both halves the cost of a storm.
		g.startRequest(now, r.transmissionCount)
	case g.phone.visit.shouldLeavePortal(r.route.attachments, g.expectsCalls()):
		g.startRequest(now, r.transmissionCount)
	default:
		g.transmitRequest(now)
	}
}

// shouldLeavePortal reports whether named holds only a silent portal, and the other one answers. A phone that is
// missing calls does not wait for the end of the keepalive exchange.
func (v *portalConnections) shouldLeavePortal(named attachmentSet, expectsCalls bool) bool {
	answering := v.getAnswering()
	for index := range v.attachments {
		if expectsCalls && named == 1<<index && v.attachments[index].unansweredCount >= suspectCount && v.attachments[1-index].unansweredCount < suspectCount {
			answering &^= named
		}
	}
	return named&answering == 0 && answering != 0
}

// isRoaming reports whether the phone misses calls until its request commits.
func (g *registration) isRoaming() bool {
	return !g.request.isCommitted && g.expectsCalls() && !g.phone.visit.isReachable()
}

// startRequestTransmission counts a transmission through one of usable, and sets the timer for the next.
func (g *registration) startRequestTransmission(now clock.Time, usable attachmentSet) path {
	r := g.request
	schedule, isRoam := timing.RegistrationSchedule, g.isRoaming()
	switch {
	case r.isCommitted:
		schedule = timing.FenceSchedule
	case isRoam:
		schedule = timing.RoamSchedule
	}
	if g.state == StateLoggingIn && g.login.takeover {
		g.takeoverExpiry = now.Add(clock.Stretch(timing.MaxFrameLifetime))
	}
	r.isRefused, r.isDelayed, r.unansweredCount = false, false, incrementSaturating(r.unansweredCount)
	via := g.phone.visit.startTransmission(now, &r.retransmitter, usable, schedule)
	via.priority, g.login.unrefusedCount = g.getRequestPriority(), incrementSaturating(g.login.unrefusedCount)
	via.flags = via.flags.With(wire.FlagDeferrable, r.isCommitted && g.mayRing(g.tenure))
	// A connected call cannot be ended while the phone is unreachable, so it does not back off.
	if isRoam && g.phone.hasConnectedPeer() {
		r.timer = min(r.timer, now.Add(max(timing.InCallRetryAfter, g.phone.visit.estimate.getPathTimeout())))
	}
	if slices.ContainsFunc(g.phone.calls.entries, (*call).isHeld) || g.mayHaveWaitingCaller(now) {
		r.timer = min(r.timer, now.Add(max(timing.MaxRefreshInterval, g.phone.visit.estimate.getPathTimeout()))) // The attempt's own would be no later.
	}
	g.phone.calls.expectPortalPacketForRenewal(now)
	if isRoam && g.state == StateLoggingIn {
		g.advanceWakeTimer(now)
	}
	if g.phone.visit.shouldBackOffForCut() {
		g.backOffRequestForCut(now)
	}
	return via
}

func (g *registration) transmitRequest(now clock.Time) {
	r, isRoam := g.request, g.isRoaming()
	via := g.startRequestTransmission(now, r.route.attachments)
	isDuplicated := isRoam && g.phone.visit.isUrgent(now, now.Sub(r.startTime)) && r.unansweredCount > 2
	for _, payload := range g.getRequestPayloads(now) {
		g.phone.visit.sendFrame(now, via, &r.route, wire.ClassRegister, payload)
		if isDuplicated {
			g.phone.visit.sendFrame(now, g.phone.visit.getDuplicatePath(via, r.route.attachments), &r.route, wire.ClassRegister, payload)
		}
	}
	if isRoam && g.state == StateLoggingIn {
		g.phone.visit.hedgeTransmission(via) // It applies to the frames that are queued.
	}
}

// handleRequestRefusal counts every refusal as an answer, so that the outage of a lighthouse group moves
// none of its phones to another spine group.
func (g *registration) handleRequestRefusal(now clock.Time, refusal *wire.Refusal) {
	r := g.request
	r.unansweredCount = 0
	switch {
	case refusal.Reason == wire.ReasonOverload:
		g.handleRequestOverload(now, refusal)
	case refusal.Reason == wire.ReasonUnavailable && r.isKeyRequest:
		r.needsOtherGroup = true
	case refusal.Reason == wire.ReasonUnavailable:
		g.handleGroupDown(now, refusal)
	case refusal.Reason == wire.ReasonStaleKey && r.isResumed:
		g.resumption = resumption{}
		g.restartRequest(now)
	case refusal.Reason == wire.ReasonStaleKey:
		g.phone.visit.probeDirectory(now)
	}
}

// changeSpineGroup registers through another spine group, if there is one.
func (g *registration) changeSpineGroup(now clock.Time) {
	g.login.noSpineCount = 0
	switch r := g.request; {
	case len(g.phone.visit.getPreferredSpines()) < 2:
	case r == nil:
		g.selectOtherSpineGroup()
		g.scheduleRequest(now)
	default:
		// The change waits for the request's timer, so that a region without any spine backs off.
		r.unansweredCount = maxUnansweredCount
	}
}

// selectOtherSpineGroup draws one of the groups that the region reaches, and not the present one if it can. If the directory has none,
// it returns the zero key, to which encapsulation fails.
func (g *registration) selectOtherSpineGroup() topology.GroupKey {
	spines := slices.DeleteFunc(slices.Clone(g.phone.visit.getPreferredSpines()), func(spine topology.GroupKey) bool { return g.phone.visit.shouldAvoidSpineGroup(spine.ID) })
	if len(spines) == 0 {
		return topology.GroupKey{}
	}
	if len(spines) > 1 {
		spines = slices.DeleteFunc(spines, func(spine topology.GroupKey) bool { return spine.ID == g.spineGroup })
	}
	spine := spines[g.phone.host.config.Random.IntN(len(spines))]
	g.spineGroup, g.login.isSpineGroupCommitted = spine.ID, false
	return spine
}
