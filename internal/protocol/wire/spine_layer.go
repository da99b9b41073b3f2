package wire

import (
	"bytes"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/turnrest"
)

// SpineKeyLabel is the HPKE info of the phone-spine key.
const SpineKeyLabel = "mist/2 phone-spine"

// SpineEnvelope is the upward payload between a phone and its spine group.
type SpineEnvelope struct {
	// Generation and Encapsulation set up the phone-spine key. Only ClassRegister has them.
	Generation    uint8
	Encapsulation crypt.Encapsulation
	// Uplink holds the phone-spine key for the other classes.
	Uplink handle.Uplink
	// Sealed is a SpineUplink under the phone-spine key.
	Sealed []byte
}

func (e *SpineEnvelope) transcode(c *codec.Codec, class Class) {
	if class == ClassRegister {
		codec.Uint8(c, &e.Generation)
		c.Array(e.Encapsulation[:])
	} else {
		c.Array(e.Uplink[:])
	}
	c.Rest(&e.Sealed)
}

// Append appends the encoding to destination.
func (e *SpineEnvelope) Append(destination []byte, class Class) []byte {
	return codec.Append(destination, func(c *codec.Codec) { e.transcode(c, class) })
}

// Parse overwrites e and reports whether source is well formed.
func (e *SpineEnvelope) Parse(source []byte, class Class) bool {
	*e = SpineEnvelope{}
	return codec.Parse(source, func(c *codec.Codec) { e.transcode(c, class) })
}

// SpineUplink is the plaintext of a SpineEnvelope.
type SpineUplink struct {
	// LighthouseGroup is the phone's lighthouse group. Only ClassRegister has it.
	LighthouseGroup topology.GroupID
	// IsOneWay marks a ClassRegister frame that has no reply, and therefore must draw no refusal that depends on the group.
	IsOneWay bool
	// MemberPass is that of the phone's directory, or zero. Only ClassRegister without IsOneWay has it.
	MemberPass topology.MemberPass
	// Payload is the phone-lighthouse layer.
	Payload []byte
}

func (u *SpineUplink) transcode(c *codec.Codec, class Class) {
	if class == ClassRegister {
		c.Bool(&u.IsOneWay)
		codec.Uint16(c, &u.LighthouseGroup)
		if !u.IsOneWay {
			c.Array(u.MemberPass[:])
		}
	}
	c.Rest(&u.Payload)
}

// Append appends the encoding to destination.
func (u *SpineUplink) Append(destination []byte, class Class) []byte {
	return codec.Append(destination, func(c *codec.Codec) { u.transcode(c, class) })
}

// Parse overwrites u and reports whether source is well formed.
func (u *SpineUplink) Parse(source []byte, class Class) bool {
	*u = SpineUplink{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { u.transcode(c, class) })
}

// The lengths to which a SpineDownlink is padded. A refusal may depend on the phone's lighthouse group,
// so a portal or relay must not be able to tell it from the reply that it replaces.
const (
	// RegistrationReplySize is the length of the reply to a committed registration.
	RegistrationReplySize = handle.UplinkSize + crypt.LayerOverhead + 40 + handle.SenderSize + handle.ResumeSize + turnrest.CredentialSize + topology.DirectoryKeySize +
		downlinkOverhead
	// CallReplySize is the length of the receipt for an invite.
	CallReplySize = crypt.LayerOverhead + 18 + RefusalSize + downlinkOverhead

	downlinkOverhead = 2 // The kind and paddingMarker.
)

// DownlinkKind says what a SpineDownlink holds.
type DownlinkKind uint8

const (
	// DownlinkDelivery holds the phone-lighthouse layer.
	DownlinkDelivery DownlinkKind = iota + 1
	// DownlinkCommitted holds that layer's reply to a committed registration, and an uplink handle.
	DownlinkCommitted
	// DownlinkLighthouseRefusal holds the Refusal of an envelope that the lighthouse may not have opened. It
	// has no tag: the phone-spine key tells the phone which registration it concerns.
	DownlinkLighthouseRefusal
	// DownlinkSpineRefusal holds a Refusal that the spine makes on behalf of the lighthouse group.
	DownlinkSpineRefusal
)

// paddingMarker precedes the zeros with which a SpineDownlink ends.
const paddingMarker = 1

// SpineDownlink is the plaintext of a downward payload, which is sealed under the phone-spine key.
type SpineDownlink struct {
	Kind    DownlinkKind
	Uplink  handle.Uplink // DownlinkCommitted
	Payload []byte
	// PaddedSize is the least length of the encoding.
	PaddedSize int
}

func (d *SpineDownlink) transcode(c *codec.Codec) {
	codec.Uint8(c, &d.Kind)
	c.Require(d.Kind >= DownlinkDelivery && d.Kind <= DownlinkSpineRefusal)
	if d.Kind == DownlinkCommitted {
		c.Array(d.Uplink[:])
	}
	c.Rest(&d.Payload)
}

// Append appends the encoding to destination.
func (d *SpineDownlink) Append(destination []byte) []byte {
	encoded := append(codec.Append(destination, func(c *codec.Codec) { d.transcode(c) }), paddingMarker)
	return append(encoded, make([]byte, max(0, len(destination)+d.PaddedSize-len(encoded)))...)
}

// Parse overwrites d and reports whether source is well formed.
func (d *SpineDownlink) Parse(source []byte) bool {
	unpadded, hasMarker := bytes.CutSuffix(bytes.TrimRight(source, "\x00"), []byte{paddingMarker})
	message := codec.SkipOptions(unpadded)
	*d = SpineDownlink{PaddedSize: len(source) - len(unpadded) + len(message)}
	return hasMarker && codec.Parse(message, func(c *codec.Codec) { d.transcode(c) })
}
