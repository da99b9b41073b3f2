package signaling

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// MaxBodySize is the longest phone-phone body. With it, no datagram exceeds 1,200 bytes.
const MaxBodySize = 928

// bodySizes are the only lengths that a body may have, so that its length says little about it. The
// first holds every message without a description, and the second the same with the callee's handshake.
var bodySizes = [...]int{36, 84, 160, 320, 384, 544, 704, MaxBodySize}

// PadBody appends zeros to body, which is at most MaxBodySize long, up to the next permitted length.
func PadBody(body []byte) []byte {
	index, _ := slices.BinarySearch(bodySizes[:], len(body))
	return append(body, make([]byte, bodySizes[index]-len(body))...)
}

// TranscodeBody transcodes a body, which is the last field of its message.
func TranscodeBody(c *codec.Codec, body *[]byte) {
	c.Rest(body)
	c.Require(slices.Contains(bodySizes[:], len(*body)))
}

// Kind is the kind of a Submission, Forward or Delivery.
type Kind uint8

const (
	// KindInvite is a body addressed by identity: an INVITE, or a CANCEL before RINGING.
	KindInvite Kind = iota + 1
	// KindInCall is a body addressed by handle. A phone never accepts an INVITE in one.
	KindInCall
	// KindRefusal reports that a Submission was not delivered, or that the phone is superseded.
	KindRefusal
	// KindRegistration answers a Registration.
	KindRegistration
	// KindSuspension tells a phone's own group that the phone leaves its route, and confirms that.
	KindSuspension
	// KindDismissal tells a phone's own group that the phone has no further use for a held invite. As a Delivery, it
	// reports that a process which the phone has replaced has rung for the invite, or refused it.
	KindDismissal
)

// GetClass returns the traffic class that carries the kind. Replies are served with in-call
// messages, because the work that they report is already done.
func (k Kind) GetClass() node.Class {
	if k == KindInvite {
		return node.ClassInvite
	}
	return node.ClassInCall
}

// Submission is a call message from a phone to its own lighthouse group.
type Submission struct {
	Kind Kind
	// Tag is the phone's reference for a refusal. It must be unrelated to the tag in the access layer.
	Tag uint32

	// Age is an upper bound on the time since the attempt's first transmission.
	Age         time.Duration    // KindInvite
	CalleeGroup topology.GroupID // KindInvite
	Callee      Box              // KindInvite
	To          handle.Peer      // KindInCall
	// OmitsFrom is set if the recipient needs no fresh handle for the sender.
	OmitsFrom bool // KindInCall
	// IsVerdict marks a callee's ring or refusal, after which its lighthouses need not hold the invite.
	IsVerdict bool // KindInCall
	// DefersVerdict marks a callee's request for an age report or for further fragments. A verdict or a dismissal will follow.
	DefersVerdict bool // KindInCall
	// RequestsReceipt makes the recipient's lighthouse reply with wire.ReasonForwarded.
	RequestsReceipt bool // KindInCall
	// RequestsRenewal makes the recipient's lighthouse reply with a refusal whose From replaces To.
	RequestsRenewal bool // KindInCall
	// Version is that of the binding whose route the phone leaves.
	Version uint64 // KindSuspension
	// ReceivedInvites lists the latest invites that have reached the phone, and then zeros. Older phones omit it.
	ReceivedInvites *[MaxHeldInvites]CallPrefix // KindSuspension
	// DecidedCalls holds the CallPrefix of the latest invites that need no wake, as after a ring, and then zeros.
	DecidedCalls [DecidedCallsSize]byte // KindSuspension
	Call         CallPrefix             // KindDismissal

	// Body is the phone-phone layer, padded by PadBody.
	Body []byte
}

