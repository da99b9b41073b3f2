package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// RecentIncarnations holds the last registration request of the latest incarnations of one storage, the newest first. Unused
// elements are zero. See journal/bug-login-hides-missed-call.md and journal/bug-stale-backup-shows-rung-call.md.
type RecentIncarnations [4]recentRequest

type recentRequest struct {
	// Incarnation holds the low 32 bits.
	Incarnation     uint32 `json:"incarnation,omitempty"`
	ExpectedVersion uint64 `json:"expected_version,omitempty"`
}

func (r *RecentIncarnations) addRequest(incarnation, expectedVersion uint64) {
	if request := r.findRequest(incarnation); request != nil {
		request.ExpectedVersion = max(request.ExpectedVersion, expectedVersion)
	} else if r != nil {
		copy(r[1:], r[:])
		r[0] = recentRequest{uint32(incarnation), expectedVersion}
	}
}

func (r *RecentIncarnations) findRequest(incarnation uint64) *recentRequest {
	if r == nil || uint32(incarnation) == 0 {
		return nil
	}
	if index := slices.IndexFunc(r[:], func(request recentRequest) bool { return request.Incarnation == uint32(incarnation) }); index >= 0 {
		return &r[index]
	}
	return nil
}

// isPredecessorBinding reports whether conflict names a version that an earlier process of this storage has requested and not
// saved. The record of EventShownCalls then lists every call that has rung under it. A backup lacks the later requests.
func (g *registration) isPredecessorBinding(conflict *signaling.RegistrationReply) bool {
	request := g.phone.host.config.RecentIncarnations.findRequest(conflict.Incarnation)
	return !g.phone.config.isSuperseded && request != nil && g.heldVersion <= request.ExpectedVersion
}

// isPredecessorFirstBinding reports whether that earlier process has only requested an unbound identity, and so displaced no device.
func (g *registration) isPredecessorFirstBinding(conflict *signaling.RegistrationReply) bool {
	return g.isPredecessorBinding(conflict) && g.phone.host.config.RecentIncarnations.findRequest(conflict.Incarnation).ExpectedVersion == 0
}
