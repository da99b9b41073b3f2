// Package wire defines the frames between adjacent levels and the phone-spine layer. Nothing in it
// can name an identity or a network address.
//
// A frame carries a route and a payload. On the way up, each level seals the route that it received
// into its own handle; on the way down, each level opens its handle to find the next route. Every
// upward frame that needs it therefore arrives with a way back, and no router keeps state for it.
package wire

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// MaxPayloadSize bounds a payload: what remains of a 1,200-byte datagram after the access layer.
const MaxPayloadSize = 1119

// MaxFrameSize bounds the encoding of an Up or a Down.
const MaxFrameSize = 4 + handle.SpineSize + MaxPayloadSize

// Flags modify how a frame is routed.
type Flags uint8

const (
	// FlagRetransmission asks each hop for an alternate path, and the last relay for both portals. It
	// travels from phone to phone, and the receiving phone sets it on its response.
	FlagRetransmission Flags = 1 << iota
	// FlagRegistered marks a downward reply to a registration, and a short invite that its commit has released.
	// The relay uses both portals, and each portal
	// protects the attachment from eviction. Portals retain it, so it is also set if the lighthouse group is
	// overloaded or unavailable. It is missing from a refusal of the credentials, and from any refusal of a sender without a topology.MemberPass.
	FlagRegistered
	// FlagRefusal marks a downward payload that is a Refusal, not a phone-spine message. Such a refusal
	// never depends on a lighthouse group.
	FlagRefusal
	// FlagDeferrable marks a frame that no ring waits for. Access links do not duplicate it in advance.
	FlagDeferrable
	// FlagBestEffort marks a frame that access links send once and do not acknowledge. Nobody waits for it,
	// so the sender's own retransmission is soon enough.
	FlagBestEffort
	// FlagLoginBacklog reports that logins wait at a portal. It travels from that portal to the spines, and
	// from them to every portal. It concerns no single frame, and reaches neither a lighthouse nor a phone.
	FlagLoginBacklog
	// FlagBothPortals marks a frame that a ring waits for, and that neither phone repeats soon. The last relay sends a copy
	// with FlagBestEffort through the other portal, also of a frame with FlagRegistered.
	FlagBothPortals
	// FlagPrecedesInvite marks the reply to a wake that an invite probably follows. A portal sends both in one packet if they arrive together.
	FlagPrecedesInvite

	// SpeculativeFlags together mark a retransmission that only saves a call the time of a fault. A relay drops it if the queue of
	// its uplink explains the missing response, and otherwise clears FlagBothPortals, which FlagRetransmission implies.
	SpeculativeFlags = FlagRetransmission | FlagBothPortals
	// FlagNoMemberPass reuses a bit from a spine to a lighthouse: the registration had no valid topology.MemberPass.
	FlagNoMemberPass = FlagLoginBacklog

	// PhoneFlags are those that travel from phone to phone.
	PhoneFlags = FlagRetransmission | FlagDeferrable | FlagBestEffort | FlagBothPortals
	// RegistrationReplyFlags are those that the reply to a registration repeats.
	RegistrationReplyFlags = FlagRetransmission | FlagBestEffort | FlagBothPortals
)

// Has reports whether any of flags is set.
func (f Flags) Has(flags Flags) bool { return f&flags != 0 }

// IsSpeculative reports whether both of SpeculativeFlags are set.
func (f Flags) IsSpeculative() bool { return f&SpeculativeFlags == SpeculativeFlags }

// IsDeferrable reports whether no ring waits for a frame of class with f. Besides those with FlagDeferrable, these are receipts, hang-ups,
// probes and the requests to an inbox.
func (f Flags) IsDeferrable(class Class) bool {
	return f.Has(FlagDeferrable) || class == ClassInCall && f.Has(FlagBestEffort) && !f.Has(FlagRegistered|FlagBothPortals)
}

// With returns f with flags set or cleared.
func (f Flags) With(flags Flags, isSet bool) Flags {
	if isSet {
		return f | flags
	}
	return f &^ flags
}

// GetReplyFlags returns the flags of a receipt, or of a refusal in its place, for a frame of class with f. A caller transmits
// until it has one, so access links need not repeat it.
func (f Flags) GetReplyFlags(class Class) Flags {
	if class == ClassInvite {
		return f.With(FlagBothPortals, f.IsSpeculative()) | FlagBestEffort
	}
	return f
}

