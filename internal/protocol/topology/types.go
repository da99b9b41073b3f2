// Package topology describes the network: the operator's whole topology, each router's view of it,
// and the directory that phones use.
//
// The cbor tags define signed formats: never renumber them.
package topology

import (
	"crypto/ed25519"
	"net/netip"
	"time"
)

// RouterID identifies a router. It is never zero, and never given to another router.
type RouterID uint32

// GroupID identifies a group among those of one level. It is never zero. A region is a relay group,
// and a portal's group is its region.
type GroupID uint16

// SlotCount is the number of slots into which identities hash.
const SlotCount = 4096

// Router is one router as its neighbors know it.
type Router struct {
	ID    RouterID `cbor:"1,keyasint,omitempty"`
	Name  string   `cbor:"2,keyasint,omitempty"`
	Level Level    `cbor:"3,keyasint,omitempty"`
	Group GroupID  `cbor:"4,keyasint,omitempty"`
	// Address is the host:port at which neighbors dial the router's link listener.
	Address string `cbor:"5,keyasint,omitempty"`
	// PublicKey is the only Ed25519 key with which the router may authenticate, so a view revokes a
	// credential by omitting it.
	PublicKey [32]byte `cbor:"6,keyasint,omitempty"`
	// Home is that of a spine's or lighthouse's group. It is GlobalHome for a portal or a relay.
	Home Home `cbor:"7,keyasint,omitempty" json:",omitempty"`
	// UnlistedSet is the portallink.SetID of an unlisted portal, and otherwise zero.
	UnlistedSet uint32 `cbor:"8,keyasint,omitempty" json:",omitempty"`
	// StaticKeyDigest is zero except at an unlisted portal. With it, an authority that was recovered from views can revoke the portal.
	StaticKeyDigest PortalKeyDigest `cbor:"9,keyasint,omitzero" json:",omitzero"`
	// AddedVersion is the version that has added the router or its key. It is zero for the first version, and if release 8bd45e4d or earlier signed it.
	AddedVersion uint64 `cbor:"10,keyasint,omitempty" json:",omitempty"`
}

