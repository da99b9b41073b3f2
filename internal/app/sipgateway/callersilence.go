package sipgateway

import "crypto/rand"

// applyCallerSilence keeps every softphone from starting to ring while the caller is silent, because the gateway may have
// missed the end of the call. It returns a channel that is closed at the next change.
func (r *ringer) applyCallerSilence() <-chan struct{} {
	isSilent, changed := r.call.GetPeerSilence()
	if isSilent = isSilent && !r.hasRung; isSilent == r.isCallerSilent {
		return changed
	}
	if r.isCallerSilent = isSilent; isSilent {
		r.callID = rand.Text() // A later INVITE must not match a withdrawn one.
	}
	for invite, b := range r.branches {
		r.withdrawBranchIfDue(invite, b)
		if !b.isWithdrawn {
			invite.setPaused(isSilent)
		}
	}
	softphones := r.postponedSoftphones
	r.postponedSoftphones = nil
	for _, softphone := range softphones {
		r.addBranch(softphone, r.callID)
	}
	return changed
}

// withdrawBranchIfDue cancels an INVITE that a proxy holds, and could deliver at any time. A 487 without a ring then allows another.
func (r *ringer) withdrawBranchIfDue(invite *clientInvite, b *branch) {
	if r.isCallerSilent && b.isTrying && !b.isWithdrawn {
		b.isWithdrawn = true
		invite.transaction.RetransmitRequest() // It repeats a lost 180, so that no softphone rings twice.
		invite.setPaused(true)
		invite.cancel()
	}
}