func (s *Submission) transcode(c *codec.Codec) {
	codec.Uint8(c, &s.Kind)
	codec.Uint32(c, &s.Tag)
	switch s.Kind {
	case KindInvite:
		c.Milliseconds(&s.Age)
		codec.Uint16(c, &s.CalleeGroup)
		c.Array(s.Callee[:])
	case KindInCall:
		c.Array(s.To[:])
		c.Bool(&s.OmitsFrom)
	case KindSuspension:
		codec.Uint64(c, &s.Version)
		return
	case KindDismissal:
		c.Array(s.Call[:])
		return
	default:
		c.Require(false)
	}
	TranscodeBody(c, &s.Body)
}

// The optional fields that encode IsVerdict, ReceivedInvites and RequestsReceipt of a Submission.
const (
	optionVerdict = codec.OptionBit | 0x20 + iota
	optionReceivedInvites
	optionReceipt
)

// optionDeferredVerdict is the optional field, without a value, that encodes Submission.DefersVerdict.
const optionDeferredVerdict = codec.OptionBit | 0x28

// optionDecidedCalls encodes Submission.DecidedCalls. It accompanies every ReceivedInvites, so the size shows no call.
const optionDecidedCalls = codec.OptionBit | 0x29

// DecidedCallsSize is the length of Submission.DecidedCalls.
const DecidedCallsSize = 4 * CallPrefixSize

// The optional fields that encode RequestsRenewal, and the From of a refusal.
const (
	optionRenewal = codec.OptionBit | 0x2C + iota
	optionRenewedHandle
)

// Append appends the encoding to destination.
func (s *Submission) Append(destination []byte) []byte {
	if s.RequestsRenewal {
		destination = codec.AppendOption(destination, optionRenewal, nil)
	}
	if s.DefersVerdict {
		destination = codec.AppendOption(destination, optionDeferredVerdict, nil)
	}
	if s.RequestsReceipt {
		destination = codec.AppendOption(destination, optionReceipt, nil)
	}
	if s.IsVerdict {
		destination = codec.AppendOption(destination, optionVerdict, nil)
	}
	if s.ReceivedInvites != nil {
		destination = append(destination, optionReceivedInvites, MaxHeldInvites*CallPrefixSize)
		for _, prefix := range s.ReceivedInvites {
			destination = append(destination, prefix[:]...)
		}
		destination = codec.AppendOption(destination, optionDecidedCalls, s.DecidedCalls[:])
	}
	return codec.Append(destination, func(c *codec.Codec) { s.transcode(c) })
}

// Parse overwrites s and reports whether source is well formed.
func (s *Submission) Parse(source []byte) bool {
	*s = Submission{IsVerdict: codec.HasOption(source, optionVerdict), RequestsReceipt: codec.HasOption(source, optionReceipt)}
	s.RequestsRenewal = codec.HasOption(source, optionRenewal)
	s.DefersVerdict = codec.HasOption(source, optionDeferredVerdict)
	if value, _ := codec.FindOption(source, optionReceivedInvites); len(value) == MaxHeldInvites*CallPrefixSize {
		s.ReceivedInvites = new([MaxHeldInvites]CallPrefix)
		for index := range s.ReceivedInvites {
			s.ReceivedInvites[index] = CallPrefix(value[index*CallPrefixSize:])
		}
		value, _ = codec.FindOption(source, optionDecidedCalls)
		copy(s.DecidedCalls[:], value)
	}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { s.transcode(c) })
}

// Forward is a frame from the sender's lighthouse group to the recipient's.
type Forward struct {
	Kind  Kind
	Flags wire.Flags

	Age       time.Duration // KindInvite
	Callee    Box           // KindInvite
	To        handle.Reply  // KindInCall, KindRefusal
	OmitsFrom bool          // KindInCall: the Delivery has no From
	Refusal   wire.Refusal  // KindRefusal
	// IsLowPriority is set if the caller has recently started other attempts. It never reaches the callee.
	IsLowPriority bool // KindInvite
	// RequestsReceipt and RequestsRenewal are those of the Submission.
	RequestsReceipt, RequestsRenewal bool // KindInCall

	// KindRefusal has no Tag and Body, and a From only in reply to RequestsRenewal.
	Tag  uint32
	From handle.Reply
	Body []byte
}

