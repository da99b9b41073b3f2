package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/turnrest"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// registration is what a phone knows about its binding.
type registration struct {
	phone       *Phone
	incarnation uint64
	// request is the registration or logout in progress.
	request *request
	login   login
	// pushState is nil unless the phone has a push token.
	pushState *pushState

	// version is the highest version seen, which the next request expects.
	version uint64
	// heldVersion is that of the device's newest committed request, or the result of GetSupersedingVersion if that is not zero.
	heldVersion uint64
	// tenure is that of the newest committed request, or zero if the phone holds none.
	tenure uint64
	// acknowledgedVersion is the device's newest version that has been acknowledged, or zero if the phone knows none.
	acknowledgedVersion uint64

	// takeoverExpiry is when the latest transmission of a takeover can no longer arrive.
	takeoverExpiry clock.Time
	// requestTimer starts the next request, once none is in progress.
	requestTimer clock.Time
	// queuePosition lasts from the first refusal of a handshake or request to the next acknowledgment.
	queuePosition wire.QueuePosition

	// binding is the route of the phone's newest committed request. All calls are sent by it.
	binding    route
	resumption resumption
	// spineGroup is the group of the next request, or zero before the first of a visit.
	spineGroup topology.GroupID
	// refreshAgeSeconds sums the keepalive intervals since the last acknowledgment or refresh.
	refreshAgeSeconds uint16
	// refusalCount counts the refused handshakes and requests since the last acknowledgment or push.
	refusalCount uint8
	// successorCount is the serial number of the latest successor. It outlasts a binding, like the relays' redirects.
	successorCount       uint8
	state                State
	isTenureAcknowledged bool
	// renewsTenure is set from renewTenureForEnds to the commit of the new tenure, which needs no acknowledgment of its own.
	renewsTenure bool
	// hasLoggedOut is set from EventLoggedOut to the next commit.
	hasLoggedOut bool
}

// resumption lets the next request omit the public-key operations of the phone-lighthouse layer.
type resumption struct {
	handle handle.Resume
	secret crypt.LayerKey
	// group and generation name the lighthouse key which protected the first request of the chain.
	group      topology.GroupID
	generation uint8
	// isOutdated is set if a directory has changed any group's key or slots since the last request was sealed. The phones of that
	// group cannot resume, so the next request of every phone has the length of a full one.
	isOutdated bool
}

// login is the progress of the latest Login.
type login struct {
	// startTime is the time of Login, and from its first commit on the time of that.
	startTime clock.Time
	// deferralEnd is the time until which the login waits for a second portal that has deferred its
	// handshake. A binding with one portal would not survive that portal, and would soon be replaced.
	deferralEnd clock.Time
	takeover    bool
	// isForCall is set from WakeToCall until a push arrives.
	isForCall bool
	// isDeferred is set from the refusal of that call until the wake gets another purpose, or a reply.
	isDeferred bool
	// isAdmissionTaken is set once an attempt has used the admission of that wake.
	isAdmissionTaken bool
	// hasReply is set once a lighthouse has answered a request of the login.
	hasReply bool
	// unrefusedCount is zero if no transmission of a request can have committed.
	unrefusedCount uint8
	// isCommitted is set once the login has held the binding. It never displaces anyone afterwards.
	isCommitted bool
	// isFailingOver is set from failOver to the next commit.
	isFailingOver bool
	// portalSwitchCount is the number of times that a wake has replaced both of its portals.
	portalSwitchCount uint8
	// noSpineCount is the number of consecutive refusals for wire.ReasonNoSpine.
	noSpineCount uint8
	// validDayCount is the number of whole days after startTime, up to 255, for which the certificate is valid by the time in the
	// latest commit. A wider field would enlarge every idle phone.
	validDayCount uint8
	// isSpineGroupCommitted reports that a lighthouse has stored registration.spineGroup, so that the next request draws anew.
	isSpineGroupCommitted bool
	// followsOtherDevice is set if another device's takeover or a logout may have removed the phone's push token.
	followsOtherDevice bool
	// isShuttingDown is set from StartShutdown until PowerOff.
	isShuttingDown bool
	// olderDirectoryAttachments holds those whose portals have last announced an older directory, which topology.Directory.FallbackVersion permits.
	olderDirectoryAttachments attachmentSet
	// hasDeferredLogout is set once a Logout has waited for the peers of calls.
	hasDeferredLogout bool
}

// scheduleRequest makes a new request start no later than startTime, or when the one in progress
// completes. Requests are sequential because each expects the version that the previous one wrote.
func (g *registration) scheduleRequest(startTime clock.Time) {
	g.requestTimer = min(g.requestTimer, startTime)
}

