package oracle

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// pollInterval separates the searches for new records. A record that is gone sooner has caused a delivery, which is observed too.
	pollInterval = 250 * time.Millisecond
	// maxRecordDelay is the time after an attempt's start from which it gets no record. It covers the repetitions of a CANCEL.
	maxRecordDelay = timing.MaxAttempt + timing.HangupTimeout + timing.MaxFrameLifetime
)

// callRecords follows the committed record of every attempt.
type callRecords struct {
	records map[*simnet.Call]*callRecord
	// unrecorded holds those of the network's first callCount attempts that may still get a record.
	unrecorded []*callRecord
	callCount  int
	// inviteTags holds the attempt of each tag with which an invite has reached a lighthouse.
	inviteTags   map[uint32]*simnet.Call
	nextPollTime time.Duration
}

// callRecord is what any replica has ever shown as committed for one attempt, and what was sent for it.
type callRecord struct {
	call *simnet.Call
	// isCommitted is set once a replica has had the record with its invite.
	isCommitted bool
	// nonce is that of the claim, or zero.
	nonce signaling.ClaimNonce
	// missTime and acknowledgmentTime are when those states were first seen, or zero.
	missTime, acknowledgmentTime time.Duration
	// transmissionTime is when the caller sent the latest invite fragment or refresh that has reached a lighthouse.
	transmissionTime time.Duration
	// frameDeadline is the latest time at which any of those frames may be alive, by the lifetime that it states.
	frameDeadline time.Duration
	// grantDeadlines holds the latest deadline of a permission to ring, by its recipient.
	grantDeadlines map[*simnet.Phone]time.Duration
}

func isPermissionToRing(delivery *signaling.Delivery) bool {
	return (delivery.Kind == signaling.KindGrant || delivery.Kind == signaling.KindInvite && !signaling.IsCancelBody(delivery.Body)) &&
		delivery.State == signaling.RecordClaimed && delivery.Nonce != 0
}

func isReport(delivery *signaling.Delivery) bool {
	return delivery.Kind == signaling.KindInboxResponse && delivery.HasRecord() && !delivery.IsEndRecord
}

func (o *Oracle) getCallRecord(call *simnet.Call) *callRecord {
	if o.calls.records[call] == nil {
		o.calls.records[call] = &callRecord{call: call, grantDeadlines: map[*simnet.Phone]time.Duration{}}
	}
	return o.calls.records[call]
}

func (o *Oracle) pollRecords() {
	c, now := &o.calls, o.network.GetTime()
	if now < c.nextPollTime {
		return
	}
	for c.nextPollTime = now + pollInterval; c.callCount < len(o.network.Calls); c.callCount++ {
		c.unrecorded = append(c.unrecorded, o.getCallRecord(o.network.Calls[c.callCount]))
	}
	c.unrecorded = slices.DeleteFunc(c.unrecorded, func(record *callRecord) bool {
		o.readReplicas(record)
		return record.acknowledgmentTime != 0 || now > record.call.StartTime+maxRecordDelay
	})
}

// hasLostData reports whether the callee's group has lost all its disks since the attempt's start.
func (r *callRecord) hasLostData() bool { return r.call.Callee.LossTime >= r.call.StartTime }

// readReplicas adds what the running replicas have committed to record.
func (o *Oracle) readReplicas(record *callRecord) {
	call, now := record.call, o.network.GetTime()
	for _, router := range o.network.Routers {
		if router.Level != topology.Lighthouse || !router.IsRunning() {
			continue
		}
		stored, _ := router.GetReplica().LookupRecord(&call.Callee.ID, call.GetID())
		record.isCommitted = record.isCommitted || len(stored.Body) > 0
		call.HasRecord = call.HasRecord || stored.State != signaling.RecordNone
		switch {
		case stored.State == signaling.RecordMissed && record.missTime == 0:
			record.missTime = now
		case stored.State == signaling.RecordAcknowledged && record.acknowledgmentTime == 0:
			record.acknowledgmentTime = now
		case stored.State == signaling.RecordClaimed && stored.Nonce != 0 && stored.Nonce != record.nonce:
			if record.nonce != 0 && !record.hasLostData() {
				o.network.AddViolation(RuleRecordRegression, "%s has a claim of %s by nonce %x, after one by %x", router, call, stored.Nonce, record.nonce)
			}
			record.nonce = stored.Nonce
		}
	}
}

// observeTransmission takes a frame that a lighthouse receives from a spine.
func (o *Oracle) observeTransmission(message *simnet.Message) {
	if message.Class != wire.ClassInvite {
		return
	}
	submission := o.decryptor.openSubmission(message)
	call := o.network.FindCall(submission.GetCallID())
	if call == nil || submission.Kind == signaling.KindInvite && signaling.IsCancelBody(submission.Body) {
		return
	}
	o.calls.inviteTags[submission.Tag] = call
	for message.Cause != nil {
		message = message.Cause
	}
	record := o.getCallRecord(call)
	lifetime := timing.FrameLifetime
	if submission.IsLifetimeExtended {
		lifetime = timing.MaxFrameLifetime
	}
	record.transmissionTime = max(record.transmissionTime, message.Time)
	record.frameDeadline = max(record.frameDeadline, message.Time+clock.Stretch(lifetime))
}

// observeReceipt takes any delivery.
func (o *Oracle) observeReceipt(delivery *signaling.Delivery) {
	if call := o.calls.inviteTags[delivery.Refusal.Tag]; call != nil && delivery.Kind == signaling.KindRefusal && delivery.Refusal.Reason == wire.ReasonForwarded {
		call.HasReceipt = true
	}
}