// HasFrom reports whether the Delivery must have a From.
func (f *Forward) HasFrom() bool {
	return !f.OmitsFrom && (f.Kind != KindRefusal || f.From != handle.Reply{})
}

func (f *Forward) transcode(c *codec.Codec) {
	codec.Uint8(c, &f.Kind)
	codec.Uint8(c, &f.Flags)
	c.Require(f.Flags&^wire.PhoneFlags == 0)
	switch f.Kind {
	case KindInvite:
		c.Milliseconds(&f.Age)
		c.Array(f.Callee[:])
	case KindInCall:
		c.Array(f.To[:])
		c.Bool(&f.OmitsFrom)
	case KindRefusal:
		c.Array(f.To[:])
		f.Refusal.Transcode(c)
		return
	default:
		c.Require(false)
	}
	codec.Uint32(c, &f.Tag)
	c.Array(f.From[:])
	TranscodeBody(c, &f.Body)
}

// OptionLowPriority is the optional field, without a value, that encodes Forward.IsLowPriority.
const OptionLowPriority = codec.OptionBit | 0x18

// Append appends the encoding to destination.
func (f *Forward) Append(destination []byte) []byte {
	if f.RequestsRenewal {
		destination = codec.AppendOption(destination, optionRenewal, nil)
	}
	if f.Kind == KindRefusal && f.HasFrom() {
		destination = codec.AppendOption(destination, optionRenewedHandle, f.From[:])
	}
	if f.IsLowPriority {
		destination = codec.AppendOption(destination, OptionLowPriority, nil)
	}
	if f.RequestsReceipt {
		destination = codec.AppendOption(destination, optionReceipt, nil)
	}
	return codec.Append(destination, func(c *codec.Codec) { f.transcode(c) })
}

// Parse overwrites f and reports whether source is well formed.
func (f *Forward) Parse(source []byte) bool {
	*f = Forward{IsLowPriority: codec.HasOption(source, OptionLowPriority), RequestsReceipt: codec.HasOption(source, optionReceipt)}
	f.RequestsRenewal = codec.HasOption(source, optionRenewal)
	if value, _ := codec.FindOption(source, optionRenewedHandle); len(value) == handle.ReplySize {
		f.From = handle.Reply(value)
	}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { f.transcode(c) })
}

// Delivery is a message from a lighthouse group to one of its phones.
type Delivery struct {
	Kind Kind

	// Version and Tenure are those of the binding by which the message was routed. With
	// wire.ReasonSuperseded they are those of the binding that superseded the phone.
	Version, Tenure uint64 // KindInvite, KindRefusal; Version also KindSuspension

	Age time.Duration // KindInvite
	// IsCancelled marks a held invite whose caller has given up. It can only be shown as a missed call.
	IsCancelled bool // KindInvite
	// IsStale marks a held invite whose deadline a lighthouse has postponed. It does not show that its caller still waits.
	IsStale bool // KindInvite
	// SuspendedVersion is set, with IsCancelled and UnknownAge, if the lighthouse cannot confirm its clock. It is the version
	// at which the phone was suspended while the invite was at most timing.InviteHoldTime old.
	SuspendedVersion uint64 // KindInvite
	// StartWallTime replaces SuspendedVersion for a phone that had not suspended. It is a lower bound on the attempt's start, in Unix seconds.
	StartWallTime uint32 // KindInvite
	// From is a fresh handle for the sender, or zero if omitted. A phone adopts it only from an authentic body.
	// A refusal has one in reply to Submission.RequestsRenewal.
	From handle.Peer // KindInvite, KindInCall
	Body []byte      // KindInvite, KindInCall

	Refusal wire.Refusal      // KindRefusal
	Reply   RegistrationReply // KindRegistration
	Token   push.TokenStatus  // KindSuspension
	Call    CallPrefix        // KindDismissal
}

