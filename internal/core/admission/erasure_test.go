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

const requestTime = clock.Time(time.Hour)

func TestTimerErasesEveryTraceOfARequest(t *testing.T) {
	quota, feedback, throttle := new(Quota), new(Feedback), new(Throttle)
	newGates := func() Gates { return Gates{1: {Limiter: NewLimiter(timing.AdmissionTarget)}} }
	gates := newGates()
	quota.Check(requestTime, 7, wire.ClassInvite)
	feedback.Record(requestTime, invite)
	throttle.Record(requestTime, true)
	gates[1].Limiter.Admit(requestTime, 0, invite)
	loginBacklog, yield := new(BacklogReport), new(Yield)
	loginBacklog.Record(requestTime, wire.FlagLoginBacklog)
	yield.Update(requestTime, true)
	newUplink := func() *UplinkGate {
		return &UplinkGate{uplinkState: uplinkState{backlogLimiter: *NewLimiter(timing.UplinkAdmissionTarget), queueLimiter: *NewLimiter(timing.UplinkAdmissionTarget)}}
	}
	uplink := newUplink()
	uplink.getBacklog = func() time.Duration { return 0 }
	uplink.Admit(requestTime, invite)
	uplink.getBacklog = nil // Functions are never equal.
	type advancer interface{ Advance(clock.Time) clock.Time }
	for _, test := range []struct{ used, initial advancer }{
		{quota, new(Quota)}, {feedback, new(Feedback)}, {throttle, new(Throttle)}, {gates, newGates()}, {loginBacklog, new(BacklogReport)}, {yield, new(Yield)},
		{uplink, newUplink()},
	} {
		expiry := test.used.Advance(requestTime)
		require.NotEqual(t, test.initial, test.used)
		for ; expiry != clock.Never; expiry = test.used.Advance(expiry) {
			require.Less(t, expiry.Sub(requestTime), 10*time.Second)
		}
		require.Equal(t, test.initial, test.used)
	}
}

func TestLaterLoginsDoNotPreserveACallInTheBaseline(t *testing.T) {
	var withCall, withoutCall callBaseline
	withCall.update(requestTime)
	withCall.recordAdmission()
	for _, baseline := range []*callBaseline{&withCall, &withoutCall} {
		for _, elapsed := range []time.Duration{3 * time.Second, 6 * time.Second, 8 * time.Second} {
			baseline.update(requestTime.Add(elapsed))
		}
		for now := baseline.updateTime; now.Sub(requestTime) < 10*time.Second; {
			now = baseline.advance(now)
		}
	}
	require.Equal(t, withoutCall, withCall)
}

func TestSparseRequestsDoNotPreserveAnotherSource(t *testing.T) {
	limiter, feedback := NewLimiter(timing.AdmissionTarget), new(Feedback)
	for second := range 5 {
		request, now := Request{Priority: wire.PriorityNewCall, Cost: 5, Source: uint8(min(second, 1))}, requestTime.Add(time.Duration(second)*time.Second)
		limiter.Admit(now, 0, request)
		feedback.Record(now, request)
	}
	require.Zero(t, limiter.usage.sources[0])
	require.Zero(t, feedback.usage.sources[0])
}

func TestQuotaCountsExactlyAndClearsEveryTable(t *testing.T) {
	var quota Quota
	random, expected, tables := rand.New(rand.NewPCG(1, 2)), map[[2]uint64]int{}, map[int][]quotaSlot{}
	for range 20_000 {
		key, class := random.Uint64N(1000), random.Uint64N(uint64(wire.ClassCount))
		expected[[2]uint64{key, class}]++
		require.Equal(t, expected[[2]uint64{key, class}], quota.incrementCounter(requestTime, key*countersPerKey+class))
		tables[len(quota.slots)] = quota.slots
	}
	quota.Advance(requestTime.Add(timing.QuotaWindow))
	require.Greater(t, len(tables), 1)
	for size, table := range tables {
		require.Equal(t, make([]quotaSlot, size), table)
	}
}

func TestRequestsShareNoCounterWithFrames(t *testing.T) {
	var quota Quota
	for key := range uint64(3) {
		for class := range wire.ClassCount {
			quota.Check(requestTime, key, class)
		}
	}
	require.Equal(t, 1, quota.CountRequest(requestTime, 1))
}

// A woken phone repeats its registration until the fence ends, so the source must disappear well within 10 s of the last one.
func TestOverloadedLimiterErasesTheSourceOfARegistration(t *testing.T) {
	const source, maxRetention = 7, 2500 * time.Millisecond
	for _, period := range []time.Duration{time.Millisecond, 99 * time.Millisecond, 499 * time.Millisecond} {
		for _, loadDuration := range []time.Duration{0, 1500 * time.Millisecond, maxRetention} {
			limiter, start := NewLimiter(timing.AdmissionTarget), requestTime
			for !limiter.IsLimiting() {
				start = start.Add(time.Millisecond)
				limiter.Admit(start, time.Second, invite)
			}
			require.True(t, limiter.Admit(start, time.Second, Request{Priority: wire.PriorityAdmittedCall, Cost: 0.3, Source: source}))
			require.NotZero(t, limiter.usage.sources[source])
			now := start
			for now.Add(period).Sub(start) <= loadDuration {
				now = now.Add(period)
				limiter.Admit(now, time.Second, invite)
			}
			for now <= start.Add(maxRetention) {
				now = limiter.Advance(now)
			}
			require.Zero(t, limiter.usage.sources[source], "one invite per %v for %v", period, loadDuration)
		}
	}
}
