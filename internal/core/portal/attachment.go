package portal

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// maxAttachments bounds the table at about 250 MiB.
	maxAttachments = 1 << 20
	// maxUnregistered bounds the attachments that anyone can create without being a member. A new one
	// beyond it replaces another of its kind, never a registered one.
	maxUnregistered = maxAttachments / 4
)

// attachment is all that a portal knows about a phone. It holds no statistics, no time of a packet and nothing that the phone has measured, so a
// caller cannot mark a callee's attachment by calling or waking it. It holds no pointer either, so the
// garbage collector does not scan the table.
type attachment struct {
	session  access.Session
	delivery uint64
	endpoint access.Endpoint
	// repairNumber is the index in the repairTable plus one, or zero.
	repairNumber uint32
	// isRegistered is set once a lighthouse has committed a registration that names the attachment, or its phone has shown the member pass.
	isRegistered bool
	// isUnproven is set from a handshake without a cookie until the first packet or registration. It does not affect the lease.
	isUnproven bool
	// awaitsRedirect is set for a successor until it isRegistered. Its initiation may be a replay, whose sender must not see the phone's frames.
	awaitsRedirect bool
	// remainingSweeps is the rest of the phone's latest access.Lease, or of timing.InitialLeaseDuration.
	remainingSweeps uint8
	quota           frameQuota
}

// removeSourceHash returns from as an attachment stores it. In place of a WebSocket's IP, the driver passes the byte 1,
// a hash of the phone's address and the connection's name. That hash must not outlast the connection.
func removeSourceHash(from access.Endpoint) access.Endpoint {
	if from.Transport == access.TransportWebSocket && from.IP[0] == 1 {
		from.IP[1] = 0
	}
	return from
}

// VisitEndpoints yields the endpoint of each attachment, and whether the attachment is registered. A
// driver learns from it which connections it must keep.
func (p *Portal) VisitEndpoints(yield func(endpoint *access.Endpoint, isRegistered bool) bool) {
	for entry := range p.attachments.visitBatch(0, 1) {
		if !yield(&entry.endpoint, entry.isRegistered) {
			return
		}
	}
}

// reserveEntry evicts an unregistered attachment if the table needs that to take another. It returns false if
// registered attachments fill the table.
func (p *Portal) reserveEntry() bool {
	t := &p.attachments
	if t.unregisteredCount < maxUnregistered && t.getCount() < maxAttachments {
		return true
	}
	if t.unregisteredCount == 0 {
		return false
	}
	p.Metrics.CountDrop("unregistered_attachment_evicted")
	p.removeAttachment(t.drawUnregistered())
	return true
}

// isValidPass reports whether the sender of pass has been a member.
func (p *Portal) isValidPass(pass topology.MemberPass) bool {
	return pass != topology.MemberPass{} && slices.Contains(p.view.MemberPasses, pass.DeriveNext())
}

func (p *Portal) markRegistered(entry *attachment) {
	if !entry.isRegistered {
		entry.isRegistered, entry.awaitsRedirect = true, false
		p.attachments.unregisteredCount--
	}
	p.markProven(entry) // A wake sends its second portal no packet for seconds. A lighthouse's quota bounds a member's forged ones.
}

// markProven stops counting the handshake of entry toward maxUnprovenHandshakes.
func (p *Portal) markProven(entry *attachment) {
	if entry.isUnproven {
		entry.isUnproven = false
		p.quota.RefundRequest(unprovenHandshakeKey)
	}
}

func (p *Portal) removeAttachment(entry *attachment) {
	p.removeRepair(entry)
	p.attachments.removeEntry(entry)
}

// countSweeps returns the number of sweeps before the end of a lease that starts now and lasts for duration.
func (p *Portal) countSweeps(now clock.Time, duration time.Duration) uint8 {
	end := now.Add(min(duration, timing.MaxLeaseDuration))
	return uint8(min(max(end.Sub(p.sweepTime)+timing.AttachmentSweepInterval-1, 0)/timing.AttachmentSweepInterval, 255))
}

// renewLease lets only the newest packet shorten the lease, since a delayed one may predate a keepalive.
func (p *Portal) renewLease(now clock.Time, entry *attachment, lease access.Lease, isNewest bool) {
	sweepCount := p.countSweeps(now, time.Duration(lease.Seconds)*time.Second)
	if isNewest || sweepCount > entry.remainingSweeps {
		entry.remainingSweeps = sweepCount
	}
}

// sweepAttachments removes the attachments whose leases have ended. A stalled portal catches up, so that no
// address outlasts its lease by more than timing.AttachmentSweepInterval.
func (p *Portal) sweepAttachments(now clock.Time) {
	elapsed := now.Sub(p.sweepTime).Truncate(timing.AttachmentSweepInterval) + timing.AttachmentSweepInterval
	p.sweepTime = p.sweepTime.Add(elapsed)
	p.awaitedDeliveries.eraseOldest(now)
	sweepCount := int64(elapsed / timing.AttachmentSweepInterval)
	for entry := range p.attachments.visitBatch(0, 1) {
		if int64(entry.remainingSweeps) < sweepCount {
			p.removeAttachment(entry)
		} else {
			entry.remainingSweeps -= uint8(sweepCount)
		}
	}
	p.answerNeighborRequests(now)
}

// GetLease returns what a dump would show of the lease of an attachment at endpoint, or zero if there is none.
func (p *Portal) GetLease(endpoint access.Endpoint) access.Lease {
	for entry := range p.attachments.visitBatch(0, 1) {
		if entry.endpoint == endpoint {
			return access.Lease{Seconds: entry.remainingSweeps * uint8(timing.AttachmentSweepInterval/time.Second), Policy: p.repairs.getPolicy(entry)}
		}
	}
	return access.Lease{}
}
