package lighthouse

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// SetNeighborClockReader has no effect. It goes away with its last caller.
func (l *Lighthouse) SetNeighborClockReader(func(topology.RouterID) (time.Time, clock.Time)) {}
