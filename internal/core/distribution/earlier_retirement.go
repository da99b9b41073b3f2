package distribution

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// earlierRetirements holds the erasures that earlier versions had scheduled when a later one replaced their rollout. Without them, each
// publication would prolong the use of seized keys.
type earlierRetirements struct {
	// pending is ordered by time.
	pending []scheduledRetirement
	// generation, if isDue, is the result of GetOldestNeededGeneration.
	generation uint8
	isDue      bool
}

// scheduledRetirement permits the erasure of the outgoing keys before generation from dueTime on.
type scheduledRetirement struct {
	generation uint8
	dueTime    clock.Time
}

// GetOldestNeededGeneration returns the generation before which the router must erase its outgoing keys, whatever its stage.
func (d *Distributor) GetOldestNeededGeneration() (generation uint8, isKnown bool) {
	return d.retirements.generation, d.retirements.isDue
}

// keepRetirement must precede the replacement of the rollout. Only from announcedRound on do all portals tell phones the new keys.
func (d *Distributor) keepRetirement() {
	r, generation := &d.retirements, d.view.KeyGeneration
	if d.rollout.round < announcedRound || d.rollout.appliedStage != topology.StageActive ||
		slices.ContainsFunc(r.pending, func(other scheduledRetirement) bool { return other.generation == generation }) {
		return
	}
	r.pending = append(r.pending, scheduledRetirement{generation, d.rollout.startTime})
}

// advanceRetirements reports whether any remains.
func (d *Distributor) advanceRetirements(now clock.Time) bool {
	r := &d.retirements
	for ; len(r.pending) > 0 && now >= r.pending[0].dueTime; r.pending = r.pending[1:] {
		r.generation, r.isDue = r.pending[0].generation, true
		d.driver.RequestStage()
	}
	return len(r.pending) > 0
}
