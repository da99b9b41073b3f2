package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	capacity = 2000 // Calls per second.
	step     = 10 * time.Microsecond
)

var invite = Request{Priority: wire.PriorityNewCall, Cost: 1}

var costs = [wire.PriorityCount]float64{wire.PriorityBackground: 2, wire.PriorityAdmittedCall: 1, wire.PriorityNewCall: 1}

// flow is a Poisson source of requests.
type flow struct {
	priority wire.Priority
	source   uint8
	rate     float64

	offeredCount, admittedCount int
}

func (f *flow) getAdmittedShare() float64 { return float64(f.admittedCount) / float64(f.offeredCount) }

// server is a queue of fixed capacity behind a limiter.
type server struct {
	limiter         *Limiter
	random          *rand.Rand
	now             clock.Time
	delay, maxDelay time.Duration
	maxSourceShare  float64
}

func newServer() *server {
	return &server{limiter: NewLimiter(timing.AdmissionTarget), random: rand.New(rand.NewPCG(1, 2))}
}

// run offers the flows for duration, with fresh counts and maximum.
func (s *server) run(duration time.Duration, flows ...*flow) {
	s.maxDelay = 0
	for _, f := range flows {
		f.offeredCount, f.admittedCount = 0, 0
	}
	for end := s.now.Add(duration); s.now < end; s.now = s.now.Add(step) {
		s.delay = max(s.delay-step, 0)
		for _, f := range flows {
			if s.random.Float64() >= f.rate*step.Seconds() {
				continue
			}
			f.offeredCount++
			if s.limiter.Admit(s.now, s.delay, Request{Priority: f.priority, Cost: costs[f.priority], Source: f.source, MaxSourceShare: s.maxSourceShare}) {
				f.admittedCount++
				s.delay += time.Duration(costs[f.priority] * float64(time.Second) / capacity)
			}
		}
		s.maxDelay = max(s.maxDelay, s.delay)
	}
}

func TestOverloadKeepsGoodputAndDelayAndEnds(t *testing.T) {
	for _, load := range []float64{1.2, 2, 5, 20} {
		s, invites := newServer(), &flow{priority: wire.PriorityNewCall, rate: load * capacity}
		s.run(5*time.Second, invites)
		s.run(10*time.Second, invites)
		require.Greater(t, float64(invites.admittedCount), 0.95*10*capacity, "load %v", load)
		require.Less(t, s.maxDelay, 4*timing.AdmissionTarget, "load %v", load)

		invites.rate = capacity / 2
		s.run(timing.AdmissionHold+time.Second, invites)
		require.False(t, s.limiter.IsLimiting(), "load %v", load)
	}
}

func TestPauseBelowCapacityRefusesNothing(t *testing.T) {
	s, invites := newServer(), &flow{priority: wire.PriorityNewCall, rate: 0.7 * capacity}
	s.run(10*time.Second, invites)
	require.Equal(t, invites.offeredCount, invites.admittedCount)

	s.now = s.now.Add(10 * time.Second)
	for range 5000 {
		require.True(t, s.limiter.Admit(s.now, 5*time.Second, invite))
	}
	s.run(5*time.Second, invites)
	require.Equal(t, invites.offeredCount, invites.admittedCount)
}

func TestBacklogThatDrainsAfterAStallRefusesNothing(t *testing.T) {
	const serviceTime, meanGap, stallPeriod = time.Second / capacity, 2 * time.Second / capacity, 3 * time.Second
	for _, stall := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		s, refusalCount := newServer(), 0
		for arrival := clock.Time(0); arrival < clock.Time(time.Minute); arrival = arrival.Add(time.Duration(s.random.ExpFloat64() * float64(meanGap))) {
			s.now = max(s.now, arrival)
			if remaining := stallPeriod - time.Duration(s.now)%stallPeriod; remaining <= stall {
				s.now = s.now.Add(remaining)
			}
			if s.limiter.Admit(s.now, s.now.Sub(arrival), invite) {
				s.now = s.now.Add(serviceTime)
			} else {
				refusalCount++
			}
		}
		assert.Zero(t, refusalCount, "stall %v", stall)
	}
}

func TestHeavyFlowAbsorbsTheRefusals(t *testing.T) {
	for name, flows := range map[string][2]*flow{
		"registration storm": {{priority: wire.PriorityBackground, rate: 5 * capacity}, {priority: wire.PriorityNewCall, rate: 0.2 * capacity}},
		"call storm":         {{priority: wire.PriorityNewCall, rate: 5 * capacity}, {priority: wire.PriorityBackground, rate: 0.05 * capacity}},
		"hot source":         {{priority: wire.PriorityNewCall, rate: 5 * capacity}, {priority: wire.PriorityNewCall, source: 1, rate: 0.2 * capacity}},
	} {
		s := newServer()
		s.run(3*time.Second, flows[0], flows[1])
		s.run(10*time.Second, flows[0], flows[1])
		require.Greater(t, flows[1].getAdmittedShare(), 0.999, name)
	}
}

