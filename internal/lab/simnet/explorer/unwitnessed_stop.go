package explorer

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// unwitnessedStop is a stop of several clocks in which some router has no link to a running one. docs/promises.md assumes that it has.
type unwitnessedStop struct {
	// endTime is when the frames from before the stop have expired by the stopped clocks too.
	startTime, endTime time.Duration
}

// trackUnwitnessedStop records the stop of the routers in stopped if it is unwitnessed. The returned function must be called when they resume.
func (r *run) trackUnwitnessedStop(stopped []*simnet.Router) (endWindow func()) {
	lacksWitness := func(router *simnet.Router) bool {
		return !slices.ContainsFunc(r.network.Routers, func(neighbor *simnet.Router) bool {
			return neighbor.IsRunning() && !slices.Contains(stopped, neighbor) && router.HasLinkTo(neighbor)
		})
	}
	if len(stopped) == 1 || !slices.ContainsFunc(stopped, lacksWitness) {
		return func() {}
	}
	r.counts["unwitnessed stop"]++
	stop := &unwitnessedStop{r.network.GetTime(), math.MaxInt64}
	r.unwitnessedStops = append(r.unwitnessedStops, stop)
	return func() { stop.endTime = r.network.GetTime() + timing.LinkQuarantineTime }
}

// followsUnwitnessedStop reports whether a frame from before an unwitnessed stop can be in flight at violationTime.
func (r *run) followsUnwitnessedStop(violationTime time.Duration) bool {
	return slices.ContainsFunc(r.unwitnessedStops, func(stop *unwitnessedStop) bool {
		return stop.startTime <= violationTime && violationTime <= stop.endTime
	})
}
