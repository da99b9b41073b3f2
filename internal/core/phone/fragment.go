package phone

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/compression"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// initialWindow lets a description of 6 KiB arrive in one round trip. A link of 20 kbit/s still carries
	// that many fragments within their lifetime.
	initialWindow = (6<<10 + recordCapacity - 1) / recordCapacity
	// thinWindow is the most fragments that a link of 10 kbit/s carries within their lifetime.
	thinWindow = 4
	minWindow  = 3
	// maxShortCount is the most fragments of a message whose repetition cannot congest a thin link.
	maxShortCount = 2
)

// fragment is the header of one part of a message. With index equal to count it has no data, and only
// requests an acknowledgment.
type fragment struct {
	index, count uint8
	// serial numbers the transmissions of the message's fragments, modulo 256.
	serial uint8
}

func (f *fragment) transcode(c *codec.Codec) {
	codec.Uint8(c, &f.index)
	codec.Uint8(c, &f.count)
	codec.Uint8(c, &f.serial)
	c.Require(f.count > 0 && f.index <= f.count && int(f.count) <= maxFragmentCount)
}

// fragmentSet has bit n set for the fragment with index n.
type fragmentSet uint32

const _ = fragmentSet(1 << maxFragmentCount)

// fragmentAck reports the progress of an incomplete message. The response acknowledges a complete one.
type fragmentAck struct {
	received fragmentSet
	// serial is that of the fragment that arrived last. It tells a retransmission from a late original.
	serial uint8
}

// transfer sends the fragments of one message. Acknowledgments pace it, so it adapts to the slower access link.
type transfer struct {
	parts                  [][]byte
	acknowledged, inFlight fragmentSet
	// sent holds the fragments that have had a transmission, and repeated those that have had several.
	sent, repeated fragmentSet
	// serials holds that of each fragment's latest transmission.
	serials            [maxFragmentCount]uint8
	nextSerial, window uint8
	// lastAck is the latest acknowledgment, or zero.
	lastAck fragmentAck
	// isAwaitingAck is set from a transmission until the next acknowledgment.
	isAwaitingAck bool
	// hasStalled is set once an acknowledgment has shown no progress, and the loss of a repeated fragment.
	hasStalled bool
	// isEager makes the first timeout or acknowledgment repeat every missing fragment. That saves a round trip,
	// and is set for an invite that fits in thinWindow, unless the caller's own link is thin.
	isEager bool
}

func newTransfer(parts [][]byte) *transfer {
	return &transfer{parts: parts, window: uint8(initialWindow)}
}

// newRecordTransfer does not retain description.
func newRecordTransfer(description []byte) *transfer {
	return newTransfer(slices.Collect(slices.Chunk(compression.Compress(description), recordCapacity)))
}

// getMaxWindow returns how many fragments the phone's own link carries within their lifetime.
func (e *pathEstimate) getMaxWindow() uint8 {
	packetTime := time.Duration(e.recent.fullSizeMilliseconds)*time.Millisecond - e.getMinRoundTrip()
	if packetTime > timing.ThinPacketTime*5/4 {
		return thinWindow
	}
	return uint8(initialWindow)
}

func (t *transfer) isLong() bool { return len(t.parts) > maxShortCount }

// takeFragments yields the fragments to send now. At first, and after an acknowledgment, they fill the
// window. After a timeout the peer may be switched off, or its link still busy, so it gets only a request
// for an acknowledgment if mayRequestAck is set and the message is long, and else the first missing fragment.
func (t *transfer) takeFragments(mayRequestAck bool, maxWindow uint8) iter.Seq2[fragment, []byte] {
	return func(yield func(fragment, []byte) bool) {
		t.window = min(t.window, maxWindow)
		if t.isEager && t.nextSerial > 0 {
			t.isEager, t.isAwaitingAck, t.inFlight, t.window = false, false, 0, thinWindow
		}
		if t.isAwaitingAck && mayRequestAck && t.isLong() {
			t.nextSerial++
			yield(fragment{uint8(len(t.parts)), uint8(len(t.parts)), t.nextSerial - 1}, nil)
			return
		}
		if t.isAwaitingAck {
			yield(t.takeFragment(min(bits.TrailingZeros32(uint32(^t.acknowledged)), len(t.parts)-1)))
			return
		}
		t.isAwaitingAck = true
		for index := range t.parts {
			isDue := (t.acknowledged|t.inFlight)&(1<<index) == 0 && bits.OnesCount32(uint32(t.inFlight)) < int(t.window)
			if isDue && !yield(t.takeFragment(index)) {
				return
			}
		}
	}
}

func (t *transfer) takeFragment(index int) (fragment, []byte) {
	t.serials[index], t.nextSerial, t.inFlight = t.nextSerial, t.nextSerial+1, t.inFlight|1<<index
	t.repeated, t.sent = t.repeated|t.sent&(1<<index), t.sent|1<<index
	return fragment{uint8(index), uint8(len(t.parts)), t.serials[index]}, t.parts[index]
}

// getFragmentPath returns the path of f, which takeFragments has just yielded. Some faults lose every first transmission, so a repeated
// fragment of a stalled transfer is a retransmission. While the transfer advances, the copy through the peer's other portal would congest a thin link.
// Access links do not repeat the retransmissions of a message with several fragments.
// Those may only be waiting behind the originals on a thin link, where each would be sent five times by both portals.
func (t *transfer) getFragmentPath(via path, f fragment) path {
	if t.hasStalled && t.repeated&(1<<f.index) != 0 {
		via.flags |= wire.FlagRetransmission
	}
	if f.count > 1 && via.flags.Has(wire.FlagRetransmission) {
		via.flags |= wire.FlagBestEffort
	}
	return via
}

