package registry

import (
	"errors"
	"time"

	"github.com/vanterra/mist/internal/clock"
	"github.com/vanterra/mist/internal/identity"
	"github.com/vanterra/mist/internal/node"
	"github.com/vanterra/mist/internal/topology"
)

// Replica is one member of a lighthouse group. It implements node.Core.
type Replica struct{}

// New loads storage and returns a replica that has yet to rejoin its group.
func New(environment node.Environment, view *topology.View, storage Storage) (*Replica, error) {
	return nil, errors.New("registry: not implemented yet")
}

// HandleFrame processes a ClassControl frame from another member of the group.
func (r *Replica) HandleFrame(now clock.Time, frame node.Frame) {}

// Advance runs due timers and flushes batched work. An error is permanent.
func (r *Replica) Advance(now clock.Time) (next clock.Time, err error) { return clock.Never, nil }

// SetView installs a newer view.
func (r *Replica) SetView(now clock.Time, view *topology.View) {}

// SetResultHandler sets the function that Submit, HandleFrame and Advance call with each Result.
// The Result is valid until the handler returns.
func (r *Replica) SetResultHandler(handler func(now clock.Time, result *Result)) {}

// Submit copies request and starts processing it. It returns false if the replica is not the
// serving leader or its backlog is full. An accepted request gets no Result if leadership is lost.
func (r *Replica) Submit(now clock.Time, request *Request) bool { return false }

// IsLeader reports whether the replica accepts registrations.
func (r *Replica) IsLeader() bool { return false }

// HasLease reports whether the replica may route invites.
func (r *Replica) HasLease(now clock.Time) bool { return false }

// IsComplete reports whether the replica has rejoined, and may therefore serve Lookup.
func (r *Replica) IsComplete() bool { return false }

// Lookup returns the binding of id, which may be stale. It needs no lease and does not allocate.
func (r *Replica) Lookup(id *identity.ID) (Binding, bool) { return Binding{}, false }

// LookupForInvite returns the binding of id if the replica holds a lease, and records that an
// invite is forwarded to it. The invite's deadline must be at most now + timing.FrameLifetime.
func (r *Replica) LookupForInvite(now clock.Time, id *identity.ID) (Binding, bool) {
	return Binding{}, false
}

// GetCommitDelay returns the age of the oldest proposal that has not been applied.
func (r *Replica) GetCommitDelay(now clock.Time) time.Duration { return 0 }

// Drain hands leadership to another member, and keeps the replica from campaigning.
func (r *Replica) Drain() {}
