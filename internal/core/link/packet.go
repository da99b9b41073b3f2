package link

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A packet is one datagram. The package comment defines its fields.
//
//	link index u16 | packet number u32 | encrypted(header | optional fields | frames | zeros) | tag
const (
	// Version is the version of the link protocol, and of all that routers send each other by it.
	Version = 5
	// MaxPacketSize fits the minimum MTU of IPv6, 1,280 bytes. Larger packets would save at most 2% of an
	// uplink, so a link does not search for them (journal/link-packet-size.md).
	MaxPacketSize = 1232

	prefixSize = 2 + 4
	// Every header can need minHeaderSize. Its clock and its acknowledgment can wait for another packet.
	minHeaderSize   = 1 + 4 + 6 + 4
	clockSize       = 28
	maxAckSize      = 2 + 6*maxAckRanges
	frameHeaderSize = 4
	sequenceSize    = 4
	maxAckRanges    = 4
	// maxContentSize bounds the frames that share a packet, so that any header fits. One frame by itself may have
	// maxLoneFrameSize, which covers a phone's longest packet.
	maxLoneFrameSize = MaxPacketSize - prefixSize - crypt.TagSize - minHeaderSize
	maxContentSize   = maxLoneFrameSize - clockSize - maxAckSize
	maxFragmentSize  = maxContentSize - frameHeaderSize - sequenceSize

	// The largest signaling frame fits two packets, or this does not compile.
	_ = uint(2*(maxContentSize-frameHeaderSize) - node.MaxSignalingPayload)
)

const (
	// delayUnit is the resolution of the durations in a header.
	delayUnit = 100 * time.Microsecond
	// maxAckHold is the largest hold that an acknowledgment can state.
	maxAckHold = (1<<14 - 1) * delayUnit
)

type headerFlags uint8

const (
	flagReady headerFlags = 1 << iota
	flagLeader
	// flagProbe requests an immediate acknowledgment.
	flagProbe
	// Each remaining flag announces a part of the header.
	flagRepair
	flagClock
	flagDelays
	flagAck
	flagFrames
)

func (f headerFlags) has(flags headerFlags) bool { return f&flags != 0 }

func encodeFlag[T ~uint8 | ~uint32](isSet bool, flag T) T {
	if isSet {
		return flag
	}
	return 0
}

type header struct {
	flags headerFlags
	// original is the number under which a repaired packet was first sent.
	original packetNumber

	// time is the sender's clock. echo, unless zero, is the time in the latest header that it received,
	// echoHold microseconds earlier.
	time, echo clock.Time
	echoHold   uint32
	boot       uint32
	keys       handle.Generations
	// isReceiverBehind reports that the receiver has missed a stage of its group's key rotation.
	isReceiverBehind bool

	delays delays
	ack    acknowledgment
	// baseTime is a lower bound on the receiver's clock at transmission, in milliseconds modulo 2^32.
	baseTime uint32
}

type acknowledgment struct {
	// hold is the time since the packet ranges[0].last arrived.
	hold time.Duration
	// ranges is in descending order.
	ranges     [maxAckRanges]packetRange
	rangeCount int
}

func (h *header) transcode(c *codec.Codec) {
	codec.Uint8(c, &h.flags)
	if h.flags.has(flagRepair) {
		codec.Uint32(c, &h.original)
	}
	if h.flags.has(flagClock) {
		codec.Uint64(c, &h.time)
		codec.Uint64(c, &h.echo)
		codec.Uint32(c, &h.echoHold)
		codec.Uint32(c, &h.boot)
		codec.Uint8(c, &h.keys.Oldest)
		codec.Uint8(c, &h.keys.Active)
		codec.Uint8(c, &h.keys.Newest)
		c.Bool(&h.isReceiverBehind)
	}
	if h.flags.has(flagDelays) {
		for index, delay := range h.delays {
			units := uint16(min(delay/delayUnit, math.MaxUint16))
			codec.Uint16(c, &units)
			h.delays[index] = time.Duration(units) * delayUnit
		}
	}
	if h.flags.has(flagAck) {
		h.ack.transcode(c)
	}
	if h.flags.has(flagFrames) {
		codec.Uint32(c, &h.baseTime)
	}
}

