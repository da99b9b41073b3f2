// Package workload defines the TOML file that describes a simulation run. docs/simulator.md is the
// reference for its keys.
package workload

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// Workload is a validated workload file with every default applied.
type Workload struct {
	Seed       int64
	Phones     int
	Population Population
	Callee     Callee
	Caller     Caller
	Handset    Handset
	Network    Network
	Backbone   Backbone
	Phases     []Phase
	Events     []Event
	Floods     []Flood
}

// Population describes where the phones are and who calls whom.
type Population struct {
	CountryZipf float64
	// LargestCountryShare, unless it is zero, is the first country's share of the phones. CountryZipf divides the rest.
	LargestCountryShare float64
	// RegionalHome is the share of the phones in a country with regional groups whose home is there.
	RegionalHome float64
	CallerZipf   float64
	CalleeZipf   float64
	SameCountry  float64
	Offline      float64
	// SharedAddress is the share of phones behind one carrier NAT address.
	SharedAddress float64
	// RegisterOnce forbids every registration after a phone's first.
	RegisterOnce bool
}

// Callee describes how users respond to a ring. The durations are exponential means.
type Callee struct {
	Answer   float64
	Reject   float64
	Ignore   float64
	RingTime time.Duration
	HoldTime time.Duration
}

// Caller describes how users place calls.
type Caller struct {
	Cancel      float64
	Redial      float64
	RedialDelay time.Duration
	Timeout     time.Duration
	// Description is the kind of both session descriptions of a call.
	Description string
	// DescriptionSize is the length of a DescriptionRandom, in bytes.
	DescriptionSize int
}

// The values of Caller.Description.
const (
	DescriptionRandom = "random"
	DescriptionWebRTC = "webrtc"
)

// Handset describes the phones that sleep.
type Handset struct {
	// Sleep is the share of phones that suspend after they have been idle for Linger.
	Sleep  float64
	Linger time.Duration
	// PushDelay is the push service's least delay, and PushJitter the exponential mean of its extra delay.
	PushDelay, PushJitter time.Duration
	// PushLoss is the share of pushes that the service accepts and never delivers.
	PushLoss float64
	// DialDelay is how long before its attempt is due a sleeping caller starts its process.
	DialDelay time.Duration
	// Kill is the share of idle periods that end with the process killed.
	Kill float64
}

// Network describes each direction of each phone's access link.
type Network struct {
	Loss      float64
	Duplicate float64
	Delay     time.Duration
	// Jitter bounds a uniform delay that is added to Delay.
	Jitter time.Duration
	// RateKbit is in kbit/s, or zero for no limit.
	RateKbit   int
	NATTimeout time.Duration
	// WebSocket is the share of phones whose networks block UDP.
	WebSocket float64
}

// SiteCount is the number of sites over which the members of each group of spines or lighthouses are spread.
const SiteCount = 3

// Backbone describes each direction of the links between routers: regional ones between portals and
// relays, uplinks between relays and spines, and core links above.
type Backbone struct {
	// Delay is added to every uplink and core link.
	Delay time.Duration

	RegionalDelay time.Duration
	RegionalLoss  float64

	// UplinkDelays is indexed by the spine's site.
	UplinkDelays [SiteCount]time.Duration
	UplinkLoss   float64
	// UplinkMbit is the rate that a region's relays share, in Mbit/s, or zero for no limit. A packet that
	// would wait longer than UplinkBuffer is dropped.
	UplinkMbit   float64
	UplinkBuffer time.Duration

	// CoreDelays is for the sites 0 and 1, 0 and 2, and 1 and 2. Neither it nor CoreLoss applies inside a site.
	CoreDelays [SiteCount]time.Duration
	CoreLoss   float64
}

// IsEmulated reports whether any link differs from loopback.
func (b Backbone) IsEmulated() bool { return b != Backbone{UplinkBuffer: b.UplinkBuffer} }

// Phase is a period of constant offered load. The rates per minute are shares of all phones.
type Phase struct {
	Name                string
	Duration            time.Duration
	CallsPerSecond      float64
	RoamPerMinute       float64
	RoamCrossCountry    float64
	DeviceSwapPerMinute float64
	HotCountry          float64
	HotIdentity         float64
	HotCallers          float64
}

// The values of Event.Action that have keys of their own.
const (
	ActionPowerCut  = "power_cut"
	ActionSlow      = "slow"
	ActionPartition = "partition"
	ActionDegrade   = "degrade"
	ActionReshard   = "reshard"
	ActionSlowDisk  = "slow_disk"
	ActionCut       = "cut"
)

