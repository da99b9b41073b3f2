package access

import (
	"math"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// DirectoryChunkSize is the length of every chunk of the signed directory but the last.
const DirectoryChunkSize = 1024

// Requests are padded to the length of their replies, so that a forged source address gains nothing.
const (
	keepaliveReplySize   = 1 + portalStatusSize + 4 + 8 + 4
	keepalivePaddingSize = keepaliveReplySize - (1 + 4 + 1 + 3)
	// fullSizePaddingSize fills the packet of a keepalive.
	fullSizePaddingSize  = MaxPacketSize - DataOverhead - keepaliveReplySize
	directoryPaddingSize = portalStatusSize + 8 + 4 + DirectoryChunkSize
	neighborsPaddingSize = portalStatusSize + neighborsSize - len(DeliverySecret{})
	minPayloadSize       = 64
)

// MessageKind is the first byte of a Request or Reply.
type MessageKind uint8

const (
	// MessageKeepalive refreshes the attachment, the NAT mapping and the phone's clock bounds.
	MessageKeepalive MessageKind = iota + 1
	// MessageFrame carries a payload to or from the relays.
	MessageFrame
	// MessageDirectory requests or returns one chunk of the signed directory.
	MessageDirectory
	// MessageDetach ends the attachment. Only a phone sends it.
	MessageDetach
	// MessageEmpty carries only what every packet does: the Acknowledgment, and a portal's PortalStatus.
	MessageEmpty
	// MessageMappingTest asks for a PacketProbeReply to another port of the phone's IP address, like
	// RESPONSE-PORT in RFC 5780. It arrives if the NAT still has that port's mapping.
	MessageMappingTest
	// MessageLease is a keepalive that draws no reply. Only a phone sends it.
	MessageLease
	// MessagePair holds two replies, for SplitPair. Only a portal sends it.
	MessagePair
	// MessageNeighbors requests or returns Neighbors. The request also ends the attachment with its Predecessor.
	MessageNeighbors
)

// Lease is what a phone tells its portal about an attachment.
type Lease struct {
	// Seconds is how long the portal keeps the attachment, up to timing.MaxLeaseDuration. The phone draws it from a distribution that
	// depends neither on the age of the attachment nor on its calls. Zero leaves the previous value in force, and is that of every
	// packet that a call causes in a settled attachment.
	Seconds uint8
	// Policy is set in a frame, in its acknowledgment and in the Hello of a wake. The portal holds it for
	// timing.RepairPolicyLifetime, and while it repeats a frame.
	Policy RepairPolicy
}

func (l *Lease) transcode(c *codec.Codec) {
	codec.Uint8(c, &l.Seconds)
	l.Policy.transcode(c)
}

// Request is the plaintext of a PacketData from a phone.
type Request struct {
	Kind MessageKind

	Echo uint32 // MessageKeepalive
	// IsFullSize pads a keepalive to MaxPacketSize.
	IsFullSize bool
	Lease      Lease // MessageKeepalive, MessageLease, MessageFrame
	// Pass is zero, or the DeriveNext of the phone's pass. It makes the attachment a registered one.
	Pass   topology.MemberPass // MessageKeepalive without IsFullSize
	Offset uint32              // MessageDirectory
	Port   uint16              // MessageMappingTest
	// Predecessor is the secret of an attachment that an earlier process of the phone has left, or zero.
	Predecessor DeliverySecret // MessageNeighbors

	// The remaining fields belong to MessageFrame.

	Class      wire.Class
	Flags      wire.Flags
	Priority   wire.Priority
	SpineGroup topology.GroupID
	// Tag is the phone's random reference for a refusal by the portal, relay or spine.
	Tag uint32
	// Deadline is in the portal's clock.
	Deadline clock.Time
	// ClockEpoch is the PortalStatus.ClockEpoch of the sample from which Deadline was computed. Only ClassInvite has it.
	ClockEpoch uint8
	// OtherToken is the token of the phone's other attachment, or zero.
	OtherToken wire.Token
	// RelayGeneration is the region's key generation in the phone's directory. Only ClassRegister has it.
	RelayGeneration uint8
	// Payload is a wire.SpineEnvelope.
	Payload []byte
}

func (r *Request) transcode(c *codec.Codec) {
	codec.Uint8(c, &r.Kind)
	switch r.Kind {
	case MessageKeepalive:
		codec.Uint32(c, &r.Echo)
		c.Bool(&r.IsFullSize)
		r.Lease.transcode(c)
		c.Padding(keepalivePaddingSize)
		if r.IsFullSize {
			c.Padding(fullSizePaddingSize)
		}
	case MessageFrame:
		codec.Uint8(c, &r.Class)
		wire.TranscodeUpwardFlags(c, &r.Flags, &r.Priority)
		codec.Uint16(c, &r.SpineGroup)
		codec.Uint32(c, &r.Tag)
		codec.Uint64(c, &r.Deadline)
		c.Array(r.OtherToken[:])
		r.Lease.transcode(c)
		if r.Class == wire.ClassRegister {
			codec.Uint8(c, &r.RelayGeneration)
		}
		if r.Class == wire.ClassInvite {
			codec.Uint8(c, &r.ClockEpoch)
		}
		c.Rest(&r.Payload)
		c.Require(r.Class != wire.ClassControl && r.Class < wire.ClassCount)
		c.Require(r.Flags&^wire.PhoneFlags == 0 && len(r.Payload) >= minPayloadSize)
	case MessageDirectory:
		codec.Uint32(c, &r.Offset)
		c.Padding(directoryPaddingSize)
	case MessageMappingTest:
		codec.Uint16(c, &r.Port)
	case MessageLease:
		r.Lease.transcode(c)
	case MessageNeighbors:
		c.Array(r.Predecessor[:])
		c.Padding(neighborsPaddingSize)
	case MessageDetach, MessageEmpty:
	default:
		c.Require(false)
	}
}

// optionPass encodes Request.Pass.
const optionPass = codec.OptionBit | 0x33

// Append appends the encoding to destination.
func (r *Request) Append(destination []byte) []byte {
	if r.Pass != (topology.MemberPass{}) {
		destination = codec.AppendOption(destination, optionPass, r.Pass[:])
	}
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c) })
}

