// Package oracle checks what no history can show. It sees every message of a simulated network, reads
// true time, and holds the lighthouses' keys.
//
// It reports a broken safety margin even in a run in which no phone happened to notice it.
package oracle

import (
	"slices"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The rules.
const (
	// RuleLiveInvite forbids an unexpired invite for a version below an acknowledged one.
	RuleLiveInvite = "live-invite"
	// RuleLiveAcknowledgment forbids an unexpired acknowledgment for a tenure below an acknowledged one.
	RuleLiveAcknowledgment = "live-acknowledgment"
	// RuleStaleLease forbids a lease at a replica that lacks an acknowledged version.
	RuleStaleLease = "stale-lease"
	// RuleExpiredInvite forbids that a core handles an invite after the deadline of any earlier hop.
	RuleExpiredInvite = "expired-invite"
	// RuleNotLinearizable requires that each binding behaves as one compare-and-swap register.
	RuleNotLinearizable = "not-linearizable"
	// RuleLeak forbids that a level sees bytes that it must never hold.
	RuleLeak = "leak"
)

// Oracle implements simnet.Observer.
type Oracle struct {
	network   *simnet.Network
	decryptor decryptor
	records   map[*simnet.Identity]*record
	detector  leakDetector
	// identityCount is the number of the network's identities that detector has.
	identityCount int
}

// record is everything known about the binding of one identity.
type record struct {
	freshness
	registrations
}

// Attach starts checking network, in which no phone has sent anything yet. Network.Finish returns the
// violations.
func Attach(network *simnet.Network) { network.AddObserver(newOracle(network)) }

func newOracle(network *simnet.Network) *Oracle {
	return &Oracle{network: network, decryptor: newDecryptor(network), records: map[*simnet.Identity]*record{}}
}

func (o *Oracle) getRecord(member *simnet.Identity) *record {
	if o.records[member] == nil {
		o.records[member] = &record{}
	}
	return o.records[member]
}

// ObserveSend implements simnet.Observer.
func (o *Oracle) ObserveSend(message *simnet.Message) {
	o.recordMessageBytes(message)
	if message.GetHop() != simnet.LighthouseToSpine || !simnet.IsSignaling(message) {
		return
	}
	if member, delivery := o.decryptor.openDelivery(message); delivery != nil {
		o.checkDelivery(member, delivery, message)
		if !message.From.HasClockStopped() {
			o.checkAge(delivery, message, message.Deadline)
		}
		o.getRecord(member).addReply(message.Time, delivery)
	}
}

// ObserveDelivery implements simnet.Observer.
func (o *Oracle) ObserveDelivery(message *simnet.Message) {
	if message.To.Level == topology.Lighthouse && message.From.Level == topology.Spine {
		if registration := o.decryptor.openRegistration(message); registration != nil {
			o.getRecord(message.Origin.Identity).addRequest(o.network.GetTime(), registration)
		}
	}
	// After a stop of its clock, a lighthouse may rely on its link to drop an invite. If the spine's clock has stopped too,
	// checkExpiry checks the age at the later hops.
	if isInviteOfStoppedLighthouse(message) && !message.To.HasClockStopped() {
		_, delivery := o.decryptor.openDelivery(message)
		o.checkAge(delivery, message, message.Deadline)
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
	if event.Kind == phone.EventRing && event.Cause != nil {
		o.checkExpiry(event.Cause)
	}
}

// Finish implements simnet.Observer.
func (o *Oracle) Finish() {
	for _, leak := range o.detector.findLeaks() {
		o.network.AddViolation(RuleLeak, "%s", leak)
	}
	for _, member := range o.network.Identities {
		o.checkLinearizability(member)
	}
}
