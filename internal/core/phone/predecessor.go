package phone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A *predecessor* is an attachment that an earlier process has left without a confirmation of its detach or of a withdrawn lease. Beside a new attachment with the same IP
// address it would show the wake, so the phone ends it. The phone names it only to a portal that lists it at that address, and so links no two addresses.

const (
	// maxPredecessorCount covers three kills within timing.MaxLeaseDuration.
	maxPredecessorCount = 6
	// maxNeighborRequestCount bounds the requests of one attachment, also to a portal that does not know them.
	maxNeighborRequestCount = 6
)

// predecessors exists from a wake until timing.MaxLeaseDuration has passed.
type predecessors struct {
	// secrets holds the newest first.
	secrets   []access.DeliverySecret
	startTime clock.Time
	exchanges [2]neighborExchange
}

// closedAttachment is one that this process has left, as after a freeze or a gap of coverage. It becomes a predecessor only if a push may have caused
// its replacement, because a dishonest portal could otherwise test the earlier address of each roam.
type closedAttachment struct {
	secret access.DeliverySecret
	// expiryTime is the latest end of its lease.
	expiryTime clock.Time
}

// neighborExchange is the progress of the requests of the attachment with id.
type neighborExchange struct {
	id           access.AttachmentID
	timer        clock.Time
	requestCount uint8
}

func (p *Phone) findPredecessors() *predecessors {
	if h := p.registration.pushState; h != nil {
		return h.predecessors
	}
	return nil
}

// restorePredecessors follows the wake from saved. A killed process may have run for any time after its record.
func (p *Phone) restorePredecessors(now clock.Time, saved *savedState, recordAge time.Duration) {
	p.registration.pushState.predecessors = nil
	if len(saved.predecessors) > 0 && (saved.tenure == 0 || recordAge <= timing.MaxLeaseDuration+timing.MaxRoundTrip) {
		p.registration.pushState.predecessors = &predecessors{secrets: saved.predecessors, startTime: now}
	}
}

func (p *Phone) recordClosedAttachment(a *attachment) {
	if h := p.registration.pushState; h != nil {
		copy(h.closedAttachments[1:], h.closedAttachments[:])
		h.closedAttachments[0] = closedAttachment{a.deliverySecret, a.sendTime.Add(timing.MaxLeaseDuration + timing.MaxRoundTrip)}
	}
}

// recordResume follows a login or a push. A driver reacts to a push with either.
func (p *Phone) recordResume(now clock.Time) {
	if h := p.registration.pushState; h != nil {
		h.resumeTime = now
	}
}

// adoptClosedAttachments makes them predecessors during the timing.MaxKeepaliveInterval after recordResume, in which the phone notices a lost portal.
func (p *Phone) adoptClosedAttachments(now clock.Time) {
	h := p.registration.pushState
	if h == nil || h.resumeTime == 0 || now.Sub(h.resumeTime) >= timing.MaxKeepaliveInterval {
		return
	}
	var secrets []access.DeliverySecret
	for _, closed := range h.closedAttachments {
		if now < closed.expiryTime {
			secrets = append(secrets, closed.secret)
		}
	}
	clear(h.closedAttachments[:])
	if len(secrets) == 0 {
		return
	}
	if h.predecessors != nil {
		secrets = append(secrets, h.predecessors.secrets...)
	}
	h.predecessors = &predecessors{secrets: secrets[:min(len(secrets), maxPredecessorCount)], startTime: now}
}

// listPredecessors returns those of the next process. isFinal is the argument of encodeRecord.
func (p *Phone) listPredecessors(isFinal bool) (secrets []access.DeliverySecret) {
	for index := range p.visit.attachments {
		a := &p.visit.attachments[index]
		mayRemain := !isFinal || p.visit.getDetachCopyCount() > 1 || p.visit.schedule.leaseStates[index] != leaseShort && !p.visit.usesWebSocket()
		if mayRemain && a.deliverySecret != (access.DeliverySecret{}) {
			secrets = append(secrets, a.deliverySecret)
		}
	}
	if earlier := p.findPredecessors(); earlier != nil {
		secrets = append(secrets, earlier.secrets...)
	}
	return secrets[:min(len(secrets), maxPredecessorCount)]
}

