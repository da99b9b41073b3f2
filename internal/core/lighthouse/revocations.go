package lighthouse

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
)

// SetRevocations replaces the revocation list, which applies in addition to the view's revocations and the group's committed ones.
func (l *Lighthouse) SetRevocations(list revocation.List, version uint64) {
	if version != l.revocationVersion {
		l.calls.HandleRevocation()
	}
	l.revocations, l.revocationVersion = list, version
	l.replica.SetRevocations(list, version)
	l.updateRevokedMembers()
}

// updateRevokedMembers keeps the revocations of earlier views until the list has them. A lighthouse whose view omits
// others than those cannot tell who is revoked, and admits no registration and no invite.
func (l *Lighthouse) updateRevokedMembers() {
	newest := l.view.RevokedMembers
	// The view omits only older revocations than its first, so a list with that one has them too.
	isListSufficient := l.view.Revocations.OmittedCount == 0 || l.view.Revocations.OmitsOnlyExpired ||
		l.revocationVersion >= l.view.Revocations.ListVersion ||
		len(newest) > 0 && l.revocations.Contains(newest[0])
	for _, hash := range newest {
		if !l.revokedMembers[hash] {
			l.replica.NotifyRevoked(hash[:])
			l.calls.HandleRevocation()
		}
	}
	if isListSufficient || l.revokedMembers == nil {
		l.revokedMembers = make(map[[32]byte]bool, len(newest))
	}
	for _, hash := range newest {
		l.revokedMembers[hash] = true
	}
	l.hasViewRevocations = isListSufficient || l.view.Revocations.OmittedCount <= l.knownRevocationCount
	if l.hasViewRevocations {
		l.knownRevocationCount = l.view.Revocations.OmittedCount + uint64(len(newest))
	}
	l.SetAwaitingRevocations(l.isAwaitingRevocations)
}

// SetAwaitingRevocations implements node.RevocationEnforcer.
func (l *Lighthouse) SetAwaitingRevocations(isAwaiting bool) {
	l.isAwaitingRevocations, l.hasRevocations = isAwaiting, l.hasViewRevocations && !isAwaiting
}

var _ node.RevocationEnforcer = (*Lighthouse)(nil)

func (l *Lighthouse) isRevoked(id *identity.ID) bool {
	return len(l.revokedMembers) > 0 && l.revokedMembers[id.Hash()] || l.replica.IsRevoked(id)
}

// GetCommittedListVersion implements node.RevocationEnforcer.
func (l *Lighthouse) GetCommittedListVersion() uint64 { return l.replica.GetCommittedListVersion() }
