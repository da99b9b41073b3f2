package admission

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// usageDecay is applied once per interval. A steady rate then sums to the cost of one usageMemory.
	usageDecay  = 0.9
	minUsage    = 0.01
	usageMemory = 10 * timing.AdmissionInterval
	// registrationDiscount gives registrations 4/7 of a bottleneck, which keeps them above half despite noise.
	registrationDiscount = 0.75
	// minRegistrationShare is what they get even if they all have one source, and the invites have many.
	minRegistrationShare = 0.55
	// prepaidShare of a login's cost covers its second handshake, and its registration with some retransmissions.
	prepaidShare = 0.5
)

// usage is the recently admitted cost.
type usage struct {
	total   float64
	kinds   [kindCount]float64
	sources [256]float32
	// credit is what admitted logins have paid for their later steps.
	credit float64
}

func (u *usage) add(request Request) {
	u.total += request.Cost
	u.kinds[request.Kind] += request.Cost
	u.sources[request.Source] += float32(request.Cost)
	switch request.Kind {
	case KindLogin:
		u.credit += prepaidShare * request.Cost
	case KindRegistration:
		u.credit = max(u.credit-request.Cost, 0)
	default:
	}
}

// isPrepaid reports whether request needs no tokens. The later steps of a login arrive after its first has
// raised the delay. Refusing them would waste that work, and their retries would delay roams and wakes.
func (u *usage) isPrepaid(request Request) bool {
	return request.Kind == KindRegistration && u.credit >= request.Cost
}

// lacksRegistrations reports whether registrations have had less than their minimum share.
func (u *usage) lacksRegistrations(request Request) bool {
	return u.kinds[KindInvite] > (1-max(minRegistrationShare, request.MinShare))*u.total
}

// getShare returns a mean of the shares of the request's source and of its kind. In the latter, logins
// and other registrations count half as one kind. Registrations below their minimum get a share near zero, so they are
// refused last.
func (u *usage) getShare(request Request) float64 {
	kindUsage := u.kinds[request.Kind]
	if request.Kind != KindInvite {
		if u.lacksRegistrations(request) {
			return request.Cost / u.total
		}
		kindUsage = registrationDiscount * (kindUsage + u.kinds[KindLogin] + u.kinds[KindRegistration]) / 2
	}
	return (kindUsage + float64(u.sources[request.Source])) / (2 * (u.total + request.Cost))
}

// getDecayFactor returns the share of a usage that remains after elapsed. It depends on the time and not
// on the number of requests, so that sparse requests do not preserve the trace of an earlier one.
func getDecayFactor(elapsed time.Duration) float64 {
	return math.Pow(usageDecay, float64(elapsed/timing.AdmissionInterval))
}

func (u *usage) decay(factor float64) {
	u.total = decayValue(u.total, factor)
	u.credit = decayValue(u.credit, math.Cbrt(factor)) // It lasts for the round trips of a login.
	for kind, value := range u.kinds {
		u.kinds[kind] = decayValue(value, factor)
	}
	u.decaySources(factor)
}

func (u *usage) decaySources(factor float64) {
	for source := range u.sources {
		u.sources[source] = decayValue(u.sources[source], factor)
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
