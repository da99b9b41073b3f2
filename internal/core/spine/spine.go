// Package spine is the core of a spine, which connects the relays to the lighthouses and ends the
// phone-spine layer, so that no ciphertext is seen both above and below it. It knows regions and
// lighthouse groups, and never an identity, a phone address or a portal. It keeps no state per phone,
// except for the opaque records of package tombstone.
package spine

import (
	"maps"
	"time"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/epoch"
	"github.com/vanterra/mist/internal/core/health"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Spine implements node.Core.
type Spine struct {
	node.Environment
	view         *topology.View
	keyring      *handle.Keyring
	readiness    node.Readiness
	health       health.Monitor
	homeReporter health.HomeReporter
	isIsolated   bool
	// missingGroups lists the lighthouse groups that the latest health report counts.
	missingGroups []topology.GroupID
	groupHomes    map[topology.GroupID]topology.Home
	tombstones    *tombstone.Store
	epochs        epoch.Keeper
	snapshots     snapshotWriter

	limiter *admission.Limiter
	// lighthouseGates admit registrations, which need the leader. inviteGates admit what any member of the caller's group can pass on.
	lighthouseGates, inviteGates admission.Gates
	// homeGates holds those of lighthouseGates that are of the spine's own home.
	homeGates    admission.Gates
	regionGates  admission.Gates
	feedback     admission.Feedback
	loginBacklog admission.BacklogReport
	// lighthouseDelay is the delay that all lighthouse groups had at lighthouseDelayTime.
	lighthouseDelay     time.Duration
	lighthouseDelayTime clock.Time

	buffers buffers
}

// buffers holds what a spine copies from a frame. Advance erases it.
type buffers struct {
	refusal                        [wire.RefusalSize]byte
	spineHandle                    handle.Spine
	sealedContents, openedContents [handle.SpineSize]byte
	plaintext, output              [wire.MaxFrameSize]byte
}

// New returns a spine core. The driver may reload keyring between calls.
func New(environment node.Environment, view *topology.View, keyring *handle.Keyring) *Spine {
	spine := &Spine{Environment: environment, keyring: keyring, limiter: admission.NewLimiter(timing.InteriorAdmissionTarget)}
	spine.tombstones = tombstone.NewStore(environment, view)
	spine.SetView(0, view)
	return spine
}

// SetView implements node.Core.
func (s *Spine) SetView(_ clock.Time, view *topology.View) {
	s.view, s.groupHomes = view, view.MapLighthouseHomes()
	s.tombstones.SetView(view)
	s.epochs.Home = view.Self.Home
	s.lighthouseGates = admission.NewGates(s.Network, view, topology.Lighthouse, timing.InteriorAdmissionTarget, admission.GetExchangeDelay).
		InheritLimits(s.lighthouseGates)
	s.inviteGates = admission.NewMemberGates(s.Network, view, topology.Lighthouse, timing.InteriorAdmissionTarget, admission.GetExchangeDelay).
		InheritLimits(s.inviteGates)
	s.homeGates = maps.Clone(s.lighthouseGates)
	maps.DeleteFunc(s.homeGates, func(group topology.GroupID, _ *admission.Gate) bool { return s.groupHomes[group] != view.Self.Home })
	s.regionGates = admission.NewGatesAcrossUplink(s.Network, view, topology.Relay, getRelayDelay).InheritLimits(s.regionGates)
}

// Advance implements node.Core.
func (s *Spine) Advance(now clock.Time) (clock.Time, error) {
	s.buffers = buffers{}
	if now.Sub(s.lighthouseDelayTime) >= timing.QueueDelayWindow {
		s.lighthouseDelay, s.lighthouseDelayTime = 0, 0 // The time dates the last frame.
	}
	if s.health.Check(now) {
		s.reportHealth(now)
	}
	ready, next := s.readiness.Check(now, s.Network, s.view)
	s.Network.SetStatus(node.Status{Ready: ready && !s.isIsolated, Keys: s.keyring.GetGenerations()})
	next = min(next, s.limiter.Advance(now), s.lighthouseGates.Advance(now), s.inviteGates.Advance(now), s.regionGates.Advance(now))
	next = min(next, s.feedback.Advance(now), s.loginBacklog.Advance(now))
	return min(next, s.health.Timer, s.tombstones.Advance(now), s.saveSnapshot(now)), nil
}

// HasLoginBacklog implements node.BacklogObserver.
func (s *Spine) HasLoginBacklog(now clock.Time) bool { return s.loginBacklog.IsActive(now) }

// HandleFrame implements node.Core.
func (s *Spine) HandleFrame(now clock.Time, frame node.Frame) {
	var up wire.Up
	var down wire.Down
	var envelope wire.SpineEnvelope
	switch {
	case frame.From.Level == topology.Relay && frame.Class == wire.ClassControl:
		s.handleControl(now, &frame)
	case frame.From.Level == topology.Relay && up.Parse(frame.Payload, topology.Relay) && envelope.Parse(up.Payload, frame.Class):
		s.forwardUp(now, &frame, &up, &envelope)
	case frame.From.Level == topology.Lighthouse && down.Parse(frame.Payload, topology.Spine):
		s.forwardDown(now, &frame, &down)
	case s.tombstones.HandleFrame(&frame) || s.epochs.HandleFrame(now, s.Network, &frame):
		s.snapshots.hasChanged = true
	default:
		s.Metrics.CountDrop("malformed_frame")
	}
}

// getRelayDelay is the delay by which invites to a region are dropped. The uplink's backlog counts as it
// does at the relays, so that calls into and out of the region get equal shares. The relay's CPU counts
// only beyond the delay at which its portals refuse, because a caller learns nothing from a drop.
func getRelayDelay(relay node.Peer) time.Duration {
	return admission.GetLinkDelay(relay) + max(relay.QueueDelay-timing.InteriorAdmissionTarget, 0)
}
