// Package incoming is what one process of a phone knows about the attempts to it: a table of them by call ID, and the
// state of its exchange with the identity's inbox at the lighthouses. It holds no keys, and sends nothing.
//
// The table keeps one invariant, on which both "at most one ring" and the report "missed" rest: if the process has rung
// for an attempt under the table's nonce, the table holds that attempt until its acknowledgment is committed and no
// earlier delivery can arrive.
package incoming

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// State is the progress of an attempt at its callee.
type State uint8

const (
	// StateReassembling means that the caller is not authenticated, or that fragments of the invite are missing.
	StateReassembling State = iota
	// StateScreening means that the invite is complete, and that the phone has yet to decide on it.
	StateScreening
	// StateClaiming means that the phone has a call for the attempt, and waits for the grant.
	StateClaiming
	// StateRung means that the phone has rung, and that the application has yet to acknowledge that.
	StateRung
	// StateReleasing means that the attempt will not ring, and that the lighthouses have yet to confirm that.
	StateReleasing
	// StateReleased means that the attempt will not ring in this process, which waits for its record.
	StateReleased
	// StateReportDeferred means that the application has deferred the screening of the report.
	StateReportDeferred
	// StateReported means that the application has yet to acknowledge the report.
	StateReported
	// StateAcknowledging means that the lighthouses have yet to confirm the acknowledgment.
	StateAcknowledging
	// StateAcknowledged means that the record is erased. The entry only absorbs deliveries that were in flight.
	StateAcknowledged
)

// Caller is the authenticated origin of an incoming call.
type Caller struct {
	// Withheld means that the caller is a member who did not reveal ID, Home and DisplayName.
	Withheld bool
	ID       identity.ID
	Home     topology.Home
	// DisplayName is certified by the authority. It may hold control characters.
	DisplayName string
	// Referral is nil unless the caller used a referral, and so does not know the callee's identity.
	Referral *Referral
}

// ReferralNote is the application's data in a referral.
type ReferralNote [16]byte

// Referral is the authenticated origin of the referral that a caller used.
type Referral struct {
	Referrer identity.Address
	Note     ReferralNote
}

// GetAddress returns the address at which the caller can be called.
func (c *Caller) GetAddress() identity.Address { return identity.Address{ID: c.ID, Home: c.Home} }

// Report describes an attempt that the application may not have seen.
type Report struct {
	Caller Caller
	Time   time.Time
	// IsUnconfirmed is set if another process may have rung.
	IsUnconfirmed bool
	// IsUncertified is set if no present or retired signer has certified Caller.
	IsUncertified bool
	// RetryTime is when the screening is repeated in StateReportDeferred.
	RetryTime clock.Time
}

// Attempt is an entry of a Table. Invite is the phone's type for an invite that may still ring.
type Attempt[Invite any] struct {
	ID signaling.CallID
	// LocalID is the ID of the attempt's call at the application, from StateClaiming on.
	LocalID signaling.CallID
	// Invite is set up to StateClaiming, and Report in StateReportDeferred.
	Invite *Invite
	Report *Report
	// changeTime is when the attempt entered its state.
	changeTime clock.Time
	// RefusalTenure is the tenure in which the phone has decided on Refusal.
	RefusalTenure uint64
	// Refusal is the response that the phone repeats to each transmission of the invite, or zero.
	Refusal uint8
	// HasYielded is set if the caller's CANCEL states that its phone rings for a call of this one.
	HasYielded bool
	// HasTimedOut is set if the caller's timeout has ended the attempt before a claim.
	HasTimedOut bool

	state State
	// isShown is set once the application has had the ring or the report, and hasRung if it was the ring.
	isShown, hasRung bool
	// mayBeGranted is set once the process has sent a claim, or has seen one with its nonce.
	mayBeGranted bool
	// isInCall is set while a message of the call can carry the acknowledgment, and isCarried once one has.
	isInCall, isCarried bool
}

// GetState returns the attempt's state.
func (a *Attempt[Invite]) GetState() State { return a.state }

// IsUndecided reports whether the phone may still claim the attempt.
func (a *Attempt[Invite]) IsUndecided() bool { return a.state < StateClaiming }

// Advance moves the attempt to state, unless it has passed that. An attempt that has rung can only be acknowledged.
func (a *Attempt[Invite]) Advance(now clock.Time, state State) {
	if state <= a.state || a.hasRung && state < StateAcknowledging {
		return
	}
	a.state, a.changeTime, a.Report = state, now, nil
	if state > StateClaiming {
		a.Invite = nil
	}
	if state == StateRung {
		a.hasRung, a.isInCall = true, true
	}
	a.mayBeGranted = a.mayBeGranted || state == StateClaiming || state == StateRung
	a.isShown = a.isShown || state == StateRung || state == StateReported
}

// EndCall records that the call of a rung attempt has ended.
func (a *Attempt[Invite]) EndCall() { a.isInCall = false }

// CarryAcknowledgment reports whether a message of the call must acknowledge the record, and assumes that it will.
func (a *Attempt[Invite]) CarryAcknowledgment() bool {
	mustCarry := a.hasRung && a.state == StateAcknowledging
	a.isCarried = a.isCarried || mustCarry
	return mustCarry
}

// needsRequest reports whether only an inbox request tells the lighthouses of the attempt's state.
func (a *Attempt[Invite]) needsRequest() bool {
	return a.state == StateReleasing || a.state == StateAcknowledging && !a.isInCall && !a.isCarried
}
