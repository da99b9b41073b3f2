package phone

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// MaxMessageSize bounds an application message, so that it fits one record.
	MaxMessageSize = 800
	// maxQueuedMessages bounds a call's unacknowledged messages, and its unread ones.
	maxQueuedMessages = 64
)

// The errors of SendMessage.
var (
	ErrMessageTooLarge  = errors.New("the message is too large")
	ErrMessageQueueFull = errors.New("too many messages await the peer's acknowledgment")
)

// messageChannel carries a call's application messages once each and in order. One record is in flight at
// a time, and it holds as many of them as fit.
type messageChannel struct {
	retransmitter
	outbox, inbox [][]byte
	// acknowledgedCount numbers outbox[0], and receivedCount the next message of the peer.
	acknowledgedCount, receivedCount uint32
	// heldCount is the number of messages at the end of inbox that have overtaken the ANSWER, and wait for it:
	// an application cannot use an ICE candidate before the description.
	heldCount int
}

func (c *call) openMessageChannel() *messageChannel {
	if c.messages == nil {
		c.messages = new(messageChannel)
	}
	return c.messages
}

// SendMessage queues an application message for the peer. It leaves once the call has rung, and is
// discarded if the call ends first.
func (p *Phone) SendMessage(now clock.Time, id CallID, message []byte) error {
	if len(message) > MaxMessageSize {
		return fmt.Errorf("%w: %d bytes, the limit is %d", ErrMessageTooLarge, len(message), MaxMessageSize)
	}
	c, err := p.calls.findActiveCall(id)
	if err != nil {
		return err
	}
	m := c.openMessageChannel()
	if len(m.outbox) == maxQueuedMessages {
		return ErrMessageQueueFull
	}
	m.outbox = append(m.outbox, slices.Clone(message))
	if len(m.outbox) == 1 {
		m.retransmitter = retransmitter{timer: now}
	}
	return nil
}

// TakeMessage removes and returns the peer's oldest unread message, if there is one.
func (p *Phone) TakeMessage(id CallID) (message []byte, exists bool, err error) {
	c, err := p.calls.findActiveCall(id)
	if err != nil || c.messages == nil || len(c.messages.inbox) == c.messages.heldCount {
		return nil, false, err
	}
	message = c.messages.inbox[0]
	c.messages.inbox = slices.Delete(c.messages.inbox, 0, 1)
	return message, true, nil
}

func (c *call) mayExchangeMessages() bool {
	return c.state >= stateRingback && c.state != stateClaiming && c.isActive() && !c.isSuppressed
}

func (c *call) getMessageTimer() clock.Time {
	if c.messages == nil || len(c.messages.outbox) == 0 || !c.mayExchangeMessages() || c.phone.registration.binding.attachments == 0 {
		return clock.Never
	}
	return c.messages.timer
}

func (c *call) transmitMessages(now clock.Time) {
	m, count := c.messages, 0
	for size := 0; count < len(m.outbox); count++ {
		size += lengthSize + len(m.outbox[count])
		if size > recordCapacity {
			break
		}
	}
	c.expectResponse(now)
	via := c.phone.visit.startTransmission(now, &m.retransmitter, c.phone.registration.binding.attachments, timing.InCallSchedule)
	c.sendMessage(now, via, record{kind: recordMessages, sequence: m.acknowledgedCount, messages: m.outbox[:count], followsAnswer: c.state == stateAnswered})
	if c.isPeerSilent {
		m.timer = max(m.timer, now.Add(timing.SilentProbeInterval))
	}
}

// handleMessageRecord accepts only what fits the inbox, so the peer repeats the rest until it is read.
func (c *call) handleMessageRecord(now clock.Time, via path, r *record) {
	m := c.openMessageChannel()
	if r.kind == recordMessageAck {
		if count := r.sequence - m.acknowledgedCount; count > 0 && count <= uint32(len(m.outbox)) {
			m.outbox, m.acknowledgedCount, m.retransmitter = slices.Delete(m.outbox, 0, int(count)), r.sequence, retransmitter{timer: now}
		}
		return
	}
	for index, message := range r.messages {
		if r.sequence+uint32(index) == m.receivedCount && len(m.inbox) < maxQueuedMessages {
			m.inbox, m.receivedCount = append(m.inbox, slices.Clone(message)), m.receivedCount+1
			if c.state == stateRingback && (r.followsAnswer || m.heldCount > 0) {
				m.heldCount++
			} else {
				c.emitEvent(Event{Kind: EventMessage})
			}
		}
	}
	c.respond(now, via, record{kind: recordMessageAck, sequence: m.receivedCount})
}

func (c *call) releaseHeldMessages() {
	for m := c.messages; m != nil && m.heldCount > 0; {
		m.heldCount--
		c.emitEvent(Event{Kind: EventMessage})
	}
}

func transcodeMessages(c *codec.Codec, messages *[][]byte) {
	count := uint8(len(*messages))
	codec.Uint8(c, &count)
	if *messages == nil {
		*messages = make([][]byte, count)
	}
	for index := range *messages {
		transcodeData(c, &(*messages)[index], MaxMessageSize)
	}
}
