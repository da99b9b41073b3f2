package simnet

import (
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/registrytest"
)

// Router is a machine that runs one router, with the disk that outlives its processes.
type Router struct {
	Machine
	ID topology.RouterID
	// WallClockOffset is the error of the wall clock, which no neighbor corrects.
	WallClockOffset time.Duration
	// ClockDispute is what the core is told about its wall clock.
	ClockDispute node.ClockDispute
	// ExtraSyncDelay is added to each fsync until Network.Heal.
	ExtraSyncDelay time.Duration
	// ReportedQueueDelay is what the core is told about the wait of its input. It delays nothing.
	ReportedQueueDelay time.Duration
	// ShouldShed, if set, makes a relay refuse each invite or registration for whose priority it returns true.
	ShouldShed func(wire.Priority) bool

	routerBundle
	// update is the stored update, or nil.
	update *document.Document
	// process is nil while the router is stopped.
	process *process
	// powered reports that the kernel runs, and therefore resets the connections of a dead process.
	powered bool
	disk    *registrytest.Storage
	// snapshots holds the contents of each snapshotFile.
	snapshots map[string][]byte
	// diskError is the error that the disk returns until the next restart.
	diskError error
	// diskStallEnd is the true time before which no fsync completes.
	diskStallEnd time.Duration
}

func newRouter(network *Network, self *topologyfile.Node) *Router {
	return &Router{
		Machine:      Machine{Name: self.Name, Level: self.Level, Group: self.Group, Home: self.Home, network: network},
		ID:           self.ID,
		routerBundle: network.deployment.getLatest().bundles[self.ID],
		disk:         &registrytest.Storage{Manual: true},
		snapshots:    map[string][]byte{},
	}
}

// GetDestination returns the destination that includes the router.
func (r *Router) GetDestination() node.Destination { return node.GetDestination(&r.view.Self) }

// ListNeighbors returns the routers in the router's view.
func (r *Router) ListNeighbors() (neighbors []*Router) {
	for _, neighbor := range r.view.Neighbors {
		neighbors = append(neighbors, r.network.GetRouter(neighbor.ID))
	}
	return neighbors
}

// IsRunning reports whether the router has a process, paused or not.
func (r *Router) IsRunning() bool { return r.process != nil }

// IsReady reports whether the router runs and advertises that it is ready.
func (r *Router) IsReady() bool { return r.IsRunning() && r.process.mesh.GetStatus().Ready }

// HasLease reports whether the router is a running lighthouse with a lease. A stopped clock extends no lease.
func (r *Router) HasLease() bool {
	return r.GetReplica() != nil && r.GetReplica().HasLease(r.readLeaseClock())
}

// HasLeaderLease reports whether the router is a running lighthouse whose invites may arrive.
func (r *Router) HasLeaderLease() bool {
	return r.GetReplica() != nil && r.GetReplica().HasLeaderLease(r.readLeaseClock())
}

func (r *Router) readLeaseClock() clock.Time {
	return r.readClock().Add(r.kernel.getStoppedTime(r.GetReplica().GetLeaseStart()))
}

// GetReplica returns the replica of a running lighthouse, and otherwise nil.
func (r *Router) GetReplica() *registry.Replica {
	if !r.IsRunning() {
		return nil
	}
	return r.process.replica
}

// GetAttachmentCount returns the size of a running portal's table.
func (r *Router) GetAttachmentCount() int { return r.process.portal.GetAttachmentCount() }

// Crash kills the process. The kernel closes its connections, and some unsynced writes survive.
func (r *Router) Crash() {
	r.network.Logf(r, "crash")
	r.stop(r.network.routerRandom.IntN(r.disk.GetUnsyncedCount() + 1))
}

// CutPower stops the machine silently, and loses all unsynced writes. It restarts with a new clock.
func (r *Router) CutPower() {
	r.network.Logf(r, "power loss")
	r.powered = false
	r.stop(0)
}

