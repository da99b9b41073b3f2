package simnet

// snapshotFile is a node.SnapshotStore on the disk of a process's router.
type snapshotFile struct {
	process *process
	name    string
}

func (f snapshotFile) Load() []byte { return f.process.router.snapshots[f.name] }

// Save takes one fsync, and is lost if the process ends first.
func (f snapshotFile) Save(snapshot []byte) {
	r, n := f.process.router, f.process.network
	n.Schedule(n.Conditions.SyncDelay, func() {
		if r.process == f.process {
			r.snapshots[f.name] = snapshot
		}
	})
}