// RefreshRegistration makes a registered phone emit another EventRegistered, with a current TURN credential.
func (p *Phone) RefreshRegistration(now clock.Time) {
	if p.registration.expediteRefresh(now) {
		p.Advance(now)
	}
}

// expectsCalls reports whether an invite rings as soon as the phone has a route, as in a roam or a wake.
func (g *registration) expectsCalls() bool {
	isEntitled := g.isTenureAcknowledged || g.continuesAcknowledgedBinding() && !g.login.takeover
	return g.state == StateRegistered || g.state == StateLoggingIn && isEntitled && !g.isLeavingTenure()
}

// continuesAcknowledgedBinding reports whether no device has taken the identity since this one's last acknowledgment, as far as
// the phone knows. No other device can then be the acknowledged one, so the phone need not wait for the fence.
func (g *registration) continuesAcknowledgedBinding() bool {
	return g.acknowledgedVersion != 0 && max(g.version, g.heldVersion)-g.acknowledgedVersion < signaling.TakeoverVersionGap
}

// acceptsInvites reports whether the phone processes an invite that was routed under tenure.
func (g *registration) acceptsInvites(tenure uint64) bool {
	return tenure == g.tenure && g.state != StateOffline && g.phone.GetState() != StateLoggingOut && !g.isLeavingTenure()
}

// isLeavingTenure reports whether a call that started now would end with the tenure or the process.
func (g *registration) isLeavingTenure() bool { return g.renewsTenure || g.login.isShuttingDown }

// mayRing reports whether the phone may respond to that invite, claim it and ring.
func (g *registration) mayRing(tenure uint64) bool {
	return g.acceptsInvites(tenure) && (g.isTenureAcknowledged || g.continuesAcknowledgedBinding())
}

// isWaking reports whether an invite may be waiting for the commit of the phone's login.
func (g *registration) isWaking() bool { return g.state == StateLoggingIn && g.expectsCalls() }

// needsFirstPacket reports whether the phone's next request is so urgent that it travels in an initiation.
func (g *registration) needsFirstPacket() bool {
	return g.isWaking() || g.login.isFailingOver && g.expectsCalls() && !g.isLeavingTenure()
}

// restartRequest abandons the request in progress for a new one.
func (g *registration) restartRequest(startTime clock.Time) {
	g.request, g.requestTimer = nil, startTime
}

// refreshBinding replaces a binding whose handles a router no longer opens.
func (g *registration) refreshBinding(now clock.Time) {
	if g.request == nil {
		g.scheduleRequest(now)
	} else if g.request.isCommitted {
		g.restartRequest(now)
	}
}

func (g *registration) getNextTimer() clock.Time {
	return min(g.getRequestTimer(), g.getSuspensionTimer())
}

func (g *registration) getRequestTimer() clock.Time {
	switch {
	case g.request != nil && g.request.route.attachments == 0:
		return clock.Never // The initiations repeat it.
	case g.request != nil:
		return g.request.timer
	case g.phone.visit.getEstablished() == 0 || g.phone.lacksRequestKeys():
		return clock.Never
	case g.state == StateLoggingIn && !g.expectsCalls() && g.phone.visit.getEstablished() != bothAttachments:
		return max(g.requestTimer, g.login.deferralEnd)
	default:
		return g.requestTimer
	}
}

func (g *registration) advance(now clock.Time) {
	switch {
	case now < g.getRequestTimer():
	case g.request == nil:
		g.startRequest(now, 0)
	default:
		g.retransmitRequest(now)
	}
	g.advanceSuspension(now)
}

