// Package lighthouse is the core of a lighthouse, which authenticates registrations and routes call
// messages by its group's bindings. It knows identities and opaque spine handles, and never a phone
// address, a portal, a region or a session description. Package calls has what only a leader does.
package lighthouse

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/calls"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/push"
	"github.com/vanterra/mist/internal/core/lighthouse/redelivery"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/turnrest"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Lighthouse implements node.Core.
type Lighthouse struct {
	node.Environment
	view           *topology.View
	keyring        *handle.Keyring
	replica        *registry.Replica
	readiness      node.Readiness
	otherMembers   []topology.RouterID
	otherGroups    []topology.GroupID
	groupHomes     map[topology.GroupID]topology.Home
	slotHistory    topology.SlotHistory
	revokedMembers map[[32]byte]bool
	turnIssuer     turnrest.Issuer

	revocations       revocation.List
	revocationVersion uint64
	// hasViewRevocations is set while the lighthouse knows every revocation of its view, and hasRevocations if it also awaits no list.
	hasViewRevocations, isAwaitingRevocations, hasRevocations bool
	// knownRevocationCount counts the revocations, omitted ones included, of the last view for which hasViewRevocations was set.
	knownRevocationCount uint64
	issuer               issuerChannel

	// limiter has the highest target delay, so spines and other groups refuse on the lighthouse's behalf first.
	limiter *admission.Limiter
	// loginRetries schedules the logins that found the registry's backlog full.
	loginRetries admission.RetryQueue
	groupGates   admission.Gates
	transitGate  *admission.UplinkGate
	senderQuota  admission.Quota
	// finalQuota counts each sender's messages with IsFinal.
	finalQuota admission.Quota
	callers    recentCallers

	downlink   *downlink.Sender
	calls      *calls.Leader
	pushes     *push.Client
	deliveries redelivery.Log
	// registeredIDs lists the phones that have registered since the last Advance, and may have missed a message.
	registeredIDs []identity.ID
	tokenUploads  tokenUploads
	displacements displacementQueue
	// standbyRequests and heldClaims are in order of arrival.
	heldClaims      []*heldClaim
	standbyRequests []standbyRequest
	buffers         buffers
	// task is that of the frame in HandleFrame, or nil.
	task *task
}

// buffers holds what a lighthouse copies from a frame. Advance erases it.
type buffers struct {
	sender            handle.Sender
	handleContents    [handle.PeerSize]byte
	opened, plaintext [wire.MaxPayloadSize]byte
	output            [wire.MaxFrameSize]byte
	maskedBody        [signaling.MaxBodySize]byte
	// latestTaskBox keeps the fragments of one invite from having a task each.
	latestTaskBox signaling.Box
}

// New returns a lighthouse core that drives replica. The driver may reload keyring between calls.
func New(environment node.Environment, view *topology.View, keyring *handle.Keyring, replica *registry.Replica) *Lighthouse {
	lighthouse := &Lighthouse{
		Environment:   environment,
		keyring:       keyring,
		replica:       replica,
		downlink:      downlink.NewSender(environment, replica),
		displacements: displacementQueue{readyLinks: map[topology.RouterID]clock.Time{}},
		tokenUploads:  newTokenUploads(environment.Metrics),
		limiter:       admission.NewLastResortLimiter(2 * timing.InteriorAdmissionTarget),
	}
	lighthouse.pushes = push.NewClient(environment, lighthouse.getPushToken)
	lighthouse.calls = calls.NewLeader(calls.Config{
		Environment: environment, Replica: replica, Downlink: lighthouse.downlink, Pushes: lighthouse.pushes,
		IsRevoked: func(id identity.ID) bool { return lighthouse.isRevoked(&id) }, ForwardBody: lighthouse.forwardBody, SendReceipt: lighthouse.sendFinalReceipt,
		SendUncommitted: lighthouse.sendUncommitted, ReferUncommitted: lighthouse.referUncommitted,
	})
	lighthouse.pushes.SetGroup(push.Group{SendNotice: lighthouse.sendPushNotice, NeedsPush: lighthouse.calls.NeedsPush})
	lighthouse.installView(view)
	replica.SetResultHandler(lighthouse.sendResult)
	replica.SetNoticeHandler(lighthouse.handleNotice)
	replica.SetRegistrationHandler(lighthouse.recordRegistration)
	return lighthouse
}

// SetView implements node.Core.
func (l *Lighthouse) SetView(now clock.Time, view *topology.View) {
	l.installView(view)
	l.replica.SetView(now, view)
}

