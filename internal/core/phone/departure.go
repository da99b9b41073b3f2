package phone

import (
	"crypto/subtle"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// On a slow link a wake takes most of the time for which a portal may show a call, so the attachments cannot be left to a withdrawn lease.
// The phone then waits until each portal has confirmed its detach, by the reset that answers a second copy, and otherwise repeats it once.
// Meanwhile it is *departing*: its lighthouses treat it as suspended, and it sends and processes nothing else.

// slowDetachCopyCount is the number of detaches that each portal gets at once on a slow link.
const slowDetachCopyCount = 3

func (p *Phone) isDeparting() bool {
	return p.registration.pushState != nil && p.registration.pushState.detachTimer != 0
}

// getDetachCopyCount returns how often the phone sends each detach at once.
func (v *portalConnections) getDetachCopyCount() int {
	if v.estimate.getRepairTimeout() > timing.MaxUnduplicatedTimeout {
		return slowDetachCopyCount
	}
	return 1
}

func (v *portalConnections) sendDetaches() {
	for range v.getDetachCopyCount() {
		for index := range v.attachments {
			if a := &v.attachments[index]; a.initiator != nil {
				v.sendAbandon(a.portal, a.initiator.IDPreimage)
			}
			v.sendDetach(index)
		}
	}
	for _, abandoned := range v.getAbandonedHandshakes() {
		if abandoned.abandonCount < maxAbandonCount {
			v.sendAbandon(abandoned.portal, abandoned.idPreimage)
		}
	}
}

// advanceDeparture sends the detaches. It completes the suspension unless they are the first on a link that needs their confirmation.
func (p *Phone) advanceDeparture(now clock.Time) {
	h, v := p.registration.pushState, &p.visit
	v.sendDetaches()
	if p.isDeparting() || v.getDetachCopyCount() == 1 || v.usesWebSocket() || !h.awaitsReceipts {
		p.completeSuspension()
	} else {
		h.detachTimer = now.Add(v.estimate.getRepairTimeout())
	}
}

// handleDeparturePacket closes the attachment that packet resets.
func (p *Phone) handleDeparturePacket(packet *access.Packet) {
	for index := range p.visit.attachments {
		if p.visit.attachments[index].isResetBy(packet) {
			p.visit.closeAttachment(index)
		}
	}
	if p.visit.getEstablished() == 0 {
		p.completeSuspension()
	}
}

func (a *attachment) isResetBy(packet *access.Packet) bool {
	return a.isEstablished && packet.Kind == access.PacketReset && a.session.ID == packet.ID && subtle.ConstantTimeCompare(packet.ResetToken[:], a.resetToken[:]) == 1
}

func (p *Phone) completeSuspension() {
	p.emitEvent(Event{Kind: EventSuspended, Version: p.registration.heldVersion, Data: p.encodeRecord(true)})
	p.PowerOff()
}

// cancelDeparture must accompany each change of state that abandons or repeats a suspension. A departing phone needs new attachments, as for a wake.
// It first repeats the unconfirmed detaches, and those attachments become predecessors. A restartRequest must precede it, or the request
// would leave at the first handshake response, and the second attachment would need another.
func (p *Phone) cancelDeparture(now clock.Time, region topology.GroupID) {
	if !p.isDeparting() {
		return
	}
	h, v := p.registration.pushState, &p.visit
	h.detachTimer = 0
	if region == 0 {
		return // The phone sends nothing between LeaveNetwork and ChangeNetwork.
	}
	if region == v.region {
		v.sendDetaches()
	}
	if secrets := p.listPredecessors(true); len(secrets) > 0 {
		h.predecessors = &predecessors{secrets: secrets, startTime: now}
	}
	roundTripMilliseconds := v.getSavedRoundTrip()
	v.start(now, region)
	v.restoreRoundTrip(roundTripMilliseconds)
}

// submitAcknowledgments must follow each acknowledgment by the application. A departing phone has no route for it, and so registers
// and suspends again.
func (p *Phone) submitAcknowledgments(now clock.Time) {
	if p.isDeparting() {
		p.registration.restartRequest(now)
		p.cancelDeparture(now, p.visit.region)
	}
	p.calls.advanceInbox(now)
}
