package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxUnverifiedInvites bounds the unverifiedInvite entries of one phone. Any member can forge them, so none evicts another.
const maxUnverifiedInvites = 16

// unverifiedInvite is an invite whose signer the phone's directory does not list. It becomes a missedCall if a regular
// keepalive brings a directory that does. It never rings, and causes no frame or timer before that.
type unverifiedInvite struct {
	id          CallID
	caller      Caller
	certificate identity.Certificate
	// arrivalTime is that of the latest transmission.
	arrivalTime, reportTime clock.Time
}

// getUnverifiedReportTime returns the time from which no further transmission of invite can ring.
func getUnverifiedReportTime(now clock.Time, delivery *signaling.Delivery, invite *openedInvite) clock.Time {
	if delivery.IsCancelled {
		return now
	}
	partial := partialInvite{opened: invite, lowestAge: delivery.Age}
	partial.arrivalTime = now
	return partial.getExpiryTime().Add(timing.MissedCallDelay)
}

// retainUnverifiedInvite requires an invite that would be reported as missed if its signer were listed.
func (t *callTable) retainUnverifiedInvite(now clock.Time, id CallID, invite *openedInvite, reportTime clock.Time) {
	if !t.memory.isUnreported(id) {
		return
	}
	retained := t.phone.host.unverifiedInvites[t.phone]
	if index := slices.IndexFunc(retained, func(other unverifiedInvite) bool { return other.id == id }); index >= 0 {
		retained[index].arrivalTime, retained[index].reportTime = now, min(retained[index].reportTime, reportTime)
	} else if len(retained) < maxUnverifiedInvites {
		t.phone.host.unverifiedInvites[t.phone] = append(retained, unverifiedInvite{id, invite.caller, invite.certificate, now, reportTime})
	}
}

// verifyRetainedInvites schedules the report of each invite whose signer a new directory lists. Until that report, the
// caller's next transmission can ring.
func (t *callTable) verifyRetainedInvites(now clock.Time) {
	t.removeExpiredUnverifiedInvites(now)
	t.removeUnverifiedInvites(func(invite unverifiedInvite) bool {
		isVerified := invite.certificate.Verify(t.phone.directory.ListMemberSigners())
		if isVerified && t.findMissedCall(invite.id) == nil {
			t.scheduleVerifiedInvite(now, &invite)
		}
		return isVerified
	})
}

func (t *callTable) scheduleVerifiedInvite(now clock.Time, invite *unverifiedInvite) {
	t.scheduleMissedCall(invite.id, &invite.caller, invite.reportTime)
	missed := t.findMissedCall(invite.id)
	if missed == nil {
		return
	}
	missed.skipsDismissal = true
	if verdict, _ := t.memory.findVerdict(invite.id); verdict == verdictDiscarded {
		missed.reportTime = now
	}
	if missed.isScreeningDeferred {
		missed.suspensionReportTime = now // A suspension would otherwise wait for the caller's timeout.
	}
}

func (t *callTable) removeExpiredUnverifiedInvites(now clock.Time) {
	t.removeUnverifiedInvites(func(invite unverifiedInvite) bool { return now.Sub(invite.arrivalTime) > timing.CallMemoryRetention })
}

func (t *callTable) removeUnverifiedInvites(shouldRemove func(unverifiedInvite) bool) {
	byPhone := t.phone.host.unverifiedInvites
	if retained := slices.DeleteFunc(byPhone[t.phone], shouldRemove); len(retained) > 0 {
		byPhone[t.phone] = retained
	} else {
		delete(byPhone, t.phone)
	}
}
