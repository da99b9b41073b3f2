package signaling

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Submission is a message from a registered phone to its own lighthouse group.
type Submission struct {
	Kind Kind
	// Tag is the phone's reference for a refusal or response. It must be unrelated to the tag in the access layer.
	Tag uint32
	// HidesSender is set if the recipient does not know the sender's identity. The group then applies MaskPrefix, with Tag, to each body
	// that returns by the sender's handle.
	HidesSender bool

	// Age is an upper bound on the time since the attempt's first transmission.
	Age time.Duration // KindInvite, KindInviteRefresh
	// IsLifetimeExtended is set if the frame's lifetime exceeds timing.FrameLifetime.
	IsLifetimeExtended bool // KindInvite, KindInviteRefresh
	// IsProvisional is set for the Invite of a Registration. No deadline bounds its delay, so it reaches no phone and permits
	// no ring until another transmission of the attempt has confirmed it.
	IsProvisional bool             // KindInvite, KindInviteRefresh
	CalleeGroup   topology.GroupID // KindInvite, KindInviteRefresh
	Callee        Box              // KindInvite, KindInviteRefresh
	CallID        CallID           // KindInviteRefresh, KindClaim, KindRejection, KindInviteRequest
	Nonce         ClaimNonce       // KindClaim, KindInboxRequest, KindSuspension
	// Attempt, unless it is zero, is that of a receipt, and replaces Callee. A leader that lacks the attempt then sends no reply.
	Attempt handle.Attempt // KindInviteRefresh

	To handle.Peer // KindInCall, KindClaim, KindRejection
	// OmitsFrom is set if the recipient needs no fresh handle for the sender.
	OmitsFrom bool // KindInCall
	// RequestsRenewal makes the recipient's lighthouse reply with a refusal whose From replaces To.
	RequestsRenewal bool // KindInCall
	// AcknowledgesRecord acknowledges the sender's claimed record that has the CallPrefix of Body. It gets no confirmation.
	AcknowledgesRecord bool // KindInCall
	// IsFinal makes the recipient's group store Body as an end record. The reply is wire.ReasonForwarded, or wire.ReasonResend
	// if To does not open. Body is a record of a call also in a KindInvite, which is then no part of an attempt.
	IsFinal bool // KindInCall, KindInvite

	// Version is that of the binding whose route the phone leaves.
	Version uint64 // KindSuspension
	// Acknowledged lists the records that the phone has no further use for. The size of a KindSuspension does not depend on it.
	Acknowledged []CallID // KindInboxRequest, KindSuspension
	// Released lists the attempts for which the process with Nonce has not rung and will not ring.
	Released []CallID // KindInboxRequest
	// Fetches requests the first record after Cursor, which is zero or the Cursor of a KindInboxResponse.
	Fetches bool   // KindInboxRequest
	Cursor  uint32 // KindInboxRequest
	// AcknowledgedDropCount is zero, or a Delivery.DroppedCount that the application has received.
	AcknowledgedDropCount uint32 // KindInboxRequest

	// Body is the phone-phone layer, padded by PadBody. That of a KindClaim may be empty.
	Body []byte // KindInvite, KindInCall, KindClaim, KindRejection
}

// hidesSenderBit encodes Submission.HidesSender in the byte of its Kind.
const hidesSenderBit Kind = 0x40

// GetDeliveredPrefix returns the prefix with which the sender of a parsed submission receives the bodies of its call, which has prefix.
func (s *Submission) GetDeliveredPrefix(prefix CallPrefix) CallPrefix {
	if s.HidesSender {
		return MaskPrefix(prefix, s.Tag)
	}
	return prefix
}

func (s *Submission) transcode(c *codec.Codec) {
	encoded := s.Kind
	if s.HidesSender {
		encoded |= hidesSenderBit
	}
	codec.Uint8(c, &encoded)
	s.Kind, s.HidesSender = encoded&^hidesSenderBit, encoded&hidesSenderBit != 0
	codec.Uint32(c, &s.Tag)
	switch s.Kind {
	case KindInvite:
		s.transcodeAttempt(c)
		TranscodeBody(c, &s.Body)
		c.Require(!s.IsFinal || len(s.Body) <= MaxFinalBodySize)
		c.Require(!s.IsProvisional || !s.IsFinal && isFirstFragment(s.Body))
	case KindInviteRefresh:
		s.transcodeAttempt(c)
		c.Array(s.CallID[:])
		c.Require(!s.IsFinal)
	case KindInCall:
		c.Array(s.To[:])
		c.Bits(&s.OmitsFrom, &s.RequestsRenewal, &s.AcknowledgesRecord, &s.IsFinal)
		TranscodeBody(c, &s.Body)
		c.Require(!s.IsFinal || len(s.Body) <= MaxFinalBodySize)
	case KindClaim:
		c.Array(s.CallID[:])
		codec.Uint64(c, &s.Nonce)
		c.Require(s.Nonce != 0)
		c.Array(s.To[:])
		transcodeOptionalBody(c, &s.Body)
	case KindRejection:
		c.Array(s.CallID[:])
		c.Array(s.To[:])
		TranscodeBody(c, &s.Body)
	case KindInviteRequest:
		c.Array(s.CallID[:])
	case KindInboxRequest:
		codec.Uint64(c, &s.Nonce)
		c.Bool(&s.Fetches)
		codec.Uint32(c, &s.Cursor)
		codec.Uint32(c, &s.AcknowledgedDropCount)
		transcodeCallIDs(c, &s.Acknowledged, MaxListedCalls)
		transcodeCallIDs(c, &s.Released, MaxListedCalls)
	case KindSuspension:
		codec.Uint64(c, &s.Version)
		codec.Uint64(c, &s.Nonce)
		transcodeCallIDs(c, &s.Acknowledged, MaxSuspensionCalls)
		c.Padding(max(0, MaxSuspensionCalls-len(s.Acknowledged)) * len(CallID{}))
	default:
		c.Require(false)
	}
}

func (s *Submission) transcodeAttempt(c *codec.Codec) {
	c.Milliseconds(&s.Age)
	isShort := s.Attempt != handle.Attempt{}
	c.Bits(&s.IsLifetimeExtended, &s.IsFinal, &s.IsProvisional, &isShort)
	codec.Uint16(c, &s.CalleeGroup)
	transcodeCallee(c, isShort, &s.Callee, &s.Attempt)
	c.Require(!isShort || s.Kind == KindInviteRefresh && !s.IsProvisional)
}

// transcodeCallee transcodes attempt, which must not be zero, if isShort is set, and otherwise box.
func transcodeCallee(c *codec.Codec, isShort bool, box *Box, attempt *handle.Attempt) {
	if isShort {
		c.Array(attempt[:])
		c.Require(*attempt != handle.Attempt{})
	} else {
		c.Array(box[:])
	}
}

// GetCallID returns the attempt of a parsed KindInvite or KindInviteRefresh.
func (s *Submission) GetCallID() CallID {
	if s.Kind == KindInvite {
		return GetCallID(s.Body)
	}
	return s.CallID
}

// Append appends the encoding to destination.
func (s *Submission) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { s.transcode(c) })
}

// Parse overwrites s and reports whether source is well formed.
func (s *Submission) Parse(source []byte) bool {
	*s = Submission{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { s.transcode(c) })
}
