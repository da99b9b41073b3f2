package access

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// MaxPacketSize bounds a datagram.
	MaxPacketSize = 1200

	headerSize        = 1 + 1 + 8
	maxEarlyFrameSize = MaxPacketSize - headerSize - handshakeMessageSize - 1 - len(Cookie{})
	// maxShortFrameCiphertextSize covers a rejection, which carries the callee's Noise message.
	maxShortFrameCiphertextSize = 352
)

// AttachmentID names an attachment in both directions. The phone derives it from a random preimage for each
// handshake.
type AttachmentID uint64

// DeriveID returns the ID whose preimage is id.
func (id AttachmentID) DeriveID() AttachmentID {
	const label = "mist/4 attachment id"
	var input [len(label) + 8]byte
	binary.BigEndian.PutUint64(input[copy(input[:], label):], uint64(id))
	digest := sha256.Sum256(input[:])
	return AttachmentID(binary.BigEndian.Uint64(digest[:]))
}

// PacketKind is the second byte of every packet.
type PacketKind uint8

const (
	// PacketInitiation is the phone's handshake message.
	PacketInitiation PacketKind = iota + 1
	// PacketResponse is the portal's handshake message.
	PacketResponse
	// PacketCookie asks the phone to send the same initiation with the cookie, after RetryAfter.
	PacketCookie
	// PacketData carries a Request or a Reply.
	PacketData
	// PacketReset says that the portal does not know the attachment. It is authentic if it holds the
	// handshake's reset token.
	PacketReset
	// PacketProbe asks for a PacketProbeReply with the same ID, to measure the round-trip time.
	PacketProbe
	// PacketProbeReply answers a PacketProbe.
	PacketProbeReply
	// PacketUpgrade answers the initiation of a version that the portal no longer speaks.
	PacketUpgrade
	// PacketProbeRefusal answers a PacketProbe at a portal whose region reaches no spine.
	PacketProbeRefusal
	// PacketHomeProbeReply answers a PacketProbe at a portal whose region reaches only its own home.
	PacketHomeProbeReply
	// PacketAbandon ends the attachment of a handshake that the phone has given up. Its ID is the preimage of that attachment's.
	PacketAbandon
)

type (
	// Cookie proves that a phone receives packets at its source address.
	Cookie [16]byte
	// ResetToken authenticates a PacketReset.
	ResetToken [16]byte
)

// Packet is one datagram or WebSocket message.
type Packet struct {
	Kind PacketKind
	ID   AttachmentID

	Cookie     Cookie        // PacketInitiation (zero if the phone has none), PacketCookie
	Priority   wire.Priority // PacketInitiation
	RetryAfter time.Duration // PacketCookie
	ResetToken ResetToken    // PacketReset
	UpgradeTag UpgradeTag    // PacketUpgrade
	Port       uint16        // PacketProbeReply: the source port of the probe, or zero for a MessageMappingTest
	Counter    uint64        // PacketData
	Ciphertext []byte        // PacketInitiation, PacketResponse, PacketData
	EarlyFrame []byte        // PacketInitiation: empty, or the result of Hello.SealEarlyFrame
}

func (p *Packet) transcode(c *codec.Codec) {
	version := uint8(Version)
	codec.Uint8(c, &version)
	c.Require(version == Version)
	codec.Uint8(c, &p.Kind)
	codec.Uint64(c, &p.ID)
	switch p.Kind {
	case PacketInitiation:
		c.Slice(&p.Ciphertext, handshakeMessageSize)
		codec.Uint8(c, &p.Priority)
		c.Require(p.Priority < wire.PriorityCount)
		c.Array(p.Cookie[:])
		c.Rest(&p.EarlyFrame)
		c.Require(len(p.EarlyFrame) <= maxEarlyFrameSize)
	case PacketResponse:
		c.Slice(&p.Ciphertext, handshakeMessageSize)
	case PacketCookie:
		c.Array(p.Cookie[:])
		c.Milliseconds(&p.RetryAfter)
	case PacketData:
		codec.Uint64(c, &p.Counter)
		c.Rest(&p.Ciphertext)
		c.Require(len(p.Ciphertext) >= minCiphertextSize && len(p.Ciphertext) <= maxCiphertextSize)
	case PacketReset:
		c.Array(p.ResetToken[:])
	case PacketUpgrade:
		c.Array(p.UpgradeTag[:])
	case PacketProbe:
		c.Padding(2)
	case PacketProbeRefusal, PacketHomeProbeReply, PacketAbandon:
	case PacketProbeReply:
		codec.Uint16(c, &p.Port)
	default:
		c.Require(false)
	}
}

// AnswersProbe reports whether the packet has one of the kinds that answer a PacketProbe.
func (p *Packet) AnswersProbe() bool {
	return p.Kind == PacketProbeReply || p.Kind == PacketProbeRefusal || p.Kind == PacketHomeProbeReply
}

// IsOfferTo reports whether the packet, which answers the probe of a portal of region, says that the portal serves the members of home.
func (p *Packet) IsOfferTo(home topology.Home, region topology.GroupID) bool {
	return p.Kind == PacketProbeReply || p.Kind == PacketHomeProbeReply && home.GetRegion() == region
}

// HasShortFrameSize reports whether a PacketData is as long as a Request with a call's message that has no description, such
// as a hang-up or a probe. A keepalive is shorter or of full size, and an invite with caller ID is longer.
func (p *Packet) HasShortFrameSize() bool {
	return len(p.Ciphertext) > minCiphertextSize+minPayloadSize && len(p.Ciphertext) <= maxShortFrameCiphertextSize
}

// Append appends the encoding to destination.
func (p *Packet) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { p.transcode(c) })
}

// Parse overwrites p and reports whether source is well formed.
func (p *Packet) Parse(source []byte) bool {
	*p = Packet{}
	return codec.Parse(source, func(c *codec.Codec) { p.transcode(c) })
}
