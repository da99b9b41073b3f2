package access

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// A Sender has at most windowSize bytes, TCP's initial window (RFC 6928), in windowPacketCount packets
	// in flight. Acknowledgments release the rest, which paces them at the link's rate.
	windowSize        = 10 * MaxPacketSize
	windowPacketCount = replayWindowSize / 2
	// maxQueueLength holds two messages of the largest size.
	maxQueueLength = 64
	// maxTransmissionCount bounds the copies of one packet.
	maxTransmissionCount = 5
	// MaxCopyCount bounds RepairPolicy.CopyCount.
	MaxCopyCount = 4
	// maxDuplicatedQueueLength is the longest queue whose packets are duplicated in advance. The copies of
	// a longer one would occupy a thin link for seconds.
	maxDuplicatedQueueLength = 4
	// thinFlag encodes RepairPolicy.IsThin.
	thinFlag = 0x80
	// stallTimeoutCount consecutive timeouts mean that the peer or the link has probably failed.
	stallTimeoutCount = 2
)

// RepairPolicy is how both ends repair the losses of one access link. The phone measures the link.
type RepairPolicy struct {
	// TimeoutTicks is the retransmission timeout, in units of timing.RepairTick.
	TimeoutTicks uint8
	// CopyCount is the number of transmissions of a packet that do not wait for the timeout.
	CopyCount uint8
	// IsThin is set if a large packet may occupy the link for timing.ThinPacketTime.
	IsThin bool
}

func (p *RepairPolicy) transcode(c *codec.Codec) {
	codec.Uint8(c, &p.TimeoutTicks)
	flags := p.CopyCount
	if p.IsThin {
		flags |= thinFlag
	}
	codec.Uint8(c, &flags)
	p.CopyCount, p.IsThin = flags&^thinFlag, flags&thinFlag != 0
	c.Require(p.CopyCount <= MaxCopyCount)
}

// GetTimeout returns the retransmission timeout. A portal has the zero policy unless the phone has just stated one.
func (p RepairPolicy) GetTimeout() time.Duration {
	if p == (RepairPolicy{}) {
		return timing.DefaultRepairTimeout
	}
	return max(time.Duration(p.TimeoutTicks)*timing.RepairTick, timing.MinRepairTimeout)
}

// Outgoing is one message in a Sender.
type Outgoing struct {
	outgoingHeader
	// data holds the message until its first transmission, and then the packet. Every copy is the same
	// packet, so the peer's replay window discards all but one. The bytes from size on are zero.
	data [MaxPacketSize]byte
}

type outgoingHeader struct {
	// Class, Tag and IsSentTwice are for the Sender's owner.
	Class       wire.Class
	Tag         uint32
	IsSentTwice bool
	// IsDeferrable keeps the message from being duplicated in advance.
	IsDeferrable bool
	// AwaitsPartner lets Sender.Join add another message before the first transmission.
	AwaitsPartner bool
	// IsBestEffort removes the message after its first transmission.
	IsBestEffort bool

	next *Outgoing
	// deadline is in the local clock.
	deadline, sendTime clock.Time
	counter            uint64
	transmissionCount  uint8
	// isOvertaken is set if the peer has acknowledged a packet that left after this one's last copy.
	isOvertaken bool
	size        uint16
}

// GetPacket returns the bytes to transmit.
func (o *Outgoing) GetPacket() []byte { return o.data[:o.size] }

// Pool supplies the storage of the Senders of one goroutine. A free element holds only zeros.
type Pool struct {
	// Limit bounds the messages in all Senders.
	Limit int

	free      *Outgoing
	usedCount int
	message   [MaxPacketSize]byte
}

func (p *Pool) take() *Outgoing {
	p.usedCount++
	taken := p.free
	if taken == nil {
		return new(Outgoing)
	}
	p.free, taken.next = taken.next, nil
	return taken
}

func (p *Pool) release(o *Outgoing) {
	p.usedCount--
	clear(o.GetPacket())
	o.outgoingHeader = outgoingHeader{next: p.free}
	p.free = o
}

// Shrink gives the free elements to the garbage collector.
func (p *Pool) Shrink() {
	for p.free != nil {
		p.free, p.free.next = p.free.next, nil
	}
}

