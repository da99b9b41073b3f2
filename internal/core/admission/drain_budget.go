package admission

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// drainShare of the capacity is what the admitted calls may take while a backlog drains. It is below maxAdmittedShare, so
	// that false priorities keep the budget exhausted.
	drainShare = 2.0 / 3
	// drainBurst times the capacity is the cost by which their retransmissions may exceed that share.
	drainBurst = 250 * time.Millisecond
)

// drainBudget is a token bucket for the admitted calls. While a backlog drains, almost no new work passes, so they exceed
// maxAdmittedShare of the work without any false priority. The zero value is full.
type drainBudget struct {
	usedCost float64
}

func getDrainBurstCost(capacity float64) float64 { return capacity * drainBurst.Seconds() }

// covers reports whether request may borrow tokens, although usage.mayBorrow is false.
func (b *drainBudget) covers(request Request, usage *usage, capacity float64) bool {
	sourceCost := float64(usage.sources[request.Source].admittedCalls)
	isWithinSourceShare := request.MaxSourceShare == 0 || sourceCost <= request.MaxSourceShare*drainShare*capacity*usageMemory.Seconds()
	return isWithinSourceShare && b.usedCost <= getDrainBurstCost(capacity)
}

// charge counts an admitted request.
func (b *drainBudget) charge(request Request, capacity float64) {
	if request.Priority == wire.PriorityAdmittedCall {
		b.usedCost = min(b.usedCost+request.Cost, 2*getDrainBurstCost(capacity))
	}
}

// refill follows the rate in force once the budget is exhausted, because the admitted calls then keep the backlog themselves.
func (b *drainBudget) refill(elapsed time.Duration, capacity, rate float64) {
	if b.usedCost <= getDrainBurstCost(capacity) {
		rate = capacity
	}
	b.usedCost = max(b.usedCost-drainShare*rate*elapsed.Seconds(), 0)
}
