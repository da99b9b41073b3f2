package registry

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ownership derives, from the view's history and the committed slot records, which slots the group serves
// and which moves it has yet to perform.
type ownership struct {
	store   *store
	view    *topology.View
	history topology.SlotHistory

	progress MoveProgress
	// slotChangeCount is the table's at progress.ChangeTime.
	slotChangeCount uint64
	// countTime is when progress is next counted if no slot record changes.
	countTime clock.Time
}

// MoveProgress is a replica's view of its group's part in the latest move.
type MoveProgress struct {
	Move uint64
	// OwnedSlotCount is the number of slots that the group serves, and MovingSlotCount of those for which it has steps left.
	OwnedSlotCount, MovingSlotCount int
	// UnclaimedSlotCount is the number of slots that it has released to a retiring group, and not yet erased. An empty group releases its slots unasked.
	UnclaimedSlotCount int
	// ChangeTime is that of the latest step, or of the replica's start.
	ChangeTime clock.Time
}

func newOwnership(store *store, view *topology.View) *ownership {
	return &ownership{store: store, view: view, history: view.GetSlotHistory()}
}

func (o *ownership) setView(view *topology.View) { o.view, o.history = view, view.GetSlotHistory() }

// hasMoves reports whether the replica knows of any move, finished or not.
func (o *ownership) hasMoves() bool { return o.view.Move != 0 || o.store.table.slots != nil }

func (o *ownership) isOwned(slot int) bool {
	record, state := o.store.table.getSlotRecord(slot), &o.store.state
	if record.version == 0 {
		return o.history.GetInitialOwner(slot) == state.Group
	}
	// A snapshot may bring the record before the bindings that preceded it in the log.
	isApplied := record.entryIndex <= state.AppliedIndex || record.recoveryCount < state.RecoveryCount
	return record.getState() >= slotAcquired && isApplied
}

func (o *ownership) hasMoved(id *identity.ID) bool { return o.hasMoves() && !o.isOwned(id.GetSlot()) }

func (o *ownership) findOwner(slot int) (owner topology.GroupID, isOwned bool) {
	if o.isOwned(slot) {
		return o.view.Self.Group, true
	}
	if record := o.store.table.getSlotRecord(slot); record.getMove() > o.view.Move {
		return record.owner, false // The leader has a newer view.
	}
	if move, found := o.findNextMove(slot); found && move.HasSource() {
		return o.getOtherParty(move), false
	}
	return o.view.Slots[slot], false
}

// getOtherParty returns the source of a move to this group, or the target of a move from it.
func (o *ownership) getOtherParty(move topology.Move) topology.GroupID {
	if move.Target == o.view.Self.Group {
		return move.Source
	}
	return move.Target
}

// findNextMove returns the first move of slot, to or from this group, that the group has not finished.
func (o *ownership) findNextMove(slot int) (topology.Move, bool) {
	record := o.store.table.getSlotRecord(slot)
	for move := range o.history.IterateMoves(slot) {
		switch {
		case move.Version < record.getMove():
		case move.Target == o.view.Self.Group:
			if !o.isOwned(slot) {
				return move, true
			}
		case move.Source == o.view.Self.Group && record.getState() != slotErased:
			return move, true
		}
	}
	return topology.Move{}, false
}

// findReturningMove returns the move that brings slot back from another group after its next move, if that is one from this group.
func (o *ownership) findReturningMove(slot int) (topology.Move, bool) {
	if outgoing, found := o.findNextMove(slot); found && outgoing.Target != o.view.Self.Group {
		for move := range o.history.IterateMoves(slot) {
			if move.Version > outgoing.Version && move.Target == o.view.Self.Group {
				return move, move.HasSource()
			}
		}
	}
	return topology.Move{}, false
}

// hasFinished reports whether move is one of slot's, and this group has finished its part in it.
func (o *ownership) hasFinished(slot int, move topology.Move) bool {
	next, _ := o.findNextMove(slot)
	for candidate := range o.history.IterateMoves(slot) {
		if candidate == next || candidate == move {
			return candidate != next
		}
	}
	return false
}

func (o *ownership) updateProgress(now clock.Time) {
	p, t := &o.progress, o.store.table
	if p.Move != o.view.Move || o.slotChangeCount != t.slotChangeCount {
		*p, o.slotChangeCount = MoveProgress{Move: o.view.Move, ChangeTime: now}, t.slotChangeCount
	} else if p.MovingSlotCount == 0 || now < o.countTime {
		return
	}
	p.OwnedSlotCount, p.MovingSlotCount, p.UnclaimedSlotCount, o.countTime = 0, 0, 0, now.Add(timing.MoveReviewInterval)
	finalOwners := slices.Compact(slices.Clone(o.view.Slots))
	for slot := range topology.SlotCount {
		if o.isOwned(slot) {
			p.OwnedSlotCount++
		}
		if _, isMoving := o.findNextMove(slot); isMoving || t.getSlotRecord(slot).getState() == slotAcquired {
			p.MovingSlotCount++
		}
		if record := t.getSlotRecord(slot); record.version != 0 && record.getState() == slotReleased && !slices.Contains(finalOwners, record.owner) {
			p.UnclaimedSlotCount++
		}
	}
}

// slotEraser is a replica's search for bindings of erased slots.
type slotEraser struct {
	// slotChangeCount is the table's at the start of the search.
	slotChangeCount uint64
	nextRow         int
	isRunning       bool
	// chunkTime is the arrival of the latest chunk of a snapshot.
	chunkTime clock.Time
}

// advance returns when it must run again. It needs a lease that started after every chunk. The table could
// otherwise hold the bindings of a slot that has returned, and not yet the record that says so.
func (e *slotEraser) advance(now clock.Time, store *store, leaseStart clock.Time) clock.Time {
	t := store.table
	if e.slotChangeCount != t.slotChangeCount && !e.isRunning {
		e.slotChangeCount, e.nextRow, e.isRunning = t.slotChangeCount, 0, true
	}
	if !e.isRunning || leaseStart <= e.chunkTime {
		return clock.Never
	}
	e.nextRow = t.scanSlotMembers(e.nextRow, func(index rowIndex, slot int) {
		if t.getSlotRecord(slot).getState() == slotErased {
			t.eraseRow(index)
			store.hasChanged = true
		}
	})
	e.isRunning = e.nextRow < t.getRowCount()
	return now.Add(timing.MoveErasureInterval)
}