// View is the part of the topology that one router may know. A lighthouse's slots, moves, TURN secret and
// push gateways are those of its own home.
type View struct {
	Version   uint64   `cbor:"1,keyasint,omitempty"`
	Self      Router   `cbor:"2,keyasint,omitempty"`
	Neighbors []Router `cbor:"3,keyasint,omitempty"`
	// Authorities are the keys that may sign certificates and topologies.
	Authorities []ed25519.PublicKey `cbor:"4,keyasint,omitempty"`
	// GroupName names the router's own group, and IsRetiring announces its removal. Both are for monitoring only.
	GroupName  string `cbor:"60,keyasint,omitempty"`
	IsRetiring bool   `cbor:"61,keyasint,omitempty"`
	// IsAdded is set if some router of the network has a lower AddedVersion than Self, and so may not know it.
	IsAdded bool `cbor:"62,keyasint,omitempty"`
	// KeyGeneration selects the group secret that seals new handles.
	KeyGeneration uint8 `cbor:"5,keyasint,omitempty"`
	// HandleEpoch is the rotation period of handle keys.
	HandleEpoch time.Duration `cbor:"6,keyasint,omitempty"`
	// Slots maps each slot to its lighthouse group. Only lighthouses have it.
	Slots SlotMap `cbor:"7,keyasint,omitempty"`
	// RevokedMembers holds the SHA-256 hashes of the identity keys that were revoked last. Only lighthouses have it.
	RevokedMembers [][32]byte `cbor:"8,keyasint,omitempty"`
	// Lineage is empty in a view that an authority of state format 1 signed.
	Lineage Lineage `cbor:"9,keyasint,omitempty"`
	// TURNSecret issues TURN credentials. Only lighthouses have it.
	TURNSecret TURNSecret `cbor:"10,keyasint,omitempty"`
	// Push is nil unless the router is a lighthouse and the network has a push gateway.
	Push *PushView `cbor:"20,keyasint,omitempty"`
	// Move is the version at which Slots last changed, and InitialSlots is the map of the first version. Both
	// are zero until a slot moves. Only lighthouses have them.
	Move         uint64  `cbor:"50,keyasint,omitempty"`
	InitialSlots SlotMap `cbor:"51,keyasint,omitempty"`
	// IntermediateSlots holds the maps between InitialSlots and Slots, in order.
	IntermediateSlots []SlotMapVersion `cbor:"52,keyasint,omitempty"`
	// Revocations is zero unless the router is a lighthouse.
	Revocations RevocationView `cbor:"40,keyasint,omitzero"`
	// Issuer is nil unless the router is a global lighthouse and the network has an issuer. A regional lighthouse
	// has no channel to the issuer, and only its SigningKeys, in IssuerKeys.
	Issuer     *IssuerView                   `cbor:"41,keyasint,omitempty"`
	IssuerKeys [][ed25519.PublicKeySize]byte `cbor:"44,keyasint,omitempty"`
	// IssuerHasRoster accompanies Issuer, for the recovery of the authority. It is nil in a view of an earlier release.
	IssuerHasRoster *bool `cbor:"45,keyasint,omitempty"`
	// ChannelGeneration is that of the keys which lighthouses share with the issuer and the push gateways.
	// It rises whenever a lighthouse of the home is revoked. Only lighthouses have it.
	ChannelGeneration uint32 `cbor:"42,keyasint,omitempty"`
	// KeyHistory is zero unless the router is a lighthouse.
	KeyHistory KeyHistory `cbor:"43,keyasint,omitzero"`
	// Portal is a listed portal's own entry, which it cannot decrypt in the directory.
	Portal *PortalEntry `cbor:"92,keyasint,omitempty"`
	// DirectoryKey is for the replies to members. Only lighthouses have it.
	DirectoryKey DirectoryKey `cbor:"90,keyasint,omitzero"`
	// MemberPasses holds one for each trusted authority key. A spine has the passes, and a portal the second DeriveNext of each.
	MemberPasses []MemberPass `cbor:"91,keyasint,omitempty"`
	// Unlisted is nil unless the router is an unlisted portal.
	Unlisted *UnlistedView `cbor:"80,keyasint,omitempty"`
}

// Directory is the part of the topology that phones know. It holds no address above the portals.
// Spines, Lighthouses, Slots, Push and the TURN fields are those of the global home.
type Directory struct {
	Version     uint64              `cbor:"1,keyasint,omitempty"`
	Authorities []ed25519.PublicKey `cbor:"2,keyasint,omitempty"`
	// HandleEpoch is the rotation period of handle keys. A handle opens for at least this long, so
	// a phone registers again within it.
	HandleEpoch time.Duration `cbor:"3,keyasint,omitempty"`
	Regions     []Region      `cbor:"4,keyasint,omitempty"`
	Spines      []GroupKey    `cbor:"5,keyasint,omitempty"`
	Lighthouses []GroupKey    `cbor:"6,keyasint,omitempty"`
	// Slots maps each slot to its lighthouse group.
	Slots SlotMap `cbor:"7,keyasint,omitempty"`
	// TURNServers belong to no region, so that the choice of one says nothing about a phone's location.
	TURNServers []TURNServer `cbor:"8,keyasint,omitempty"`
	// TURNGeneration is that of the secret which the TURN servers accept.
	TURNGeneration uint8 `cbor:"9,keyasint,omitempty"`
	// Push is nil unless the network has a push gateway.
	Push *PushDirectory `cbor:"20,keyasint,omitempty"`
	// Issuer is nil unless the network has an issuer.
	Issuer *IssuerDirectory `cbor:"41,keyasint,omitempty"`
	// Homes lists the regional homes.
	Homes []HomeDirectory `cbor:"70,keyasint,omitempty"`
	// RevokedPortals holds the unlisted portals that were revoked last. Only the holder of a link can tell which they are.
	RevokedPortals []PortalKeyDigest `cbor:"80,keyasint,omitempty"`
	// Revocations limits the use of earlier versions.
	Revocations Revocations `cbor:"81,keyasint,omitzero"`
	// RetiredSigners holds the latest keys that have left ListMemberSigners. They only tell an earlier call's certificate from a self-made one.
	RetiredSigners []ed25519.PublicKey `cbor:"82,keyasint,omitempty"`

	// A DirectoryCache sets the remaining fields. Key is its holder's, and NeedsKey reports that a portal or the pass is in a record which
	// the holder cannot decrypt. MemberPass is zero if the holder has never decrypted one.
	Key        DirectoryKey `cbor:"-"`
	NeedsKey   bool         `cbor:"-"`
	MemberPass MemberPass   `cbor:"-"`
	// FallbackVersion, unless it is zero, is that of the oldest directory which the phone accepts in place of this one.
	FallbackVersion uint64 `cbor:"-"`
}

