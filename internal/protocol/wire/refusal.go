package wire

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
)

// Reason is why a router did not forward a message.
type Reason uint8

const (
	// ReasonOverload means `busy` for an invite and `retry_after` for a registration.
	ReasonOverload Reason = iota + 1
	// ReasonNoRelay means that the portal has no relay. The phone uses its other portal.
	ReasonNoRelay
	// ReasonNoSpine means that the relay cannot reach the spine group. A phone that keeps getting it
	// registers through another group.
	ReasonNoSpine
	// ReasonStaleKey means that a handle or HPKE key generation is retired. The phone registers again
	// in full, with the newest directory.
	ReasonStaleKey
	// ReasonGone means that the tenure in a peer handle has ended. Only lighthouses send it.
	ReasonGone
	// ReasonSuperseded means that the phone's own tenure has ended. Only lighthouses send it.
	ReasonSuperseded
	// ReasonDenied means that the membership is invalid, expired or revoked. Only lighthouses send it.
	ReasonDenied
	// ReasonUnavailable means that the lighthouse group has no leader in reach. It is sent so that the portals see a reply, as they do
	// for every other group. With a RetryAfter, portals will announce the group's return. In place of ReasonForwarded, it means that
	// the recipient's lighthouse can deliver to nobody.
	ReasonUnavailable
	// ReasonForwarded is no refusal, but the receipt that a phone has requested from its lighthouse.
	ReasonForwarded
	// ReasonResend answers the refresh of an attempt that the callee's leader lacks. The caller sends the whole invite.
	ReasonResend
	// ReasonDataLoss is no refusal. A spine answers every refresh with it after any lighthouse group of its home has lost all disks.
	ReasonDataLoss
	// ReasonRedirected is no refusal. A spine answers NewRedirectRequest with it, and each relay then redirects the frames
	// for that message's delivery ID to the portal from which it came.
	ReasonRedirected
)

// RefusalSize is the length of an encoded Refusal.
const RefusalSize = 1 + 4 + 4

// Refusal tells a phone that a message was not forwarded.
type Refusal struct {
	Reason Reason
	// Tag is the refused message's tag at the refusing layer, or zero if the router could not read it.
	Tag uint32
	// RetryAfter is the wait in the router's queue. QueuePosition derives the phone's delay from it.
	RetryAfter time.Duration
}

// NewGroupDownRefusal returns the refusal of a spine whose health reports count missingGroupCount groups, among them the requested one.
// The count takes the place of RetryAfter.
func NewGroupDownRefusal(missingGroupCount uint32) Refusal {
	return Refusal{Reason: ReasonUnavailable, RetryAfter: time.Duration(missingGroupCount) * time.Millisecond}
}

// GetMissingGroupCount returns the argument of NewGroupDownRefusal, or zero for any other refusal with ReasonUnavailable.
func (r *Refusal) GetMissingGroupCount() uint32 { return uint32(r.RetryAfter.Milliseconds()) }

// Transcode is the encoding of a refusal, for messages that embed one.
func (r *Refusal) Transcode(c *codec.Codec) {
	codec.Uint8(c, &r.Reason)
	codec.Uint32(c, &r.Tag)
	c.Milliseconds(&r.RetryAfter)
}

// Append appends the encoding to destination.
func (r *Refusal) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { r.Transcode(c) })
}

// Parse overwrites r and reports whether source is well formed.
func (r *Refusal) Parse(source []byte) bool {
	*r = Refusal{}
	return codec.Parse(source, func(c *codec.Codec) { r.Transcode(c) })
}
