package incoming

import (
	"cmp"
	"iter"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// MaxAttempts bounds a Table, not counting the attempts that may still ring. It holds the rings of 8 s at a callee's quotas for both priorities.
const MaxAttempts = 1280

// Table holds the attempts of one process. An idle one owns no heap memory.
type Table[Invite any] struct {
	// attempts is in order of arrival.
	attempts []*Attempt[Invite]
	nonce    signaling.ClaimNonce
	inbox    inbox
}

// NewTable returns an empty table. nonce must be random, not zero, and never saved.
func NewTable[Invite any](nonce signaling.ClaimNonce) Table[Invite] {
	return Table[Invite]{nonce: nonce}
}

// GetNonce returns the nonce of the process's next claim.
func (t *Table[Invite]) GetNonce() signaling.ClaimNonce { return t.nonce }

// IsOwnClaim reports whether delivery shows a committed claim of this process.
func (t *Table[Invite]) IsOwnClaim(delivery *signaling.Delivery) bool {
	return delivery.State == signaling.RecordClaimed && delivery.Nonce == t.nonce
}

// RecordDelivery must follow each delivery that shows the record of attempt.
func (t *Table[Invite]) RecordDelivery(attempt *Attempt[Invite], delivery *signaling.Delivery) {
	attempt.mayBeGranted = attempt.mayBeGranted || t.IsOwnClaim(delivery)
}

// Find returns the attempt with id, or nil.
func (t *Table[Invite]) Find(id signaling.CallID) *Attempt[Invite] {
	for _, attempt := range slices.Backward(t.attempts) {
		if attempt.ID == id {
			return attempt
		}
	}
	return nil
}

// FindUnacknowledged returns the attempt whose ring or report the application has received with id and has not acknowledged, or nil.
func (t *Table[Invite]) FindUnacknowledged(id signaling.CallID) *Attempt[Invite] {
	for _, attempt := range slices.Backward(t.attempts) {
		if attempt.state == StateRung && attempt.LocalID == id || attempt.state == StateReported && attempt.ID == id {
			return attempt
		}
	}
	return nil
}

// Iterate yields the attempts, the oldest first. The loop must not insert or remove any.
func (t *Table[Invite]) Iterate() iter.Seq[*Attempt[Invite]] { return slices.Values(t.attempts) }

// ListUndecided returns the attempts that the phone may still claim, the oldest first.
func (t *Table[Invite]) ListUndecided() (undecided []*Attempt[Invite]) {
	for _, attempt := range t.attempts {
		if attempt.IsUndecided() {
			undecided = append(undecided, attempt)
		}
	}
	return undecided
}

// FindOrInsert returns the attempt with id. A new one is in StateReassembling, and the caller must set its Invite or advance it.
func (t *Table[Invite]) FindOrInsert(now clock.Time, id signaling.CallID) *Attempt[Invite] {
	if attempt := t.Find(id); attempt != nil {
		return attempt
	}
	if len(t.attempts) >= MaxAttempts {
		t.evictAttempt(now)
	}
	attempt := &Attempt[Invite]{ID: id, changeTime: now}
	t.attempts = append(t.attempts, attempt)
	return attempt
}

// evictionCost orders the attempts by what their eviction loses.
type evictionCost uint8

const (
	costNone evictionCost = iota
	// costRepetition: the record is fetched and decided again.
	costRepetition
	// costNonce: the claims in progress fail, and records with the previous nonce are reported as unconfirmed.
	costNonce
	costRing
)

func (a *Attempt[Invite]) getEvictionCost(now clock.Time) evictionCost {
	switch {
	case a.state <= StateClaiming:
		return costRing
	case a.state == StateAcknowledged && (!a.mayBeGranted || now.Sub(a.changeTime) > timing.StaleGrantLifetime):
		return costNone
	case a.hasRung || a.mayBeGranted && (a.state == StateReleasing || now.Sub(a.changeTime) <= timing.StaleGrantLifetime):
		return costNonce // A grant in flight would otherwise ring after the refusal or the report.
	default:
		return costRepetition
	}
}

func (t *Table[Invite]) evictAttempt(now clock.Time) {
	cheapest := slices.MinFunc(t.attempts, func(first, second *Attempt[Invite]) int {
		return cmp.Compare(first.getEvictionCost(now), second.getEvictionCost(now))
	})
	switch cheapest.getEvictionCost(now) {
	case costRing:
		return
	case costNonce:
		t.nonce = max(t.nonce+1, 1)
	case costNone, costRepetition:
	}
	t.removeAttempts(func(attempt *Attempt[Invite]) bool { return attempt == cheapest })
}

// RemoveUndecided forgets attempt if the phone has not decided on it. Its record stays as it is.
func (t *Table[Invite]) RemoveUndecided(attempt *Attempt[Invite]) {
	t.removeAttempts(func(other *Attempt[Invite]) bool { return other == attempt && other.IsUndecided() })
}

// RemoveClaim forgets attempt if it is in StateClaiming, and so has not rung. Its record stays as it is.
func (t *Table[Invite]) RemoveClaim(attempt *Attempt[Invite]) {
	t.removeAttempts(func(other *Attempt[Invite]) bool { return other == attempt && other.state == StateClaiming })
}

// RemoveExpired forgets the attempts about which nothing more can arrive, except by a fetch.
func (t *Table[Invite]) RemoveExpired(now clock.Time) {
	t.removeAttempts(func(attempt *Attempt[Invite]) bool {
		expires := attempt.state == StateReleasing || attempt.state == StateReleased || attempt.state == StateAcknowledged
		return expires && now.Sub(attempt.changeTime) > timing.CallIDRetention
	})
}

func (t *Table[Invite]) removeAttempts(shouldRemove func(*Attempt[Invite]) bool) {
	t.attempts = slices.DeleteFunc(t.attempts, shouldRemove)
	if len(t.attempts) == 0 {
		t.attempts = nil
	}
}

// Release decides that attempt will not ring, so that its record becomes missed and is reported.
func (t *Table[Invite]) Release(now clock.Time, attempt *Attempt[Invite]) {
	attempt.Advance(now, StateReleasing)
	t.ResumeRequests()
}

// RefetchRecord returns attempt from StateReportDeferred to StateReleased, and starts a fetch.
func (t *Table[Invite]) RefetchRecord(now clock.Time, attempt *Attempt[Invite]) {
	attempt.state, attempt.changeTime, attempt.Report = StateReleased, now, nil
	t.StartFetch()
}

// Acknowledge decides that the application has no further use for the record of attempt.
func (t *Table[Invite]) Acknowledge(now clock.Time, attempt *Attempt[Invite]) {
	attempt.Advance(now, StateAcknowledging)
	t.ResumeRequests()
}

// ReceiveEndRecord acknowledges the end record in an inbox response, also if an earlier acknowledgment was confirmed and not committed.
func (t *Table[Invite]) ReceiveEndRecord(now clock.Time, response *signaling.Delivery) {
	attempt := t.FindOrInsert(now, response.CallID)
	t.Acknowledge(now, attempt)
	if response.State != signaling.RecordAcknowledged {
		attempt.state = StateAcknowledging
	}
}

// ReceiveRecord applies the record in an inbox response. It returns the attempt if that needs a report, and otherwise nil.
func (t *Table[Invite]) ReceiveRecord(now clock.Time, response *signaling.Delivery) *Attempt[Invite] {
	if response.State != signaling.RecordClaimed && response.State != signaling.RecordMissed {
		return nil
	}
	attempt := t.FindOrInsert(now, response.CallID)
	t.RecordDelivery(attempt, response)
	switch {
	case attempt.state >= StateAcknowledging:
		// An earlier acknowledgment was lost, unless the response has crossed it.
		attempt.state, attempt.isInCall, attempt.isCarried = StateAcknowledging, false, false
		t.ResumeRequests()
	case attempt.state == StateClaiming || attempt.state == StateRung || attempt.state == StateReported:
	case t.IsOwnClaim(response) && attempt.Invite != nil: // It may still ring.
	case t.IsOwnClaim(response) && attempt.state < StateReleased:
		t.Release(now, attempt) // By the invariant it has not rung.
	default:
		attempt.Advance(now, StateReleased)
		return attempt
	}
	return nil
}
