package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// pacerFixture is a repairPacer with its clock and its uplink's jitter.
type pacerFixture struct {
	repairPacer
	now    clock.Time
	jitter time.Duration
}

func newRepairedPacer(cutDuration time.Duration) *pacerFixture {
	f := &pacerFixture{now: clock.Time(time.Hour)}
	for range cutDuration / timing.HealthInterval {
		f.now = f.now.Add(timing.HealthInterval)
		f.recordHealth(f.now, false)
	}
	return f
}

// offerLogins offers requestCount logins in each second of duration, and returns how many the last second has admitted.
func (f *pacerFixture) offerLogins(duration time.Duration, requestCount int, queueDelay time.Duration) (admittedCount int) {
	for range duration / time.Second {
		admittedCount = 0
		for index := range requestCount {
			if _, isAdmitted := f.admit(f.now.Add(time.Second*time.Duration(index)/time.Duration(requestCount)), queueDelay, f.jitter); isAdmitted {
				admittedCount++
			}
		}
		f.now = f.now.Add(time.Second)
		f.recordHealth(f.now, true)
	}
	return admittedCount
}

func TestLoginsGetTheSpareCapacityAfterARepair(t *testing.T) {
	f := newRepairedPacer(time.Minute)
	require.Less(t, f.offerLogins(time.Second, 1000, 0), 12)
	require.Equal(t, 1000, f.offerLogins(10*time.Second, 1000, 0))
	require.Less(t, f.offerLogins(4*time.Second, 1000, timing.UplinkAdmissionTarget), 50)
}

func TestStandingQueueEndsThePacing(t *testing.T) {
	require.Equal(t, 100, newRepairedPacer(time.Minute).offerLogins(timing.StandingQueueTime+2*time.Second, 100, time.Second))
}

func TestStartOfARelayCausesNoPacing(t *testing.T) {
	require.Equal(t, 100, newRepairedPacer(timing.HealthDelay).offerLogins(time.Second, 100, 0))
}

func TestPacerErasesTheTimesOfRequests(t *testing.T) {
	used, unused := newRepairedPacer(time.Minute), newRepairedPacer(time.Minute)
	used.offerLogins(3*time.Second, 100, 0)
	used.offerLogins(9*time.Second, 0, 0)
	unused.offerLogins(12*time.Second, 0, 0)
	require.Equal(t, unused, used)
	used.offerLogins(timing.RepairPacingTimeout, 0, 0)
	require.Zero(t, used.repairPacer)
}

// Each second without a queue keeps the queue from counting as standing.
func TestPacingTimesOutDespiteAnIntermittentQueue(t *testing.T) {
	const period = 5 * time.Second
	f := newRepairedPacer(time.Minute)
	for range timing.RepairPacingTimeout / period {
		f.offerLogins(time.Second, 100, 0)
		require.Less(t, f.offerLogins(period-time.Second, 100, time.Second), 10)
	}
	require.Equal(t, 100, f.offerLogins(period, 100, time.Second))
}

func TestOnlyADelayBeyondTheJitterLowersTheRate(t *testing.T) {
	f := newRepairedPacer(time.Minute)
	f.jitter = timing.RepairQueueTarget
	initialCount := f.offerLogins(4*time.Second, 1000, 0)
	require.Greater(t, f.offerLogins(4*time.Second, 1000, 2*f.jitter), initialCount)
	require.Less(t, f.offerLogins(4*time.Second, 1000, 3*f.jitter), initialCount/4)
}
