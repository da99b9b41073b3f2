package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// pacerFixture is a repairPacer and its clock.
type pacerFixture struct {
	repairPacer
	now clock.Time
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
			if _, isAdmitted := f.admit(f.now.Add(time.Second*time.Duration(index)/time.Duration(requestCount)), queueDelay); isAdmitted {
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
	used.offerLogins(timing.RepairPacingHold, 0, 0)
	require.Zero(t, used.repairPacer)
}
