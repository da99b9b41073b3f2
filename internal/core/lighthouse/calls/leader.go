// Package calls is what the leader of a lighthouse group does for the calls to its identities. It delivers invites, keeps their
// records, grants the claims that permit a ring, and requests pushes.
//
// Every decision reads the committed record, and every change is conditional and idempotent. The volatile state therefore only
// saves time: phones retransmit until they have a result, and a new leader needs nothing but their messages. docs/protocol.md has the rules.
package calls

import (
	"slices"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/attempt"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/push"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Config is everything that a Leader uses.
type Config struct {
	node.Environment
	Replica  *registry.Replica
	Downlink *downlink.Sender
	Pushes   *push.Client
	// IsRevoked reports whether id has lost its membership.
	IsRevoked func(id identity.ID) bool
	// ForwardBody passes the body of a granted claim, or of a rejection, to the caller.
	ForwardBody func(now clock.Time, request Request)
	// SendReceipt answers the sender of a final message.
	SendReceipt func(now clock.Time, receipt Receipt)
	// SendUncommitted passes record to HandleUncommitted at the other members.
	SendUncommitted func(now clock.Time, record *UncommittedRecord)
	// ReferUncommitted passes record to HandleReferredRecord at the group that serves its slot.
	ReferUncommitted func(now clock.Time, record *UncommittedRecord)
}

// Leader exists at every member. At a follower it only keeps copies of the recent transmissions.
type Leader struct {
	Config
	attempts    attempt.Table[attemptState]
	requests    requestTable
	uncommitted uncommittedTable
	pacer       admission.CalleePacer
	// recoveryEndTimes holds, by slot, when the callers of its pending records have had the time to transmit to this leader. It is
	// nil while this member does not serve, and has clock.Never for the slots of other groups.
	recoveryEndTimes []clock.Time
	moveProgress     registry.MoveProgress
	// revocationEndTime ends the period that follows HandleRevocation. It is clock.Never until the next RunTimers.
	revocationEndTime clock.Time
}

type trackedAttempt = attempt.Attempt[attemptState]

// attemptState is what the leader has done for an attempt. It holds no time of a callee's response.
type attemptState struct {
	// isHandled is set once this member has decided on owesPush.
	isHandled bool
	// owesPush is set from the first sight of an undecided attempt until its first push, or the callee's response.
	owesPush bool
	// isOverBudget is set once the callee's budget has postponed a push. The first one then needs an attempt that has not expired.
	isOverBudget bool
	// hasResponse is set from a response of the callee until the next timer.
	hasResponse            bool
	isAppended, isReported bool
	// isRefreshUnanswered is set from the delivery of a refresh in place of the invite until the callee requests that.
	isRefreshUnanswered bool
	pushCount           int
	// deliveredVersion is that of the latest binding that this member has sent the invite.
	deliveredVersion uint64
	// position is UncommittedRecord.position.
	position inbox.Position
	// mayHaveHadRecord is set if the call ID may have been committed before position, which does not show the erasure of that ID.
	mayHaveHadRecord bool
	// wasCalleeSuspended is set if the leader pushes even a provisional invite, as far as this member knew at its first sight.
	wasCalleeSuspended bool
}

// NewLeader returns a leader that receives the inbox and proposal events of config.Replica.
func NewLeader(config Config) *Leader {
	leader := &Leader{Config: config}
	config.Replica.SetInboxHandler(leader.handleCommit)
	config.Replica.SetProposalHandler(leader.handleProposal)
	return leader
}

// RunTimers must precede registry.Replica.Advance, which sends the changes that it proposes.
func (l *Leader) RunTimers(now clock.Time) {
	l.revocationEndTime = min(l.revocationEndTime, now.Add(timing.RevocationSpreadTime))
	l.attempts.Advance(now, l.wakeCallee, l.handleErasure)
}

// handleErasure precedes the erasure of tracked.
func (l *Leader) handleErasure(now clock.Time, tracked *trackedAttempt) {
	l.keepOwedPush(now, tracked)
	l.keepAttemptRecord(now, tracked)
}

// Advance must follow registry.Replica.Advance. It returns when it must run again.
func (l *Leader) Advance(now clock.Time) clock.Time {
	l.Pushes.SetServing(now, l.isServing(now))
	switch progress := l.Replica.GetMoveProgress(); {
	case !l.isServing(now):
		l.recoveryEndTimes = nil
	case l.recoveryEndTimes == nil || progress != l.moveProgress:
		l.updateRecoveryEndTimes(now)
		l.moveProgress = progress
		for _, tracked := range l.attempts.ListAttempts() {
			l.adoptAttempt(now, tracked)
		}
		return now // The replica must propose the changes.
	}
	return min(l.attempts.GetNextTime(), l.requests.removeExpired(now), l.pacer.Advance(now), l.advanceUncommitted(now))
}

// updateRecoveryEndTimes starts the recovery of each slot that this leader has begun to serve.
func (l *Leader) updateRecoveryEndTimes(now clock.Time) {
	if l.recoveryEndTimes == nil {
		l.recoveryEndTimes = slices.Repeat([]clock.Time{clock.Never}, topology.SlotCount)
	}
	for slot, endTime := range l.recoveryEndTimes {
		if _, isOwned := l.Replica.FindOwner(slot); isOwned {
			l.recoveryEndTimes[slot] = min(endTime, now.Add(timing.AttemptRecoveryTime))
		} else {
			l.recoveryEndTimes[slot] = clock.Never
		}
	}
}

// isRecovering reports whether a caller of id may have yet to transmit to this leader.
func (l *Leader) isRecovering(now clock.Time, id *identity.ID) bool {
	return l.recoveryEndTimes == nil || now < l.recoveryEndTimes[id.GetSlot()]
}

func (l *Leader) isServing(now clock.Time) bool {
	return l.Replica.IsLeader() && l.Replica.HasLease(now)
}

// FindCallee returns the contents of box, if a recent transmission has had it.
func (l *Leader) FindCallee(box *signaling.Box) (signaling.Locator, bool) {
	return l.attempts.FindCallee(box)
}

// FindParties returns the callee of a confirmed attempt, and its handle for the caller.
func (l *Leader) FindParties(id signaling.CallID) (callee signaling.Locator, from handle.Peer, found bool) {
	return l.attempts.FindParties(id)
}

// HasAttempts reports whether id has recently been called.
func (l *Leader) HasAttempts(id *identity.ID) bool { return l.attempts.HasCallee(getPrefix(id)) }

func getPrefix(id *identity.ID) [handle.PrefixSize]byte { return [handle.PrefixSize]byte(id[:]) }

// addTransmission is attempt.Table.Add.
func (l *Leader) addTransmission(now clock.Time, key attempt.Key, transmission *attempt.Transmission) (tracked *trackedAttempt, isNews bool) {
	tracked, isNews = l.attempts.Add(now, key, transmission)
	if tracked.State.position == (inbox.Position{}) {
		tracked.State.position = l.uncommitted.position
		if id, binding, found := l.Replica.LookupPrefix(key.Callee); found {
			tracked.State.mayHaveHadRecord = l.hasCommittedID(&id, key.CallID) || tracked.GetAge(now) > timing.MaxAttempt
			tracked.State.wasCalleeSuspended = binding.Presence == registry.PresenceSuspended
		}
	}
	return tracked, isNews
}

// findAttempt returns nil if the caller has not transmitted recently.
func (l *Leader) findAttempt(id *identity.ID, callID signaling.CallID) *trackedAttempt {
	return l.attempts.Get(attempt.Key{Callee: getPrefix(id), CallID: callID})
}

// lookupRecord returns a record in signaling.RecordNone if none is committed.
func (l *Leader) lookupRecord(id *identity.ID, callID signaling.CallID) inbox.Record {
	record, _ := l.Replica.LookupRecord(id, callID)
	record.CallID = callID
	return record
}

// isUndecided reports whether record may still be claimed.
func isUndecided(record *inbox.Record) bool { return record.State <= signaling.RecordPending }

// proposeChange applies change to record. If that is absent, the attempt's first fragment becomes its body.
func (l *Leader) proposeChange(now clock.Time, id *identity.ID, record *inbox.Record, change inbox.Change) bool {
	change.Record.CallID = record.CallID
	if tracked := l.findAttempt(id, record.CallID); tracked != nil {
		change.Age, change.Deadline = tracked.GetAge(now), now.Add(timing.CoreLifetime)
		change.Record.IsLowPriority = tracked.IsLowPriority
		if record.State == signaling.RecordNone {
			change.Record.Body = tracked.GetFirstFragment()
		}
	}
	return l.Replica.ProposeInboxChange(now, id, &change)
}

// handleCommit follows each proposed change, also a void one.
func (l *Leader) handleCommit(now clock.Time, id *identity.ID, callID signaling.CallID) {
	record, tracked := l.lookupRecord(id, callID), l.findAttempt(id, callID)
	if tracked != nil && !isUndecided(&record) && !tracked.State.owesPush {
		l.attempts.Schedule(tracked, clock.Never)
	}
	if tracked != nil && record.State == signaling.RecordNone {
		l.Metrics.CountDrop("record_void")
	}
	l.reportEndedAttempt(now, id, &record, tracked)
	l.answerFinalMessage(now, id, &record)
	for _, key := range [...]requestKey{
		{*id, signaling.KindClaim, callID}, {*id, signaling.KindRejection, callID},
		{identity: *id, kind: signaling.KindInboxRequest}, {identity: *id, kind: signaling.KindSuspension},
	} {
		if waiting := l.requests.byKey.Get(key); waiting != nil && l.answerRequest(now, &waiting.Request) {
			l.requests.remove(waiting)
		}
	}
}
