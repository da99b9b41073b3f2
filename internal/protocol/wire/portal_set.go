package wire

import (
	"bytes"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// PortalSetSize is the longest encoding of a PortalSet.
const PortalSetSize = 32

// PortalSet holds portals of one region, as bits ID mod 256. A portal that shares its bit with a member also counts as one.
type PortalSet [PortalSetSize]byte

// Add inserts the portal id.
func (s *PortalSet) Add(id topology.RouterID) { s[id/8%PortalSetSize] |= 1 << (id % 8) }

// Contains reports whether the bit of the portal id is set.
func (s *PortalSet) Contains(id topology.RouterID) bool { return s[id/8%PortalSetSize]>>(id%8)&1 != 0 }

// IsEmpty reports whether no bit is set.
func (s *PortalSet) IsEmpty() bool { return *s == PortalSet{} }

// RetainAll removes the portals that other lacks.
func (s *PortalSet) RetainAll(other *PortalSet) {
	for index := range s {
		s[index] &= other[index]
	}
}

// RemoveAll removes the portals of other.
func (s *PortalSet) RemoveAll(other *PortalSet) {
	for index := range s {
		s[index] &^= other[index]
	}
}

// Transcode transcodes the last field of a message: the bytes of a set that is not empty, without their trailing zeros.
func (s *PortalSet) Transcode(c *codec.Codec) {
	encoded := bytes.TrimRight(s[:], "\x00")
	c.Rest(&encoded)
	c.Require(len(encoded) > 0 && len(encoded) <= PortalSetSize && encoded[len(encoded)-1] != 0)
	copy(s[:], encoded)
}

// AppendOption appends the set as an optional field of optionType, unless it is empty.
func (s *PortalSet) AppendOption(destination []byte, optionType byte) []byte {
	if s.IsEmpty() {
		return destination
	}
	return codec.AppendOption(destination, optionType, bytes.TrimRight(s[:], "\x00"))
}

// ParseOption reads the optional field of optionType in message, if there is one. It reports false if that is malformed.
func (s *PortalSet) ParseOption(message []byte, optionType byte) bool {
	value, isFound := codec.FindOption(message, optionType)
	return !isFound || codec.Parse(value, func(c *codec.Codec) { s.Transcode(c) })
}
