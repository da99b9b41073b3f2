package client

import (
	"context"
	"errors"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// Update offers a new description in a connected call, for example after a network change, and returns
// the peer's answer. The call continues after every error but ErrCallEnded and ErrClosed. If ctx ends
// first, the offer stays pending. An offer that gets no response fails after 30 s. If both sides offer at once, the
// caller's offer wins, and the callee gets ErrUpdateCrossed.
func (c *Call) Update(ctx context.Context, description []byte) (answer []byte, err error) {
	result := make(chan *phone.Event, 1)
	err = c.phone.runFilteredStep(&c.filter, description, func(now clock.Time, description []byte) error {
		if c.queue != nil {
			return ErrCallState
		}
		if len(c.queuedEvents) > 0 { // The answer to an earlier offer may be among them.
			return phone.ErrUpdatePending
		}
		if err := c.phone.core.OfferUpdate(now, c.id, description); err != nil {
			return err
		}
		c.updateResult = result
		return nil
	})
	if err != nil {
		return nil, err
	}
	select {
	case event := <-result:
		return event.Data, getUpdateError(event)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func getUpdateError(event *phone.Event) error {
	switch {
	case event.Kind == phone.EventUpdateAnswered:
		return nil
	case event.Kind == phone.EventCallEnd:
		return ErrCallEnded
	case event.Reason == phone.ReasonDeclined:
		return ErrUpdateRejected
	case event.Reason == phone.ReasonCrossed:
		return ErrUpdateCrossed
	default:
		return ErrUpdateTimeout
	}
}

// Offers returns the channel of the peer's description updates. Respond to each with
// [Call.AnswerUpdate] or [Call.RejectUpdate]. An unread offer is removed when it times out at the peer.
func (c *Call) Offers() <-chan []byte { return c.offers }

// Reverted returns a channel that receives a value if the latest AnswerUpdate did not reach the peer
// before its offer timed out. Both sides' descriptions before that update are then in effect again.
func (c *Call) Reverted() <-chan struct{} { return c.reverted }

// AnswerUpdate accepts the offer that was last read from Offers, with this phone's own description. It
// returns ErrOfferWithdrawn if that offer has timed out.
func (c *Call) AnswerUpdate(description []byte) error {
	return c.respondToOffer(description, func(now clock.Time, description []byte) error {
		err := c.phone.core.AnswerUpdate(now, c.id, description)
		if err == nil {
			c.description, c.previousDescription = c.offer, c.description
		}
		return err
	})
}

// RejectUpdate declines that offer. The previous descriptions stay in effect.
func (c *Call) RejectUpdate() error {
	return c.respondToOffer(nil, func(now clock.Time, _ []byte) error { return c.phone.core.RejectUpdate(now, c.id) })
}

// respondToOffer keeps the response to a withdrawn offer from being applied to a newer, unread one.
func (c *Call) respondToOffer(description []byte, respond func(now clock.Time, description []byte) error) error {
	return c.phone.runFilteredStep(&c.filter, description, func(now clock.Time, description []byte) error {
		if c.hasWithdrawnOffer && len(c.offers)+len(c.queuedEvents) > 0 {
			return ErrOfferWithdrawn
		}
		err := respond(now, description)
		if c.hasWithdrawnOffer && errors.Is(err, ErrCallState) {
			return ErrOfferWithdrawn
		}
		c.hasWithdrawnOffer = c.hasWithdrawnOffer && err != nil
		return err
	})
}

func (c *Call) discardUnreadOffer() (wasUnread bool) {
	select {
	case <-c.offers:
		return true
	default:
		return false
	}
}

func (c *Call) queueOffer(offer []byte) {
	c.discardUnreadOffer()
	c.offer = offer
	c.offers <- offer
}

func (c *Call) revertUpdate() {
	c.description = c.previousDescription
	select {
	case c.reverted <- struct{}{}:
	default:
	}
}

func (c *Call) finishUpdate(event phone.Event) {
	if c.updateResult != nil {
		c.updateResult <- &event
		c.updateResult = nil
	}
}