func (r *Router) stop(keptUnsyncedCount int) {
	if !r.IsRunning() {
		return
	}
	for _, neighbor := range r.view.Neighbors {
		r.process.closeLink(neighbor.ID)
	}
	if r.Level == topology.Portal && r.powered {
		r.network.closeStreams(r)
	}
	if r.Level == topology.Lighthouse {
		r.network.recordMemoryLoss(r)
	}
	r.process.addCounts(r.network.stoppedCounts)
	r.process, r.disk, r.diskError = nil, r.disk.Clone(keptUnsyncedCount), nil
	r.stopProcess()
}

// Restart starts a new process, after it crashes any running one.
func (r *Router) Restart() {
	if r.IsRunning() {
		r.Crash()
	}
	r.network.Logf(r, "start")
	if !r.powered {
		r.powered = true
		r.resetClock()
	}
	r.startProcess()
}

func (r *Router) drawSyncDelay() time.Duration {
	n := r.network
	return max(drawDelay(n.routerRandom, n.Conditions.SyncDelay+r.ExtraSyncDelay, n.Conditions.SyncJitter), r.diskStallEnd-n.now)
}

func (r *Router) readWallClock() time.Time {
	return wallClockOrigin.Add(r.network.now + r.WallClockOffset)
}

// GetClockDispute implements node.ClockMonitor.
func (i interceptedNetwork) GetClockDispute() node.ClockDispute { return i.process.router.ClockDispute }

// GetQueueDelay implements node.Network.
func (i interceptedNetwork) GetQueueDelay() time.Duration {
	return i.process.mesh.GetQueueDelay() + i.process.router.ReportedQueueDelay
}

// Drain starts a graceful stop. The router keeps running until Crash or Restart.
func (r *Router) Drain() {
	r.network.Logf(r, "drain")
	r.execute(r.process.drain)
}

// Disk is a backup of a lighthouse's disk.
type Disk struct{ storage *registrytest.Storage }

// SaveDisk returns the durable contents of the disk.
func (r *Router) SaveDisk() Disk {
	r.network.Logf(r, "save disk")
	return Disk{r.disk.Clone(0)}
}

// RestoreDisk cuts the power and replaces the disk with an old one. Restart must follow.
func (r *Router) RestoreDisk(disk Disk) {
	r.CutPower()
	r.network.Logf(r, "restore disk")
	r.disk = disk.storage.Clone(0)
}

// WipeDisk cuts the power and replaces the disk with an empty one. Restart must follow.
func (r *Router) WipeDisk() {
	r.CutPower()
	r.network.Logf(r, "wipe disk")
	r.disk = &registrytest.Storage{Manual: true}
	clear(r.snapshots)
}

// StallDisk delays every fsync that starts within duration until its end, or until Network.Heal.
func (r *Router) StallDisk(duration time.Duration) {
	r.network.Logf(r, "stall disk for %s", duration)
	r.diskStallEnd = r.network.now + duration
}

// healDisk ends a stall and ExtraSyncDelay, also for the fsync in progress.
func (r *Router) healDisk() {
	isSlow := r.diskStallEnd > r.network.now || r.ExtraSyncDelay > 0
	r.ExtraSyncDelay, r.diskStallEnd = 0, 0
	if isSlow && r.IsRunning() {
		r.process.syncEnd = 0
		r.process.scheduleSync()
	}
}

// FailDisk makes the disk of a running lighthouse return err, which must stop the router.
func (r *Router) FailDisk(err error) {
	r.network.Logf(r, "fail disk: %v", err)
	r.diskError = err
	r.disk.Fail(err)
	r.process.wake()
}

// WipeGroup restarts all lighthouses of group with empty disks.
func (n *Network) WipeGroup(group topology.GroupID) {
	for _, action := range []func(*Router){(*Router).WipeDisk, (*Router).Restart} {
		for _, router := range n.GetGroup(topology.Lighthouse, group) {
			action(router)
		}
	}
	for _, member := range n.Identities {
		if member.Group == group {
			member.LossTime = n.now
			n.history = append(n.history, history.Event{Time: n.now, Kind: history.KindBindingLost, Identity: member.index})
		}
	}
}
