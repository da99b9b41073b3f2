package phone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone/incoming"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxUndecidedInvites bounds the invites that a phone reassembles or screens at once, in addition to Config.MaxCalls.
const maxUndecidedInvites = 15

type incomingAttempt = incoming.Attempt[incomingInvite]

// incomingInvite is an invite that may still ring.
type incomingInvite struct {
	assembly
	isWithheld bool
	// isAccepted is set once the invite only waits for its other fragments, or for the driver's directory.
	isAccepted bool
	// delivery is that of the latest fragment, without its body. Its Age is the lowest that any fragment implies at arrivalTime.
	delivery signaling.Delivery
	// opened is set once the first fragment has authenticated the caller.
	opened *openedInvite
	// session is established by the first response.
	session session
	// completionTime is zero until opened holds the whole description.
	completionTime clock.Time
}

func (i *incomingInvite) addFragment(now clock.Time, via path, delivery *signaling.Delivery, b *body) {
	age := delivery.Age
	if i.parts != nil {
		age = min(age, i.getAge(now))
	}
	if i.opened == nil && b.fragment.index == 0 {
		i.isWithheld = b.form == formWithheldInvite
	}
	i.add(now, via, b.fragment, b.ciphertext)
	i.delivery = *delivery
	i.delivery.Age, i.delivery.Body = age, nil
}

func (i *incomingInvite) getAge(now clock.Time) time.Duration {
	return i.delivery.Age + now.Sub(i.arrivalTime)
}

// getExpiryTime returns when the caller gives up.
func (i *incomingInvite) getExpiryTime() clock.Time {
	if i.opened == nil {
		return i.arrivalTime.Add(timing.CallLinger)
	}
	if remaining := min(i.opened.timeout, timing.MaxAttempt) - i.delivery.Age; remaining > 0 {
		return i.arrivalTime.Add(clock.Stretch(remaining))
	}
	return i.arrivalTime
}

// getSilenceTime returns the time from which the caller has probably left. A frame that the invite caused later would
// let that caller mark the phone at its portal.
func (i *incomingInvite) getSilenceTime() clock.Time {
	return i.arrivalTime.Add(timing.CallerSilenceTimeout)
}

func (t *callTable) handleInviteFragment(now clock.Time, via path, delivery *signaling.Delivery, b *body) {
	if b.fragment.isQuery() {
		t.handleQuery(now, via, delivery, b)
		return
	}
	if c := t.findIncomingCall(b.id); c != nil {
		c.handleRepeatedInvite(now, via, delivery, b)
		return
	}
	// A response to an invite with the ID of an end record would show whether the inbox has had that.
	if !t.phone.registration.acceptsInvites(delivery.Tenure) || signaling.IsEndRecordID(b.id) {
		return
	}
	switch attempt := t.incoming.Find(b.id); {
	case attempt != nil && !attempt.IsUndecided():
		t.repeatRefusal(now, via, delivery, attempt, b)
	case delivery.State == signaling.RecordAcknowledged:
		t.incoming.RemoveUndecided(attempt)
	case attempt == nil && b.fragment.index == b.fragment.count:
	case attempt != nil && len(attempt.Invite.parts) != int(b.fragment.count):
	default:
		if attempt == nil {
			attempt = t.insertInvite(now, b.id)
		}
		t.incoming.RecordDelivery(attempt, delivery)
		attempt.Invite.addFragment(now, via, delivery, b)
		t.processInvite(now, attempt, t.incoming.IsOwnClaim(delivery))
	}
}

// insertInvite makes room by forgetting the oldest invite that the phone has not accepted, or else the oldest. Its next
// transmission or its record brings it back.
func (t *callTable) insertInvite(now clock.Time, id CallID) *incomingAttempt {
	if undecided := t.incoming.ListUndecided(); len(undecided) >= maxUndecidedInvites+int(t.phone.config.MaxCalls) {
		index := slices.IndexFunc(undecided, func(attempt *incomingAttempt) bool { return !attempt.Invite.isAccepted })
		t.incoming.RemoveUndecided(undecided[max(index, 0)])
	}
	attempt := t.incoming.FindOrInsert(now, id)
	attempt.Invite = new(incomingInvite)
	return attempt
}

// openInvite decrypts the first fragment of an invite to the phone, or to its key as its referrer has blinded it.
func (p *Phone) openInvite(id CallID, isWithheld bool, message []byte) (invite openedInvite, ok bool) {
	invite, ok = openInvite(id, isWithheld, message, &p.config.PrivateKey, p.directory.ListMemberSigners(), p.host.config.Random)
	if getReferrer := p.host.config.GetReferrer; invite.handshake == nil && getReferrer != nil {
		if referrer, exists := getReferrer(); exists {
			return p.openReferredInvite(id, isWithheld, message, referrer)
		}
	}
	return invite, ok
}