func TestBothClassesProgressWhenBothAreInExcess(t *testing.T) {
	s := newServer()
	registrations, invites := &flow{priority: wire.PriorityBackground, rate: 20 * capacity}, &flow{priority: wire.PriorityNewCall, rate: 2 * capacity}
	s.run(3*time.Second, registrations, invites)
	s.run(10*time.Second, registrations, invites)
	require.Greater(t, float64(registrations.admittedCount)*costs[wire.PriorityBackground], 0.5*10*capacity)
	require.Greater(t, float64(invites.admittedCount), 0.3*10*capacity)
}

func TestRetryDelayGrowsWithTheBacklogUpToItsLimit(t *testing.T) {
	for duration, expected := range map[time.Duration]time.Duration{time.Second: 2*time.Second + timing.MinRetryAfter, time.Minute: timing.MaxQueueWait} {
		var queue RetryQueue
		now := clock.Time(time.Hour)
		require.Equal(t, timing.MinRetryAfter, queue.NewRefusal(now, time.Millisecond).RetryAfter)
		for end := now.Add(duration); now < end; now = now.Add(time.Millisecond) {
			queue.NewRefusal(now, time.Second)
		}
		require.Equal(t, expected, queue.NewRefusal(now, time.Second).RetryAfter)
		require.Equal(t, timing.MinRetryAfter, queue.NewRefusal(now.Add(2*timing.MaxQueueWait), time.Second).RetryAfter)
	}
}

func TestFeedbackIsProportionalToUse(t *testing.T) {
	var feedback Feedback
	for index := range 10_000 {
		request := invite
		if index%5 == 0 {
			request.Source = 1
		}
		feedback.Record(clock.Time(index)*clock.Time(time.Millisecond), request)
	}
	for source, expected := range []time.Duration{time.Second, time.Second / 4, 0} {
		require.InDelta(t, expected, feedback.GetDelay(time.Second, uint8(source)), float64(time.Second/50), "source %d", source)
	}
}

func TestRareInvitesPassWhateverTheDelayAndTheOtherKinds(t *testing.T) {
	limiter := NewLimiter(timing.AdmissionTarget)
	for now := clock.Time(0); now < clock.Time(time.Minute); now = now.Add(time.Millisecond) {
		limiter.Admit(now, 5*time.Second, Request{Priority: wire.PriorityBackground, Cost: 5})
		limiter.Admit(now, 5*time.Second, Request{Priority: wire.PriorityAdmittedCall, Cost: 1})
		if time.Duration(now)%time.Second == 0 { // A third of minSharedCapacity.
			require.True(t, limiter.Admit(now, 5*time.Second, invite), "at %v", time.Duration(now))
		}
	}
	require.True(t, limiter.IsLimiting())
}

func TestFragmentsOfAnInviteShareOneDecision(t *testing.T) {
	s := newServer()
	s.run(3500*time.Millisecond, &flow{priority: wire.PriorityNewCall, rate: 2 * capacity})
	admittedCount := 0
	for range 100 {
		s.run(10*time.Millisecond, &flow{priority: wire.PriorityNewCall, rate: 2 * capacity})
		fragment := Request{Priority: wire.PriorityNewCall, Tag: s.random.Uint32(), Cost: 1}
		isAdmitted := s.limiter.Admit(s.now, s.delay, fragment)
		require.Equal(t, isAdmitted, s.limiter.Admit(s.now, s.delay, fragment))
		if isAdmitted {
			admittedCount++
		}
	}
	require.InDelta(t, 50, admittedCount, 15)

}

func TestThrottleIgnoresAFewRefusals(t *testing.T) {
	for refusalCount, expected := range map[int]uint8{minRefusalCount - 1: 0, minRefusalCount: 255} {
		var throttle Throttle
		for range refusalCount {
			throttle.Record(1, false)
		}
		require.Equal(t, expected, throttle.GetShare(clock.Time(1).Add(throttleInterval)))
	}
}

func TestRepeatedTagDoesNotBypassTheLimit(t *testing.T) {
	s := newServer()
	s.run(3500*time.Millisecond, &flow{priority: wire.PriorityNewCall, rate: 2 * capacity})
	request := Request{Priority: wire.PriorityNewCall, Tag: 1, Cost: 1}
	for !s.limiter.Admit(s.now, s.delay, request) {
		s.run(time.Millisecond, &flow{priority: wire.PriorityNewCall, rate: capacity})
		request.Tag++
	}
	admittedCount := 0
	for range 100_000 {
		if s.limiter.Admit(s.now, s.delay, request) {
			admittedCount++
		}
	}
	require.GreaterOrEqual(t, admittedCount, maxDecisionRepeatCount)
	require.LessOrEqual(t, float64(admittedCount), 2*capacity*timing.AdmissionInterval.Seconds()+maxDecisionRepeatCount)
}
