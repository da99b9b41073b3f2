package phone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/compression"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// MaxDescriptionSize bounds a session description, in bytes.
const MaxDescriptionSize = 16 << 10

const maxCompressedSize = MaxDescriptionSize + compression.Overhead

// CallID names a call at both of its phones. Of the routers, only their two lighthouse groups see it.
type CallID = signaling.CallID

// cancelSecret is the preimage of a CallID. Revealing it authenticates a CANCEL before the phones
// share a key.
type cancelSecret [32]byte

func (s *cancelSecret) deriveCallID() CallID { return signaling.DeriveCallID((*[32]byte)(s)) }

// bodyType is the first byte of a body.
type bodyType uint8

const (
	// formInvite is a fragment of an invite that starts with the first Noise IK message, and
	// formWithheldInvite the same with Noise NK.
	formInvite bodyType = iota + 1
	formWithheldInvite
	// formCancel is a CANCEL or TIMEOUT from a caller that has no response yet.
	formCancel
	// formResponse is the second Noise message and a record. The callee sends it until it has opened a
	// record from the caller.
	formResponse
	// formRecord is a record alone.
	formRecord
)

const (
	// idPrefixSize is how much of the call ID a record carries. Its key decides among calls that share it.
	idPrefixSize = 4
	// noiseResponseSize is the length of the second Noise message, whose payload is empty.
	noiseResponseSize = 32 + crypt.TagSize
	counterSize       = 4
	fragmentSize      = 1 + 1 + 1
	lengthSize        = 2

	inviteHeaderSize = 1 + len(CallID{}) + fragmentSize
	inviteCapacity   = signaling.MaxBodySize - inviteHeaderSize

	// maxRecordOverhead is what formResponse adds to the data of an offer.
	maxRecordOverhead = 1 + idPrefixSize + noiseResponseSize + counterSize + 1 + 4 + 4 + fragmentSize + lengthSize + crypt.TagSize
	// recordCapacity is the same in both forms, so that a retransmitted fragment has the same content.
	recordCapacity   = signaling.MaxBodySize - maxRecordOverhead
	maxFragmentCount = (maxCompressedSize + recordCapacity - 1) / recordCapacity
)

// getPadding returns the number of bytes between bodySize and the next permitted length of a body.
// Padding goes inside the encryption, so that a lighthouse does not learn a description's length.
func getPadding(bodySize int) int {
	return len(signaling.PadBody(make([]byte, bodySize, signaling.MaxBodySize))) - bodySize
}

// transcodeTrailer transcodes the zeros with which a message ends.
func transcodeTrailer(c *codec.Codec) {
	var trailer []byte
	c.Rest(&trailer)
	c.Require(!slices.ContainsFunc(trailer, func(value byte) bool { return value != 0 }))
}

// transcodeData transcodes a 16-bit length and that many bytes.
func transcodeData(c *codec.Codec, data *[]byte, maxSize int) {
	size := uint16(len(*data))
	codec.Uint16(c, &size)
	c.Require(int(size) <= maxSize)
	c.Slice(data, int(size))
}

// body is the phone-phone layer as lighthouses see it.
type body struct {
	form bodyType
	// id is only a prefix in a parsed record, and derived from secret in formCancel.
	id CallID

	fragment      fragment     // formInvite, formWithheldInvite
	secret        cancelSecret // formCancel
	isTimeout     bool         // formCancel
	hasYielded    bool         // formCancel
	noiseResponse []byte       // formResponse
	// counter is the record's nonce. Every transmission but that of an outgoingEnd has a new one.
	counter uint32 // formResponse, formRecord
	// ciphertext is the fragment of the invite, or the encrypted record.
	ciphertext []byte
}

func (b *body) transcode(c *codec.Codec) {
	codec.Uint8(c, &b.form)
	switch b.form {
	case formInvite, formWithheldInvite:
		c.Array(b.id[:])
		b.fragment.transcode(c)
		c.Rest(&b.ciphertext)
	case formCancel:
		c.Array(b.secret[:])
		c.Bits(&b.isTimeout, &b.hasYielded)
		b.id = b.secret.deriveCallID()
		transcodeTrailer(c)
	case formResponse, formRecord:
		c.Array(b.id[:idPrefixSize])
		if b.form == formResponse {
			c.Slice(&b.noiseResponse, noiseResponseSize)
		}
		codec.Uint32(c, &b.counter)
		c.Rest(&b.ciphertext)
	default:
		c.Require(false)
	}
}

func (b *body) append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { b.transcode(c) })
}

func (b *body) parse(source []byte) bool {
	*b = body{}
	return codec.Parse(source, func(c *codec.Codec) { b.transcode(c) })
}

// invitation is the payload of the first Noise message.
type invitation struct {
	// timeout is the age at which the caller gives up, and the callee stops ringing.
	timeout time.Duration
	// certificate is absent if the caller ID is withheld.
	certificate identity.Certificate
	// description continues in the invite's other fragments if hasRest is set, encrypted under restKey.
	description []byte
	hasRest     bool
	restKey     crypt.Key
	// sealedNote is set if the caller uses a referral.
	sealedNote []byte
}

// optionReferralNote is the optional field for invitation.sealedNote.
const optionReferralNote = codec.OptionBit | 0x21

