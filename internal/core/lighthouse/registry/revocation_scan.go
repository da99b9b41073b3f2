package registry

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
)

// maxScannedRowCount bounds the rows of one step of a revocationScan, of which only chunkRowCount may be bindings. Any other row costs
// just the read of its kind, and a revocation list can have millions.
const maxScannedRowCount = 64 * chunkRowCount

type revocationHash = [revocation.HashSize]byte

// revocationScan finds the bindings of newly revoked members. A revocation holds only a hash of the identity, so the scan hashes every binding.
type revocationScan struct {
	// current holds the revocations of the pass in progress, and added those of the next.
	current, added map[revocationHash]bool
	// unreadCount is the number of rows, from the first, that the pass has yet to check.
	unreadCount rowIndex
	chunkTime   clock.Time
}

// NotifyRevoked makes a complete replica add a Displacement for the awake phone of the identity whose hash starts with hash. The
// replica calls it for each committed revocation row.
func (r *Replica) NotifyRevoked(hash []byte) {
	if scan := &r.revocationScan; r.IsComplete() {
		if scan.added == nil {
			scan.added = map[revocationHash]bool{}
		}
		scan.added[revocationHash(hash)], r.scheduler.hasWork = true, true
	}
}

// scanForRevokedPhones returns when it must run again.
func (r *Replica) scanForRevokedPhones(now clock.Time) clock.Time {
	scan, t := &r.revocationScan, r.store.table
	if scan.unreadCount == 0 {
		if scan.current, scan.added = scan.added, nil; scan.current == nil {
			return clock.Never
		}
		scan.unreadCount, scan.chunkTime = rowIndex(t.getRowCount()), now
	}
	if now < scan.chunkTime {
		return scan.chunkTime
	}
	scan.chunkTime = now.Add(scanInterval)
	endIndex := scan.unreadCount - min(scan.unreadCount, maxScannedRowCount)
	for bindingBudget := min(chunkRowCount, MaxDisplacements-len(r.displacements)); bindingBudget > 0 && scan.unreadCount > endIndex; {
		scan.unreadCount--
		if !t.getRow(scan.unreadCount).isBinding() {
			continue
		}
		bindingBudget--
		id, binding := *t.getRow(scan.unreadCount).getID(), t.getBinding(scan.unreadCount)
		if binding.Route.SpineGroup == 0 || binding.Presence == PresenceSuspended || r.HasMoved(&id) {
			continue
		}
		if hash := id.Hash(); scan.current[revocationHash(hash[:])] {
			r.displacements = append(r.displacements, Displacement{Route: binding.Route, IsRevocation: true})
		}
	}
	return scan.chunkTime
}
