// Package hotline is the format of the messages between a hotline and its callers, operators and standby. Each is the
// description or an application message of an ordinary call. docs/hotline-protocol.md specifies the exchanges.
package hotline

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
)

// prefix tells a Message from the data of an application.
const prefix = "\x00mist/hotline\x01"

// Kind is the type of a Message.
type Kind uint8

// The kinds, each with the fields that it sets. A join is any invite that is no Message.
const (
	// KindRejoin is the invite of a caller who returns: Ticket.
	KindRejoin Kind = iota + 1
	// KindStatus answers a join, and is repeated as a message: Ticket and Position, and with a referral Serial, RingTimeout and Data.
	// Serial without Data withdraws that referral.
	KindStatus
	// KindDialing and KindResult are a caller's messages about a referral: Serial, and Result.
	KindDialing
	KindResult
	// KindVerdict ends any exchange: Verdict, and in Data a callback's Receipt, or for a standby the address of the sender's standby profile.
	KindVerdict
	// KindReport is the invite of an operator: Presence, IsBusy, Serial and AnsweredKey.
	KindReport
	// KindCallbackRequest is the invite of a member who asks for a callback: Ticket, which may be zero. Any Data asks for a receipt.
	KindCallbackRequest
	// KindCallback is the hotline's invite to that member.
	KindCallback
	// KindStandby is the invite of a standby: Data, which proves that it has the hotline's key.
	KindStandby
	// KindCallbackReceipt is the invite of a member who returns the receipt of its callback request: Data, which is Receipt.Data.
	KindCallbackReceipt
	// KindMediaRejection precedes a caller's ResultDeclined if the operator cannot use its offer: Serial.
	KindMediaRejection
	kindCount
)

// Key identifies a request and orders it in the queue. It is the time of its arrival, in Unix microseconds.
type Key int64

// Ticket proves that the hotline has given its holder Key.
type Ticket struct {
	Key Key
	MAC [16]byte
}

// Verdict is a hotline's final word in an exchange.
type Verdict uint8

// The verdicts.
const (
	VerdictAccepted Verdict = iota
	VerdictFull
	VerdictClosed
	VerdictExpired
	// VerdictRefused is for a member who is no operator or standby, and for a request that needs a caller ID.
	VerdictRefused
	// VerdictUnsupportedMedia follows a KindMediaRejection for each operator.
	VerdictUnsupportedMedia
)

// Result is why a referral did not connect.
type Result uint8

// The results.
const (
	// ResultUnreachable means that nothing rang, as far as the caller knows.
	ResultUnreachable Result = iota
	ResultUnanswered
	ResultDeclined
	ResultBusy
	// ResultNetworkFailure is no fault of the operator.
	ResultNetworkFailure
)

// Presence is the state that an operator has chosen.
type Presence uint8

// The presences.
const (
	PresenceSignedOut Presence = iota
	PresenceAvailable
	PresencePaused
)

// Report is the state of an operator's phone.
type Report struct {
	Presence Presence
	IsBusy   bool
	// LastSerial is that of the latest referral that has rung, and AnsweredKey the request of the latest one that has connected.
	LastSerial  uint64
	AnsweredKey Key
}

// Message is any message. Kind selects its fields.
type Message struct {
	Kind     Kind
	Ticket   Ticket
	Position uint32
	// Serial numbers a referral. It rises with each one to the same operator.
	Serial      uint64
	RingTimeout time.Duration
	Result      Result
	Verdict     Verdict
	Report      Report
	Data        []byte
}

func (m *Message) transcode(c *codec.Codec) {
	codec.Uint8(c, &m.Kind)
	c.Require(m.Kind > 0 && m.Kind < kindCount)
	if m.Kind == KindRejoin || m.Kind == KindStatus || m.Kind == KindCallbackRequest {
		codec.Uint64(c, &m.Ticket.Key)
		c.Array(m.Ticket.MAC[:])
	}
	switch m.Kind {
	case KindStatus:
		codec.Uint32(c, &m.Position)
		codec.Uint64(c, &m.Serial)
		c.Milliseconds(&m.RingTimeout)
		c.Rest(&m.Data)
	case KindDialing, KindResult, KindMediaRejection:
		codec.Uint64(c, &m.Serial)
		codec.Uint8(c, &m.Result)
	case KindVerdict:
		codec.Uint8(c, &m.Verdict)
		c.Rest(&m.Data)
	case KindReport:
		codec.Uint8(c, &m.Report.Presence)
		c.Require(m.Report.Presence <= PresencePaused)
		c.Bool(&m.Report.IsBusy)
		codec.Uint64(c, &m.Report.LastSerial)
		codec.Uint64(c, &m.Report.AnsweredKey)
	case KindStandby, KindCallbackRequest, KindCallbackReceipt:
		c.Rest(&m.Data)
	default:
	}
}

// Encode returns the encoding of m.
func (m Message) Encode() []byte {
	return codec.Append([]byte(prefix), func(c *codec.Codec) { m.transcode(c) })
}

// IsMessage reports whether data is meant as a Message, although it may be malformed.
func IsMessage(data []byte) bool { return bytes.HasPrefix(data, []byte(prefix)) }

// Parse returns the zero Message unless data is a valid one. The result aliases data.
func Parse(data []byte) (m Message) {
	if !IsMessage(data) || !codec.Parse(data[len(prefix):], func(c *codec.Codec) { m.transcode(c) }) {
		return Message{}
	}
	return m
}

// Receipt is a phone's copy of its callback request.
type Receipt struct {
	// Interval is the least interval at which the phone returns Data, which only the hotline can read.
	Interval time.Duration
	Data     []byte
}

func (r *Receipt) transcode(c *codec.Codec) {
	c.Milliseconds(&r.Interval)
	c.Rest(&r.Data)
}

// Encode returns the encoding of r.
func (r Receipt) Encode() []byte { return codec.Append(nil, func(c *codec.Codec) { r.transcode(c) }) }

// ParseReceipt returns the zero Receipt unless data is a valid one. The result aliases data.
func ParseReceipt(data []byte) (r Receipt) {
	if !codec.Parse(data, func(c *codec.Codec) { r.transcode(c) }) {
		return Receipt{}
	}
	return r
}

// Note is what a referral tells its operator.
type Note struct {
	Serial uint64
	Key    Key
}

// Encode returns the encoding of n.
func (n Note) Encode() (encoded [16]byte) {
	binary.BigEndian.PutUint64(encoded[:], n.Serial)
	binary.BigEndian.PutUint64(encoded[8:], uint64(n.Key))
	return encoded
}

// ParseNote is the inverse of Note.Encode.
func ParseNote(encoded [16]byte) Note {
	return Note{binary.BigEndian.Uint64(encoded[:]), Key(binary.BigEndian.Uint64(encoded[8:]))}
}
