package wire

import (
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ControlKind says what a Control holds.
type ControlKind uint8

const (
	// ControlHealth reports lasting faults to the level below.
	ControlHealth ControlKind = iota + 1
	// ControlDirectoryPoll tells a relay the version of a portal's directory.
	ControlDirectoryPoll
	// ControlDirectory answers the poll of a portal whose directory is older.
	ControlDirectory
	// ControlHomes reports to the level below which homes have been unreachable for long.
	ControlHomes
	// ControlGroupOutage tells a portal how many lighthouse groups no spine of their home reaches.
	ControlGroupOutage
	// ControlGroupReturn tells the level below that a spine has stopped counting some lighthouse group as down.
	ControlGroupReturn
	// ControlLostPortals tells a portal which portals have had no link to a relay for long.
	ControlLostPortals
	// ControlRedirectRequest asks a sibling relay for its redirects.
	ControlRedirectRequest
	// ControlRedirects answers that request. With the Bucket zero it announces a new redirect.
	ControlRedirects
)

// Control is a ClassControl frame between a portal and a relay, between relays, or from a spine to a relay.
type Control struct {
	Kind ControlKind
	// Faults is a spine's count of unreachable lighthouse groups, or a relay's set of unreachable spine groups.
	Faults           uint32    // ControlHealth, ControlGroupOutage
	DirectoryVersion uint64    // ControlDirectoryPoll
	SignedDirectory  []byte    // ControlDirectory
	LostPortals      PortalSet // ControlLostPortals
	// UnreachableHomes has topology.GlobalHome if a relay reaches only its own region's spines.
	UnreachableHomes topology.HomeSet // ControlHomes
	// Bucket is a highest byte of delivery IDs: the first that a request asks for, or the first that a reply omits.
	Bucket uint16 // ControlRedirectRequest, ControlRedirects
	// Redirects holds the encodings of Redirect.
	Redirects []byte // ControlRedirects
}

func (m *Control) transcode(c *codec.Codec) {
	codec.Uint8(c, &m.Kind)
	switch m.Kind {
	case ControlHealth, ControlGroupOutage:
		codec.Uint32(c, &m.Faults)
	case ControlDirectoryPoll:
		codec.Uint64(c, &m.DirectoryVersion)
	case ControlDirectory:
		c.Rest(&m.SignedDirectory)
	case ControlHomes:
		m.UnreachableHomes.Transcode(c)
	case ControlLostPortals:
		m.LostPortals.Transcode(c)
	case ControlRedirectRequest:
		codec.Uint16(c, &m.Bucket)
	case ControlRedirects:
		codec.Uint16(c, &m.Bucket)
		c.Rest(&m.Redirects)
		c.Require(len(m.Redirects)%RedirectSize == 0)
	case ControlGroupReturn:
	default:
		c.Require(false)
	}
}

// Append appends the encoding to destination.
func (m *Control) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { m.transcode(c) })
}

// Parse overwrites m and reports whether source is well formed.
func (m *Control) Parse(source []byte) bool {
	*m = Control{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { m.transcode(c) })
}
