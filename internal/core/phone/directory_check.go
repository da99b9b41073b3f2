package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// RequestDirectoryVersion asks both portals once, by a heartbeat, whose loss replaces no portal. A newer version starts a download.
func (p *Phone) RequestDirectoryVersion() {
	v := &p.visit
	p.host.versionRequests[p] = true
	for index := range v.attachments {
		if a := &v.attachments[index]; a.isEstablished {
			v.sendHeartbeatTo(a)
		}
	}
}

// IsAwaitingDirectoryVersion reports whether no portal has stated its version since RequestDirectoryVersion.
func (p *Phone) IsAwaitingDirectoryVersion() bool { return p.host.versionRequests[p] }

// postponeVerdict reports whether a complete invite must wait for the driver's directory. Only a later fragment can then cause the
// ring, so the fence covers it. The invite stays in the table, to be reported as missed if none arrives.
func (t *callTable) postponeVerdict(now clock.Time, partial *partialInvite, delivery *signaling.Delivery) bool {
	needsDirectory := t.phone.host.config.NeedsDirectory
	if needsDirectory == nil || !partial.isComplete() || !t.mayRing(now, delivery) {
		return false
	}
	firstTime := now
	if partial.isPostponed() {
		firstTime = partial.postponementTime
	}
	if _, isDecided := t.memory.findVerdict(partial.id); isDecided || !needsDirectory(now, firstTime, partial.opened.description) {
		return false
	}
	partial.postponementTime = firstTime
	t.insertPartialInvite(now, partial)
	if g := &t.phone.registration; g.state == StateSuspending && !t.isReplaceable(partial) {
		g.abandonSuspension(now)
	}
	return true
}

func (p *partialInvite) isPostponed() bool { return p.postponementTime != 0 }

// ResumePostponedInvites follows the end of the wait of HostConfig.NeedsDirectory. A caller whose retransmissions have become
// rare gets an AGE_QUERY, to which it responds at once.
func (p *Phone) ResumePostponedInvites(now clock.Time) {
	t := &p.calls
	for _, partial := range slices.Clone(t.partialInvites) {
		if partial.isPostponed() && partial.lowestAge+now.Sub(partial.arrivalTime) >= timing.SparseInviteAge &&
			now < partial.getExpiryTime() && t.isCurrent(now, &partial.delivery) && !t.isReplaceable(partial) && t.claimRejection(now) {
			t.sendInviteResponse(now, partial, recordAgeQuery)
		}
	}
}
