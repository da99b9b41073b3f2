// Package redelivery keeps the latest in-call messages for the phones that roam. A roaming phone's old address is dead before
// its lighthouse knows, and the sender's own retransmission would come too late (journal/redelivery.md).
package redelivery

import (
	"slices"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxMessageCount bounds a Log at about 18 MiB.
	maxMessageCount = 1 << 14
	// maxMessagesPerRecipient bounds the frames that one registration causes. It holds two of the longest answers.
	maxMessagesPerRecipient = 48
)

// Message is an in-call message that went down a binding.
type Message struct {
	// Version and Tenure are those of that binding.
	Version, Tenure uint64
	From            handle.Peer
	Body            []byte
	// Deadline and ConfirmationTime are those of the frame. Add rounds them down.
	Deadline, ConfirmationTime clock.Time
}

// mailbox holds the messages for one recipient, the oldest first.
type mailbox struct {
	timer.Timer
	recipient identity.ID
	messages  []storedMessage
}

type storedMessage struct {
	Message
	erasureTime clock.Time
}

// Log holds each message for at least timing.RedeliveryWindow. Its zero value is empty.
type Log struct {
	mailboxes    erasable.Map[identity.ID, *mailbox]
	timers       timer.Queue[*mailbox]
	messageCount int
}

// Add copies message, unless the log is full.
func (l *Log) Add(now clock.Time, recipient *identity.ID, message Message) {
	if l.messageCount == maxMessageCount {
		return
	}
	erasureTime := timer.RoundUp(now.Add(timing.RedeliveryWindow))
	box := l.mailboxes.Get(*recipient)
	if box == nil {
		box = &mailbox{recipient: *recipient}
		l.mailboxes.Set(*recipient, box)
		l.timers.Set(box, erasureTime)
	} else if len(box.messages) == maxMessagesPerRecipient {
		l.eraseOldest(box)
	}
	message.Body = slices.Clone(message.Body)
	message.Deadline, message.ConfirmationTime = timer.RoundDown(message.Deadline), min(message.ConfirmationTime, timer.RoundDown(now))
	box.messages = append(box.messages, storedMessage{message, erasureTime})
	l.messageCount++
}

// HasMessages reports whether the log holds a message for recipient.
func (l *Log) HasMessages(recipient *identity.ID) bool { return l.mailboxes.Get(*recipient) != nil }

// Redeliver calls send for each message of tenure that went down an earlier version, and records the new version.
func (l *Log) Redeliver(recipient *identity.ID, version, tenure uint64, send func(*Message)) {
	box := l.mailboxes.Get(*recipient)
	if box == nil {
		return
	}
	for index := range box.messages {
		if message := &box.messages[index].Message; message.Tenure == tenure && message.Version < version {
			message.Version = version
			send(message)
		}
	}
}

// Advance erases the expired messages, and returns when it must run again.
func (l *Log) Advance(now clock.Time) clock.Time {
	for box := range l.timers.IterateDue(now) {
		for len(box.messages) > 0 && now >= box.messages[0].erasureTime {
			l.eraseOldest(box)
		}
		if len(box.messages) > 0 {
			l.timers.Set(box, box.messages[0].erasureTime)
		} else {
			l.mailboxes.Delete(box.recipient)
			*box = mailbox{}
		}
	}
	return l.timers.GetNextTime()
}

func (l *Log) eraseOldest(box *mailbox) {
	clear(box.messages[0].Body)
	box.messages = slices.Delete(box.messages, 0, 1)
	l.messageCount--
}
