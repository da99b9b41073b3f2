package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// failProbes ends each probe of the operator "first" with result after 11 s, for at least duration. One is pending before and after.
func (s *script) failProbes(result ProbeResult, duration time.Duration) (probeCount int) {
	s.Helper()
	for endTime := s.now.Add(duration); s.now.Before(endTime); probeCount++ {
		s.run(11 * time.Second)
		s.HandleProbeResult(s.now, "first", result)
		for retryDeadline := s.now.Add(30 * time.Second); len(s.effects) == 0; s.run(timing.HotlineTick) {
			require.True(s, s.now.Before(retryDeadline), "the probe is not repeated")
		}
		s.takeEffect(EffectProbe)
	}
	return probeCount
}

func TestProbesOfALongOutageLeaveRoomInTheOperatorsInbox(t *testing.T) {
	for _, result := range []ProbeResult{ProbeGroupDown, ProbeOwnGroupDown} {
		s := newScript(t, testConfig, "first")
		s.failReferral(s.join(1, EffectReferral))
		s.Leave(s.now, 1, true)
		require.LessOrEqual(t, s.failProbes(result, 5*time.Minute), 10, "an inbox keeps 16 records")
		s.HandleProbeResult(s.now, "first", ProbeDelivered)
		s.failReferral(s.join(2, EffectReferral))
		s.HandleProbeResult(s.now, "first", result)
		s.run(timing.QueueRetryInterval)
		s.takeEffect(EffectProbe)
	}
}

func TestOutageOfTheHotlinesOwnGroupExpelsNoCaller(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.failReferral(s.join(1, EffectReferral))
	s.failProbes(ProbeGroupDown, time.Second)
	s.failProbes(ProbeOwnGroupDown, 2*timing.HotlineClosingDelay)
	require.True(t, s.GetStatus(s.now).IsOpen)
	s.HandleProbeResult(s.now, "first", ProbeDelivered)
	require.Equal(t, SessionID(1), s.takeEffect(EffectReferral).Session)
}
