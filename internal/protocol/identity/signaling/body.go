package signaling

import (
	"crypto/sha256"
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
)

// MaxBodySize is the longest phone-phone body. With it, no datagram exceeds 1,200 bytes.
const MaxBodySize = 928

// bodySizes are the only lengths that a body may have, so that its length says little about it. The
// first holds every message without a description, and the second the same with the callee's handshake. The fourth
// holds a browser's answer with audio, the fifth its offer, and the sixth its offer with video.
var bodySizes = [...]int{36, 84, 160, 288, 416, 512, 704, MaxBodySize}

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

// transcodeOptionalBody is TranscodeBody for a body that may be empty.
func transcodeOptionalBody(c *codec.Codec, body *[]byte) {
	c.Rest(body)
	c.Require(len(*body) == 0 || slices.Contains(bodySizes[:], len(*body)))
}

// The unencrypted fields of a body, which the lighthouses read. docs/calls.md defines the body.
const (
	cancelForm           = 3
	cancelSecretSize     = 32
	fragmentIndexOffset  = 17
	fragmentCountOffset  = 18
	fragmentSerialOffset = 19
)

// CallID names an attempt and the call that results from it.
type CallID [16]byte

// DeriveCallID returns the ID of the attempt whose CANCEL holds cancelSecret.
func DeriveCallID(cancelSecret *[cancelSecretSize]byte) CallID {
	const label = "mist/2 call id"
	var input [len(label) + cancelSecretSize]byte
	copy(input[copy(input[:], label):], cancelSecret[:])
	hash := sha256.Sum256(input[:])
	return CallID(hash[:])
}

// CallPrefixSize is the length of a CallPrefix.
const CallPrefixSize = 4

// CallPrefix is the start of a CallID.
type CallPrefix [CallPrefixSize]byte

// GetPrefix returns the part of the ID that a KindInCall body has.
func (id CallID) GetPrefix() CallPrefix { return CallPrefix(id[:]) }

// IsCancelBody reports whether the body of a parsed KindInvite is a CANCEL.
func IsCancelBody(body []byte) bool { return body[0] == cancelForm }

// GetCallID returns the attempt to which the body of a parsed KindInvite belongs.
func GetCallID(body []byte) CallID {
	if IsCancelBody(body) {
		return DeriveCallID((*[cancelSecretSize]byte)(body[1:]))
	}
	return CallID(body[1:])
}

// GetFragmentPosition returns the fragment header of the body of a parsed KindInvite that is no CANCEL.
func GetFragmentPosition(body []byte) (index, count int) {
	return int(body[fragmentIndexOffset]), int(body[fragmentCountOffset])
}

// WakingQuerySerial is the serial number of a query that requests a push.
const WakingQuerySerial = 1

// IsQueryBody reports whether the body of a parsed KindInvite asks a silent peer whether a call still exists.
func IsQueryBody(body []byte) (isQuery, isWaking bool) {
	isQuery = !IsCancelBody(body) && body[fragmentIndexOffset] == 1 && body[fragmentCountOffset] == 1
	return isQuery, isQuery && body[fragmentSerialOffset] == WakingQuerySerial
}

// GetCallPrefix returns the prefix in the body of a parsed KindInCall, or of a KindInvite that is no CANCEL.
func GetCallPrefix(body []byte) CallPrefix { return CallPrefix(body[1:]) }