// Parse overwrites r and reports whether source is well formed.
func (r *Request) Parse(source []byte) bool {
	*r = Request{}
	if value, _ := codec.FindOption(source, optionPass); len(value) == len(r.Pass) {
		r.Pass = topology.MemberPass(value)
	}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c) })
}

const portalStatusSize = 1 + 1 + 1 + 4

// PortalStatus is the portal's state, which is the same for all its phones. Every Reply carries it, and replaces the previous one.
type PortalStatus struct {
	// Isolated reports that the portal has no usable relay. The phone prefers its other portal.
	Isolated bool
	// Draining reports that the portal will stop. The phone replaces the attachment.
	Draining bool
	// Stalling reports that the portal has repeatedly or for long not run. The phone prefers its other portal.
	Stalling bool
	// Throttle is the share of new call attempts, in 255ths, that the phone ends as `busy` without
	// sending anything, for timing.ThrottleDuration (compare the loss algorithm of RFC 7339).
	Throttle uint8
	// ClockEpoch changes whenever the portal cannot rule out that its clock has stopped. The phone then sends a keepalive,
	// because the portal refuses an invite whose deadline is from another epoch.
	ClockEpoch uint8
	// UnreachableSpines holds the spine groups that no relay of the region reaches.
	UnreachableSpines topology.GroupSet
	// UnreachableHomes holds the regional homes that no relay reaches, and topology.GlobalHome while a region with a home is cut off.
	UnreachableHomes topology.HomeSet
	GroupOutage      GroupOutage
}

// GroupOutage tells whether any lighthouse group is down, and never which. It changes whenever one fails or returns.
type GroupOutage struct {
	IsActive, IsCountOdd bool
	// ReturnEpoch advances after each return, which a second return or a failure would hide from IsCountOdd. It is below ReturnEpochCount.
	ReturnEpoch uint8
}

// ReturnEpochCount is the modulus of GroupOutage.ReturnEpoch, which has two bits.
const ReturnEpochCount = 4

