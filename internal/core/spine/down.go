package spine

import (
	"time"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// forwardDown opens the spine handle and adds the phone-spine layer. It never refuses explicitly: a
// refusal from here would tell the caller which region the callee is in.
func (s *Spine) forwardDown(now clock.Time, frame *node.Frame, down *wire.Down) {
	phone, opened := s.openHandle(handle.KindSpine, down.Route)
	if !opened {
		s.Metrics.CountDrop("invalid_spine_handle")
		return
	}
	route, found := s.Network.SelectRoute(node.NewGroupDestination(topology.Relay, phone.group), node.SelectPolicy(down.Flags, node.SelectNearest))
	if !found {
		s.Metrics.CountDrop("no_relay")
		return
	}
	// The relay has admitted the registration that released an invite with wire.FlagRegistered.
	isNewCall := frame.Class == wire.ClassInvite && !down.Flags.Has(wire.FlagRegistered)
	// A region that only a sibling knows has no gate.
	if gate := s.regionGates[phone.group]; isNewCall && gate != nil && !gate.Admit(now, admission.Request{Priority: wire.PriorityNewCall, Cost: 1}) {
		s.Metrics.CountDrop("region_overload")
		return
	}

	downlink := wire.SpineDownlink{Kind: down.Kind, Payload: down.Payload, PaddedSize: int(down.PaddedSize)}
	if down.Kind == wire.DownlinkCommitted {
		s.sealHandle(handle.GetGeneration(down.Route), downlink.Uplink[:], handle.KindUplink, &handlePlaintext{group: frame.From.Group, key: phone.key})
	}
	deadline, payload := roundDeadline(now, frame.Deadline), s.sealDownlink(now, &phone, down.Flags, &downlink)
	route.IsAdmitted, route.IsDeferrable = down.Flags.Has(wire.FlagRegistered), down.Flags.IsDeferrable(frame.Class)
	s.Network.Forward(route, frame.Class, deadline, payload)
	s.copyAcrossSplit(phone.group, route.Neighbor, frame.Class, deadline, payload)
}

// sealDownlink returns the frame that carries downlink along the contents of a spine handle.
func (s *Spine) sealDownlink(now clock.Time, phone *handlePlaintext, flags wire.Flags, downlink *wire.SpineDownlink) []byte {
	flags = flags.With(wire.FlagLoginBacklog, s.loginBacklog.IsActive(now))
	header := wire.Down{Flags: flags &^ wire.FlagRefusal, Delay: s.getRegionDelay(now, phone.group), Route: phone.relayHandle}
	return phone.key.Seal(header.Append(s.buffers.output[:0], topology.Relay), crypt.Downlink, downlink.Append(s.buffers.plaintext[:0]))
}

// roundDeadline returns the deadline of a downward frame, which has spent at least one step.
func roundDeadline(now, deadline clock.Time) clock.Time {
	return now.Add(min(deadline.Sub(now), timing.CoreLifetime-timing.CoreTransitStep).Truncate(timing.CoreTransitStep))
}

// getRegionDelay returns the delay that region is told. One slow lighthouse group adds nothing to it,
// because a portal cannot tell that group's phones from the others.
func (s *Spine) getRegionDelay(now clock.Time, region topology.GroupID) time.Duration {
	if now.Sub(s.lighthouseDelayTime) >= timing.QueueDelayWindow {
		s.lighthouseDelay, s.lighthouseDelayTime = s.homeGates.GetMinDelay(), now
	}
	return s.feedback.GetDelay(s.Network.GetQueueDelay()+s.lighthouseDelay, uint8(region))
}