// Sender repeats the messages of one Session until they are acknowledged or expire. An idle Sender
// equals the zero value, so it keeps no trace of them. journal/access-repair.md explains the design.
type Sender struct {
	head *Outgoing
	// timer is the time of the next retransmission, or zero if nothing is in flight.
	timer clock.Time
	// progressTime is the time of the last acknowledgment, or of the first transmission.
	progressTime clock.Time
	length       uint8
	// timeoutCount counts the timeouts since progressTime.
	timeoutCount uint8
	// credit is the number of packets that have left the link since the last retransmission.
	credit uint8
	// hasBurst is set if the queue has exceeded maxDuplicatedQueueLength since it was last empty.
	hasBurst bool
	// isHedged is set from Hedge until ConfirmPeer.
	isHedged bool
}

// Hedge makes the first timeout of the queued messages count as a stall.
func (s *Sender) Hedge() { s.isHedged = s.head != nil }

// ConfirmPeer reports that the peer has answered a packet that left at sendTime. That reverts an earlier Hedge.
func (s *Sender) ConfirmPeer(sendTime clock.Time) {
	s.isHedged = s.isHedged && sendTime < s.progressTime
}

// IsIdle reports whether the Sender holds no message.
func (s *Sender) IsIdle() bool { return s.head == nil }

// IsFull reports whether the queue has no room for another message.
func (s *Sender) IsFull() bool { return s.length == maxQueueLength }

// GetNextTimer returns when Transmit is next due.
func (s *Sender) GetNextTimer() clock.Time {
	if s.head == nil {
		return clock.Never
	}
	next := s.timer
	for o := s.head; o != nil; o = o.next {
		next = min(next, o.deadline)
	}
	return next
}

// Enqueue copies message for the next Transmit. It returns nil if the Sender or the pool is full.
func (s *Sender) Enqueue(pool *Pool, message []byte, deadline clock.Time) *Outgoing {
	if s.IsFull() || pool.usedCount >= pool.Limit || len(message) > MaxPacketSize-DataOverhead {
		return nil
	}
	added, tail := pool.take(), &s.head
	added.deadline, added.size = deadline, uint16(copy(added.data[:], message))
	for *tail != nil {
		tail = &(*tail).next
	}
	*tail = added
	s.length++
	s.hasBurst = s.hasBurst || s.length > maxDuplicatedQueueLength
	return added
}

// Clear discards all messages.
func (s *Sender) Clear(pool *Pool) { s.removeIf(pool, func(*Outgoing) bool { return true }) }

// Discard discards the messages of class.
func (s *Sender) Discard(pool *Pool, class wire.Class) {
	s.removeIf(pool, func(o *Outgoing) bool { return o.Class == class })
}

// Tags yields the Tag of each message.
func (s *Sender) Tags(yield func(uint32) bool) {
	for o := s.head; o != nil && yield(o.Tag); {
		o = o.next
	}
}

func (s *Sender) removeIf(pool *Pool, isRemoved func(*Outgoing) bool) (removedCount uint8) {
	for link := &s.head; *link != nil; {
		if o := *link; isRemoved(o) {
			*link = o.next
			pool.release(o)
			removedCount++
		} else {
			link = &o.next
		}
	}
	s.length -= removedCount
	if s.head == nil {
		*s = Sender{}
	}
	return removedCount
}

// HandleAcknowledgment removes the messages that have arrived. Transmit must follow.
func (s *Sender) HandleAcknowledgment(now clock.Time, pool *Pool, policy RepairPolicy, acknowledgment Acknowledgment) {
	var latestSendTime clock.Time
	acknowledgedCount := s.removeIf(pool, func(o *Outgoing) bool {
		isAcknowledged := o.transmissionCount > 0 && acknowledgment.covers(o.counter)
		if isAcknowledged {
			latestSendTime = max(latestSendTime, o.sendTime)
		}
		return isAcknowledged
	})
	if acknowledgedCount == 0 || s.head == nil {
		return
	}
	// On a thin link the acknowledgments are further apart than a small packet's round trip.
	timeout := max(s.getTimeout(policy), 2*now.Sub(s.progressTime)/time.Duration(acknowledgedCount))
	for o := s.head; o != nil; o = o.next {
		if o.transmissionCount > 0 && o.counter < acknowledgment.highestCounter && o.sendTime <= latestSendTime {
			// The packet is lost, unless jitter has reordered it.
			o.isOvertaken, timeout = true, policy.GetTimeout()/4
		}
	}
	s.timer, s.progressTime, s.timeoutCount = now.Add(timeout), now, 0
	s.credit = min(s.credit+acknowledgedCount, windowPacketCount)
}

