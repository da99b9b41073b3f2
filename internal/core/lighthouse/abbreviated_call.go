package lighthouse

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// handleAbbreviatedCall serves an envelope whose tenure and key only the sender's binding has. After a move of slots that binding is at
// another group, to which this one can pass only the unauthenticated locator and the sealed submission.
func (l *Lighthouse) handleAbbreviatedCall(now clock.Time, origin *requestContext, envelope *signaling.Envelope) {
	switch locator, hasLocator := l.completeSenderHandle(&envelope.Sender); {
	case hasLocator && l.isSenderHandleAuthentic(&envelope.Sender):
		l.handleSubmission(now, origin, envelope)
	case hasLocator && !l.servesSlot(int(locator.Slot)) && l.slotHistory.HasOwner(int(locator.Slot), l.view.Self.Group):
		l.referEnvelope(origin, &locator, envelope.Sealed)
	default:
		l.Metrics.CountDrop("outdated_sender_handle")
	}
}

// completeSenderHandle restores the tenure and the key of abbreviated from the binding. It returns the locator, which may be forged.
func (l *Lighthouse) completeSenderHandle(abbreviated *handle.Sender) (locator signaling.Locator, hasLocator bool) {
	sealed := &l.buffers.sender
	*sealed = *abbreviated
	l.keyring.Complete(sealed[:], func(contents []byte) {
		hasLocator = codec.Parse(contents[:handle.LocatorSize], func(c *codec.Codec) { locator.Transcode(c) })
		_, binding, _ := l.replica.LookupPrefix(locator.Prefix)
		binary.BigEndian.PutUint64(contents[handle.LocatorSize:], binding.Tenure)
		copy(contents[handle.SenderSize-handle.Overhead-crypt.LayerKeySize:], binding.Route.Key[:])
	})
	*abbreviated = *sealed
	return locator, hasLocator
}

func (l *Lighthouse) isSenderHandleAuthentic(sealed *handle.Sender) bool {
	l.buffers.sender = *sealed
	_, isAuthentic := l.openHandle(handle.KindSender, l.buffers.sender[:])
	return isAuthentic
}

func (l *Lighthouse) referEnvelope(origin *requestContext, sender *signaling.Locator, sealed []byte) {
	message := referral{kind: signaling.KindReferEnvelope, count: origin.referralCount, flags: origin.flags, phone: handlePlaintext{locator: *sender}, payload: sealed}
	l.referToOwner(int(sender.Slot), &message, origin.class, origin.deadline)
}

// handleReferredEnvelope authenticates sealed by the key of the binding of sender, which only that binding's phone has.
func (l *Lighthouse) handleReferredEnvelope(now clock.Time, origin *requestContext, sender *signaling.Locator, sealed []byte) {
	if !l.servesSlot(int(sender.Slot)) {
		l.referEnvelope(origin, sender, sealed)
		return
	}
	id, binding, _ := l.replica.LookupPrefix(sender.Prefix)
	plaintext, isAuthentic := binding.Route.Key.Open(l.buffers.opened[:0], crypt.Uplink, sealed)
	if !isAuthentic || binding.Route.Key == (crypt.LayerKey{}) {
		l.Metrics.CountDrop("outdated_sender_handle")
		return
	}
	origin.route = binding.Route
	l.routeSubmission(now, origin, &handlePlaintext{locator: signaling.NewLocator(&id), tenure: binding.Tenure}, plaintext)
}