// Region lists the portals of one region.
type Region struct {
	ID      GroupID       `cbor:"1,keyasint,omitempty"`
	Name    string        `cbor:"2,keyasint,omitempty"`
	Portals []PortalEntry `cbor:"3,keyasint,omitempty"`
	// KeyGeneration is the generation under which the region's relays seal. A phone registers again
	// when it changes, or that of its spine or lighthouse group.
	KeyGeneration uint8 `cbor:"4,keyasint,omitempty"`
	// EncryptedCount is the number of portals that Portals lacks, or has in an earlier version, because the holder cannot decrypt them.
	EncryptedCount int `cbor:"-"`
}

// PortalEntry tells a phone how to attach to a portal.
type PortalEntry struct {
	ID RouterID `cbor:"1,keyasint,omitempty"`
	// Addresses are the portal's UDP endpoints, IPv4 or IPv6.
	Addresses []netip.AddrPort `cbor:"2,keyasint,omitempty"`
	// WebSocketURL is the fallback for networks that block UDP. It may be empty.
	WebSocketURL string `cbor:"3,keyasint,omitempty"`
	// PublicKey is the portal's static X25519 key.
	PublicKey [32]byte `cbor:"4,keyasint,omitzero"`
	// WebSocketKeepsTraces reports that a kernel or a proxy there shows for minutes which WebSocket carried a call.
	WebSocketKeepsTraces bool `cbor:"5,keyasint,omitempty"`
	// IsUnlisted marks an entry from a portal link. Its WebSocketURL is secret, and WebSocketIP, if valid, is the address of that URL's host.
	IsUnlisted  bool       `cbor:"-" json:",omitempty"`
	WebSocketIP netip.Addr `cbor:"-" json:",omitzero"`
}

// GroupKey is the HPKE public key of a spine or lighthouse group.
type GroupKey struct {
	ID         GroupID  `cbor:"1,keyasint,omitempty"`
	Generation uint8    `cbor:"2,keyasint,omitempty"`
	PublicKey  [32]byte `cbor:"3,keyasint,omitempty"`
}

// Bootstrap is what a phone needs to fetch its first Directory.
type Bootstrap struct {
	// Version is that of the directory from which the file was derived.
	Version     uint64              `cbor:"1,keyasint,omitempty"`
	Authorities []ed25519.PublicKey `cbor:"2,keyasint,omitempty"`
	// Regions holds a few portals of a few regions.
	Regions []Region `cbor:"3,keyasint,omitempty"`
	// OldestVersion, unless it is zero, is that of the oldest directory which a phone accepts. Portals serve
	// one from before Version until the update that came with the file is active.
	OldestVersion uint64 `cbor:"4,keyasint,omitempty"`
	// OldestRegionalVersion, unless it is zero, replaces OldestVersion for the members of regional homes. Their regions may be cut off.
	OldestRegionalVersion uint64 `cbor:"5,keyasint,omitempty"`
	// Revocations is the result of Directory.ListRevocations.
	Revocations Revocations `cbor:"6,keyasint,omitzero"`
	Recovery    Recovery    `cbor:"7,keyasint,omitzero"`
}