// HasFrom reports whether the delivery has a handle for the sender.
func (d *Delivery) HasFrom() bool { return d.From != handle.Peer{} }

// OptionStale is the optional field, without a value, that encodes Delivery.IsStale.
const OptionStale = codec.OptionBit | 0x10

// optionSuspendedVersion is the optional field of 8 bytes that encodes Delivery.SuspendedVersion.
const optionSuspendedVersion = codec.OptionBit | 0x13

// optionStartWallTime is the optional field of 4 bytes that encodes Delivery.StartWallTime.
const optionStartWallTime = codec.OptionBit | 0x16

// IsWithinHoldTime reports whether wallTime is between startWallTime, in Unix seconds, and timing.MaxWallClockAge later.
func IsWithinHoldTime(startWallTime uint32, wallTime time.Time) bool {
	age := wallTime.Sub(time.Unix(int64(startWallTime), 0))
	return age >= 0 && age <= timing.MaxWallClockAge
}

// UnknownAge is the highest Delivery.Age. A phone that does not know Delivery.SuspendedVersion or StartWallTime ignores such an invite.
const UnknownAge = (1<<31 - 1) * time.Millisecond

// transcodeAge puts IsCancelled in the highest bit of the age's milliseconds.
func (d *Delivery) transcodeAge(c *codec.Codec) {
	const cancelledBit = 1 << 31 * time.Millisecond
	field := d.Age
	if d.IsCancelled {
		field += cancelledBit
	}
	c.Milliseconds(&field)
	d.Age, d.IsCancelled = field%cancelledBit, field >= cancelledBit
}

func (d *Delivery) transcode(c *codec.Codec) {
	codec.Uint8(c, &d.Kind)
	if d.Kind == KindInvite || d.Kind == KindRefusal {
		codec.Uint64(c, &d.Version)
		codec.Uint64(c, &d.Tenure)
	}
	switch d.Kind {
	case KindInvite:
		d.transcodeAge(c)
		c.Array(d.From[:])
		TranscodeBody(c, &d.Body)
	case KindInCall:
		hasFrom := d.HasFrom()
		c.Bool(&hasFrom)
		if hasFrom {
			c.Array(d.From[:])
			c.Require(d.HasFrom())
		}
		TranscodeBody(c, &d.Body)
	case KindRefusal:
		d.Refusal.Transcode(c)
	case KindRegistration:
		d.Reply.transcode(c)
	case KindSuspension:
		codec.Uint64(c, &d.Version)
		d.Token.Transcode(c)
	case KindDismissal:
		c.Array(d.Call[:])
	default:
		c.Require(false)
	}
}

// Append appends the encoding to destination.
func (d *Delivery) Append(destination []byte) []byte {
	if d.Kind == KindRefusal && d.HasFrom() {
		destination = codec.AppendOption(destination, optionRenewedHandle, d.From[:])
	}
	if d.IsStale {
		destination = append(destination, OptionStale, 0)
	}
	if d.SuspendedVersion != 0 {
		destination = binary.BigEndian.AppendUint64(append(destination, optionSuspendedVersion, 8), d.SuspendedVersion)
	}
	destination = codec.AppendUint32Option(destination, optionStartWallTime, d.StartWallTime)
	return codec.Append(destination, func(c *codec.Codec) { d.transcode(c) })
}

// Parse overwrites d and reports whether source is well formed.
func (d *Delivery) Parse(source []byte) bool {
	*d = Delivery{IsStale: codec.HasOption(source, OptionStale), StartWallTime: codec.GetUint32Option(source, optionStartWallTime)}
	if value, _ := codec.FindOption(source, optionSuspendedVersion); len(value) == 8 {
		d.SuspendedVersion = binary.BigEndian.Uint64(value)
	}
	isWellFormed := codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { d.transcode(c) })
	if value, _ := codec.FindOption(source, optionRenewedHandle); len(value) == handle.PeerSize && d.Kind == KindRefusal {
		d.From = handle.Peer(value)
	}
	return isWellFormed
}
