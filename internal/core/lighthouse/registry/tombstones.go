package registry

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// HandleSpineFrame returns false unless frame, from a spine, holds tombstones or an epoch.
func (r *Replica) HandleSpineFrame(now clock.Time, frame *node.Frame) bool {
	isHandled := r.group.epochs.HandleFrame(now, frame, r.group.floorClock.readTime) || r.group.tombstones.HandleFrame(frame)
	r.scheduler.hasWork = r.scheduler.hasWork || isHandled
	return isHandled
}

// recordTombstones notes how the merge of incoming has changed which device is logged in.
func (g *group) recordTombstones(incoming *row, change *change) {
	id, device, version := (*[32]byte)(incoming.getID()), incoming.getDevice(), incoming.getVersion()
	if change.displacedDevice != 0 {
		// Rapid takeovers under an earlier release have put versions ahead of the clock, and so above the floor after a loss of data.
		nextFloor := getVersionFloor(g.floorClock.readTime()) + DeviceVersionGap
		g.tombstones.RecordDisplacement(id, change.displacedDevice, tombstone.Displacement{Version: version, CappedVersion: min(version, nextFloor), Successor: device})
	}
	if change.isLogin {
		g.tombstones.RecordReturn(id, device, version)
	}
	if change.isLogout {
		g.tombstones.RecordLogout(id, device, version, uint64(g.store.history))
	}
}

// recordReplayedTombstones must be called once the replica is complete, when its clock and its history are known.
func (g *group) recordReplayedTombstones() {
	changes := g.store.replayedChanges
	for index := range changes {
		g.recordTombstones(&changes[index].row, &changes[index].change)
	}
	clear(changes)
	g.store.replayedChanges = nil
}

// findDisplacement returns the latest displacement of device. Its version exceeds the leader's stored version only after a
// loss of data.
func (g *group) findDisplacement(id *identity.ID, device uint64) tombstone.Displacement {
	return g.tombstones.FindDisplacement((*[32]byte)(id), device)
}

// HasLostDisplacement reports whether binding was replaced before a loss of data. It is then from an old disk, or was
// restored before its tombstone arrived. The lease and the fence govern a displacement above the version floor.
func (r *Replica) HasLostDisplacement(id *identity.ID, binding *Binding) bool {
	version := r.group.findDisplacement(id, binding.Device).CappedVersion
	return binding.Version < version && version < r.GetVersionFloor(id)
}

// awaitsTombstones reports whether request would restore lost data, and a spine has yet to return tombstones that may refuse it.
func (r *registrar) awaitsTombstones(now clock.Time, request *Request) bool {
	binding, _, _ := r.table.lookup(&request.Identity)
	return !request.Takeover && request.isAheadOf(&binding) && !r.group.tombstones.FetchRecords(now)
}

// awaitsEpochs reports whether the result of request may depend on an earlier history, of which a spine has yet to tell.
func (r *registrar) awaitsEpochs(now clock.Time, request *Request) bool {
	if !r.group.epochs.IsAwaitingAnswers(now, r.mover.losses.isFounder) {
		return false
	}
	_, _, found := r.table.lookup(&request.Identity)
	return request.Takeover || !found
}

// findLostDisplacement returns the displacement of the requesting device, if neither binding nor the device has a later version.
func (r *registrar) findLostDisplacement(request *Request, binding *Binding) (displacement tombstone.Displacement, isLost bool) {
	if request.Takeover {
		return displacement, false
	}
	displacement = r.group.findDisplacement(&request.Identity, request.Device)
	if binding.Device == request.Device && !request.isAheadOf(binding) {
		return displacement, binding.Version < displacement.CappedVersion // The device may have logged in after the loss.
	}
	return displacement, max(binding.Version, request.HeldVersion) < displacement.Version
}

// lookupBinding returns the binding against which request is evaluated. That is the table's, unless the table has lost both the
// displacement of the requesting device and the logout of its last successor.
func (r *registrar) lookupBinding(request *Request) (Binding, rowIndex) {
	binding, index, _ := r.table.lookup(&request.Identity)
	if displacement, isLost := r.findLostDisplacement(request, &binding); isLost && !request.IsRefresh && binding.Version < displacement.CappedVersion {
		if binding.Incarnation != 0 && !r.group.tombstones.HasRecord((*[32]byte)(&request.Identity), binding.Device) {
			return binding, index // That device has logged in since the loss.
		}
		// In any history after that of the logout, a device may have logged in without a tombstone.
		logout := r.group.tombstones.FindLogout((*[32]byte)(&request.Identity), displacement)
		if logout.Version != 0 && (logout.History == uint64(r.group.store.history) || r.group.epochs.MayBePreviousHistory(logout.History)) {
			binding = Binding{Version: logout.Version, Tenure: logout.Version, Device: logout.Device}
		}
	}
	return binding, index
}

// findRefusalOrDisplacement is Request.findRefusal, but also refuses a device whose displacement or logout the table has lost.
func (r *registrar) findRefusalOrDisplacement(request *Request, binding *Binding) Outcome {
	if _, isLost := r.findLostDisplacement(request, binding); isLost {
		return Superseded
	}
	// A device that has logged out has no binding to restore.
	replacesOtherDevice := !request.Takeover && request.isAheadOf(binding) && binding.Incarnation != 0 && binding.Device != request.Device
	if replacesOtherDevice && r.group.tombstones.HasLoggedOut((*[32]byte)(&request.Identity), request.Device, request.HeldVersion) {
		return Superseded
	}
	return request.findRefusal(binding)
}