// recordPredecessor must accompany the first lease of a, from which on a kill would leave that attachment for minutes. The record of a commit
// usually precedes it.
func (p *Phone) recordPredecessor(a *attachment) {
	if g := &p.registration; g.pushState != nil && g.expectsCalls() && !slices.Contains(g.pushState.recordedSecrets[:], a.deliverySecret) {
		p.emitRecord()
	}
}

// shouldDeferProof reports whether the attachment at index keeps its initial lease, because its portal may still have a predecessor. A kill or a
// freeze would otherwise leave both for minutes. portalConnections.proofTimer ends that wait, and a later attachment has none.
func (v *portalConnections) shouldDeferProof(now clock.Time, index int) bool {
	a, earlier := &v.attachments[index], v.phone.findPredecessors()
	if earlier == nil || a.proofState != proofUnsent || now >= v.proofTimer || v.usesWebSocket() {
		return false
	}
	isFinished := earlier.exchanges[index].id == a.session.ID && earlier.exchanges[index].requestCount > maxNeighborRequestCount
	return !isFinished && now.Sub(earlier.startTime) < timing.InitialLeaseDuration
}

// getNeighborTimer returns when the attachment at index sends its next request.
func (v *portalConnections) getNeighborTimer(earlier *predecessors, index int) clock.Time {
	switch a, exchange := &v.attachments[index], &earlier.exchanges[index]; {
	case !a.isEstablished || v.usesWebSocket():
		return clock.Never
	case exchange.id != a.session.ID:
		return earlier.startTime.Add(timing.NeighborRequestDelay)
	case exchange.requestCount >= maxNeighborRequestCount:
		return clock.Never
	default:
		return exchange.timer
	}
}

func (v *portalConnections) getPredecessorTimer() clock.Time {
	earlier := v.phone.findPredecessors()
	if earlier == nil {
		return clock.Never
	}
	return min(earlier.startTime.Add(timing.MaxLeaseDuration), v.getNeighborTimer(earlier, 0), v.getNeighborTimer(earlier, 1))
}

func (v *portalConnections) advancePredecessors(now clock.Time) {
	v.phone.adoptClosedAttachments(now)
	switch earlier := v.phone.findPredecessors(); {
	case earlier == nil:
	case now >= earlier.startTime.Add(timing.MaxLeaseDuration):
		v.phone.registration.pushState.predecessors = nil
	default:
		for index := range v.attachments {
			if now >= v.getNeighborTimer(earlier, index) {
				v.requestNeighbors(now, earlier, index, access.DeliverySecret{})
			}
		}
	}
}

func (v *portalConnections) requestNeighbors(now clock.Time, earlier *predecessors, index int, predecessor access.DeliverySecret) {
	a, exchange := &v.attachments[index], &earlier.exchanges[index]
	if exchange.id != a.session.ID {
		*exchange = neighborExchange{id: a.session.ID}
	}
	exchange.timer = now.Add(timing.AttachmentSweepInterval + v.estimate.getRepairTimeout())
	exchange.requestCount++
	v.sendRequest(a, &access.Request{Kind: access.MessageNeighbors, Predecessor: predecessor})
}

// handleNeighbors ends each listed predecessor. The reply to that request confirms it.
func (v *portalConnections) handleNeighbors(now clock.Time, index int, neighbors *access.Neighbors) {
	earlier := v.phone.findPredecessors()
	if earlier == nil || earlier.exchanges[index].id != v.attachments[index].session.ID || earlier.exchanges[index].requestCount > maxNeighborRequestCount {
		return
	}
	listed := slices.DeleteFunc(slices.Clone(earlier.secrets), func(secret access.DeliverySecret) bool { return !neighbors.Contains(secret.DeriveDelivery()) })
	for _, secret := range listed {
		v.requestNeighbors(now, earlier, index, secret)
	}
	if len(listed) == 0 {
		earlier.exchanges[index].requestCount = maxNeighborRequestCount + 1
	}
}