// processInvite opens what has arrived of an undecided invite, and decides on it if that is complete. isGranted means that a
// delivery with the phone's own claim has arrived at now.
func (t *callTable) processInvite(now clock.Time, attempt *incomingAttempt, isGranted bool) {
	invite := attempt.Invite
	if invite.opened == nil && invite.parts[0] != nil {
		switch opened, ok := t.phone.openInvite(attempt.ID, invite.isWithheld, invite.parts[0]); {
		case ok:
			invite.opened = &opened
		case !opened.hasUnlistedSigner:
			t.incoming.Acknowledge(now, attempt)
			return
		}
	}
	switch {
	case invite.opened == nil:
		invite.isAckDue = false
	case now >= invite.getExpiryTime():
		t.releaseInvite(now, attempt)
	case !invite.isComplete(): // The timer of its acknowledgment decides on it.
	case invite.completionTime != 0 || invite.opened.openRest(invite.parts[1:]):
		if invite.completionTime == 0 {
			invite.completionTime = now
		}
		attempt.Advance(now, incoming.StateScreening)
		t.decideInvite(now, attempt, isGranted)
	default:
		t.incoming.Acknowledge(now, attempt)
	}
}

// ResumePostponedInvites follows the end of the wait of HostConfig.NeedsDirectory. The phone otherwise asks again at the
// caller's next transmission.
func (p *Phone) ResumePostponedInvites(now clock.Time) {
	for _, attempt := range p.calls.incoming.ListUndecided() {
		if invite := attempt.Invite; now < invite.getSilenceTime() && p.registration.acceptsInvites(invite.delivery.Tenure) {
			p.calls.processInvite(now, attempt, false)
		}
	}
}

// releaseInvite decides that an undecided invite will not ring.
func (t *callTable) releaseInvite(now clock.Time, attempt *incomingAttempt) {
	attempt.HasTimedOut = attempt.HasTimedOut || now >= attempt.Invite.getExpiryTime()
	if opened := attempt.Invite.opened; opened != nil && t.phone.screenCaller(opened.caller).isBlocked() {
		t.incoming.Acknowledge(now, attempt)
	} else {
		t.incoming.Release(now, attempt)
	}
}

// leaveInvite forgets an undecided invite. It releases one that no other process could claim.
func (t *callTable) leaveInvite(now clock.Time, attempt *incomingAttempt) {
	if t.incoming.IsOwnClaim(&attempt.Invite.delivery) {
		t.releaseInvite(now, attempt)
	} else {
		t.incoming.RemoveUndecided(attempt)
	}
}

// getInviteDeadline returns when the phone stops waiting for an undecided invite to ring.
func (t *callTable) getInviteDeadline(invite *incomingInvite) clock.Time {
	switch {
	case t.phone.registration.state != StateSuspending:
		return invite.getExpiryTime()
	case invite.opened == nil && invite.parts[0] == nil && t.incoming.IsOwnClaim(&invite.delivery): // No other process can ring for it.
		return invite.getSilenceTime()
	case invite.opened == nil && !t.phone.IsDownloading():
		return invite.arrivalTime
	default:
		return min(invite.getExpiryTime(), invite.getSilenceTime())
	}
}

func (t *callTable) advanceInvites(now clock.Time) {
	for _, attempt := range t.incoming.ListUndecided() {
		invite, isSuspending := attempt.Invite, t.phone.registration.state == StateSuspending
		switch {
		case now < t.getInviteDeadline(invite):
			if now >= invite.getAckTimer() {
				t.decideInvite(now, attempt, false)
			}
		case invite.opened != nil && (isSuspending || now < invite.getSilenceTime()):
			t.releaseInvite(now, attempt)
		case isSuspending:
			t.leaveInvite(now, attempt)
		default:
			t.incoming.RemoveUndecided(attempt) // The next fetch reports it.
		}
	}
}

// handleBlindCancel ends the call or the attempt. If the CANCEL has overtaken the invite, its entry keeps that from ringing.
func (t *callTable) handleBlindCancel(now clock.Time, via path, delivery *signaling.Delivery, b *body) {
	if c := t.findIncomingCall(b.id); c != nil {
		end := record{kind: recordCancel}
		if b.isTimeout {
			end.kind = recordTimeout
		}
		c.attempt.HasYielded = b.hasYielded
		c.handleRecord(now, via, &end)
		return
	}
	attempt := t.incoming.FindOrInsert(now, b.id)
	t.incoming.RecordDelivery(attempt, delivery)
	attempt.HasYielded, attempt.HasTimedOut = b.hasYielded, attempt.HasTimedOut || b.isTimeout
	switch {
	case attempt.Invite != nil && attempt.Invite.opened != nil:
		t.releaseInvite(now, attempt)
	case t.incoming.IsOwnClaim(delivery) || delivery.IsEndRecord:
		t.incoming.Release(now, attempt)
	case attempt.IsUndecided():
		attempt.Advance(now, incoming.StateReleased) // The CANCEL itself makes the record missed.
	}
}
