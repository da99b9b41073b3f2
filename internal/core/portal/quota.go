package portal

import (
	"cmp"
	"math"
	"slices"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// The noise of a frameQuota is the sum of two uniform terms of quotaNoiseBits each. One frame then changes its
	// distribution by 1/64, and takes it below the limit once in 4,096 windows.
	quotaNoiseBits = 6
	maxNoiseTerm   = 1<<quotaNoiseBits - 1
)

// frameQuota holds, by class, the number of frames that an attachment may still send in this timing.QuotaWindow.
//
// A phone repeats messages for minutes if its peer or its lighthouse group is silent, so an exact count would mark it.
// Every attachment therefore has a frameQuota, which starts at admission.SenderLimits plus noise that is recorded nowhere.
type frameQuota [wire.ClassCount]int16

// refill starts a new window. A class whose quota was exceeded gets no noise, which holds a flood to the exact limit.
func (q *frameQuota) refill(randomBits uint64) {
	for class, limit := range admission.SenderLimits {
		noise := int(randomBits&maxNoiseTerm + randomBits>>quotaNoiseBits&maxNoiseTerm)
		if q[class] < 0 {
			noise = 0
		}
		q[class] = int16(limit + noise)
		randomBits >>= 2 * quotaNoiseBits
	}
}

// chargeQuota counts one frame of entry.
func (p *Portal) chargeQuota(now clock.Time, entry *attachment, class wire.Class) admission.QuotaDecision {
	if p.advanceQuotas(now) == clock.Never {
		p.quotaWindowEnd = now.Add(timing.QuotaWindow)
	}
	entry.quota[class] = max(entry.quota[class], math.MinInt16+1) - 1
	return admission.GetVerdict(class, -int(entry.quota[class]))
}

// advanceQuotas refills all quotas if their window has ended, and returns when to call it again.
func (p *Portal) advanceQuotas(now clock.Time) clock.Time {
	if p.quotaWindowEnd != 0 && now >= p.quotaWindowEnd {
		p.quotaWindowEnd = 0
		for entry := range p.attachments.visitBatch(0, 1) {
			if slices.Min(entry.quota[:]) < 0 {
				p.quotaWindowEnd = now.Add(timing.QuotaWindow) // The next refill restores the noise, also on an idle portal.
			}
			entry.quota.refill(p.Random.Uint64())
		}
	}
	return cmp.Or(p.quotaWindowEnd, clock.Never)
}
