// Package topology describes the network: the operator's whole topology, each router's view of it,
// and the directory that phones use.
package topology

import (
	"crypto/ed25519"
	"net/netip"
	"time"
)

// Level is a router's level in the tree.
type Level uint8

// The levels, from the phone upward.
const (
	Portal Level = iota + 1
	Relay
	Spine
	Lighthouse
)

// RouterID identifies a router. It is never zero and never reused.
type RouterID uint32

// GroupID identifies a group among those of one level. It is never zero. A region is a relay group,
// and a portal's group is its region.
type GroupID uint16

// SlotCount is the number of slots into which identities hash.
const SlotCount = 4096

// Router is one router as its neighbors know it.
type Router struct {
	ID    RouterID
	Name  string
	Level Level
	Group GroupID
	// Address is the host:port at which neighbors dial the router's link listener.
	Address string
}

// View is the part of the topology that one router may know.
type View struct {
	Version   uint64
	Self      Router
	Neighbors []Router
	// Authorities are the keys that may sign certificates and topologies.
	Authorities []ed25519.PublicKey
	// KeyGeneration selects the group secret that seals new handles.
	KeyGeneration uint8
	// HandleEpoch is the rotation period of handle keys.
	HandleEpoch time.Duration
	// Slots maps each slot to its lighthouse group. Only lighthouses have it.
	Slots []GroupID
	// RevokedMembers holds the SHA-256 hashes of revoked identity keys. Only lighthouses have it.
	RevokedMembers [][32]byte
}

// Directory is the part of the topology that phones know. It holds no address above the portals.
type Directory struct {
	Version     uint64
	Authorities []ed25519.PublicKey
	// HandleEpoch is the rotation period of handle keys. A handle opens for at least this long, so
	// a phone registers again within it.
	HandleEpoch time.Duration
	Regions     []Region
	Spines      []GroupKey
	Lighthouses []GroupKey
	// Slots maps each slot to its lighthouse group.
	Slots []GroupID
}

// Region lists the portals of one region.
type Region struct {
	ID      GroupID
	Name    string
	Portals []PortalEntry
}

// PortalEntry tells a phone how to attach to a portal.
type PortalEntry struct {
	ID RouterID
	// Addresses are the portal's UDP endpoints, IPv4 or IPv6.
	Addresses []netip.AddrPort
	// WebSocketURL is the fallback for networks that block UDP. It may be empty.
	WebSocketURL string
	// PublicKey is the portal's static X25519 key.
	PublicKey [32]byte
}

// GroupKey is the HPKE public key of a spine or lighthouse group.
type GroupKey struct {
	ID         GroupID
	Generation uint8
	PublicKey  [32]byte
}
