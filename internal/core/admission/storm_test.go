package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Ten limiters watch one queue. All get invites in excess, and one also gets a storm of logins.
func TestStormAtOneLimiterGetsHalfOfASharedBottleneck(t *testing.T) {
	const limiterCount, warmup, duration = 10, 10 * time.Second, 20 * time.Second
	var limiters [limiterCount]*Limiter
	for index := range limiters {
		limiters[index] = NewLimiter(timing.AdmissionTarget)
	}
	random, login := rand.New(rand.NewPCG(1, 2)), Request{Priority: wire.PriorityBackground, Cost: 5}
	var delay time.Duration
	var admittedCosts [wire.PriorityCount]float64
	offer := func(now clock.Time, limiter *Limiter, request Request, rate float64) {
		limiter.SetLoginBacklog(limiters[0].HasLoginBacklog(now))
		switch {
		case random.Float64() >= rate*step.Seconds():
		case !limiter.Admit(now, delay, request):
			limiter.NewRefusal(now, request)
		default:
			delay += time.Duration(request.Cost * float64(time.Second) / capacity)
			admittedCosts[request.Priority] += request.Cost
		}
	}
	for now := clock.Time(step); now < clock.Time(warmup+duration); now = now.Add(step) {
		delay = max(delay-step, 0)
		offer(now, limiters[random.IntN(limiterCount)], invite, 1.25*capacity)
		offer(now, limiters[0], login, capacity/2)
		if now == clock.Time(warmup) {
			admittedCosts = [wire.PriorityCount]float64{}
		}
	}
	require.Greater(t, admittedCosts[wire.PriorityBackground], 0.5*capacity*duration.Seconds())
	require.Greater(t, admittedCosts[wire.PriorityNewCall], 0.15*capacity*duration.Seconds())
}

func TestRegistrationsOfOneSourceGetHalfAgainstTheInvitesOfMany(t *testing.T) {
	s, flows := newServer(), []*flow{{priority: wire.PriorityBackground, rate: 2 * capacity}}
	for source := range uint8(9) {
		flows = append(flows, &flow{priority: wire.PriorityNewCall, source: source + 1, rate: capacity / 4})
	}
	s.run(3*time.Second, flows...)
	s.run(10*time.Second, flows...)
	require.InDelta(t, 0.55, float64(flows[0].admittedCount)*costs[wire.PriorityBackground]/(10*capacity), 0.05)
}

func TestAdmittedLoginsFinishAlthoughTheyHaveRaisedTheDelay(t *testing.T) {
	const loginCount = 200
	limiter, now := NewLimiter(timing.AdmissionTarget), clock.Time(time.Hour)
	for range loginCount {
		require.True(t, limiter.Admit(now, 0, Request{Priority: wire.PriorityBackground, Cost: 5}))
	}
	countAdmitted := func() (count int) {
		for range loginCount {
			now = now.Add(2 * time.Millisecond)
			if limiter.Admit(now, time.Second, Request{Priority: wire.PriorityAdmittedCall, Cost: 1.3}) {
				count++
			}
		}
		return count
	}
	require.Equal(t, loginCount, countAdmitted())
}

func TestFeedbackCountsRegistrationsOnlyBeyondTheirMinimumShare(t *testing.T) {
	for registrationCost, isCounted := range map[float64]bool{0.5: false, 10: true} {
		var feedback Feedback
		for now := clock.Time(0); now < clock.Time(10*time.Second); now = now.Add(time.Millisecond) {
			feedback.Record(now, invite)
			feedback.Record(now, Request{Priority: wire.PriorityBackground, Source: 1, Cost: registrationCost})
		}
		require.Equal(t, isCounted, feedback.GetDelay(time.Second, 1) > time.Second/10, "cost %v", registrationCost)
	}
}
