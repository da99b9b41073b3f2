// Package oracle checks what no history can show. It sees every message of a simulated network, reads
// true time, and holds the lighthouses' keys.
//
// It reports a broken safety margin even in a run in which no phone happened to notice it.
package oracle

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The rules.
const (
	// RuleLiveInvite forbids an unexpired invite, grant or fetched record for a version below an acknowledged one.
	RuleLiveInvite = "live-invite"
	// RuleLiveAcknowledgment forbids an unexpired acknowledgment for a tenure below an acknowledged one.
	RuleLiveAcknowledgment = "live-acknowledgment"
	// RuleStaleLease forbids a lease at a leader that lacks an acknowledged version.
	RuleStaleLease = "stale-lease"
	// RuleDisplacedRing forbids that a loss of all disks lets a device ring whose successor has been acknowledged.
	RuleDisplacedRing = "displaced-ring"
	// RuleExpiredInvite forbids that a core handles an invite or a grant after the deadline of an earlier hop, and that a
	// permission to ring outlasts the caller's latest transmission by more than timing.MaxFrameLifetime.
	RuleExpiredInvite = "expired-invite"
	// RuleUncommittedClaim forbids a permission to ring, or a ringback, that no committed claim precedes.
	RuleUncommittedClaim = "uncommitted-claim"
	// RuleUngrantedRing forbids a ring at a phone for which no permission to ring is alive.
	RuleUngrantedRing = "ungranted-ring"
	// RuleRecordRegression forbids that a record is claimed by a second nonce or after it was missed, or is reported after its
	// acknowledgment has committed.
	RuleRecordRegression = "record-regression"
	// RuleNotLinearizable requires that each binding behaves as one compare-and-swap register.
	RuleNotLinearizable = "not-linearizable"
	// RuleLeak forbids that a level sees bytes that it must never hold.
	RuleLeak = "leak"
	// RuleHomeLeak forbids that the group of a global member exchanges that member's messages with a regional group.
	RuleHomeLeak = "home-leak"
)

// Oracle implements simnet.Observer.
type Oracle struct {
	network   *simnet.Network
	decryptor decryptor
	records   map[*simnet.Identity]*record
	holders   map[*simnet.Identity]*holder
	detector  leakDetector
	calls     callRecords
	// identityCount is the number of the network's identities that detector has.
	identityCount int
}

// record is everything known about the binding of one identity.
type record struct {
	freshness
	registrations
	// lossTime is the identity's LossTime when the record was created.
	lossTime time.Duration
}

// Attach starts checking network, in which no phone has sent anything yet. Network.Finish returns the
// violations.
func Attach(network *simnet.Network) { network.AddObserver(newOracle(network)) }

func newOracle(network *simnet.Network) *Oracle {
	return &Oracle{
		network: network, decryptor: newDecryptor(network), records: map[*simnet.Identity]*record{}, holders: map[*simnet.Identity]*holder{},
		calls: callRecords{records: map[*simnet.Call]*callRecord{}, inviteTags: map[uint32]*simnet.Call{}},
	}
}

// getRecord starts a new record after each loss of all disks, which may lose the latest versions and their fences.
func (o *Oracle) getRecord(member *simnet.Identity) *record {
	if previous := o.records[member]; previous == nil || previous.lossTime != member.LossTime {
		o.records[member] = &record{lossTime: member.LossTime}
	}
	return o.records[member]
}

// ObserveSend implements simnet.Observer.
func (o *Oracle) ObserveSend(message *simnet.Message) {
	o.recordMessageBytes(message)
	o.pollRecords()
	o.checkTransit(message)
	if message.GetHop() != simnet.LighthouseToSpine || !simnet.IsSignaling(message) {
		return
	}
	if recipient, delivery := o.decryptor.openDelivery(message); delivery != nil {
		o.checkDelivery(recipient.Identity, delivery, message)
		o.observeReceipt(delivery)
		o.checkFrameLifetime(delivery, message)
		o.checkRecordDelivery(recipient, delivery, message)
		o.getRecord(recipient.Identity).addReply(message.Time, delivery)
		o.getHolder(recipient.Identity).addReply(message.Time, recipient, &delivery.Reply)
	}
}

// ObserveDelivery implements simnet.Observer.
func (o *Oracle) ObserveDelivery(message *simnet.Message) {
	if message.To.Level == topology.Lighthouse && message.From.Level == topology.Spine {
		if registration := o.decryptor.openRegistration(message); registration != nil {
			o.getHolder(message.Origin.Identity).addRequest(o.network.GetTime(), message.Origin, registration)
			o.getRecord(message.Origin.Identity).addRequest(o.network.GetTime(), registration)
		}
		o.observeTransmission(message)
	}
	// A packet's deadline is inside its encryption, so its receiver must handle it to find out.
	if message.Deadline != 0 {
		o.checkExpiry(message)
	}
}

// ObserveEvent implements simnet.Observer.
func (o *Oracle) ObserveEvent(event *simnet.Event) {
	if event.Call != nil {
		o.detector.addBytes(slices.Clone(event.Data), seenInDescription, event)
	}
	switch {
	case event.Kind == phone.EventRegistered:
		o.getHolder(event.Phone.Identity).addAcknowledgment(event.Time, event.Phone, event.Version)
	case event.Kind == phone.EventLoggedOut:
		o.getHolder(event.Phone.Identity).addLogout(event.Phone)
	case event.Call == nil:
	case event.Kind == phone.EventRing:
		o.checkRing(event)
		o.checkRingingDevice(event.Phone)
	case event.Kind == phone.EventRingback:
		o.checkRingback(event.Call)
	}
}

// Finish implements simnet.Observer.
func (o *Oracle) Finish() {
	for _, leak := range o.detector.findLeaks() {
		o.network.AddViolation(RuleLeak, "%s", leak)
	}
	for _, member := range o.network.Identities {
		if member.LossTime == 0 { // The model has no restoration of a binding.
			o.checkLinearizability(member)
		}
		o.checkLostCalls(member)
	}
}
