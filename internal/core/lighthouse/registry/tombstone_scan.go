package registry

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// scanInterval separates two chunks of a tombstoneScan or a revocationScan, each of which takes less than a millisecond.
const scanInterval = 20 * time.Millisecond

// tombstoneScan finds the devices that were restored before their tombstones arrived. A tombstone names no identity, so
// the scan hashes every row.
type tombstoneScan struct {
	// receivedCount is the store's GetReceivedCount at the start of the latest pass.
	receivedCount uint64
	// unreadCount is the number of rows, from the first, that the pass has yet to check.
	unreadCount rowIndex
	chunkTime   clock.Time
	// reportedVersions holds the version of each row that has had its Displacement.
	reportedVersions map[rowIndex]uint64
}

// scanForLostDisplacements adds a Displacement for each awake device whose binding a tombstone hides. It returns when it
// must run again.
func (r *Replica) scanForLostDisplacements(now clock.Time) clock.Time {
	scan := &r.tombstoneScan
	if count := r.group.tombstones.GetReceivedCount(); scan.unreadCount == 0 && count != scan.receivedCount && r.IsComplete() {
		scan.receivedCount, scan.unreadCount = count, rowIndex(r.store.table.getRowCount())
	}
	if scan.unreadCount == 0 {
		return clock.Never
	}
	if now < scan.chunkTime {
		return scan.chunkTime
	}
	scan.chunkTime = now.Add(scanInterval)
	for range min(int(scan.unreadCount), chunkRowCount, MaxDisplacements-len(r.displacements)) {
		scan.unreadCount--
		index := scan.unreadCount
		id, binding := *r.store.table.getRow(index).getID(), r.store.table.getBinding(index)
		isAwake := binding.Route.SpineGroup != 0 && binding.Presence != PresenceSuspended
		if isAwake && scan.reportedVersions[index] != binding.Version && r.HasLostDisplacement(&id, &binding) && !r.HasMoved(&id) {
			scan.reportedVersions[index] = binding.Version
			r.displacements = append(r.displacements, Displacement{Route: binding.Route, Version: binding.Version, Tenure: binding.Version + 1})
		}
	}
	return scan.chunkTime
}
