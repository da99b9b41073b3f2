package sim

import (
	"context"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/shard"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// publishUpdate tells the other shards that identity has roamed to region or, if that is zero, has been disrupted.
func (w *world) publishUpdate(identity history.Identity, region history.Region) {
	if w.member != nil {
		w.member.PublishUpdate(shard.Update{Identity: uint32(identity), Region: uint16(region)})
	}
}

func (w *world) applyUpdatesPeriodically(ctx context.Context) {
	for sleepUntil(ctx, clock.Now().Add(publishInterval)) == nil {
		for _, update := range w.member.TakeUpdates() {
			switch {
			case int(update.Identity) >= w.load.Phones || w.locations[update.Identity].isLocal:
			case update.Region == 0:
				w.disruptionTimes[update.Identity].Store(int64(clock.Now()))
			default:
				w.roamedRegions[update.Identity].Store(uint32(update.Region))
			}
		}
	}
}
