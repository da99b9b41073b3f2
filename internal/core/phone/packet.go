package phone

import (
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// sendFrame sends a wire.SpineEnvelope of r, which may be in outbound[1], until the portal acknowledges it.
func (v *portalConnections) sendFrame(now clock.Time, via path, r *route, class wire.Class, payload []byte) {
	a, host := &v.attachments[via.attachmentIndex], v.phone.host
	deadline := cmp.Or(via.scheduledTime, now).Add(getFrameLifetime(class, via))
	if via.isCritical && !via.flags.Has(wire.FlagRetransmission) {
		via.flags |= wire.FlagBothPortals
	}
	request := v.newFrameRequest(via, r, class, payload)
	request.Deadline, request.ClockEpoch = a.bounds.GetEarliest(deadline), a.bounds.GetEpoch()
	a.sendTime = now
	if class == wire.ClassRegister {
		v.renewLease(now, via.attachmentIndex, &request)
	} else {
		v.addLease(now, via.attachmentIndex, &request)
	}
	if via.flags.Has(wire.FlagBestEffort) {
		v.estimate.overlapped = bothAttachments
		v.sendRequest(a, &request)
		return
	}
	if a.proofState == proofUnsent {
		v.schedule.unleasedFrames |= 1 << via.attachmentIndex
	}
	// A later copy would not pass the spine. A full queue loses the frame, as a link would.
	if outgoing := a.sender.Enqueue(&host.pool, request.Append(host.outbound[0][:0]), deadline.Add(-timing.CoreLifetime)); outgoing != nil {
		outgoing.Class, outgoing.Tag, outgoing.IsDeferrable = class, via.tag, via.flags.Has(wire.FlagDeferrable)
		outgoing.IsSentTwice = via.isCritical && !v.estimate.isThin() // Only the portal sees the copy.
	}
	v.transmitFrames(now, a)
}

// newFrameRequest leaves the deadline and the lease to the caller.
func (v *portalConnections) newFrameRequest(via path, r *route, class wire.Class, payload []byte) access.Request {
	request := access.Request{
		Kind: access.MessageFrame, Class: class, Flags: via.flags, Priority: via.priority, SpineGroup: r.spineGroup, RelayGeneration: r.relayGeneration, Tag: via.tag,
		Payload: payload,
	}
	// A refresh draws no response. Nor does a best-effort frame draw a repaired one, but it may acknowledge fragments that fill a thin link.
	isRefresh := class == wire.ClassRegister && via.tag == 0
	if policy := v.estimate.recent.getRepairPolicy(); !isRefresh && (policy.IsThin || !via.flags.Has(wire.FlagBestEffort)) {
		request.Lease.Policy = policy
	}
	if otherIndex := 1 - via.attachmentIndex; r.getNamed().contains(otherIndex) {
		request.OtherToken = v.attachments[otherIndex].token
	}
	return request
}

func (v *portalConnections) transmitFrames(now clock.Time, a *attachment) {
	host := v.phone.host
	hasStalled := a.sender.Transmit(now, &host.pool, v.estimate.getRepairPolicy(), &a.session, func(outgoing *access.Outgoing) {
		host.config.SendPacket(v.phone, a.portal, outgoing.Class, outgoing.GetPacket())
		if outgoing.IsSentTwice {
			outgoing.IsSentTwice = false
			host.config.SendPacket(v.phone, a.portal, outgoing.Class, outgoing.GetPacket())
		}
	})
	if hasStalled {
		a.hasStalled, a.acknowledgmentTime = true, now
	}
}

// hedgeTransmission makes one timeout suffice for a stall, unless the portal of via answers a keepalive until then. A call to a sleeping
// phone has no time for two. It reports false if the link is too slow for that to help, or the transmission is not the first.
func (v *portalConnections) hedgeTransmission(via path) bool {
	isHedged := !via.flags.Has(wire.FlagRetransmission) && !v.estimate.isThin() && v.estimate.getRepairTimeout() <= timing.MaxUnduplicatedTimeout
	if isHedged {
		v.attachments[via.attachmentIndex].sender.Hedge()
	}
	return isHedged
}

// hedgeInvite also probes the portal in time for the first timeout, so that a random loss does not send the invite
// across the uplink twice. On a short path the invite's own schedule is as fast. The refresh that confirms a provisional invite needs no probe,
// because its portal has just delivered the wake's reply.
func (v *portalConnections) hedgeInvite(now clock.Time, via path, isConfirmation bool) {
	if v.estimate.isLongPath() && v.hedgeTransmission(via) && !isConfirmation {
		a := &v.attachments[via.attachmentIndex]
		a.timer = min(a.timer, now.Add(timing.HedgeProbeDelay))
	}
}

func (a *attachment) getRepairTimer() clock.Time {
	if a.session.IsAcknowledgmentDue || a.hasStalled {
		return min(a.sender.GetNextTimer(), a.acknowledgmentTime)
	}
	return a.sender.GetNextTimer()
}

// advanceRepair repeats frames and sends a due acknowledgment.
func (v *portalConnections) advanceRepair(now clock.Time, index int) {
	a := &v.attachments[index]
	if now < a.getRepairTimer() {
		return
	}
	v.transmitFrames(now, a)
	if a.hasStalled {
		a.hasStalled = false
		v.probeAttachment(now, index)
		v.rerouteFrames(now, index)
	}
	if a.session.IsAcknowledgmentDue && now >= a.acknowledgmentTime {
		v.sendEmpty(now, index, v.getAcknowledgmentPolicy(now))
	}
}

// getAcknowledgmentPolicy returns the zero policy unless the phone expects further frames. A portal holds a policy for
// timing.RepairPolicyLifetime, and would show the last frame of a wake for that much longer.
func (v *portalConnections) getAcknowledgmentPolicy(now clock.Time) access.RepairPolicy {
	p, policy := v.phone, v.estimate.recent.getRepairPolicy()
	followsLogin := now.Sub(p.registration.login.startTime) < timing.WakeInviteWait
	if policy.IsThin || followsLogin || p.GetCallCount() > 0 || len(p.calls.incoming.ListUndecided()) > 0 {
		return policy
	}
	return access.RepairPolicy{}
}

// rerouteFrames treats the portal at index like one without a relay, so that its unacknowledged frames are sent through the other.
func (v *portalConnections) rerouteFrames(now clock.Time, index int) {
	for tag := range v.attachments[index].sender.Tags {
		v.phone.handleAccessRefusal(now, index, &wire.Refusal{Reason: wire.ReasonNoRelay, Tag: tag})
	}
}

// sendRequest sends request once. It overwrites both outbound buffers.
func (v *portalConnections) sendRequest(a *attachment, request *access.Request) {
	host := v.phone.host
	host.config.SendPacket(v.phone, a.portal, request.Class, a.session.Seal(host.outbound[1][:0], request.Append(host.outbound[0][:0])))
}

func (v *portalConnections) handleDataPacket(now clock.Time, index int, packet *access.Packet) {
	a := &v.attachments[index]
	incoming, isAuthentic := a.session.Open(v.phone.host.inbound[0][:], packet)
	if !isAuthentic {
		return
	}
	v.estimate.addPacketGap(len(packet.Ciphertext), now.Sub(v.getReceiveTime()))
	first, second := access.SplitPair(incoming.Message)
	second, id := slices.Clone(second), a.session.ID // The layers of the first message reuse the buffer.
	v.handleMessage(now, index, &incoming, first)
	if second != nil && a.session.ID == id && !v.phone.isDeparting() {
		v.handleMessage(now, index, &incoming, second)
	}
}

// handleMessage processes one message of incoming, or nil for the copy of an earlier packet.
func (v *portalConnections) handleMessage(now clock.Time, index int, incoming *access.Incoming, message []byte) {
	a := &v.attachments[index]
	var reply access.Reply
	isNew := reply.Parse(message)
	isFrame := !isNew || reply.Kind == access.MessageFrame
	if isFrame || !a.sender.IsIdle() {
		v.estimate.overlapped = bothAttachments
	}
	if isFrame && !reply.Flags.Has(wire.FlagBestEffort) && !a.session.IsAcknowledgmentDue {
		a.session.IsAcknowledgmentDue, a.acknowledgmentTime = true, now.Add(timing.AccessAckDelay)
	}
	if !a.sender.IsIdle() {
		a.sender.HandleAcknowledgment(now, &v.phone.host.pool, v.estimate.getRepairPolicy(), incoming.Acknowledgment)
		if a.sender.IsIdle() {
			if !v.schedule.unleasedFrames.contains(index) {
				a.confirmProof(proofSent)
			}
			v.schedule.unleasedFrames &^= 1 << index
			v.phone.startRenewalTimeout(now, index)
		}
		v.transmitFrames(now, a)
	}
	if !isNew {
		return
	}
	v.probeCallsAfterOutage(now, a.mayFollowLoss(now, incoming, &reply))
	a.receiveTime = now
	if incoming.IsNewest {
		v.applyPortalStatus(now, index, reply.PortalStatus)
	}
	if incoming.IsNewest && reply.Kind != access.MessageKeepalive && reply.PortalStatus.ClockEpoch != a.bounds.GetEpoch() {
		v.probeAttachment(now, index)
	}
	if reply.HasBriefOutage {
		v.phone.calls.probeQuietCalls(now)
	}
	a.needsGrant = a.needsGrant && !reply.Flags.Has(wire.FlagRegistered)
	if reply.Flags.Has(wire.FlagRegistered) || !reply.LostPortals.IsEmpty() {
		v.recordLostPortals(a.portal.ID, &reply.LostPortals)
	}
	switch reply.Kind {
	case access.MessageKeepalive:
		v.handleKeepaliveReply(now, index, &reply)
	case access.MessageFrame:
		v.phone.handleFrame(now, index, &reply)
	case access.MessageDirectory:
		v.handleDirectoryChunk(now, index, &reply)
	case access.MessageNeighbors:
		v.handleNeighbors(now, index, &reply.Neighbors)
	case access.MessageEmpty:
		v.probeLostPortal(now, 1-index, &reply.LostPortals)
	default:
	}
}

// isExpired reports whether deadline, in the portal's clock, may have passed.
func (a *attachment) isExpired(now, deadline clock.Time) bool {
	return a.bounds.GetLatest(now) >= deadline
}

// revealsLocalStop reports whether deadline, that of a spine's frame, is later than any that the portal can have received
// yet. The phone's clock has then stood still, and the frame may have expired meanwhile.
func (a *attachment) revealsLocalStop(now, deadline clock.Time) bool {
	return deadline > a.bounds.GetLatest(now).Add(timing.CoreLifetime-timing.CoreTransitStep+clock.StopTolerance)
}
