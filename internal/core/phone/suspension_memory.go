package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// suspensionMemory lets a woken phone show an invite whose age its lighthouse cannot confirm. An invite that arrived
// during the suspension was at most timing.MaxAttempt old at its start, so the suspension's record lists it if it was shown before.
type suspensionMemory struct {
	version, tenure uint64
	wakeTime        clock.Time
	// memory is that of the record. Its entries do not expire.
	memory callMemory
}

// newSuspensionMemory returns nil if saved, which was encoded at saveTime, may lack an attempt that had rung by then.
func newSuspensionMemory(now, saveTime clock.Time, saved *savedState) *suspensionMemory {
	if saved.tenure == 0 || saved.memory.mayBeEvicted(saveTime, timing.MaxAttempt) || saved.memory.mayPrecedeTakeover(saveTime, timing.MaxAttempt) {
		return nil
	}
	return &suspensionMemory{version: saved.version, tenure: saved.tenure, wakeTime: now, memory: callMemory{entries: slices.Clone(saved.memory.entries)}}
}

// expireSuspensionMemory erases it before the table forgets a call that it has shown since the wake.
func (t *callTable) expireSuspensionMemory(now clock.Time) {
	if h := t.phone.registration.pushState; h != nil && h.suspension != nil {
		if awakeTime := now.Sub(h.suspension.wakeTime); awakeTime > timing.MaxAttempt || t.memory.mayBeEvicted(now, awakeTime) {
			clear(h.suspension.memory.entries)
			h.suspension = nil
		}
	}
}

// handleUndatedInvite processes a fragment with Delivery.SuspendedVersion or StartWallTime. It never rings, and sends the caller nothing.
func (t *callTable) handleUndatedInvite(now clock.Time, delivery *signaling.Delivery, b *body) {
	t.expireSuspensionMemory(now)
	p, g := t.phone, &t.phone.registration
	if g.pushState == nil || b.fragment.index != 0 || delivery.Tenure != g.tenure || !g.acceptsInvites() || t.isPending(b.id) {
		return
	}
	var mayBeShown bool
	switch suspension := g.pushState.suspension; {
	case delivery.StartWallTime != 0:
		// The dismissal follows in either case, so that the lighthouse learns nothing about the phone's clock.
		mayBeShown = t.isMemoryCompleteSince(now, delivery.StartWallTime)
	case suspension != nil && suspension.version == delivery.SuspendedVersion && suspension.tenure == g.tenure:
		mayBeShown = suspension.memory.isUnreported(b.id)
	default:
		return
	}
	if mayBeShown {
		if invite, ok := openInvite(b.id, b.form == formWithheldInvite, b.ciphertext, &p.config.PrivateKey, p.directory.ListMemberSigners(), p.host.config.Random); ok {
			t.scheduleMissedCall(b.id, &invite.caller, now)
		} else if invite.hasUnlistedSigner {
			t.retainUnverifiedInvite(now, b.id, &invite, now)
		}
	}
	if !t.isPending(b.id) {
		t.dismissInvite(now, b.id)
	}
}

// isMemoryCompleteSince reports whether, by the phone's wall clock, t.memory lists each attempt from startWallTime that has been shown.
func (t *callTable) isMemoryCompleteSince(now clock.Time, startWallTime uint32) bool {
	readWallClock := t.phone.host.config.ReadWallClock
	return readWallClock != nil && signaling.IsWithinHoldTime(startWallTime, readWallClock()) &&
		!t.memory.mayBeEvicted(now, timing.MaxWallClockAge) && !t.memory.mayPrecedeTakeover(now, timing.MaxWallClockAge)
}
