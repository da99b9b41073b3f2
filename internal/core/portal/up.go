package portal

import (
	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func (p *Portal) handleData(now clock.Time, from access.Endpoint, packet *access.Packet) {
	entry := p.attachments.findByID(packet.ID)
	if entry == nil {
		p.Metrics.CountRefusal("unknown_attachment")
		p.sendPacket(from, new(p.newReset(packet.ID)))
		return
	}
	var request access.Request
	if hasMoved, hasRequest := p.openRequest(now, from, entry, packet, &request); hasRequest {
		p.serveRequest(now, from, entry, &request, hasMoved)
	}
}

// openRequest applies what packet says about its attachment: the address, acknowledgments and lease. It reports whether it
// has parsed a new request that is not empty.
func (p *Portal) openRequest(now clock.Time, from access.Endpoint, entry *attachment, packet *access.Packet, request *access.Request) (hasMoved, hasRequest bool) {
	incoming, authentic := entry.session.Open(p.received[:], packet)
	if !authentic {
		p.Metrics.CountDrop("forged_packet")
		return false, false
	}
	p.markProven(entry)
	hasMoved = incoming.IsNewest && removeSourceHash(from) != entry.endpoint
	if hasMoved {
		entry.endpoint = removeSourceHash(from)
	}
	if incoming.FollowsGap {
		p.scheduleGapExpiry(now, entry)
	}
	isWellFormed := incoming.Message != nil && request.Parse(incoming.Message)
	if !isWellFormed {
		*request = access.Request{}
	}
	p.handleAcknowledgment(now, entry, incoming.Acknowledgment, request)
	switch {
	case incoming.Message == nil && entry.repairNumber == 0:
		// The copy of a retransmission that serveRequest has acknowledged without a repair must not create one.
		p.sendReply(now, entry, &access.Reply{Kind: access.MessageEmpty})
		return hasMoved, false
	case incoming.Message == nil:
		p.scheduleAcknowledgment(now, entry)
		return hasMoved, false
	case !isWellFormed:
		p.Metrics.CountDrop("malformed_request")
		return hasMoved, false
	case request.Lease.Seconds != 0:
		p.renewLease(now, entry, request.Lease, incoming.IsNewest)
	}
	return hasMoved, request.Kind != access.MessageEmpty
}

// serveRequest acknowledges request, and handles it within the attachment's quota.
func (p *Portal) serveRequest(now clock.Time, from access.Endpoint, entry *attachment, request *access.Request, hasMoved bool) {
	switch {
	case request.Kind != access.MessageFrame || request.Flags.Has(wire.FlagBestEffort):
	case request.Flags.Has(wire.FlagRetransmission) && request.Class != wire.ClassInvite && entry.repairNumber == 0:
		// A phone retransmits for minutes, and the repair of each delayed acknowledgment would name its attachment.
		p.sendReply(now, entry, &access.Reply{Kind: access.MessageEmpty})
	default:
		p.scheduleAcknowledgment(now, entry)
	}
	if request.Kind == access.MessageFrame && (!request.Flags.Has(wire.FlagRetransmission) || request.Class == wire.ClassInvite) {
		p.holdPolicy(now, entry, request.Lease.Policy)
	}
	// The quota would show for seconds which phones test their NAT, which they do soon after a wake. Like a probe,
	// these requests cost no more than a reply of their own size.
	if request.Kind == access.MessageKeepalive || request.Kind == access.MessageLease || request.Kind == access.MessageMappingTest || request.Kind == access.MessageNeighbors {
		p.handleRequest(now, from, entry, request, hasMoved)
		return
	}

	switch p.chargeQuota(now, entry, request.Class) {
	case admission.Accept:
		p.handleRequest(now, from, entry, request, hasMoved)
	case admission.Refuse:
		p.refuse(now, entry, request, admission.QuotaRefusal, "attachment_quota")
	case admission.Drop:
		p.Metrics.CountDrop("attachment_quota")
	}
}

func (p *Portal) handleRequest(now clock.Time, from access.Endpoint, entry *attachment, request *access.Request, hasMoved bool) {
	reply := access.Reply{Kind: request.Kind, DirectoryVersion: p.directoryVersion}
	switch request.Kind {
	case access.MessageFrame:
		p.forwardUp(now, from, entry, request)
	case access.MessageKeepalive:
		if !entry.isRegistered && !entry.awaitsRedirect && p.isValidPass(request.Pass) {
			p.markRegistered(entry)
		}
		reply.Echo, reply.PortalTime, reply.HasMoved = request.Echo, now, hasMoved
		reply.HasBriefOutage = now < p.briefOutageExpiry
		p.sendReply(now, entry, &reply)
	case access.MessageDirectory:
		chunk := p.directory[min(uint64(request.Offset), uint64(len(p.directory))):]
		reply.DirectorySize, reply.Offset = uint32(len(p.directory)), request.Offset
		reply.Payload = chunk[:min(len(chunk), access.DirectoryChunkSize)]
		p.sendReply(now, entry, &reply)
	case access.MessageDetach:
		p.removeAttachment(entry)
	case access.MessageNeighbors:
		p.handleNeighborRequest(entry, request.Predecessor)
	case access.MessageMappingTest:
		if tested := entry.endpoint; tested.Transport == access.TransportUDP {
			tested.Port = request.Port
			p.sendPacket(tested, new(newProbeReply(entry.session.ID, 0)))
		}
	default:
	}
}

func (p *Portal) forwardUp(now clock.Time, from access.Endpoint, entry *attachment, request *access.Request) {
	if request.Deadline <= now {
		p.Metrics.CountDrop("expired_request")
		return
	}
	relay, found := p.selectRelay(now, entry, request)
	if !found {
		return
	}
	if p.isRetransmissionFutile(now, request) {
		p.Metrics.CountDrop("speculative_retransmission")
		return
	}
	if request.Class != wire.ClassInCall {
		if refusal, admitted := p.admitFrame(now, from, request); !admitted {
			p.refuse(now, entry, request, refusal, "portal_overload")
			return
		}
	}
	p.sendUp(now, relay, entry, request, false)
}

// selectRelay refuses request if no relay may take it.
func (p *Portal) selectRelay(now clock.Time, entry *attachment, request *access.Request) (topology.RouterID, bool) {
	relay, found := p.Network.Select(topology.Relay, p.view.Self.Group, node.SelectPolicy(request.Flags, node.SelectUniform))
	if found && request.Class == wire.ClassInvite {
		relay, found = p.selectConfirmedRelay(relay)
		if request.ClockEpoch != p.clockEpoch.number {
			p.refuse(now, entry, request, wire.Refusal{Reason: wire.ReasonNoRelay}, "stale_clock_epoch")
			return 0, false
		}
	}
	if !found {
		p.refuse(now, entry, request, wire.Refusal{Reason: wire.ReasonNoRelay}, "no_relay")
	}
	return relay, found
}

func (p *Portal) sendUp(now clock.Time, relay topology.RouterID, entry *attachment, request *access.Request, isStandby bool) {
	token := wire.NewToken(p.view.Self.ID, p.boot, entry.delivery)
	route := append(append(p.plaintext[:0], token[:]...), request.OtherToken[:]...)
	flags := request.Flags.With(wire.FlagLoginBacklog, p.relayGate.HasLoginBacklog(now))
	up := wire.Up{
		Flags: flags, Priority: request.Priority, SpineGroup: request.SpineGroup, RelayGeneration: request.RelayGeneration,
		IsStandby: isStandby, Tag: request.Tag, Route: route, Payload: request.Payload,
	}
	p.Network.Send(relay, request.Class, min(request.Deadline, now.Add(timing.MaxFrameLifetime)), up.Append(p.output[:0], topology.Portal))
}

func (p *Portal) refuse(now clock.Time, entry *attachment, request *access.Request, refusal wire.Refusal, metricReason string) {
	p.Metrics.CountRefusal(metricReason)
	refusal.Tag = request.Tag
	p.sendReply(now, entry, &access.Reply{
		Kind: access.MessageFrame, Flags: wire.FlagRefusal | wire.FlagBestEffort,
		Deadline: now.Add(timing.FrameLifetime), Payload: refusal.Append(p.received[:0]),
	})
}