// Up is a frame from a portal, relay or spine to the level above.
type Up struct {
	Flags    Flags
	Priority Priority
	// SpineGroup is the phone's spine group. Only a portal sends it.
	SpineGroup topology.GroupID
	// RelayGeneration is the region's key generation in a registering phone's directory. Only a portal
	// sends it.
	RelayGeneration uint8
	// IsStandby marks the copy of a frame that the phone has also sent to the portal of the second token. The relay forwards it only if
	// that portal has failed. Only a portal sends it.
	IsStandby bool
	// OmitsRoute marks a frame of a relay or spine without Tag and Route, which has PriorityAdmittedCall. No spine refuses it, and a lighthouse
	// answers along the phone's binding. A frame of ClassRegister always has a route.
	OmitsRoute bool
	// Tag is the phone's reference for a Refusal. It ends at the spine.
	Tag uint32
	// Route is two Tokens from a portal, a handle.Relay from a relay and a handle.Spine from a spine.
	Route   []byte
	Payload []byte
}

func (u *Up) transcode(c *codec.Codec, sender topology.Level) {
	priority := u.Priority
	if u.OmitsRoute {
		priority = priorityWithoutRoute
	}
	transcodePackedFlags(c, &u.Flags, &priority)
	u.Priority, u.OmitsRoute = min(priority, PriorityAdmittedCall), priority == priorityWithoutRoute
	c.Require(u.Flags&^(PhoneFlags|FlagLoginBacklog) == 0 && (!u.OmitsRoute || sender != topology.Portal))
	if sender == topology.Portal {
		codec.Uint16(c, &u.SpineGroup)
		codec.Uint8(c, &u.RelayGeneration)
		c.Bool(&u.IsStandby)
	}
	if !u.OmitsRoute {
		if sender != topology.Spine {
			codec.Uint32(c, &u.Tag)
		}
		c.Slice(&u.Route, upRouteSizes[sender])
	}
	c.Rest(&u.Payload)
	c.Require(len(u.Payload) <= MaxPayloadSize)
}

// MayOmitRoute reports whether a portal's frame of class can cross the uplink without its route. The phone repeats such a frame unless it has an
// answer, and the retransmission draws any refusal. An in-call frame that needs a spine's reply states a priority.
func (u *Up) MayOmitRoute(class Class) bool {
	isOrdinary := class == ClassInCall && u.Priority == PriorityBackground || class == ClassInvite && u.Priority == PriorityAdmittedCall
	return isOrdinary && u.Flags.IsDeferrable(class) && !u.Flags.Has(FlagRetransmission)
}

// Append appends the encoding to destination.
func (u *Up) Append(destination []byte, sender topology.Level) []byte {
	return codec.Append(destination, func(c *codec.Codec) { u.transcode(c, sender) })
}

// Parse overwrites u and reports whether source is well formed.
func (u *Up) Parse(source []byte, sender topology.Level) bool {
	*u = Up{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { u.transcode(c, sender) })
}

// Down is a frame to a spine, relay or portal from the level above.
type Down struct {
	Flags Flags
	// Delay is the queueing delay above the relays that the region's portals must act on. It starts at
	// the spine.
	Delay time.Duration
	// Kind and PaddedSize are those of the SpineDownlink to send. They end at the spine.
	Kind       DownlinkKind
	PaddedSize uint16
	// Route is a handle.Spine for a spine, a handle.Relay for a relay and one Token for a portal.
	Route   []byte
	Payload []byte
}

func (d *Down) transcode(c *codec.Codec, receiver topology.Level) {
	if receiver == topology.Spine {
		codec.Uint8(c, &d.Kind)
		codec.Uint16(c, &d.PaddedSize)
		c.Require(d.Kind >= DownlinkDelivery && d.Kind <= DownlinkLighthouseRefusal && d.PaddedSize <= max(RegistrationReplySize, CallReplySize))
	} else {
		milliseconds := uint16(min((d.Delay + time.Millisecond - 1).Milliseconds(), math.MaxInt16))
		codec.Uint16(c, &milliseconds)
		d.Delay = time.Duration(milliseconds) * time.Millisecond
	}
	codec.Uint8(c, &d.Flags) // The first byte would not have room for them beside codec.OptionBit.
	c.Slice(&d.Route, downRouteSizes[receiver])
	c.Rest(&d.Payload)
	c.Require(len(d.Payload) <= MaxPayloadSize)
}

// Append appends the encoding to destination.
func (d *Down) Append(destination []byte, receiver topology.Level) []byte {
	return codec.Append(destination, func(c *codec.Codec) { d.transcode(c, receiver) })
}

// Parse overwrites d and reports whether source is well formed.
func (d *Down) Parse(source []byte, receiver topology.Level) bool {
	*d = Down{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { d.transcode(c, receiver) })
}

var (
	upRouteSizes   = [...]int{topology.Portal: 2 * TokenSize, topology.Relay: handle.RelaySize, topology.Spine: handle.SpineSize}
	downRouteSizes = [...]int{topology.Portal: TokenSize, topology.Relay: handle.RelaySize, topology.Spine: handle.SpineSize}
)
