package signaling

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Delivery is a message from a lighthouse group to one of its phones.
type Delivery struct {
	Kind Kind

	// Version and Tenure are those of the binding by which the message was routed. With
	// wire.ReasonSuperseded they are those of the binding that superseded the phone. A receipt has neither.
	Version, Tenure uint64 // KindInvite, KindInviteRefresh, KindRefusal, KindGrant, KindInboxResponse; Version also KindSuspension

	// Age is an upper bound on the attempt's age at the caller's latest transmission. It serves only the attempt's timeout.
	Age time.Duration // KindInvite, KindInviteRefresh
	// CallID, State and Nonce are those of a committed record. Only RecordClaimed with its own nonce in a KindInvite or
	// KindGrant lets a process ring. A KindInboxResponse without a record has RecordNone.
	CallID CallID      // KindInviteRefresh, KindGrant, KindInboxResponse
	State  RecordState // KindInvite, KindGrant, KindInboxResponse
	Nonce  ClaimNonce  // KindInvite, KindGrant, KindInboxResponse
	// From is a fresh handle for the sender, or zero if omitted. A phone adopts it only from an authentic body.
	// A refusal has one in reply to Submission.RequestsRenewal.
	From handle.Peer // KindInvite, KindInCall, KindRefusal
	// Body is the phone-phone layer. That of a record is its invite's first fragment, or the final message of an end record.
	// It is empty if the group has never had the fragment.
	Body []byte // KindInvite, KindInCall, KindInboxResponse

	// Tag is that of the request, all of whose changes are then committed. It is zero if there was no request.
	Tag uint32 // KindInboxResponse
	// HasMore is set if a fetch from Cursor would return a record.
	HasMore bool // KindInboxResponse
	// DroppedCount is the number of records that the inbox has dropped, and whose loss the phone has not acknowledged.
	DroppedCount uint32 // KindInboxResponse
	// Cursor, UnixMinute and IsEndRecord describe the record. The CallID of an end record only serves to acknowledge it.
	Cursor, UnixMinute uint32 // KindInboxResponse
	IsEndRecord        bool   // KindInboxResponse

	// Attempt is zero, or a handle for the next refreshes of the invite that has drawn wire.ReasonForwarded.
	Attempt handle.Attempt    // KindRefusal
	Refusal wire.Refusal      // KindRefusal
	Reply   RegistrationReply // KindRegistration
	Token   push.TokenStatus  // KindSuspension
	// HasRecords is set if a fetch would return a record or a DroppedCount.
	HasRecords bool // KindSuspension
}

// HasFrom reports whether the delivery has a handle for the sender.
func (d *Delivery) HasFrom() bool { return d.From != handle.Peer{} }

// HasRecord reports whether a KindInboxResponse holds a record.
func (d *Delivery) HasRecord() bool { return d.State != RecordNone }

func (d *Delivery) transcode(c *codec.Codec) {
	codec.Uint8(c, &d.Kind)
	switch d.Kind {
	case KindInvite:
		d.transcodeBinding(c)
		c.Milliseconds(&d.Age)
		d.State.transcode(c)
		codec.Uint64(c, &d.Nonce)
		c.Array(d.From[:])
		TranscodeBody(c, &d.Body)
	case KindInviteRefresh:
		d.transcodeBinding(c)
		c.Milliseconds(&d.Age)
		c.Array(d.CallID[:])
	case KindInCall:
		transcodeOptionalHandle(c, d.From[:])
		TranscodeBody(c, &d.Body)
	case KindRefusal:
		d.transcodeRefusal(c)
	case KindRegistration:
		d.Reply.transcode(c)
	case KindSuspension:
		codec.Uint64(c, &d.Version)
		d.Token.Transcode(c)
		c.Bool(&d.HasRecords)
	case KindGrant:
		d.transcodeBinding(c)
		d.State.transcode(c)
		codec.Uint64(c, &d.Nonce)
		c.Array(d.CallID[:])
	case KindInboxResponse:
		d.transcodeInboxResponse(c)
	default:
		c.Require(false)
	}
}

func (d *Delivery) transcodeBinding(c *codec.Codec) {
	codec.Uint64(c, &d.Version)
	codec.Uint64(c, &d.Tenure)
}

// transcodeRefusal keeps a receipt within wire.CallReplySize.
func (d *Delivery) transcodeRefusal(c *codec.Codec) {
	codec.Uint8(c, &d.Refusal.Reason)
	codec.Uint32(c, &d.Refusal.Tag)
	if d.Refusal.Reason == wire.ReasonForwarded {
		c.Array(d.Attempt[:])
		return
	}
	c.Milliseconds(&d.Refusal.RetryAfter)
	d.transcodeBinding(c)
	transcodeOptionalHandle(c, d.From[:])
}

func (d *Delivery) transcodeInboxResponse(c *codec.Codec) {
	d.transcodeBinding(c)
	codec.Uint32(c, &d.Tag)
	c.Bits(&d.HasMore, &d.IsEndRecord)
	codec.Uint32(c, &d.DroppedCount)
	d.State.transcode(c)
	if d.HasRecord() {
		codec.Uint64(c, &d.Nonce)
		c.Array(d.CallID[:])
		codec.Uint32(c, &d.Cursor)
		codec.Uint32(c, &d.UnixMinute)
		transcodeOptionalBody(c, &d.Body)
	}
}

// transcodeOptionalHandle transcodes a boolean, and then sealed unless that is zero.
func transcodeOptionalHandle(c *codec.Codec, sealed []byte) {
	isNonzero := func(value byte) bool { return value != 0 }
	isPresent := slices.ContainsFunc(sealed, isNonzero)
	c.Bool(&isPresent)
	if isPresent {
		c.Array(sealed)
		c.Require(slices.ContainsFunc(sealed, isNonzero))
	}
}

// Append appends the encoding to destination.
func (d *Delivery) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { d.transcode(c) })
}

// Parse overwrites d and reports whether source is well formed.
func (d *Delivery) Parse(source []byte) bool {
	*d = Delivery{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { d.transcode(c) })
}
