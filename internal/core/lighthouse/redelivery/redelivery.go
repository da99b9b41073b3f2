// Package redelivery keeps the latest in-call messages for the phones that roam. A roaming phone's old address is dead before
// its lighthouse knows, and the sender's own retransmission would come too late (journal/redelivery.md).
package redelivery

import (
	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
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
	// Deadline and ConfirmationTime are those of the frame. Add rounds them down.
	Deadline, ConfirmationTime clock.Time
}

// entry is zero but for next while it is free.
type entry struct {
	Message
	recipient   identity.ID
	erasureTime clock.Time
	body        [signaling.MaxBodySize]byte
	bodySize    int
	// next follows in the log or the free list, and nextOfRecipient in the recipient's chain.
	next, nextOfRecipient *entry
}

// chain lists entries, the oldest first.
type chain struct {
	first, last *entry
	length      int
}

// Log holds each message for at least timing.RedeliveryWindow. It reuses its entries, so it leaves no copy in garbage-collected
// memory. Its zero value is empty.
type Log struct {
	entries     chain
	byRecipient erasable.Map[identity.ID, chain]
	free        *entry
}

// Add copies message and body, unless the log or the recipient's share of it is full.
func (l *Log) Add(now clock.Time, recipient *identity.ID, message Message, body []byte) {
	own := l.byRecipient.Get(*recipient)
	if l.entries.length == maxMessageCount || own.length == maxMessagesPerRecipient {
		return
	}
	added := l.free
	if added == nil {
		added = new(entry)
	}
	l.free, added.next = added.next, nil
	message.Deadline, message.ConfirmationTime = timer.RoundDown(message.Deadline), min(message.ConfirmationTime, timer.RoundDown(now))
	added.Message, added.recipient, added.erasureTime = message, *recipient, timer.RoundUp(now.Add(timing.RedeliveryWindow))
	added.bodySize = copy(added.body[:], body)
	if l.entries.length == 0 {
		l.entries.first = added
	} else {
		l.entries.last.next = added
	}
	if own.length == 0 {
		own.first = added
	} else {
		own.last.nextOfRecipient = added
	}
	l.entries.last, own.last = added, added
	l.entries.length++
	own.length++
	l.byRecipient.Set(*recipient, own)
}

// HasMessages reports whether the log holds a message for recipient.
func (l *Log) HasMessages(recipient *identity.ID) bool {
	return l.byRecipient.Get(*recipient).length > 0
}

// Redeliver calls send for each message of tenure that went down an earlier version, and records the new version.
func (l *Log) Redeliver(recipient *identity.ID, version, tenure uint64, send func(message *Message, body []byte)) {
	for logged := l.byRecipient.Get(*recipient).first; logged != nil; logged = logged.nextOfRecipient {
		if logged.Tenure == tenure && logged.Version < version {
			logged.Version = version
			send(&logged.Message, logged.body[:logged.bodySize])
		}
	}
}

// Advance erases the expired messages, and returns when it must run again.
func (l *Log) Advance(now clock.Time) clock.Time {
	for ; l.entries.length > 0; l.entries.length-- {
		oldest := l.entries.first
		if now < oldest.erasureTime {
			return oldest.erasureTime
		}
		if own := l.byRecipient.Get(oldest.recipient); own.length > 1 {
			l.byRecipient.Set(oldest.recipient, chain{oldest.nextOfRecipient, own.last, own.length - 1})
		} else {
			l.byRecipient.Delete(oldest.recipient)
		}
		l.entries.first = oldest.next
		*oldest = entry{next: l.free}
		l.free = oldest
	}
	return clock.Never
}
