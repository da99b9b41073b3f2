package router

import (
	"math"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
)

// buildMoveReport returns nil if no slot has moved, or if replica has not rejoined its group.
func buildMoveReport(replica *registry.Replica, view *topology.View) *status.Move {
	progress := replica.GetMoveProgress()
	if progress.Move == 0 || !replica.IsComplete() {
		return nil
	}
	remaining := min(timing.MoveDrainTime, 2*view.HandleEpoch) - clock.Now().Sub(progress.ChangeTime)
	return &status.Move{
		Version: progress.Move, SlotCount: progress.OwnedSlotCount, MovingSlotCount: progress.MovingSlotCount, UnclaimedSlotCount: progress.UnclaimedSlotCount,
		DrainSeconds: int(math.Ceil(max(remaining, 0).Seconds())),
	}
}
