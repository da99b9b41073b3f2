package queue

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// failReferral reports an early failure of referral, and runs until the probe that follows it has started.
func (s *script) failReferral(referral Effect) {
	s.Helper()
	s.HandleResult(s.now, referral.Session, referral.Serial, hotline.ResultUnreachable)
	s.run(timing.OperatorRingPause)
	require.Equal(s, []Effect{{Kind: EffectProbe, Address: referral.Address}}, s.TakeEffects())
}

func TestFirstCallerKeepsItsTurnThroughAnOutageOfTheOperatorsGroup(t *testing.T) {
	s := newScript(t, testConfig, "first")
	referral := s.join(1, EffectReferral)
	s.join(2, EffectPosition)
	s.failReferral(referral)
	for failureCount := range 3 {
		s.HandleProbeResult(s.now, "first", ProbeGroupDown)
		require.False(t, s.GetStatus(s.now).IsOpen)
		s.run(timing.QueueRetryInterval << failureCount)
		s.takeEffect(EffectProbe)
	}
	s.HandleProbeResult(s.now, "first", ProbeDelivered)
	require.Equal(t, SessionID(1), s.takeEffect(EffectReferral).Session)
}

func TestCallerWhoAloneCannotReachAnOperatorDoesNotBlockTheQueue(t *testing.T) {
	s := newScript(t, testConfig, "first")
	referral := s.join(1, EffectReferral)
	s.join(2, EffectPosition)
	for _, expectedSession := range []SessionID{1, 2} {
		s.failReferral(referral)
		s.HandleProbeResult(s.now, "first", ProbeInconclusive)
		referral = s.takeEffect(EffectReferral)
		require.Equal(t, expectedSession, referral.Session)
	}
}

func TestOperatorInACallIsProbedOnlyIfItsReportMayBeLost(t *testing.T) {
	s, busy := newScript(t, testConfig), hotline.Report{Presence: hotline.PresenceAvailable, IsBusy: true}
	for range 3 {
		s.report("first", busy)
		s.run(timing.OperatorReportInterval)
	}
	require.Empty(t, s.TakeEffects())
	restarted := s.startOtherInstance()
	restarted.run(timing.HotlineTick)
	restarted.takeEffect(EffectProbe)
	s.run(timing.OperatorReportDelay - timing.OperatorReportInterval)
	s.takeEffect(EffectProbe)
}

func TestCallerWaitsUntilEveryOperatorHasRejectedItsMedia(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.report("second", hotline.Report{Presence: hotline.PresencePaused})
	rejectMedia := func(referral Effect) {
		s.HandleMediaRejection(1, referral.Serial)
		s.HandleResult(s.now, 1, referral.Serial, hotline.ResultDeclined)
	}
	rejectMedia(s.join(1, EffectReferral))
	require.Empty(t, s.TakeEffects())
	s.report("second", availableReport)
	rejectMedia(s.takeEffect(EffectReferral))
	require.Equal(t, hotline.VerdictUnsupportedMedia, s.takeEffect(EffectVerdict).Verdict)
	require.True(t, s.GetStatus(s.now).IsOpen)
}

func TestCallbackThatIsRequestedAtTheCallersTurnRingsWhenTheOperatorIsFree(t *testing.T) {
	s := newScript(t, testConfig)
	s.report("first", hotline.Report{Presence: hotline.PresencePaused})
	s.RequestCallback(s.now, "member", s.join(1, EffectPosition).Key)
	s.join(2, EffectPosition)
	s.report("first", availableReport)
	require.Equal(t, SessionID(1), s.takeEffect(EffectReferral).Session)
	s.Leave(s.now, 1, true)
	s.run(timing.ReferralConfirmationTimeout)
	s.takeEffect(EffectCallback)
}

func TestMissedCallbacksDoNotExtendTheHoldAfterARestart(t *testing.T) {
	s := newScript(t, testConfig, "first")
	for index := range 80 {
		s.RequestCallback(s.now, fmt.Sprint("member ", index), 0)
		s.run(timing.HotlineTick)
		s.HandleCallbackResult(s.now, s.takeEffect(EffectCallback), CallbackUnanswered)
	}
	s.join(1, EffectReferral)
	s.run(time.Second)
	restarted := s.startOtherInstance()
	restarted.join(2, EffectPosition)
	restarted.run(timing.GetQueueRecoveryTimeout(1) + timing.HotlineTick)
	require.Equal(t, SessionID(2), restarted.takeEffect(EffectReferral).Session)
}