func (l *Lighthouse) installView(view *topology.View) {
	l.view, l.otherMembers, l.turnIssuer = view, nil, turnrest.NewIssuer(view)
	for _, neighbor := range view.Neighbors {
		if neighbor.Level == topology.Lighthouse && neighbor.Group == view.Self.Group {
			l.otherMembers = append(l.otherMembers, neighbor.ID)
		}
	}
	l.otherGroups, l.slotHistory = view.ListOtherLighthouseGroups(), view.GetSlotHistory()
	l.groupHomes = view.MapLighthouseHomes()
	l.groupGates = admission.NewGates(l.Network, view, topology.Lighthouse, timing.InteriorAdmissionTarget, admission.GetExchangeDelay).InheritLimits(l.groupGates)
	l.transitGate = admission.NewTransitGate(l.Network, view).InheritLimit(l.transitGate)
	l.downlink.SetView(view)
	l.pushes.Gateways.SetView(view)
	l.updateRevokedMembers()
}

// Advance implements node.Core.
func (l *Lighthouse) Advance(now clock.Time) (clock.Time, error) {
	l.replica.SetStaleKeys(l.Network.HasStaleKeys())
	l.copyDisplacements(now)
	l.calls.RunTimers(now)
	next, err := l.replica.Advance(now)
	l.redeliver(now)
	next = min(next, l.calls.Advance(now), l.pushes.Advance(now), l.advanceStandbyRequests(now), l.advanceHeldClaims(now), l.repeatDisplacementNotices(now), l.advanceCodeRows(now))
	l.buffers = buffers{}
	l.downlink.Erase()
	ready, readinessTime := l.readiness.Check(now, l.Network, l.view)
	l.Network.SetStatus(node.Status{Ready: ready && l.hasRevocations && l.replica.HasLease(now), Leader: l.replica.IsLeader(), Keys: l.keyring.GetGenerations()})
	next = min(next, l.senderQuota.Advance(now), l.finalQuota.Advance(now), l.limiter.Advance(now), l.loginRetries.Advance(now), l.groupGates.Advance(now))
	return min(next, readinessTime, l.deliveries.Advance(now), l.tokenUploads.erase(now), l.callers.erase(now), l.transitGate.Advance(now)), err
}

// HandleFrame implements node.Core.
func (l *Lighthouse) HandleFrame(now clock.Time, frame node.Frame) {
	l.task, _ = frame.Task.(*task)
	defer func() { l.task = nil }()
	var forward signaling.Forward
	// The fence relies on this bound, and links permit a longer one.
	fromLighthouse := frame.From.Level == topology.Lighthouse
	frame.Deadline = min(frame.Deadline, now.Add(l.getMaxLifetime(frame.From)))
	switch {
	case fromLighthouse && frame.Class == wire.ClassControl && frame.From.Home != l.view.Self.Home:
		l.Metrics.CountDrop("foreign_referral")
	case fromLighthouse && frame.Class == wire.ClassControl && frame.From.Group == l.view.Self.Group:
		l.replica.HandleFrame(now, frame)
	case fromLighthouse && frame.Class == wire.ClassControl:
		l.replica.HandleMoveFrame(now, frame)
	case fromLighthouse && forward.Parse(frame.Payload) && forward.Kind.GetClass() == frame.Class:
		l.deliverForward(now, &forward, forwardSource{group: frame.From.Group, deadline: frame.Deadline})
	case fromLighthouse && (l.handleStandbyRequest(now, &frame) || l.handleReferral(now, &frame)):
	case !fromLighthouse && l.replica.HandleSpineFrame(now, &frame):
	case !fromLighthouse:
		l.handleEnvelope(now, requestContext{class: frame.Class, deadline: frame.Deadline, payload: frame.Payload}, frame.From.Group)
	default:
		l.Metrics.CountDrop("malformed_frame")
	}
}

// handleEnvelope dispatches origin.payload, which a spine of spineGroup has sent.
func (l *Lighthouse) handleEnvelope(now clock.Time, origin requestContext, spineGroup topology.GroupID) {
	var up wire.Up
	var envelope signaling.Envelope
	if !up.Parse(origin.payload, topology.Spine) || !envelope.Parse(up.Payload) || up.OmitsRoute && origin.class == wire.ClassRegister ||
		envelope.Kind.HasSubmission() == (origin.class == wire.ClassRegister) {
		l.Metrics.CountDrop("malformed_frame")
		return
	}
	if !up.OmitsRoute {
		origin.route = registry.Route{SpineGroup: spineGroup, SpineHandle: handle.Spine(up.Route)}
	}
	origin.flags, origin.priority = up.Flags, up.Priority
	switch envelope.Kind {
	case signaling.EnvelopeCall:
		l.handleSubmission(now, &origin, &envelope)
	case signaling.EnvelopeAbbreviatedCall:
		l.handleAbbreviatedCall(now, &origin, &envelope)
	case signaling.EnvelopeEnrollment:
		l.handleEnrollment(now, &origin, &envelope)
	case signaling.EnvelopeRefresh:
		l.handleRefresh(now, &origin, &envelope)
	default:
		l.handleRegistration(now, &origin, &envelope)
	}
}

// getQuotaKey returns 64 bits of a public key. No member can find a certified key that collides.
func getQuotaKey(prefix []byte) uint64 { return binary.LittleEndian.Uint64(prefix) }
