package spine

import (
	"crypto/subtle"
	"slices"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// frameCosts holds what a spine, and about what a lighthouse, spends.
var frameCosts = admission.FrameCosts{
	Registrations: [...]float64{wire.PriorityBackground: 2, wire.PriorityNewCall: 3, wire.PriorityAdmittedCall: 1}, Refresh: 0.1,
}

// forwardUp removes the phone-spine layer of envelope and passes the rest to the phone's lighthouse
// group, with a spine handle in place of the relay handle.
func (s *Spine) forwardUp(now clock.Time, frame *node.Frame, up *wire.Up, envelope *wire.SpineEnvelope) {
	s.loginBacklog.Record(now, up.Flags)
	up.Flags &^= wire.FlagLoginBacklog
	if up.OmitsRoute && frame.Class == wire.ClassRegister {
		s.Metrics.CountDrop("malformed_frame")
		return
	}
	// What remains of a frame's lifetime depends on the phone's distance, and a deadline must never grow.
	deadline := now.Add(timing.CoreLifetime)
	if frame.Deadline < deadline {
		s.Metrics.CountDrop("insufficient_lifetime")
		return
	}
	// Regions share the capacity fairly, so a hot one absorbs the refusals.
	request := frameCosts.NewRequest(frame.Class, up.Priority, up.Tag, len(up.Payload))
	request.Source = uint8(frame.From.Group)
	isNewWork := frame.Class != wire.ClassInCall
	if isNewWork && !s.limiter.Admit(now, s.Network.GetQueueDelay(), request) {
		s.refuse(now, frame, up, s.limiter.NewRefusal(now, request), "spine_overload")
		return
	}
	phone, opened := s.openKey(frame.Class, envelope)
	var uplink wire.SpineUplink
	if !opened {
		s.refuse(now, frame, up, wire.Refusal{Reason: wire.ReasonStaleKey}, "stale_spine_key")
		return
	}
	if plaintext, ok := phone.key.Open(s.buffers.plaintext[:0], crypt.Uplink, envelope.Sealed); !ok || !uplink.Parse(plaintext, frame.Class) {
		s.Metrics.CountDrop("invalid_spine_layer")
		return
	}

	if serial, isRedirect := uplink.FindRedirectSerial(); isRedirect && frame.Class == wire.ClassInCall {
		if !up.OmitsRoute {
			s.grantRedirect(now, frame, up, serial)
		}
		return
	}

	route := handlePlaintext{frame.From.Group, phone.key, up.Route}
	policy := node.SelectPolicy(up.Flags, node.SelectNearest)
	if frame.Class == wire.ClassRegister {
		phone.group, policy = uplink.LighthouseGroup, node.SelectLeader
		up.Flags = up.Flags.With(wire.FlagNoMemberPass, !uplink.IsOneWay && !s.isValidPass(&uplink.MemberPass))
	}
	if s.groupHomes[phone.group].IsRegional() {
		deadline = now.Add(timing.RegionalLifetime)
	}
	if frame.Deadline < deadline {
		s.Metrics.CountDrop("insufficient_lifetime")
		return
	}
	nextHop, found := s.Network.SelectRoute(node.NewGroupDestination(topology.Lighthouse, phone.group), policy)
	if uplink.IsOneWay && s.epochs.IsLossRecent(now) {
		// Only the emptied group has lost push tokens, but a reply to its phones alone would show a portal who they are.
		// The reply overwrites the buffer of uplink.Payload.
		defer s.sendSealedRefusal(now, frame, &route, wire.Refusal{Reason: wire.ReasonDataLoss}, 0, wire.CallReplySize)
	}
	gate := s.inviteGates[phone.group]
	if frame.Class == wire.ClassRegister {
		gate = s.lighthouseGates[phone.group]
	}
	switch {
	case frame.Class == wire.ClassRegister && !uplink.IsOneWay && s.isReportedDown(now, phone.group, nextHop, found):
		s.refuseForGroup(now, frame, up, &route, wire.NewGroupDownRefusal(uint32(len(s.missingGroups))), "no_lighthouse")
		return
	case !found && gate != nil && frame.Class == wire.ClassRegister && !uplink.IsOneWay:
		s.refuseForGroup(now, frame, up, &route, wire.Refusal{Reason: wire.ReasonUnavailable}, "no_lighthouse")
		return
	case gate == nil && frame.Class != wire.ClassRegister:
		// The uplink handle names a group that has been removed.
		s.refuseForGroup(now, frame, up, &route, wire.Refusal{Reason: wire.ReasonStaleKey}, "no_lighthouse")
		return
	case !found:
		s.Metrics.CountDrop("no_lighthouse")
		return
	case isNewWork && !gate.Admit(now, request):
		if uplink.IsOneWay {
			s.Metrics.CountDrop("lighthouse_group_overload")
			return
		}
		s.refuseForGroup(now, frame, up, &route, gate.NewRefusal(now, request), "lighthouse_group_overload")
		return
	}
	if isNewWork {
		s.feedback.Record(now, request)
	}
	if !up.OmitsRoute {
		s.sealHandle(envelope.Generation, s.buffers.spineHandle[:], handle.KindSpine, &route)
	}
	if up.Priority != wire.PriorityNewCall {
		// The difference would tell a lighthouse who replaces a lost portal, and whom an overloaded region has refused.
		up.Priority = wire.PriorityAdmittedCall
	}
	up.Route, up.Payload = s.buffers.spineHandle[:], uplink.Payload
	s.Network.Forward(nextHop, frame.Class, deadline, up.Append(s.buffers.output[:0], topology.Spine))
}

// isValidPass accepts any pass while the view is from before the directory had one.
func (s *Spine) isValidPass(pass *topology.MemberPass) bool {
	return len(s.view.MemberPasses) == 0 ||
		slices.ContainsFunc(s.view.MemberPasses, func(valid topology.MemberPass) bool { return subtle.ConstantTimeCompare(valid[:], pass[:]) == 1 })
}

// openKey returns the phone-spine key of envelope, and the lighthouse group of an uplink handle.
func (s *Spine) openKey(class wire.Class, envelope *wire.SpineEnvelope) (handlePlaintext, bool) {
	if class != wire.ClassRegister {
		return s.openHandle(handle.KindUplink, envelope.Uplink[:])
	}
	key, opened := s.keyring.Decapsulate(envelope.Generation, envelope.Encapsulation, wire.SpineKeyLabel)
	return handlePlaintext{key: key}, opened
}

// refuse answers along the frame's relay handle, in the clear.
func (s *Spine) refuse(now clock.Time, frame *node.Frame, up *wire.Up, refusal wire.Refusal, metricReason string) {
	if up.OmitsRoute {
		s.Metrics.CountDrop(metricReason)
		return
	}
	s.Metrics.CountRefusal(metricReason)
	refusal.Tag = up.Tag
	down := wire.Down{Flags: wire.FlagRefusal, Delay: s.getRegionDelay(now, frame.From.Group), Route: up.Route, Payload: refusal.Append(s.buffers.refusal[:0])}
	s.Network.Send(frame.From.ID, wire.ClassInCall, roundDeadline(now, frame.Deadline), down.Append(s.buffers.output[:0], topology.Relay))
}

// refuseForGroup answers with a refusal that depends on the phone's lighthouse group. It has the flags,
// class, deadline and length of the reply that it replaces, which for an outsider is a denial.
func (s *Spine) refuseForGroup(now clock.Time, frame *node.Frame, up *wire.Up, route *handlePlaintext, refusal wire.Refusal, metricReason string) {
	if up.OmitsRoute {
		s.Metrics.CountDrop(metricReason)
		return
	}
	s.Metrics.CountRefusal(metricReason)
	refusal.Tag = up.Tag
	if frame.Class == wire.ClassRegister {
		flags := (up.Flags & wire.RegistrationReplyFlags).With(wire.FlagRegistered, !up.Flags.Has(wire.FlagNoMemberPass))
		s.sendSealedRefusal(now, frame, route, refusal, flags, wire.RegistrationReplySize)
	} else {
		s.sendSealedRefusal(now, frame, route, refusal, up.Flags.GetReplyFlags(frame.Class), wire.CallReplySize)
	}
}

func (s *Spine) sendSealedRefusal(now clock.Time, frame *node.Frame, route *handlePlaintext, refusal wire.Refusal, flags wire.Flags, paddedSize int) {
	downlink := wire.SpineDownlink{Kind: wire.DownlinkSpineRefusal, Payload: refusal.Append(s.buffers.refusal[:0]), PaddedSize: paddedSize}
	s.Network.Send(frame.From.ID, wire.ClassInCall, roundDeadline(now, frame.Deadline), s.sealDownlink(now, route, flags, &downlink))
}