// checkFrameLifetime checks what a leader assumes of each transmission that it passes on: the caller sent it at most its stated
// lifetime before its deadline.
func (o *Oracle) checkFrameLifetime(delivery *signaling.Delivery, message *simnet.Message) {
	if delivery.Kind != signaling.KindInvite || signaling.IsCancelBody(delivery.Body) || message.From.HasClockStopped() ||
		message.Cause == nil || message.Cause.Class != wire.ClassInvite {
		return
	}
	if from := message.Cause.From; from.Level == topology.Lighthouse && from.Group == message.From.Group && message.Deadline > message.Cause.Deadline {
		return // A member's copy makes a new leader deliver the stored attempt, which checkLiveness bounds.
	}
	if call := o.network.FindCall(signaling.GetCallID(delivery.Body)); call != nil {
		if excess := message.Deadline - o.getCallRecord(call).frameDeadline; excess > o.getStopTolerance() {
			o.network.AddViolation(RuleExpiredInvite, "%s lives %s longer than the transmissions of %s state", message, excess, call)
		}
	}
}

// checkRecordDelivery checks the state that a delivery names against the committed one. Under a read lease, a leader that has
// been replaced may still name an earlier state.
func (o *Oracle) checkRecordDelivery(recipient *simnet.Phone, delivery *signaling.Delivery, message *simnet.Message) {
	if !isPermissionToRing(delivery) && !isReport(delivery) {
		return
	}
	id := delivery.CallID
	if delivery.Kind == signaling.KindInvite {
		id = signaling.GetCallID(delivery.Body)
	}
	call := o.network.FindCall(id)
	if call == nil {
		o.network.AddViolation(simnet.RuleCorruptCall, "%s of %s names the record of a call that nobody started", message, message.From)
		return
	}
	record := o.getCallRecord(call)
	o.readReplicas(record)
	isOverdue := func(since time.Duration) bool {
		return since != 0 && message.Time-since > clock.Stretch(timing.ReadLease) && !message.From.HasClockStopped() && !record.hasLostData()
	}
	if isOverdue(record.acknowledgmentTime) || isOverdue(record.missTime) && delivery.State != signaling.RecordMissed {
		o.network.AddViolation(RuleRecordRegression, "%s of %s has %s in state %d, below the committed state", message, message.From, call, delivery.State)
	}
	if isReport(delivery) {
		return
	}
	if delivery.Nonce != record.nonce {
		o.network.AddViolation(RuleUncommittedClaim, "%s of %s lets nonce %x ring for %s, whose committed claim has nonce %x", message, message.From, delivery.Nonce, call, record.nonce)
	}
	record.isCommitted, record.grantDeadlines[recipient] = true, max(record.grantDeadlines[recipient], message.Deadline)
	message.GrantedCall = call
	// After a stop of its clock, a lighthouse may rely on its link to drop the frame. checkExpiry checks the later hops.
	if !message.From.HasClockStopped() {
		o.checkLiveness(record, message, message.Deadline)
	}
}

// checkLiveness requires that the attempt is live at endTime, until which subject permits a ring.
func (o *Oracle) checkLiveness(record *callRecord, subject any, endTime time.Duration) {
	if excess := endTime - record.transmissionTime - clock.Stretch(timing.MaxFrameLifetime); excess > o.getStopTolerance() {
		o.network.AddViolation(RuleExpiredInvite, "%v lives %s longer than the latest transmission of %s permits", subject, excess, record.call)
	}
}

func (o *Oracle) checkRing(event *simnet.Event) {
	record := o.getCallRecord(event.Call)
	if event.Phone.HasClockStopped() {
		return
	}
	if deadline := record.grantDeadlines[event.Phone]; deadline+o.getStopTolerance() <= event.Time {
		o.network.AddViolation(RuleUngrantedRing, "%s rings for %s, but its last permission to ring has the deadline %s", event.Phone, event.Call, deadline)
	}
	o.checkLiveness(record, event, event.Time)
	if event.Cause != nil {
		o.checkExpiry(event.Cause)
	}
}

func (o *Oracle) checkRingback(call *simnet.Call) {
	record := o.getCallRecord(call)
	if o.readReplicas(record); record.nonce == 0 {
		o.network.AddViolation(RuleUncommittedClaim, "%s has a ringback without a committed claim", call)
	}
}

// checkLostCalls requires that each committed record of member has rung, has been reported, is still in the inbox, or is counted
// as dropped.
func (o *Oracle) checkLostCalls(member *simnet.Identity) {
	leader := o.network.GetLeader(member.Group)
	if leader == nil {
		return
	}
	isStored := map[signaling.CallID]bool{}
	for _, stored := range leader.GetReplica().ListRecords(&member.ID) {
		isStored[stored.CallID] = true
	}
	lost := slices.DeleteFunc(slices.Clone(o.network.Calls), func(call *simnet.Call) bool {
		record := o.getCallRecord(call)
		return call.Callee != member || !record.isCommitted || call.HasRung() || call.IsReported() || isStored[call.GetID()] ||
			call.MayBeScreenedOut || record.hasLostData() || call.Reason == phone.ReasonCrossed
	})
	if droppedCount := member.DroppedReportCount + int(leader.GetReplica().GetDroppedCount(&member.ID)); len(lost) > droppedCount {
		o.network.AddViolation(checker.RuleLostCall.Name, "%v had committed records, and neither rang nor were reported; %s has %d counted as dropped", lost, member.Name, droppedCount)
	}
}
