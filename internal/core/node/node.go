// Package node is the contract between a router's protocol core and whatever drives it.
//
// A core has no sockets, goroutines or clock reads. One goroutine calls all its methods, and the
// core acts only through its [Environment]. The production driver and the deterministic simulation
// run the same cores.
package node

import (
	"log/slog"
	"time"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Frame is one message received from a neighbor.
type Frame struct {
	// From is the authenticated sender, an element of the view's Neighbors.
	From  *topology.Router
	Class wire.Class
	// Deadline is in the local clock. It is after now and at most now + timing.MaxFrameLifetime.
	Deadline clock.Time
	// Payload is valid until HandleFrame returns. The core may overwrite it.
	Payload []byte
	// Task is nil, or the frame's result of TaskSource.NewTask after it has run. It is valid as long as Payload.
	Task Task
}

// Status is what a core advertises to all its neighbors.
type Status struct {
	// Ready reports that the router can do its whole job. Neighbors prefer ready routers.
	Ready bool
	// Leader reports that a lighthouse accepts registrations.
	Leader bool
	// Boot is a portal's random boot ID, and zero for other levels.
	Boot uint32
	// Keys is the generations of its group's keys that the router holds, and zero for a portal.
	Keys handle.Generations
}

// Peer is the state of the link to one neighbor.
type Peer struct {
	// Status is the neighbor's latest advertisement. A draining neighbor is not Ready.
	Status
	// Connected reports that Send can queue frames.
	Connected bool
	// StartTime is the link's clock.Bounds.GetStartTime, or a later time at which other links showed a stop of the local
	// clock. A lease that was requested earlier may have expired while the local clock stood still, and the link would not show it.
	StartTime clock.Time
	// ConfirmationTime is the time until which the link has shown that the local clock has not stopped since StartTime.
	ConfirmationTime clock.Time
	// LocalStop is the latest stop of the local clock that this neighbor has shown. It is also set while not Connected.
	LocalStop ClockStop
	// IsQuarantined reports that the link does not carry signaling yet, because the local clock may have stopped together
	// with that of another neighbor.
	IsQuarantined bool
	// Healthy reports that the link is connected and not quarantined, and the neighbor has not left frames unanswered.
	Healthy bool
	// Stalling reports that the neighbor has, within the last seconds, repeatedly or for long not run.
	Stalling bool
	// QueueDelay is the neighbor's GetQueueDelay: how long input waits for its CPU.
	QueueDelay time.Duration
	// SendDelay is how long the oldest frame for the neighbor has waited here for the link's capacity.
	// ReceiveDelay is the same for the opposite direction, as the neighbor last reported it.
	SendDelay, ReceiveDelay time.Duration
	// PathDelay is the time that a round trip spends in the queues of the network, in both directions.
	PathDelay time.Duration
	// HasStandingQueue is set for timing.StandingQueueMemory after such a delay has lasted for timing.StandingQueueTime without
	// congesting the link. PathDelay then starts again from zero.
	HasStandingQueue bool
	// PathJitter is the mean difference of consecutive round trips. Without any queue, PathDelay is about twice as much.
	PathJitter time.Duration
	// PathCost is the round trip to the neighbor, with a penalty for loss.
	PathCost time.Duration
	// LossRate is the recent share of this router's packets that did not reach the neighbor.
	LossRate float64
	// IsTooNarrow reports that short packets reach the neighbor, but not those that need an MTU of 1,280 bytes.
	IsTooNarrow bool
}

// ClockStop is a stop of the local clock between EarliestTime and DetectionTime, which lasted at most MaxDuration. The zero value is none.
type ClockStop struct {
	EarliestTime, DetectionTime clock.Time
	MaxDuration                 time.Duration
}

// LossyRate is the Peer.LossRate above which a path counts as lossy. The estimate for a path that loses 5% of its
// packets is mostly below it.
const LossyRate = 0.08

// Policy selects a member of a group. Every policy prefers healthy and ready members, then healthy
// ones, then connected ones, and among those avoids the members that are much slower than the best.
type Policy uint8

// The selection policies.
const (
	// SelectUniform chooses independently of this router's location and keeps the choice briefly, so
	// that frames batch. Portals and relays use it upward: a preference for the nearest member would
	// tell the level above that member where a phone is.
	SelectUniform Policy = iota
	// SelectNearest prefers the members with the lowest round-trip time and queueing delay.
	SelectNearest
	// SelectAlternate chooses anew for each frame, so that a retransmission takes another path.
	SelectAlternate
	// SelectLeader prefers the member that advertises Status.Leader.
	SelectLeader
)

// SelectPolicy returns the policy for a frame with flags whose first transmission uses initial.
func SelectPolicy(flags wire.Flags, initial Policy) Policy {
	if flags.Has(wire.FlagRetransmission) {
		return SelectAlternate
	}
	return initial
}

// Network is a core's access to its neighbors. A frame arrives at most once at a neighbor, and is lost only
// if it expires, a queue overflows or the link ends. Signaling for a neighbor that fails may also go to
// another member of its group, or take a detour. Only wire.ClassControl frames stay in order.
type Network interface {
	KeyMonitor
	ClockMonitor
	// Send copies payload into the queue for the neighbor. It returns false, and counts the drop, if
	// the neighbor is not connected, the queue is full or the deadline has passed.
	Send(to topology.RouterID, class wire.Class, deadline clock.Time, payload []byte) bool
	// Select returns a connected neighbor in the group, or false if there is none.
	Select(level topology.Level, group topology.GroupID, policy Policy) (topology.RouterID, bool)
	// SelectRoute is like Select, but returns a detour if another member of this router's group has a much
	// better path to destination.
	SelectRoute(destination Destination, policy Policy) (Route, bool)
	// Forward is like Send, for a signaling frame that takes route.
	Forward(route Route, class wire.Class, deadline clock.Time, payload []byte) bool
	// GetPeer returns the state of the link to a neighbor, or the zero Peer for any other router.
	GetPeer(id topology.RouterID) Peer
	// SetStatus advertises status. It is cheap if nothing changed.
	SetStatus(status Status)
	// SetDegraded makes a neighbor count as not Ready, whatever it advertises, while isDegraded is set.
	SetDegraded(id topology.RouterID, isDegraded bool)
	// GetQueueDelay returns how long input currently waits for this router, in kernel buffers, for a
	// CPU and in the class queues. It excludes deliberate batching delay.
	GetQueueDelay() time.Duration
	// GetConfirmationTime returns the latest Peer.StartTime of a link that may carry the deadline of the
	// frame that the core is handling. Send checks it, but only until HandleFrame returns.
	GetConfirmationTime() clock.Time
	// IsStalling returns what neighbors see as this router's Peer.Stalling.
	IsStalling() bool
	// GetStallDelay returns the mean wait of input that has arrived at a random time within the last seconds. IsStalling compares it with a threshold.
	GetStallDelay() time.Duration
}

// MaxPayload bounds the payload of a wire.ClassControl frame, and MaxSignalingPayload that of any other.
const (
	MaxPayload          = 1 << 20
	MaxSignalingPayload = 1350
)

// Environment is everything outside a core that the core may use.
type Environment struct {
	Network Network
	Random  *crypt.Random
	Metrics *metrics.Set
	// Logger must never receive an identity, a phone address or an error that may embed one.
	Logger *slog.Logger
	// ReadWallClock returns the time of day, as the neighbors have corrected it. No deadline depends on it. Only the core's goroutine may call it.
	ReadWallClock func() time.Time
	// GetBatchPeriod returns for how long the driver collects input because CPU time is scarce. Nil means zero.
	GetBatchPeriod func() time.Duration
	// GetIdleShare returns the recent idle share, from 0 to 1, of the CPUs that a lighthouse may use. Stolen time is not idle. Nil means zero.
	GetIdleShare func() float64
}

// AreCPUsFull reports whether the CPUs that the router may use have almost no idle time, even with batching.
func (e *Environment) AreCPUsFull() bool {
	return e.GetBatchPeriod != nil && e.GetBatchPeriod() >= timing.FullCPUBatchPeriod
}

// Core is the protocol logic of one router.
type Core interface {
	// HandleFrame processes one unexpired frame.
	HandleFrame(now clock.Time, frame Frame)
	// Advance runs due timers and flushes batched work. The driver calls it at start, after each
	// batch of input, after any change of a Peer, and at the time that it last returned. An error
	// stops the router.
	Advance(now clock.Time) (next clock.Time, err error)
	// SetView installs a newer verified view of the topology.
	SetView(now clock.Time, view *topology.View)
}

// DirectoryServer is a Core that passes the signed directory down: a relay or a portal.
type DirectoryServer interface {
	SetDirectory(version uint64, signed []byte)
}

// BacklogObserver is a Core that learns when logins wait at any portal: every level but the lighthouses.
type BacklogObserver interface {
	HasLoginBacklog(now clock.Time) bool
}

// RevocationEnforcer is a Core that commits revocation lists in its group: a lighthouse.
type RevocationEnforcer interface {
	// GetCommittedListVersion returns the version of a list whose entries the group has committed, or zero.
	GetCommittedListVersion() uint64
	// SetAwaitingRevocations says whether the core must admit nobody, because it awaits its first list.
	SetAwaitingRevocations(isAwaiting bool)
	// HasLease reports whether the core holds a lease of its group.
	HasLease(now clock.Time) bool
}