// Reply is the plaintext of a PacketData from a portal.
type Reply struct {
	Kind         MessageKind
	PortalStatus PortalStatus

	Echo       uint32     // MessageKeepalive
	PortalTime clock.Time // MessageKeepalive
	// HasMoved reports that the keepalive came from another endpoint than the previous packet.
	HasMoved bool // MessageKeepalive
	// HasBriefOutage reports that a relay has recently lacked a spine group, for too short a time to change the PortalStatus, or that a
	// lighthouse group has recently returned.
	HasBriefOutage bool // MessageKeepalive, MessageEmpty
	// LostPortals holds the portals that all relays of the region have lost. Only the notice of a change, which is a MessageEmpty, and
	// a MessageFrame with wire.FlagRegistered have it.
	LostPortals wire.PortalSet

	DirectoryVersion uint64 // MessageKeepalive, MessageDirectory
	DirectorySize    uint32 // MessageDirectory
	Offset           uint32 // MessageDirectory

	Neighbors Neighbors // MessageNeighbors

	Flags wire.Flags // MessageFrame
	// Deadline is in the portal's clock.
	Deadline clock.Time // MessageFrame

	// Payload is a directory chunk, a wire.Refusal if wire.FlagRefusal is set, or else a sealed
	// wire.SpineDownlink.
	Payload []byte // MessageFrame, MessageDirectory
}

func (r *Reply) transcode(c *codec.Codec) {
	codec.Uint8(c, &r.Kind)
	outage := &r.PortalStatus.GroupOutage
	epochBits := [...]bool{outage.ReturnEpoch&1 != 0, outage.ReturnEpoch&2 != 0}
	c.Bits(&r.PortalStatus.Isolated, &r.PortalStatus.Draining, &r.PortalStatus.Stalling, &r.HasMoved, &outage.IsActive, &outage.IsCountOdd, &epochBits[0], &epochBits[1])
	for index, isSet := range epochBits {
		if isSet {
			outage.ReturnEpoch |= 1 << index
		}
	}
	codec.Uint8(c, &r.PortalStatus.Throttle)
	codec.Uint8(c, &r.PortalStatus.ClockEpoch)
	codec.Uint32(c, &r.PortalStatus.UnreachableSpines)
	switch r.Kind {
	case MessageKeepalive:
		codec.Uint32(c, &r.Echo)
		codec.Uint64(c, &r.PortalTime)
		// Versions count publications, and most of an idle phone's bytes are keepalives.
		version := uint32(min(r.DirectoryVersion, math.MaxUint32))
		codec.Uint32(c, &version)
		r.DirectoryVersion = uint64(version)
	case MessageFrame:
		codec.Uint8(c, &r.Flags)
		codec.Uint64(c, &r.Deadline)
		c.Rest(&r.Payload)
	case MessageDirectory:
		codec.Uint64(c, &r.DirectoryVersion)
		codec.Uint32(c, &r.DirectorySize)
		codec.Uint32(c, &r.Offset)
		c.Rest(&r.Payload)
	case MessageNeighbors:
		r.Neighbors.transcode(c)
	case MessageEmpty:
	default:
		c.Require(false)
	}
}

// optionBriefOutage is the optional field, without a value, that encodes Reply.HasBriefOutage.
const optionBriefOutage = codec.OptionBit | 0x30

// optionLostPortals encodes Reply.LostPortals.
const optionLostPortals = codec.OptionBit | 0x31

// optionUnreachableHomes encodes PortalStatus.UnreachableHomes, unless that is empty.
const optionUnreachableHomes = codec.OptionBit | 0x36

// Append appends the encoding to destination.
func (r *Reply) Append(destination []byte) []byte {
	// No lighthouse sends a payload that leaves no room.
	if homes := r.PortalStatus.UnreachableHomes; homes != (topology.HomeSet{}) && len(r.Payload) <= wire.MaxPayloadSize-2-topology.MaxHomeSetSize {
		destination = codec.Append(append(destination, optionUnreachableHomes, byte(1+2*len(homes.List()))), func(c *codec.Codec) { homes.Transcode(c) })
	}
	if r.HasBriefOutage {
		destination = codec.AppendOption(destination, optionBriefOutage, nil)
	}
	if len(r.Payload) <= wire.MaxPayloadSize-2-topology.MaxHomeSetSize-2-wire.PortalSetSize {
		destination = r.LostPortals.AppendOption(destination, optionLostPortals)
	}
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c) })
}

// Parse overwrites r and reports whether source is well formed.
func (r *Reply) Parse(source []byte) bool {
	*r = Reply{HasBriefOutage: codec.HasOption(source, optionBriefOutage)}
	if value, isFound := codec.FindOption(source, optionUnreachableHomes); isFound && !codec.Parse(value, func(c *codec.Codec) { r.PortalStatus.UnreachableHomes.Transcode(c) }) {
		return false
	}
	return r.LostPortals.ParseOption(source, optionLostPortals) && codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c) })
}