func (g *registration) handleRegistrationReply(now clock.Time, reply *signaling.RegistrationReply, downlink *wire.SpineDownlink) {
	r := g.request
	if r == nil || reply.RequestID != r.id {
		return
	}
	g.reportDirectoryKey(reply)
	if r.isKeyRequest {
		return
	}
	// A lower version is from a delayed reply or a deposed leader. One that persists means that an
	// operator rebuilt the group from an old disk, and the phone would otherwise never register again.
	if reply.Version < g.version && !g.omitsHeldVersion() && (r.isCommitted || r.transmissionCount < maxUnansweredCount) {
		return
	}
	r.unansweredCount, g.phone.config.VersionHint = 0, 0
	g.login.hasReply, g.login.isDeferred = true, false
	g.phone.visit.estimate.addRegistrationTime(now.Sub(r.startTime))
	g.resumption = resumption{reply.Resume, signaling.DeriveResumeSecret(&r.route.lighthouseKey), r.route.lighthouseGroup, r.route.lighthouseGeneration, r.isOutdated}
	switch {
	case reply.Status == signaling.StatusConflict || reply.Status == signaling.StatusSuperseded:
		g.handleConflict(now, reply)
	case g.state == StateLoggingOut:
		g.version = reply.Version
		if reply.Status == signaling.StatusAcknowledged {
			g.phone.goOffline(EventLoggedOut, ReasonLoggedOut)
		}
	case r.isCommitted && (reply.Version != g.heldVersion || reply.Tenure != g.tenure):
		// The group has lost the commit and repeated it, so the binding's handles name another tenure.
		g.version = reply.Version
		g.restartRequest(now)
	case downlink.Kind == wire.DownlinkCommitted:
		g.handleCommit(now, reply, downlink.Uplink)
	}
}

// handleCommit processes a reply with StatusCommitted or StatusAcknowledged.
func (g *registration) handleCommit(now clock.Time, reply *signaling.RegistrationReply, uplink handle.Uplink) {
	r := g.request
	isFirstReply, earlyInvites, wasEntitled := !r.isCommitted, r.earlyInvites, g.continuesAcknowledgedBinding()
	if isFirstReply {
		r.route.uplink, r.route.sender, r.earlyInvites = uplink, reply.Sender, nil
		g.adoptBinding(now, reply)
		g.adoptTokenStatus(now, reply.Token)
		g.recordLighthouseTime(now, &reply.TURN)
	}
	if reply.HasRecords && (isFirstReply || !wasEntitled) {
		g.phone.calls.incoming.StartFetch()
	}
	if g.login.isShuttingDown {
		g.phone.emitRecord()
		return
	}
	isResumed := g.state == StateLoggingIn && g.isTenureAcknowledged && !g.login.takeover
	if isResumed {
		g.state = StateRegistered
		g.phone.emitEvent(Event{Kind: EventResumed, Version: g.version, TURN: reply.TURN})
	}
	if reply.Status == signaling.StatusAcknowledged {
		g.completeRequest(now, reply.TURN)
	} else if isFirstReply && !isResumed && g.phone.mayCall() && (g.state == StateLoggingIn || reply.TURN.Expiry != 0) {
		g.phone.emitEvent(Event{Kind: EventCommitted, Version: g.version, TURN: reply.TURN})
	}
	if isFirstReply {
		g.phone.handleEarlyInvites(now, earlyInvites, g.binding.attachments)
	}
	if isFirstReply || !wasEntitled && g.request == nil {
		g.phone.emitRecord()
	}
}

// handleConflict retries against the current version if the phone is entitled to replace it.
func (g *registration) handleConflict(now clock.Time, reply *signaling.RegistrationReply) {
	g.version = reply.Version
	isOwn := reply.Incarnation == g.incarnation
	g.login.isSpineGroupCommitted = isOwn // An earlier request has committed without a reply.
	if !isOwn && g.state == StateLoggingOut {
		g.handleLogoutConflict(now, reply)
		return
	}
	isOther := !isOwn && reply.Version != 0
	isSuperseded := reply.Status == signaling.StatusSuperseded || g.isDisplaced() && reply.Version < g.heldVersion
	switch {
	case isSuperseded && !g.login.isCommitted && g.request.startTime < g.takeoverExpiry:
		// The request may have overtaken a cancelled takeover, whose commit would leave both devices offline.
		g.replaceTenure()
		g.restartRequest(g.takeoverExpiry)
		return
	case isSuperseded || isOther && g.login.isCommitted:
		// A login retries only until it has held the binding, so that two devices cannot livelock.
		g.reportSuperseded()
		return
	case !isOwn:
		isLogout := reply.Incarnation == 0 && reply.Version > g.heldVersion
		g.login.followsOtherDevice = g.login.followsOtherDevice || isLogout || isOther && g.login.takeover
		g.replaceTenure()
	}
	g.restartRequest(now)
}

// handleLogoutConflict completes a logout only if no route leads to this device, or can still do so. A
// route to a later run on the device is not the phone's to remove.
func (g *registration) handleLogoutConflict(now clock.Time, reply *signaling.RegistrationReply) {
	mayBeLaterRun := !g.phone.config.IsOnlyRun && reply.Incarnation != 0 && reply.Tenure > g.heldVersion
	switch {
	case !g.login.isCommitted && reply.Status == signaling.StatusConflict && !mayBeLaterRun:
		g.restartRequest(now)
	case !g.login.isCommitted && g.request.startTime < g.takeoverExpiry:
		g.version = 0 // The next request only asks whether the takeover has committed.
		g.restartRequest(g.takeoverExpiry)
	default:
		g.phone.goOffline(EventLoggedOut, ReasonLoggedOut)
	}
}

