package lighthouse

import (
	"iter"
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxRecentDeliveries bounds a deliveryLog at about 18 MiB.
const maxRecentDeliveries = 1 << 14

// recentDelivery is a call message that went down a binding.
type recentDelivery struct {
	recipient identity.ID
	// attempt and isLowPriority are set for an invite to a phone that has a push token.
	attempt       push.AttemptID
	device        uint64
	isLowPriority bool
	// delivery has no Body. That is the first bodySize bytes of body.
	delivery           signaling.Delivery
	sendTime, deadline clock.Time
	confirmationTime   clock.Time
	// linkStartTime is that of the link on which an invite with an attempt arrived, or clock.Never once its age includes a recent stop.
	linkStartTime clock.Time
	bodySize      int
}

// deliveryLog holds the call messages of the last timing.RedeliveryWindow, in a ring whose unused elements
// are zero. A roaming phone's old address is dead before its lighthouse knows, and the sender's own
// retransmission would ring too late (journal/redelivery.md).
type deliveryLog struct {
	entries []recentDelivery
	bodies  [][signaling.MaxBodySize]byte
	// keys holds the start of each recipient, for a fast search.
	keys          []uint64
	start, length int
	// dueKeys lists the recipients that have roamed since the last Advance.
	dueKeys []uint64
}

func (d *deliveryLog) getIndex(position int) int { return (d.start + position) % len(d.entries) }

func (d *deliveryLog) add(entry *recentDelivery, body []byte) {
	if d.length == maxRecentDeliveries {
		d.removeOldest()
	} else if d.length == len(d.entries) {
		d.grow()
	}
	index := d.getIndex(d.length)
	d.entries[index], d.keys[index] = *entry, getQuotaKey(entry.recipient[:])
	d.entries[index].bodySize = copy(d.bodies[index][:], body)
	d.length++
}

func (d *deliveryLog) grow() {
	size := max(2*d.length, 16)
	grown := deliveryLog{
		entries: make([]recentDelivery, size), bodies: make([][signaling.MaxBodySize]byte, size), keys: make([]uint64, size), dueKeys: d.dueKeys,
	}
	for ; d.length > 0; d.removeOldest() {
		grown.add(&d.entries[d.start], d.getBody(d.start))
	}
	*d = grown
}

func (d *deliveryLog) getBody(index int) []byte { return d.bodies[index][:d.entries[index].bodySize] }

func (d *deliveryLog) removeOldest() {
	clear(d.getBody(d.start))
	d.entries[d.start], d.keys[d.start] = recentDelivery{}, 0
	d.start, d.length = d.getIndex(1), d.length-1
}

// removeExpired returns when it must run again. An entry may stay for twice the window.
func (d *deliveryLog) removeExpired(now clock.Time) clock.Time {
	for ; d.length > 0; d.removeOldest() {
		if sendTime := d.entries[d.start].sendTime; now.Sub(sendTime) < timing.RedeliveryWindow {
			return sendTime.Add(2 * timing.RedeliveryWindow)
		}
	}
	return clock.Never
}

// iterateDeliveries yields the messages for recipient and their bodies, the oldest first.
func (d *deliveryLog) iterateDeliveries(recipient *identity.ID) iter.Seq2[*recentDelivery, []byte] {
	return func(yield func(*recentDelivery, []byte) bool) {
		key := getQuotaKey(recipient[:])
		for position := range d.length {
			index := d.getIndex(position)
			if d.keys[index] == key && d.entries[index].recipient == *recipient && !yield(&d.entries[index], d.getBody(index)) {
				return
			}
		}
	}
}

// noteRegistration must be called for each new version of a binding.
func (d *deliveryLog) noteRegistration(id *identity.ID) {
	if key := getQuotaKey(id[:]); d.length > 0 && slices.Contains(d.keys, key) {
		d.dueKeys = append(d.dueKeys, key)
	}
}

// redeliver sends the recent messages of the phones that have roamed down their new bindings, with the
// original deadlines, except those that releaseInvites is about to send. It returns when it must run again.
func (l *Lighthouse) redeliver(now clock.Time) clock.Time {
	d := &l.deliveries
	next := d.removeExpired(now)
	for position := 0; len(d.dueKeys) > 0 && position < d.length; position++ {
		index := d.getIndex(position)
		if !slices.Contains(d.dueKeys, d.keys[index]) {
			continue
		}
		entry := &d.entries[index]
		binding, _ := l.replica.Lookup(&entry.recipient)
		// A device that suspends may renew its tenure, also with its first token. In any other new tenure the age rule refuses the invite.
		isSameHolder := binding.Tenure == entry.delivery.Tenure ||
			entry.delivery.Kind == signaling.KindInvite && binding.PushToken != nil && entry.device == binding.Device
		if !isSameHolder || binding.Version <= entry.delivery.Version || l.heldInvites.byAttempt.Get(entry.attempt).hasFirstFragment() {
			continue
		}
		if entry.delivery.Kind == signaling.KindInvite {
			binding, _ = l.replica.LookupForInvite(now, &entry.recipient)
		}
		if binding.Route.SpineGroup != 0 && binding.Presence != registry.PresenceSuspended {
			entry.delivery.Version, entry.delivery.Tenure = binding.Version, binding.Tenure
			l.sendLoggedDelivery(&binding.Route, entry, d.getBody(index), 0)
		}
	}
	clear(d.dueKeys)
	d.dueKeys = d.dueKeys[:0]
	return next
}

// sendLoggedDelivery sends a message that the lighthouse has kept since header.confirmationTime.
func (l *Lighthouse) sendLoggedDelivery(route *registry.Route, header *recentDelivery, body []byte, flags wire.Flags) (isSent bool) {
	delivery := header.delivery
	delivery.Body = body
	return l.sendDelivery(route, &delivery, framing{flags: flags, deadline: header.deadline, confirmationTime: header.confirmationTime})
}
