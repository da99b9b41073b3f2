package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// RecentIncarnations holds the low 32 bits of the latest incarnations that have requested a new tenure from one storage, the
// newest first. Unused elements are zero. See journal/bug-login-hides-missed-call.md.
type RecentIncarnations [4]uint32

func (r *RecentIncarnations) addIncarnation(incarnation uint64) {
	if r != nil && !r.hasIncarnation(incarnation) {
		copy(r[1:], r[:])
		r[0] = uint32(incarnation)
	}
}

func (r *RecentIncarnations) hasIncarnation(incarnation uint64) bool {
	return r != nil && uint32(incarnation) != 0 && slices.Contains(r[:], uint32(incarnation))
}

// isPredecessorBinding reports whether conflict names a version that an earlier process of this storage has committed and not
// saved. The record of EventShownCalls then lists every call that has rung under it.
func (g *registration) isPredecessorBinding(conflict *signaling.RegistrationReply) bool {
	continuesSavedTenure := conflict.Tenure <= g.heldVersion && g.heldVersion <= conflict.Version
	return !g.phone.config.isSuperseded && (continuesSavedTenure || g.phone.host.config.RecentIncarnations.hasIncarnation(conflict.Incarnation))
}