// LevelPushGateway is the Event.Level that selects push gateways in place of routers.
const LevelPushGateway = "push_gateway"

// Event is a power cut, a resharding, or a fault of routers, links or push gateways.
type Event struct {
	// At is the offset from the start of the first phase.
	At     time.Duration
	Action string

	Phones    int
	Over      time.Duration
	Countries int

	// Groups is the number of lighthouse groups that share the slots after ActionReshard.
	Groups int

	Level  string
	Count  int
	Target string
	Scope  Scope
	// Site is the core site of ScopeSite, counted from 1.
	Site int
	// Country is the only region to choose from, counted from 1 for the largest, or zero for any.
	Country int
	// RecoverAfter is Never if the routers do not recover.
	RecoverAfter time.Duration
	// RepeatEvery is zero for a fault that happens once. RepeatUntil is Never for the end of the last phase.
	RepeatEvery, RepeatUntil time.Duration
	// CPUShare is the share of each Period for which ActionSlow lets its routers run.
	CPUShare float64
	Period   time.Duration
	// SyncDelay is what ActionSlowDisk adds to each fsync.
	SyncDelay   time.Duration
	Cut         Cut
	Degradation Degradation
}

// isFault reports whether the event can recover and repeat.
func (e *Event) isFault() bool { return e.Action != ActionPowerCut && e.Action != ActionReshard }

func (e *Event) isRouterFault() bool {
	return e.isFault() && e.Action != ActionDegrade && e.Action != ActionCut
}

// ListStartTimes returns the offset of each occurrence of event from the start of the first phase.
func (w *Workload) ListStartTimes(event *Event) []time.Duration {
	times := make([]time.Duration, w.countOccurrences(event))
	for index := range times {
		times[index] = event.At + time.Duration(index)*event.RepeatEvery
	}
	return times
}

func (w *Workload) countOccurrences(event *Event) int64 {
	end := w.GetDuration()
	if event.RepeatUntil != Never {
		end = min(end, event.RepeatUntil)
	}
	if event.RepeatEvery == 0 || end <= event.At {
		return 1
	}
	return 1 + int64((end-event.At-1)/event.RepeatEvery)
}

// Scope is the extent of a fault around each router that its target chooses.
type Scope string

// The scopes.
const (
	ScopeMember Scope = "member"
	ScopeGroup  Scope = "group"
	ScopeLevel  Scope = "level"
	// ScopeSite takes every spine or lighthouse at one core site.
	ScopeSite Scope = "site"
)

// Cut selects the links that ActionPartition cuts. The zero value selects all, in both directions.
type Cut struct {
	// From, unless empty, holds the only levels of neighbors that are lost.
	From []topology.Level
	// Site, unless it is zero, is the only site whose spines and lighthouses are lost, counted from 1.
	Site      int
	Direction string
}

// Degradation is the state of the uplinks that ActionDegrade selects.
type Degradation struct {
	// Site and Direction are as in a Cut of the relays.
	Site      int
	Direction string
	// Loss replaces Backbone.UplinkLoss, and DelayFactor multiplies the delay.
	Loss, DelayFactor float64
	// Jitter bounds a uniform extra delay, which reorders packets.
	Jitter time.Duration
	// MTU, unless it is zero, is the size of the largest IP packet that passes.
	MTU int
	// PolicerBytes, unless it is zero, replaces the buffer with a token bucket of that size.
	PolicerBytes int
	// Downloads is the number of bulk TCP flows that share the inbound direction.
	Downloads int
}

// The values of Cut.Direction name what a partitioned router loses.
const (
	DirectionBoth     = "both"
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
)

// Never is the value of an omitted Event.RecoverAfter or Flood.Duration.
const Never time.Duration = -1

// The values of Flood.Kind. The first three are sent by members, the others by outsiders.
const (
	FloodInvite    = "invite"
	FloodInCall    = "in_call"
	FloodRegister  = "register"
	FloodGarbage   = "garbage"
	FloodHandshake = "handshake"
)

// Flood is abusive traffic to the portals of the largest country.
type Flood struct {
	Kind     string
	At       time.Duration
	Duration time.Duration
	// Sources is the number of flooding members or addresses. They are not among Workload.Phones.
	Sources int
	// PerSecond is the number of messages per second from all sources together.
	PerSecond float64
}

// GetDuration returns the total duration of the phases.
func (w *Workload) GetDuration() time.Duration {
	var total time.Duration
	for _, phase := range w.Phases {
		total += phase.Duration
	}
	return total
}
