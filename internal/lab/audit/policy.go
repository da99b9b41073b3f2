package audit

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// Category is a kind of information that some level must never hold.
type Category uint8

// The categories.
const (
	// Identities are public keys, their X25519 forms and their hashes.
	Identities Category = iota
	DisplayNames
	PhoneAddresses
	// DepartedAddresses are the phone addresses that have been silent for AddressRetention.
	DepartedAddresses
	Descriptions
	// PushTokens are phones' Web Push subscriptions, and the key that opens the sealed ones.
	PushTokens
	// Portals are the names, keys, addresses and attachment tokens of portals.
	Portals
	// Regions are the names of regions, and the names and addresses of their relays.
	Regions
	// Lighthouses are the names of lighthouse groups, and the names and addresses of their members.
	Lighthouses
	// ForeignKeys are the secrets of other groups, and handles of another level that the router's own
	// keys open.
	ForeignKeys
	// SharedBytes are per-phone bytes that a lighthouse has in common with a portal.
	SharedBytes
	// CallFrames are bytes of a call's packets, or of any layer inside them, after FrameRetention.
	CallFrames
	// CallTimes are times of a call beside a phone's state.
	CallTimes
	// StaleCopies are the copies of a phone's keys, tokens, handles and address that a call has left.
	StaleCopies
	// CalleeState is any field of a portal's records that sets callees apart from other phones.
	CalleeState
	// Arrivals is anything in a portal or its kernel that shows when, or in which order, attachments arrived.
	Arrivals
	// RoundTrips are callers' round-trip times.
	RoundTrips
	// RecordContents are a caller, a handle or an exact time in a call record.
	RecordContents
	// AcknowledgedRecords are the invites of call records, and the handles for their callers, after the time for their erasure.
	AcknowledgedRecords
	// Homes are a member of another home at a lighthouse, a field that tells a global member's lighthouse that the other party is
	// regional, or one that tells a portal that a phone is.
	Homes
	// UnlistedPortals are the key, secret path and URL of an unlisted portal, at any other router.
	UnlistedPortals
	// DeliverySecrets are the preimages of delivery IDs, which only phones keep.
	DeliverySecrets
	categoryCount
)

var categoryNames = [categoryCount]string{
	"identities", "display names", "phone addresses", "departed addresses", "session descriptions", "push tokens", "portals", "regions",
	"lighthouses", "keys of other groups", "byte strings shared with a portal",
	"frames of calls", "times of calls", "stale copies", "state of callees", "order of arrivals", "round trips",
	"contents of call records", "acknowledged call records", "homes", "other unlisted portals", "delivery secrets",
}

func (c Category) String() string { return categoryNames[c] }

// Source is the part of a router that was examined.
type Source uint8

// The sources.
const (
	Memory Source = iota
	Disk
	Log
	Metrics
	sourceCount
)

func (s Source) String() string { return [...]string{"memory", "disk", "log", "metrics"}[s] }

// permissions lists the levels that may hold each category, and where. Everything else is a finding.
var permissions = [categoryCount]struct {
	levels  []topology.Level
	sources []Source
}{
	Identities:     {[]topology.Level{topology.Lighthouse}, []Source{Memory, Disk}},
	DisplayNames:   {[]topology.Level{topology.Lighthouse}, []Source{Memory}},
	PhoneAddresses: {[]topology.Level{topology.Portal}, []Source{Memory}},
	Portals:        {[]topology.Level{topology.Portal, topology.Relay}, allSources},
	Regions:        {[]topology.Level{topology.Portal, topology.Relay, topology.Spine}, allSources},
	Lighthouses:    {[]topology.Level{topology.Spine, topology.Lighthouse}, allSources},
}

var allSources = []Source{Memory, Disk, Log, Metrics}

func isPermitted(category Category, level topology.Level, source Source) bool {
	return slices.Contains(permissions[category].levels, level) && slices.Contains(permissions[category].sources, source)
}