func (i *invitation) transcode(c *codec.Codec, isWithheld bool) {
	c.Milliseconds(&i.timeout)
	if !isWithheld {
		i.certificate.TranscodeCompact(c)
	}
	c.Bool(&i.hasRest)
	if i.hasRest {
		c.Array(i.restKey[:])
	}
	transcodeData(c, &i.description, inviteCapacity)
	transcodeTrailer(c)
}

func (i *invitation) append(destination []byte, isWithheld bool) []byte {
	if i.sealedNote != nil {
		destination = codec.AppendOption(destination, optionReferralNote, i.sealedNote)
	}
	return codec.Append(destination, func(c *codec.Codec) { i.transcode(c, isWithheld) })
}

func (i *invitation) parse(source []byte, isWithheld bool) bool {
	*i = invitation{}
	i.sealedNote, _ = codec.FindOption(source, optionReferralNote)
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { i.transcode(c, isWithheld) })
}

// recordKind is the call message in a record.
type recordKind uint8

const (
	// kindInvite names the invite in a recordFragmentAck.
	kindInvite recordKind = iota
	recordRinging
	recordAnswer
	recordAck
	// recordProbe draws recordProbeAck or wire.ReasonGone. The exchange gives both phones a fresh handle.
	recordProbe
	recordProbeAck

	// recordBusy and recordRefuse respond to an invite that did not ring. They are not
	// confirmed: the caller repeats the invite until one arrives.
	recordBusy
	// recordRingingRefresh is RINGING from a callee whose grant may not arrive in time. The caller sends one more refresh.
	recordRingingRefresh
	recordRefuse

	// The next six end a call, and recordHangupAck confirms them. A caller sends recordHangup only
	// after OutcomeConnected, so it implies recordAck.
	recordReject
	recordRejectBusy
	recordGone
	recordCancel
	recordTimeout
	recordHangup
	recordHangupAck

	// recordOffer starts a description update, and one of the next two completes it.
	recordOffer
	recordOfferAnswer
	recordOfferReject
	// recordOfferWithdraw follows an offer that has timed out, and recordOfferReject confirms it.
	recordOfferWithdraw

	recordFragmentAck
	// recordMessages carries application messages, and recordMessageAck confirms them.
	recordMessages
	recordMessageAck
	// recordRejectMedia is recordReject for a description that the callee cannot use.
	recordRejectMedia
	// A phone ignores the kinds from recordKindCount on, so a later version can add some.
	recordKindCount
)

func (k recordKind) endsCall() bool {
	return k >= recordReject && k <= recordHangup || k == recordRejectMedia
}

// recordNone is the call.finalKind of an ignored call, which ends without a message.
const recordNone recordKind = 0

// record is the plaintext of a body under the call's keys.
type record struct {
	kind recordKind
	// sequence numbers a description update, the first of messages, or the next expected message.
	sequence uint32
	// peerSequence, in an offer, numbers the recipient's latest offer to which the sender has responded.
	peerSequence uint32
	fragment     fragment
	// data is a fragment of a description. A sender sets transfer in place of fragment and data.
	data     []byte
	transfer *transfer
	// ack concerns the message that has ackedKind and sequence.
	ackedKind recordKind
	ack       fragmentAck
	messages  [][]byte
	// followsAnswer is set on the messages of a callee whose ANSWER is unconfirmed.
	followsAnswer bool
	// precedesRing is set on the rejection of a call that has not rung, or whose deferred ring was never confirmed.
	precedesRing bool
	// needsNoAck is set on the HANGUP of Phone.HangupWithoutAck.
	needsNoAck bool
}

// The empty optional fields for record.precedesRing and record.needsNoAck.
const (
	optionPrecedesRing = codec.OptionBit | 0x20
	optionNeedsNoAck   = codec.OptionBit | 0x22
)

func (r *record) transcode(c *codec.Codec) {
	codec.Uint8(c, &r.kind)
	switch r.kind {
	case recordOffer:
		codec.Uint32(c, &r.peerSequence)
		fallthrough
	case recordOfferAnswer:
		codec.Uint32(c, &r.sequence)
		fallthrough
	case recordAnswer:
		r.fragment.transcode(c)
		transcodeData(c, &r.data, recordCapacity)
	case recordFragmentAck:
		codec.Uint8(c, &r.ackedKind)
		codec.Uint32(c, &r.ack.received)
		codec.Uint8(c, &r.ack.serial)
		fallthrough
	case recordOfferReject, recordOfferWithdraw, recordMessageAck:
		codec.Uint32(c, &r.sequence)
	case recordMessages:
		codec.Uint32(c, &r.sequence)
		c.Bool(&r.followsAnswer)
		transcodeMessages(c, &r.messages)
	default:
		c.Require(r.kind >= recordRinging && r.kind < recordKindCount)
	}
	transcodeTrailer(c)
}

func (r *record) append(destination []byte) []byte {
	if r.precedesRing {
		destination = codec.AppendOption(destination, optionPrecedesRing, nil)
	}
	if r.needsNoAck {
		destination = codec.AppendOption(destination, optionNeedsNoAck, nil)
	}
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c) })
}

func (r *record) parse(source []byte) bool {
	*r = record{precedesRing: codec.HasOption(source, optionPrecedesRing), needsNoAck: codec.HasOption(source, optionNeedsNoAck)}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c) })
}
