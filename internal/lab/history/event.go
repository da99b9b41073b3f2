// Package history defines the record of what the phones' applications observed during a run, and its
// JSON Lines encoding. docs/histories.md specifies the format.
package history

import "time"

// Kind is the type of an event.
type Kind uint8

// The kinds of event. Each comment lists the fields of [Event] that the kind uses besides Time.
const (
	KindPhase           Kind = iota + 1 // Note
	KindFault                           // Note, Region
	KindShard                           // Note
	KindLogin                           // Identity, Incarnation, Device
	KindRegisterAck                     // Identity, Incarnation, Version, Delay
	KindPowerOff                        // Identity, Incarnation
	KindLogout                          // Identity, Incarnation
	KindCallStart                       // Call, Identity (the caller), Incarnation, Callee, Cohort, Regions, Homes
	KindRing                            // Call, Identity, Incarnation, Version
	KindRingback                        // Call
	KindOutcome                         // Call, Outcome, Reason
	KindCalleeConnected                 // Call
	KindHangup                          // Call, Side
	KindCallEnd                         // Call, Side, Reason, Descriptions
	KindReject                          // Call
	KindBindingLost                     // Identity
	KindViolation                       // Note
	KindSuspend                         // Identity, Incarnation
	KindKilled                          // Identity, Incarnation
	KindWake                            // Identity, Incarnation
	KindPush                            // Identity, Calls, Delay
	KindPushLost                        // Identity, Calls, Delay
	KindMissed                          // Call, Identity, State
	KindReportAck                       // Call, Identity
	KindReportsDropped                  // Identity, Count
	KindWakeAbandoned                   // Identity, Incarnation
	KindTravel                          // Identity, Region
	KindMeasurements                    // Note
)

var kindNames = []string{
	"", "phase", "fault", "shard", "login", "register_ack", "power_off", "logout",
	"call_start", "ring", "ringback", "outcome", "callee_connected", "hangup", "call_end", "reject", "binding_lost", "violation",
	"suspend", "killed", "wake", "push", "push_lost", "missed", "report_ack", "reports_dropped", "wake_abandoned", "travel",
	"measurements",
}

func (k Kind) String() string { return kindNames[k] }

// Side is one party of a call.
type Side uint8

// The sides.
const (
	Caller Side = iota
	Callee
)

var sideNames = []string{"caller", "callee"}

func (s Side) String() string { return sideNames[s] }

// GetPeer returns the other side.
func (s Side) GetPeer() Side { return 1 - s }

// Outcome is the result of a call attempt at the caller.
type Outcome uint8

// The outcomes.
const (
	Connected Outcome = iota + 1
	Rejected
	Busy
	TimedOut
)

var outcomeNames = []string{"", "connected", "rejected", "busy", "timed_out"}

func (o Outcome) String() string { return outcomeNames[o] }

// ReportState is what a call report says about its attempt.
type ReportState uint8

// The states of a report.
const (
	// ReportMissed says that the attempt has not rung, and never will.
	ReportMissed ReportState = iota
	// ReportUnconfirmed says that it may have rung.
	ReportUnconfirmed
)

var reportStateNames = []string{"missed", "unconfirmed"}

func (s ReportState) String() string { return reportStateNames[s] }

// Reason qualifies an outcome or the end of a call. The set is open: [Symbols.InternReason] maps any
// text to a Reason.
type Reason uint16

// The reasons that the checker and the report interpret.
const (
	ReasonNone Reason = iota
	ReasonCancelled
	ReasonOverload
	ReasonCalleeBusy
	ReasonPowerOff
	ReasonSuperseded
	ReasonDeclined
	ReasonCrossed
	ReasonTimeout
)

var reasonNames = []string{"", "cancelled", "overload", "callee_busy", "power_off", "superseded", "declined", "crossed", "timeout"}

// Cohort names a set of attempts that the report also shows separately. Zero is no cohort.
// [Symbols.InternCohort] maps any text to a Cohort.
type Cohort uint16

// Region numbers the regions by falling size, from LargestRegion. Zero is unknown.
type Region uint16

// LargestRegion is the first region of the topology.
const LargestRegion Region = 1

// The names of the last two phases of a complete run.
const (
	PhaseDrain    = "drain"
	PhaseRollCall = "roll_call"
)

// ActionRecover is the action of the fault event that ends an earlier one.
const ActionRecover = "recover"

// ActionCut is the action of a fault that cuts its Region off. Its ActionRecover has the same Region.
const ActionCut = "cut"

// Identity is a dense index of an identity. Consumers size their tables by the largest one.
type Identity uint32

// Event is one line of a history. It holds no pointer, so that buffers of events cost the garbage
// collector nothing; text is in [Symbols].
type Event struct {
	// Time is the offset from an origin that all shards of a run share.
	Time time.Duration
	// Call is unique over all shards.
	Call uint64
	// Incarnation is unique among the incarnations of Identity.
	Incarnation uint64
	Version     uint64
	// Device is shared by the incarnations that use one profile, or zero if it is not stated.
	Device uint64
	// Delay is the time from the start of a roam to its acknowledgment, or zero. The delay of a login
	// follows from its event. In a push, it is the delay that the push service drew.
	Delay time.Duration
	// Calls lists the attempts that a push is for.
	Calls    CallList
	Identity Identity
	Callee   Identity
	Note     NoteID
	// Descriptions is a digest of the two session descriptions in effect, or zero if it is not stated.
	Descriptions uint32
	// Count is the number of reports that a full inbox has dropped.
	Count  uint32
	Reason Reason
	Cohort Cohort
	// Regions and Homes are indexed by Side. A home is the region of a regional one, or zero for the global one.
	Regions, Homes [2]Region
	// Region is that of a cut, or the destination of a phone.
	Region Region
	// Shard is the index of the file that the event was read from. Producers leave it zero.
	Shard   uint16
	Kind    Kind
	Side    Side
	Outcome Outcome
	State   ReportState
}

// Note holds the variable-length fields of a phase, fault, shard, violation or measurements event.
type Note struct {
	// Name is a phase's name, a fault's action, a shard's name, a violation's description or the JSON of measurements.
	Name string
	// Routers names the routers of a fault.
	Routers []string
	// ClockSkew bounds the difference between a shard's times and the common clock, from its shard
	// event onward.
	ClockSkew time.Duration
	// ShardCount is the number of shards of the run, or zero if it is not stated.
	ShardCount int
}

// CallList refers to a list of calls in [Symbols]. The zero value is the empty list.
type CallList struct{ start, end uint32 }

// NoteID is the index of a Note in [Symbols].
type NoteID uint32