// adoptBinding makes the committed request's route the binding. The previous route still receives
// until the acknowledgment, because frames that were sent by it may be in flight.
func (g *registration) adoptBinding(now clock.Time, reply *signaling.RegistrationReply) {
	r := g.request
	if reply.Tenure != g.tenure {
		// A renewal has replaced the phone's own version, so no other process has held the binding.
		staysAcknowledged := g.renewsTenure && g.isTenureAcknowledged
		g.replaceTenure()
		g.isTenureAcknowledged = staysAcknowledged
	}
	if h := g.pushState; h != nil {
		h.retransmitter = retransmitter{timer: now}
	}
	if !g.login.isCommitted {
		g.login.startTime = now
	}
	wasUnreachable := !g.phone.visit.isReachable() || g.binding.spineGroup != r.route.spineGroup
	hasNewKeys := g.binding.spineGeneration != r.route.spineGeneration || g.binding.lighthouseGeneration != r.route.lighthouseGeneration || g.binding.lighthouseGroup != r.route.lighthouseGroup
	r.isCommitted, r.previous, g.binding, g.login.isSpineGroupCommitted = true, g.binding, r.route, true
	r.timer = now.Add(g.phone.host.drawInterval(timing.FenceSchedule, 1))
	g.version, g.heldVersion, g.tenure, g.login.isCommitted = reply.Version, reply.Version, reply.Tenure, true
	g.phone.config.isSuperseded, g.hasLoggedOut, g.login.isFailingOver = false, false, false
	if wasUnreachable {
		g.phone.calls.resumeCalls(now)
	} else if hasNewKeys {
		g.phone.resumeEnds(now)
	}
}

// completeRequest accepts the acknowledgment and, with the request, erases the keys of the previous
// version.
func (g *registration) completeRequest(now clock.Time, credential turnrest.Credential) {
	// The handles were sealed at the request's start, however long its fence took.
	if epoch := g.phone.directory.HandleEpoch; epoch > 0 {
		g.scheduleRequest(g.request.startTime.Add(g.phone.host.drawBetween(epoch/2, timing.GetMaxRegistrationInterval(epoch))))
	}
	*g.request = request{}
	g.request, g.refreshAgeSeconds, g.queuePosition, g.refusalCount = nil, 0, wire.QueuePosition{}, 0
	if g.pushState != nil {
		// A caller can cause this phone's registration, so the next refresh must not date it.
		g.refreshAgeSeconds = uint16(g.phone.host.drawBetween(0, timing.BindingRefreshInterval) / time.Second)
	}
	if g.state != StateSuspending {
		g.state = StateRegistered
	}
	wasFenced := !g.mayRing(g.tenure)
	g.isTenureAcknowledged, g.acknowledgedVersion = true, g.version
	g.phone.emitEvent(Event{Kind: EventRegistered, Version: g.version, TURN: credential})
	if wasFenced {
		g.phone.ResumePostponedInvites(now)
	}
}

// handleSupersededNotice processes a lighthouse's report of the binding that replaced the phone's.
func (g *registration) handleSupersededNotice(isPending bool, notice *signaling.Delivery) {
	ownTenure := g.tenure
	if isPending {
		ownTenure = g.request.expectedVersion + 1 // The newest tenure that the request can have begun.
	}
	switch {
	case notice.Tenure <= ownTenure || g.state == StateLoggingOut:
	case g.renewsTenure:
		// The tenure may be the phone's own next one. The reply to its request decides.
	case isPending || g.login.isCommitted:
		g.version = max(g.version, notice.Version)
		g.reportSuperseded()
	default:
		// The notice concerns the tenure before the current login, which continues.
		g.replaceTenure()
	}
}

// endTenure erases the binding and ends all calls, whose peers can no longer reach the phone.
func (g *registration) endTenure(reason Reason) {
	for _, c := range g.phone.calls.entries {
		c.discardPausedClaim()
		c.reportEnd(c.receiveTime, OutcomeTimedOut, reason) // The time only dates the release of a claim.
	}
	g.phone.calls.entries, g.phone.calls.inboxRequest = nil, nil
	g.binding, g.tenure, g.isTenureAcknowledged, g.renewsTenure = route{}, 0, false, false
}
