package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// usageDecay is applied once per interval. A steady rate then sums to the cost of one usageMemory.
	usageDecay  = 0.9
	minUsage    = 0.01
	usageMemory = 10 * timing.AdmissionInterval
	// defaultBackgroundShare of the new work goes to background requests, even if they all have one source and the calls have many.
	defaultBackgroundShare = 0.58
	// maxAdmittedShare bounds what false priorities can take. Admitted calls have about half of the cost in an honest load.
	maxAdmittedShare = 0.75
)

// usage is the recently admitted cost.
type usage struct {
	total      float64
	priorities [wire.PriorityCount]float64
	sources    [256]sourceUsage
}

type sourceUsage struct {
	// admittedCalls is the part of total that had wire.PriorityAdmittedCall.
	total, admittedCalls float32
}

func (u *usage) add(request Request) {
	u.total += request.Cost
	u.priorities[request.Priority] += request.Cost
	u.sources[request.Source].total += float32(request.Cost)
	if request.Priority == wire.PriorityAdmittedCall {
		u.sources[request.Source].admittedCalls += float32(request.Cost)
	}
}

// mayBorrow reports whether request may take tokens in advance, because less urgent work has had more than its minimum share and can yield.
// No router can verify a priority, so beyond that share and that of its source the request competes like any other.
func (u *usage) mayBorrow(request Request) bool {
	source := &u.sources[request.Source]
	isWithinSourceShare := func(sourceCost float32) bool {
		return request.MaxSourceShare == 0 || float64(sourceCost) <= request.MaxSourceShare*u.total
	}
	switch request.Priority {
	case wire.PriorityAdmittedCall:
		return u.priorities[request.Priority] <= maxAdmittedShare*u.total && isWithinSourceShare(source.admittedCalls)
	case wire.PriorityNewCall:
		return u.getBackgroundSurplus(request) > 0 && isWithinSourceShare(source.total)
	default:
		return false
	}
}

// getBackgroundSurplus returns by how much the background work exceeds its minimum share of the new work.
func (u *usage) getBackgroundSurplus(request Request) float64 {
	background, newCalls := u.priorities[wire.PriorityBackground], u.priorities[wire.PriorityNewCall]
	return background - cmp.Or(request.BackgroundShare, defaultBackgroundShare)*(background+newCalls)
}

// isBelowMinShare reports whether request is background work that lacks its minimum share.
func (u *usage) isBelowMinShare(request Request) bool {
	return request.Priority == wire.PriorityBackground && u.getBackgroundSurplus(request) < 0
}

// getShare returns the mean of the shares of the request's source and of its priority. Background work below its minimum gets
// a share near zero, so it is refused last.
func (u *usage) getShare(request Request) float64 {
	if u.isBelowMinShare(request) {
		return request.Cost / (u.total + request.Cost)
	}
	return (u.priorities[request.Priority] + float64(u.sources[request.Source].total)) / (2 * (u.total + request.Cost))
}

// getDecayFactor returns the share of a usage that remains after elapsed. It depends on the time and not
// on the number of requests, so that sparse requests do not preserve the trace of an earlier one.
func getDecayFactor(elapsed time.Duration) float64 {
	return math.Pow(usageDecay, float64(elapsed/timing.AdmissionInterval))
}

func (u *usage) decay(factor float64) {
	u.total = decayValue(u.total, factor)
	for priority, value := range u.priorities {
		u.priorities[priority] = decayValue(value, factor)
	}
	u.decaySources(factor)
}

func (u *usage) decaySources(factor float64) {
	for index, source := range &u.sources {
		u.sources[index] = sourceUsage{decayValue(source.total, factor), decayValue(source.admittedCalls, factor)}
	}
}

// decayValue replaces a small remainder with zero. It would date the last request, and slow the arithmetic.
func decayValue[Value float32 | float64](value Value, factor float64) Value {
	value *= Value(factor)
	if value < minUsage {
		return 0
	}
	return value
}
