package signaling

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Forward is a frame from the sender's lighthouse group to the recipient's. Fields without a comment are those of the Submission.
type Forward struct {
	Kind  Kind
	Flags wire.Flags

	Age                time.Duration // KindInvite, KindInviteRefresh
	IsLifetimeExtended bool          // KindInvite, KindInviteRefresh
	IsProvisional      bool          // KindInvite, KindInviteRefresh
	// IsLowPriority is set if the caller has recently started other attempts. It never reaches the callee.
	IsLowPriority bool   // KindInvite, KindInviteRefresh
	Callee        Box    // KindInvite, KindInviteRefresh
	CallID        CallID // KindInviteRefresh
	// Attempt, unless it is zero, replaces the Callee and From of a KindInviteRefresh. A KindRefusal with wire.ReasonForwarded may issue one.
	Attempt handle.Attempt

	To                         handle.Reply // KindInCall, KindRefusal
	OmitsFrom, RequestsRenewal bool         // KindInCall
	IsFinal                    bool         // KindInCall, KindInvite
	Refusal                    wire.Refusal // KindRefusal

	// KindRefusal has no Tag and Body, and a From only in reply to RequestsRenewal.
	Tag  uint32
	From handle.Reply
	Body []byte
}

// HasFrom reports whether the Delivery must have a From.
func (f *Forward) HasFrom() bool {
	return !f.OmitsFrom && (f.Kind != KindRefusal || f.From != handle.Reply{})
}

// IsShortRefresh reports whether f is a KindInviteRefresh that has an Attempt.
func (f *Forward) IsShortRefresh() bool {
	return f.Kind == KindInviteRefresh && f.Attempt != handle.Attempt{}
}

// IsOneWay reports whether f has no Tag and From, and gets no refusal. It is the first transmission of an in-call message whose
// recipient needs no handle, and a retransmission draws any refusal.
func (f *Forward) IsOneWay() bool {
	return f.Kind == KindInCall && f.OmitsFrom && !f.RequestsRenewal && !f.IsFinal && !f.Flags.Has(wire.FlagRetransmission)
}

// GetCallID returns the attempt of a parsed KindInvite or KindInviteRefresh.
func (f *Forward) GetCallID() CallID {
	if f.Kind == KindInvite {
		return GetCallID(f.Body)
	}
	return f.CallID
}

func (f *Forward) transcode(c *codec.Codec) {
	codec.Uint8(c, &f.Kind)
	codec.Uint8(c, &f.Flags)
	c.Require(f.Flags&^wire.PhoneFlags == 0)
	switch f.Kind {
	case KindInvite, KindInviteRefresh:
		c.Milliseconds(&f.Age)
		isShort := f.IsShortRefresh()
		c.Bits(&f.IsLifetimeExtended, &f.IsLowPriority, &f.IsFinal, &f.IsProvisional, &isShort)
		transcodeCallee(c, isShort, &f.Callee, &f.Attempt)
		c.Require(!isShort || f.Kind == KindInviteRefresh && !f.IsProvisional)
	case KindInCall:
		c.Array(f.To[:])
		c.Bits(&f.OmitsFrom, &f.RequestsRenewal, &f.IsFinal)
	case KindRefusal:
		c.Array(f.To[:])
		f.Refusal.Transcode(c)
		if f.Refusal.Reason == wire.ReasonForwarded {
			transcodeOptionalHandle(c, f.Attempt[:])
		} else {
			transcodeOptionalHandle(c, f.From[:])
		}
		return
	default:
		c.Require(false)
	}
	if !f.IsOneWay() {
		codec.Uint32(c, &f.Tag)
	}
	if !f.IsOneWay() && !f.IsShortRefresh() {
		c.Array(f.From[:])
	}
	if f.Kind == KindInviteRefresh {
		c.Array(f.CallID[:])
		c.Require(!f.IsFinal)
	} else {
		TranscodeBody(c, &f.Body)
		c.Require(!f.IsFinal || len(f.Body) <= MaxFinalBodySize)
		c.Require(!f.IsProvisional || !f.IsFinal && isFirstFragment(f.Body))
	}
}

// Append appends the encoding to destination.
func (f *Forward) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { f.transcode(c) })
}

// Parse overwrites f and reports whether source is well formed.
func (f *Forward) Parse(source []byte) bool {
	*f = Forward{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { f.transcode(c) })
}
