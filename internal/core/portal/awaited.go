package portal

import (
	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxAwaitedCount bounds one generation of awaitedDeliveries at about 2 MiB.
const maxAwaitedCount = 1 << 16

// awaitedDeliveries holds the delivery IDs that a registration has named before their handshakes, for one to two generations. The reply to
// a wake can overtake an initiation that is lost or late. That attachment would otherwise stay unregistered, which shows the wake in a dump.
type awaitedDeliveries struct {
	current, previous erasable.Map[uint64, struct{}]
	// generation counts the multiples of timing.AwaitedDeliveryInterval.
	generation clock.Time
}

func (a *awaitedDeliveries) addDelivery(delivery uint64) {
	if a.current.Len() < maxAwaitedCount {
		a.current.Set(delivery, struct{}{})
	}
}

// takeDelivery erases delivery, and reports whether it was present.
func (a *awaitedDeliveries) takeDelivery(delivery uint64) bool {
	count := a.current.Len() + a.previous.Len()
	a.current.Delete(delivery)
	a.previous.Delete(delivery)
	return a.current.Len()+a.previous.Len() < count
}

// eraseOldest erases the previous generation if a new one has begun at now.
func (a *awaitedDeliveries) eraseOldest(now clock.Time) {
	if generation := now / clock.Time(timing.AwaitedDeliveryInterval); generation != a.generation {
		a.previous.Clear()
		a.current, a.previous, a.generation = a.previous, a.current, generation
	}
}