func (h *header) append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { h.transcode(c) })
}

// parse returns what follows the header and its optional fields in plaintext.
func (h *header) parse(plaintext []byte) (rest []byte, isValid bool) {
	isValid = codec.Parse(plaintext, func(c *codec.Codec) {
		h.transcode(c)
		c.Rest(&rest)
	})
	frames := codec.SkipOptions(rest)
	return frames, isValid && (frames != nil || len(rest) == 0)
}

func (a *acknowledgment) transcode(c *codec.Codec) {
	field := uint16(a.rangeCount-1)<<14 | uint16(min(a.hold, maxAckHold)/delayUnit)
	codec.Uint16(c, &field)
	a.rangeCount, a.hold = int(field>>14)+1, time.Duration(field&(1<<14-1))*delayUnit
	for index := range a.rangeCount {
		r := &a.ranges[index]
		length := uint16(min(r.last-r.first, math.MaxUint16))
		codec.Uint32(c, &r.last)
		codec.Uint16(c, &length)
		r.first = r.last - packetNumber(length)
	}
}

func (a *acknowledgment) contains(number packetNumber) bool {
	for _, r := range a.ranges[:a.rangeCount] {
		if r.contains(number) {
			return true
		}
	}
	return false
}

// A frame's header differs from padding and from an optional field in its first two bits. From the most
// significant bit, it is:
//
//	0 | 1 | is first fragment | is last fragment | class u2 | length u12 | lifetime in milliseconds u14
const (
	bitFrame uint32 = 1 << (30 - iota)
	bitFirst
	bitLast

	classShift  = 26
	lengthShift = 14
)

// fragment is the part of a frame that one packet carries. A signaling frame has at most two, which end one
// packet and start the next.
type fragment struct {
	class           wire.Class
	isFirst, isLast bool
	// sequence orders the fragments of control frames.
	sequence uint32
}

func (f *fragment) getHeaderSize() int {
	if f.class == wire.ClassControl {
		return frameHeaderSize + sequenceSize
	}
	return frameHeaderSize
}

// append rounds lifetime down.
func (f *fragment) append(destination []byte, lifetime time.Duration, payload []byte) []byte {
	destination = binary.BigEndian.AppendUint32(destination, bitFrame|encodeFlag(f.isFirst, bitFirst)|encodeFlag(f.isLast, bitLast)|
		uint32(f.class)<<classShift|uint32(len(payload))<<lengthShift|uint32(lifetime.Milliseconds()))
	if f.class == wire.ClassControl {
		destination = binary.BigEndian.AppendUint32(destination, f.sequence)
	}
	return append(destination, payload...)
}

// parse decodes the fragment at the start of data.
func (f *fragment) parse(data []byte) (lifetime time.Duration, payload, rest []byte, isValid bool) {
	if len(data) < frameHeaderSize {
		return 0, nil, nil, false
	}
	field := binary.BigEndian.Uint32(data)
	*f = fragment{class: wire.Class(field >> classShift & 3), isFirst: field&bitFirst != 0, isLast: field&bitLast != 0}
	start, length := f.getHeaderSize(), int(field&(1<<classShift-1)>>lengthShift)
	isControl := f.class == wire.ClassControl
	if field/bitFrame != 1 || length > node.MaxSignalingPayload || len(data) < start+length || !isControl && !f.isFirst && !f.isLast {
		return 0, nil, nil, false
	}
	if isControl {
		f.sequence = binary.BigEndian.Uint32(data[frameHeaderSize:])
	}
	return time.Duration(field&(1<<lengthShift-1)) * time.Millisecond, data[start : start+length], data[start+length:], true
}

// GetIndex returns the sender's Session.RemoteIndex, by which a driver finds the link of a datagram.
func GetIndex(datagram []byte) (index uint16, isPacket bool) {
	if len(datagram) <= prefixSize+crypt.TagSize || len(datagram) > MaxPacketSize {
		return 0, false
	}
	return binary.BigEndian.Uint16(datagram), true
}
