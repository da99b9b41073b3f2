package registry

import (
	"runtime"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// A code row is a row of version 1 whose spine handle holds an enrollment.CodeRow. It is replicated, stored and moved like a
// binding. No later version exists, so any member's copy is final, and reading one needs no lease.

// maxPendingCodeRowCount bounds the code rows that await their commit or their report. The issuer repeats the rest.
const maxPendingCodeRowCount = pipelineCount

func appendCodeRow(buffer []byte, id *identity.ID, codeRow *enrollment.CodeRow) []byte {
	fields := Binding{Version: 1}
	codeRow.Append(fields.Route.SpineHandle[:0:enrollment.CodeRowSize])
	return appendRow(buffer, id, &fields)
}

func (r *row) isCodeRow() bool {
	return string(r[versionOffset-len(enrollment.CodeRowSuffix):versionOffset]) == enrollment.CodeRowSuffix
}

func (r *row) getCodeRow() enrollment.CodeRow {
	return enrollment.ParseCodeRow([enrollment.CodeRowSize]byte(r[spineHandleOffset:]))
}

func (t *table) lookupCodeRow(id *identity.ID) (enrollment.CodeRow, bool) {
	defer runtime.KeepAlive(t)
	if _, index, found := t.find(id[:]); found {
		return t.getRow(index).getCodeRow(), true
	}
	return enrollment.CodeRow{}, false
}

// codeRegistrar is a leader's compare-and-swap on code rows. They join the mover's entries, so none follows the release of its slot.
type codeRegistrar struct {
	table *table
	mover *mover
	// pending holds the rows that this leader has queued or proposed, and has not applied.
	pending   map[identity.ID]struct{}
	committed []enrollment.CodeRow
}

// submitRow requires a leader that has applied all entries of earlier terms.
func (c *codeRegistrar) submitRow(codeRow *enrollment.CodeRow) {
	id := codeRow.Key.GetRowID()
	_, isPending := c.pending[id]
	if isPending || !c.mover.mayChangeSlot(id.GetSlot()) || len(c.pending)+len(c.committed) >= maxPendingCodeRowCount {
		return
	}
	if stored, found := c.table.lookupCodeRow(&id); found {
		c.committed = append(c.committed, stored)
	} else if c.table.getRowCount() < maxBindingCount {
		entry := c.mover.reserveRows(1)
		entry.rows, c.pending[id] = appendCodeRow(entry.rows, &id, codeRow), struct{}{}
	}
}

func (c *codeRegistrar) recordAppliedRows(rows []byte) {
	if len(c.pending) == 0 {
		return
	}
	for applied := range iterateRows(rows) {
		if _, isPending := c.pending[*applied.getID()]; isPending {
			delete(c.pending, *applied.getID())
			stored, _ := c.table.lookupCodeRow(applied.getID())
			c.committed = append(c.committed, stored)
		}
	}
}

// SubmitCodeRow proposes codeRow unless the group has a row for its key. Either way, TakeCommittedCodeRows later returns the row
// that the group holds. It returns none if the replica is not the serving leader of that slot, has no room, or loses its role.
func (r *Replica) SubmitCodeRow(codeRow *enrollment.CodeRow) {
	if r.IsLeader() {
		r.scheduler.hasWork = true
		r.leadership.codes.submitRow(codeRow)
	}
}

// TakeCommittedCodeRows returns the results of SubmitCodeRow since the previous call.
func (r *Replica) TakeCommittedCodeRows() (committed []enrollment.CodeRow) {
	if r.leadership != nil {
		committed, r.leadership.codes.committed = r.leadership.codes.committed, nil
	}
	return committed
}
