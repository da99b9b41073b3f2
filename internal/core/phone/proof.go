package phone

import (
	"cmp"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A portal erases an attachment timing.InitialLeaseDuration after its handshake, unless the phone *proves* it by sending a lease. A handshake
// that the phone has abandoned therefore leaves nothing, whatever has become of its packets. See journal/attachment-proofs.md.

// maxProofCopyCount leases cover the time from timing.ProofDelay to the end of the initial lease.
const maxProofCopyCount = uint8((timing.InitialLeaseDuration - timing.ProofDelay) / timing.ProofInterval)

// maxSilentProofCopyCount leases cover the longest gap of coverage that a proven attachment can outlast.
const maxSilentProofCopyCount = uint8(timing.MaxLeaseDuration / timing.ProofInterval)

// proofState is what the phone knows about the lease that a portal has for an established attachment.
type proofState uint8

const (
	// proofConfirmed means that the portal has a lease which outlasts the next keepalive.
	proofConfirmed proofState = iota
	// proofUnsent and proofSent precede portalConnections.proofTimer. From proofSent on, each packet that has room for a lease carries one, so the
	// acknowledgment of such a frame and the reply to such a keepalive both confirm it.
	proofUnsent
	proofSent
	// proofWithdrawn lasts from withdrawProofs to portalConnections.proofTimer.
	proofWithdrawn
	// proofRequested lasts from portalConnections.proofTimer to the end of the keepalive exchange that it has started.
	proofRequested
)

// scheduleProof must follow the handshake response at index, which has taken at most roundTrip.
func (v *portalConnections) scheduleProof(now clock.Time, index int, roundTrip time.Duration) {
	v.attachments[index].proofState = proofUnsent
	v.schedule.unleasedFrames &^= 1 << index
	v.proofTimer = min(v.getProofTimer(), now.Add(max(timing.ProofDelay-roundTrip, 0)))
}

func (v *portalConnections) getProofTimer() clock.Time { return cmp.Or(v.proofTimer, clock.Never) }

// confirmProof does nothing unless the proof of a is in expectedState.
func (a *attachment) confirmProof(expectedState proofState) {
	if a.proofState == expectedState {
		a.proofState = proofConfirmed
	}
}

// advanceProofs starts a keepalive exchange with a lease for each unconfirmed attachment. Its timeouts can exceed the rest of the portal's
// lease, so further leases accompany it. On a link that may be thin, the exchanges also measure a full packet.
func (v *portalConnections) advanceProofs(now clock.Time) {
	if now < v.getProofTimer() {
		return
	}
	v.proofTimer = 0
	if v.estimate.recent.lacksFullSizeSample() && !v.attachments[0].isFullSizeDue && !v.attachments[1].isFullSizeDue {
		v.expediteKeepalives(now)
		v.advanceKeepalives(now)
	}
	for index := range v.attachments {
		switch a := &v.attachments[index]; {
		case a.proofState == proofConfirmed && !v.needsPass(index) || a.proofState == proofRequested && a.proofCopyCount >= v.getProofCopyLimit(index):
			continue
		case a.proofState == proofRequested:
			a.proofCopyCount++
			if a.proofCopyCount <= maxProofCopyCount || now.Sub(v.getReceiveTime()) >= timing.InitialLeaseDuration {
				v.sendEmpty(now, index, access.RepairPolicy{})
			}
		case a.proofState == proofWithdrawn && v.phone.registration.hasRecentSuspension(now):
			v.sendEmpty(now, index, access.RepairPolicy{})
		case a.proofState == proofSent && a.isRefreshDue && !v.schedule.unleasedKeepalives.contains(index):
			a.proofState = proofRequested
		default:
			a.proofState, a.proofCopyCount, a.isRefreshDue, a.isFullSizeDue = proofRequested, 0, true, false
			v.startExchange(now, index)
		}
		v.proofTimer = now.Add(timing.ProofInterval)
	}
}

// needsPass reports whether the attachment at index belongs to a wake, and its portal has no sign that the phone is a member. During a cut
// it would get none for hours, and so tell that attachment from those of the idle phones.
func (v *portalConnections) needsPass(index int) bool {
	g := &v.phone.registration
	return v.attachments[index].needsGrant && g.pushState != nil && !g.pushState.passAttachments.contains(index) && g.isWaking() &&
		v.phone.directory.MemberPass != topology.MemberPass{}
}

// getProofCopyLimit returns how many leases accompany the exchange at index. Unless the other attachment is proven, the binding may lead
// nowhere. The leases then continue while the link is silent, so that the first one after a gap of coverage draws the portal's reset.
func (v *portalConnections) getProofCopyLimit(index int) uint8 {
	bound := v.phone.registration.binding.attachments
	if !bound.contains(index) || bound.contains(1-index) && v.attachments[1-index].proofState == proofConfirmed {
		return maxProofCopyCount
	}
	return maxSilentProofCopyCount
}

// hasBetterProof reports whether the attachment at index is more likely than the other to have outlasted a silence. The acknowledgment of a
// wake's reply proves one attachment, although no portal confirms that.
func (v *portalConnections) hasBetterProof(index int) bool {
	mayBeProven := v.attachments[index].proofState == proofConfirmed || v.schedule.firstLeased.contains(index)
	return mayBeProven && v.attachments[1-index].proofState != proofConfirmed
}

// hasRecentSuspension reports whether the phone awaits the reply to a suspension that it has first sent within timing.ProofDelay.
func (g *registration) hasRecentSuspension(now clock.Time) bool {
	return g.state == StateSuspending && g.pushState.transmissionCount > 0 && now.Sub(g.pushState.startTime) < timing.ProofDelay
}

// getWithdrawnLeaseDuration grows with the round trip, so that a suspension usually ends before the phone must repeat that lease.
func (v *portalConnections) getWithdrawnLeaseDuration() time.Duration {
	roundTrip := max(v.estimate.roundTrip, v.estimate.fullSizeRoundTrip)
	return min(timing.MinWithdrawnLeaseDuration+roundTrip.Round(time.Second), timing.InitialLeaseDuration)
}

// withdrawProofs precedes the first transmission of a suspension, through the attachment at viaIndex. It shortens both leases to
// getWithdrawnLeaseDuration, so that a lost detach leaves no attachment. A phone that stays awake proves them again.
func (v *portalConnections) withdrawProofs(now clock.Time, viaIndex int) {
	if v.estimate.isSlowerThan(timing.MaxWithdrawalRoundTrip) {
		return
	}
	if v.attachments[0].proofState == proofConfirmed && v.attachments[1].proofState == proofConfirmed {
		v.proofTimer = 0
	}
	// The shorter lease may be lost, so the timer of an earlier short one stays, and repeats it.
	v.proofTimer = min(v.getProofTimer(), now.Add(min(v.getWithdrawnLeaseDuration()-timing.WithdrawnLeaseMargin, timing.ProofDelay)))
	for index := range v.attachments {
		a := &v.attachments[index]
		if !a.isEstablished {
			continue
		}
		hasLease := a.proofState != proofUnsent
		a.proofState = proofWithdrawn
		switch {
		case !hasLease || index == viaIndex:
		case v.schedule.leaseStates[index] == leaseLong && a.unansweredCount == 0 && v.needsWithdrawalConfirmation():
			v.schedule.leaseStates[index] = leaseShortening
			v.startExchange(now, index) // Its reply precedes that of the suspension, which takes the longer path.
		default:
			v.sendEmpty(now, index, access.RepairPolicy{})
		}
	}
}

// needsWithdrawalConfirmation reports whether nothing else would show that an attachment has ended. A slow link confirms the detach itself.
func (v *portalConnections) needsWithdrawalConfirmation() bool {
	return v.getDetachCopyCount() == 1 && !v.usesWebSocket()
}

// confirmWithdrawal follows a reply to the suspension of h. After a retransmission, the phone cannot tell which portal has forwarded that.
func (v *portalConnections) confirmWithdrawal(h *pushState) {
	if index := h.attachmentIndex; h.transmissionCount == 1 && v.attachments[index].proofState == proofWithdrawn {
		v.schedule.leaseStates[index] = leaseShort
	}
}