// Transmit calls send for each packet that is due. It reports that the peer has just left stallTimeoutCount
// timeouts unanswered, or one after Hedge.
func (s *Sender) Transmit(now clock.Time, pool *Pool, policy RepairPolicy, session *Session, send func(*Outgoing)) (hasStalled bool) {
	if s.timer != 0 && s.timeoutCount == 0 && s.isLinkUnknown(policy) {
		s.timer = max(s.timer, s.progressTime.Add(s.getTimeout(policy))) // The queue has grown since the timer was set.
	}
	isTimerDue := s.timer != 0 && now >= s.timer
	s.removeIf(pool, func(o *Outgoing) bool {
		return now >= o.deadline || isTimerDue && o.transmissionCount == maxTransmissionCount
	})
	if s.head == nil {
		return false
	}
	if isTimerDue {
		hasStalled = s.retransmit(now, policy, send)
	}
	byteCount, packetCount := 0, 0
	for o := s.head; o != nil && byteCount < windowSize && packetCount < windowPacketCount; o = o.next {
		if o.transmissionCount == 0 {
			message := append(pool.message[:0], o.GetPacket()...)
			o.size = uint16(len(session.Seal(o.data[:0], message)))
			o.counter = session.sendCounter
			clear(message)
			o.transmit(now, send)
		}
		byteCount, packetCount = byteCount+int(o.size), packetCount+1
	}
	s.removeIf(pool, func(o *Outgoing) bool { return o.IsBestEffort && o.transmissionCount > 0 })
	if s.timer == 0 && s.head != nil {
		s.timer, s.progressTime = now.Add(s.getTimeout(policy)), now
	}
	for o := s.head; o != nil; o = o.next {
		if s.isCopyDue(o, policy) {
			s.timer = min(s.timer, o.sendTime.Add(timing.CopyInterval))
		}
	}
	return hasStalled
}

func (o *Outgoing) transmit(now clock.Time, send func(*Outgoing)) {
	o.sendTime, o.isOvertaken = now, false
	o.transmissionCount++
	send(o)
}

// isSlow reports whether the packet's own transmission may outlast the timeout.
func (o *Outgoing) isSlow(policy RepairPolicy) bool { return policy.IsThin && o.size > MaxPacketSize/2 }

// isLinkUnknown reports whether several packets wait under the zero policy. Their copies could fill a thin link, and
// the acknowledgment of any of them states the policy.
func (s *Sender) isLinkUnknown(policy RepairPolicy) bool {
	return policy == RepairPolicy{} && s.length > 1
}

// getTimeout adds the time that the queue takes at 10 kbit/s to the timeout of a link that is or may be thin.
func (s *Sender) getTimeout(policy RepairPolicy) time.Duration {
	timeout := policy.GetTimeout()
	for o := s.head; o != nil && (policy.IsThin || s.isLinkUnknown(policy)); o = o.next {
		timeout += 2 * timing.ThinPacketTime * time.Duration(o.size) / MaxPacketSize
	}
	return timeout
}

func (s *Sender) isCopyDue(o *Outgoing, policy RepairPolicy) bool {
	return !o.IsDeferrable && !s.hasBurst && !o.isSlow(policy) && o.transmissionCount > 0 && o.transmissionCount < policy.CopyCount
}

// retransmit sends the advance copies and the overtaken packets, but no more of the latter than have left
// the link. If there are none the timer was a timeout, which repeats only the oldest packet, since the
// others may still be waiting at a thin link.
func (s *Sender) retransmit(now clock.Time, policy RepairPolicy, send func(*Outgoing)) (hasStalled bool) {
	isTimeout := true
	for o := s.head; o != nil; o = o.next {
		if s.isCopyDue(o, policy) || o.isOvertaken && s.credit > 0 {
			isTimeout, s.credit = false, max(s.credit, 1)-1
			o.transmit(now, send)
		}
	}
	if isTimeout && s.head.transmissionCount > 0 {
		s.timeoutCount++
		s.head.transmit(now, send)
	}
	// The first timeout is probably a random loss, so the backoff starts with the second.
	s.timer, s.credit = now.Add(s.getTimeout(policy)<<(min(max(s.timeoutCount, 1), maxTransmissionCount)-1)), 0
	return isTimeout && (s.timeoutCount == stallTimeoutCount || s.timeoutCount == 1 && s.isHedged)
}