// acknowledge counts a fragment as lost if a later transmission has arrived (RFC 8985). The window follows
// how many fragments arrived together. On a thin link they arrive one by one, and the queue in which
// they would expire then drains.
func (t *transfer) acknowledge(ack fragmentAck) {
	t.window = uint8(min(max(minWindow, 2*bits.OnesCount32(uint32(ack.received&^t.acknowledged))), initialWindow))
	for index := range t.parts {
		if int8(t.serials[index]-ack.serial) < 0 {
			t.inFlight &^= 1 << index
		}
	}
	t.hasStalled = t.hasStalled || ack.received&^t.acknowledged == 0 && t.repeated&^t.inFlight&^ack.received != 0
	// The set replaces the earlier one, so a receiver that has discarded fragments gets them again.
	t.acknowledged, t.inFlight, t.isAwaitingAck = ack.received, t.inFlight&^ack.received, false
	t.lastAck = ack
}

// assembly collects the fragments of one message, over all of its transmissions.
type assembly struct {
	parts [][]byte
	ack   fragmentAck
	// isAckDue is set if a fragment has arrived since the last acknowledgment: at arrivalTime, by via.
	isAckDue    bool
	arrivalTime clock.Time
	via         path
	// ackHoldTime delays the next acknowledgment until minWindow fragments have arrived since the last.
	ackHoldTime  clock.Time
	arrivalCount int
}

// add copies a fragment. A different count starts another message.
func (a *assembly) add(now clock.Time, via path, f fragment, part []byte) {
	if len(a.parts) != int(f.count) {
		*a = assembly{parts: make([][]byte, f.count)}
	}
	a.ack.serial = f.serial
	if f.index < f.count {
		a.parts[f.index], a.ack.received = slices.Clone(part), a.ack.received|1<<f.index
	}
	a.isAckDue, a.arrivalTime, a.via = !a.isComplete(), now, via
	a.arrivalCount++
	if a.arrivalCount >= minWindow {
		a.ackHoldTime = 0
	}
}

func (a *assembly) takeAck(now clock.Time) fragmentAck {
	a.isAckDue, a.arrivalCount, a.ackHoldTime = false, 0, now.Add(timing.FragmentAckInterval)
	return a.ack
}

func (a *assembly) isComplete() bool { return a.ack.received == 1<<len(a.parts)-1 }

func (a *assembly) getAckTimer() clock.Time {
	if !a.isAckDue {
		return clock.Never
	}
	return max(a.arrivalTime.Add(timing.FragmentAckDelay), a.ackHoldTime)
}

// incomingDescription is the ANSWER, OFFER or OFFER_ANSWER that a call is receiving. A call needs only one
// at a time: it accepts an offer only if no answer to its own can follow.
type incomingDescription struct {
	assembly
	kind     recordKind
	sequence uint32
}

// collectDescription adds the fragment in r, and returns the description once it is complete.
func (c *call) collectDescription(now clock.Time, via path, r *record) (description []byte, isComplete bool) {
	if c.incoming == nil || c.incoming.kind != r.kind || c.incoming.sequence != r.sequence {
		c.incoming = &incomingDescription{kind: r.kind, sequence: r.sequence}
	}
	c.incoming.add(now, via, r.fragment, r.data)
	if !c.incoming.isComplete() {
		return nil, false
	}
	compressed := slices.Concat(c.incoming.parts...)
	c.incoming = nil
	return compression.Expand(compressed, MaxDescriptionSize)
}

func (c *call) getAckTimer() clock.Time {
	if c.incoming == nil {
		return clock.Never
	}
	return c.incoming.getAckTimer()
}

func (c *call) sendFragmentAck(now clock.Time) {
	in := c.incoming
	c.sendMessage(now, in.via, record{kind: recordFragmentAck, ackedKind: in.kind, sequence: in.sequence, ack: in.takeAck(now)})
}

func (c *call) handleFragmentAck(now clock.Time, via path, r *record) {
	switch u := &c.update; {
	case r.ackedKind == recordOfferAnswer && u.response.kind == recordOfferAnswer && r.sequence == u.response.sequence:
		u.response.transfer.acknowledge(r.ack)
		c.sendMessage(now, path{attachmentIndex: via.attachmentIndex}, u.response)
		return
	case r.ackedKind == kindInvite && c.state == stateInviting:
		c.invite.isRefused, c.deadline = false, c.invite.deadline
		if r.ack == c.outgoing.lastAck {
			return // The leader has repeated a fragment. That must not postpone the timeout of the fragments in flight.
		}
	case r.ackedKind == recordAnswer && c.state == stateAnswered:
	case r.ackedKind == recordOffer && u.isOfferPending && !u.isWithdrawing && r.sequence == u.sequence:
	default:
		return
	}
	c.outgoing.acknowledge(r.ack)
	c.restartTransmission(now)
}

// isQueuedOnThinLink reports whether fragments of the call may still wait for the phone's own link, which works. A timeout would
// then lengthen that queue until the frames in it expire.
func (c *call) isQueuedOnThinLink(now clock.Time) bool {
	v := &c.phone.visit
	isSending := !v.attachments[0].sender.IsIdle() || !v.attachments[1].sender.IsIdle()
	return c.outgoing != nil && c.outgoing.isLong() && c.transmissionCount > 0 && isSending && v.estimate.isThin() &&
		now.Sub(max(v.getReceiveTime(), c.startTime)) < timing.MaxRoundTrip
}
