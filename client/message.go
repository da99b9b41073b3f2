package client

import (
	"bytes"
	"context"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/sdpfilter"
)

// MaxMessageSize bounds an application message: 800 bytes.
const MaxMessageSize = phone.MaxMessageSize

// maxHeldMessageCount bounds the candidates that wait for Answer.
const maxHeldMessageCount = 64

// Errors of [Call.SendMessage].
var (
	ErrMessageTooLarge  = phone.ErrMessageTooLarge
	ErrMessageQueueFull = phone.ErrMessageQueueFull
)

// SendMessage queues a small message for the peer, such as a trickled ICE candidate, and returns at once.
// Messages arrive once each and in order, from the ring until the call ends. Up to 64 may await the peer's
// acknowledgment. A callee gets the caller's messages whether or not it answers.
//
// A candidate is filtered like a description, so only the first of each component is sent. That of a callee
// waits until Answer, and other messages may overtake it meanwhile. No message overtakes the answer.
func (c *Call) SendMessage(message []byte) error {
	return c.phone.runFilteredStep(&c.filter, message, func(now clock.Time, message []byte) error {
		if !c.phone.options.DirectMedia && len(message) <= MaxDescriptionSize { // Longer data was not filtered.
			var isAdmitted bool
			if message, isAdmitted = c.filter.SelectInMessage(message); !isAdmitted {
				return nil
			}
		}
		mustWait := c.isUnanswered && sdpfilter.HasCandidate(message) || !c.isUnanswered && len(c.heldMessages) > 0
		switch {
		case c.invitation != nil:
			return c.sendBeforeOutcome(now, message)
		case !mustWait || len(message) > MaxMessageSize: // The core refuses the latter.
			return c.phone.core.SendMessage(now, c.id, message)
		case c.endReason != "":
			return ErrCallEnded
		case len(c.heldMessages) == maxHeldMessageCount:
			return ErrMessageQueueFull
		default:
			c.heldMessages = append(c.heldMessages, bytes.Clone(message))
			return nil
		}
	})
}

// sendHeldMessages passes the held messages of an answered call to the core, as far as its queue has room.
func (c *Call) sendHeldMessages(now clock.Time) {
	for !c.isUnanswered && len(c.heldMessages) > 0 && c.phone.core.SendMessage(now, c.id, c.heldMessages[0]) == nil {
		c.heldMessages = c.heldMessages[1:]
	}
}

// takeMessage skips a message of which the filter has removed the only candidate. It returns none during a directoryCheck that
// the message or an earlier description needs.
func (c *Call) takeMessage(now clock.Time) (message []byte, exists bool, err error) {
	for len(c.queuedEvents) == 0 && c.queue == nil {
		if c.uncheckedMessage == nil || c.endReason != "" {
			if message, exists, err = c.phone.core.TakeMessage(c.id); !exists {
				return nil, false, err
			}
			c.uncheckedMessage = &queuedEvent{phone.Event{Data: message}, now}
		}
		message = c.uncheckedMessage.Data
		if c.phone.needsDirectory(now, c.uncheckedMessage.arrivalTime, message) {
			break
		}
		c.uncheckedMessage = nil
		if filtered := c.filterIncoming(message); bytes.Equal(filtered, message) || sdpfilter.HasCandidate(filtered) {
			return filtered, true, nil
		}
	}
	return nil, false, nil
}

// ReceiveMessage waits for the peer's next message. Once the call has ended it returns ErrCallEnded.
func (c *Call) ReceiveMessage(ctx context.Context) (message []byte, err error) {
	for {
		var exists bool
		var arrived, checkDone <-chan struct{}
		err = c.phone.runStep(func(now clock.Time) (err error) {
			arrived = c.messageArrived
			message, exists, err = c.takeMessage(now)
			checkDone = c.phone.media.directoryCheck.done
			return err
		})
		if exists || err != nil {
			return message, err
		}
		select {
		case <-arrived:
		case <-checkDone:
		case <-c.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
