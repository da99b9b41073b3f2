package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// script is a Queue with a clock.
type script struct {
	*testing.T
	*Queue
	now time.Time
}

// newScript signs in operators, one second apart.
func newScript(t *testing.T, config Config, operators ...string) *script {
	s := &script{t, New(testStartTime, config, NewTable(), testOperators, new(Counters), 1, 1), testStartTime}
	for _, address := range operators {
		s.report(address, hotline.Report{Presence: hotline.PresenceAvailable})
		s.run(time.Second)
	}
	return s
}

func (s *script) report(address string, report hotline.Report) {
	s.HandleReport(s.now, address, report)
}

func (s *script) run(duration time.Duration) {
	for endTime := s.now.Add(duration); s.now.Before(endTime); {
		s.now = s.now.Add(timing.HotlineTick)
		s.Advance(s.now)
	}
}

func (s *script) takeEffects(kind EffectKind) (effects []Effect) {
	for _, effect := range s.TakeEffects() {
		if effect.Kind == kind {
			effects = append(effects, effect)
		}
	}
	return effects
}

func (s *script) takeEffect(kind EffectKind) Effect {
	s.Helper()
	effects := s.takeEffects(kind)
	require.Len(s, effects, 1)
	return effects[0]
}

func (s *script) join(session SessionID, kind EffectKind) Effect {
	s.Helper()
	s.Join(s.now, session, "", 0)
	return s.takeEffect(kind)
}

func TestLongestIdleOperatorRingsAfterItsWrapUp(t *testing.T) {
	s := newScript(t, Config{MaxWaiting: 5, RingTimeout: time.Minute, WrapUpTime: 10 * time.Second}, "third", "first")
	referral := s.join(1, EffectReferral)
	require.Equal(t, "third", referral.Address)
	s.Leave(s.now, 1, true)
	s.report("third", hotline.Report{Presence: hotline.PresenceAvailable, LastSerial: referral.Serial, AnsweredKey: referral.Key})
	second := s.join(2, EffectReferral)
	require.Equal(t, "first", second.Address)
	s.HandleDialing(s.now, 2, second.Serial)
	s.join(3, EffectPosition)
	s.run(10*time.Second - timing.HotlineTick)
	require.Empty(t, s.takeEffects(EffectReferral))
	s.run(timing.HotlineTick)
	require.Equal(t, "third", s.takeEffect(EffectReferral).Address)
	require.Equal(t, Counters{AnsweredCount: 1, WaitCounts: [...]uint64{1, 1, 1, 1, 1, 1, 1, 1, 1}}, *s.counters)
}

func TestDeclinedCallerDoesNotBlockTheQueue(t *testing.T) {
	s := newScript(t, testConfig, "first")
	referral := s.join(1, EffectReferral)
	s.join(2, EffectPosition)
	s.HandleResult(s.now, 1, referral.Serial, hotline.ResultDeclined)
	s.run(timing.OperatorRingPause)
	require.Equal(t, SessionID(2), s.takeEffect(EffectReferral).Session)
}

func TestUnreachableOperatorClosesTheHotlineUntilItsNextReport(t *testing.T) {
	s := newScript(t, testConfig, "first")
	referral := s.join(1, EffectReferral)
	for index := range unreachableMissCount {
		s.HandleDialing(s.now, 1, referral.Serial)
		s.run(testConfig.RingTimeout)
		if s.HandleResult(s.now, 1, referral.Serial, hotline.ResultUnreachable); index < unreachableMissCount-1 {
			s.run(timing.OperatorRetryDelay << index)
			referral = s.takeEffect(EffectReferral)
		}
	}
	s.run(timing.HotlineClosingDelay - time.Second)
	require.Empty(t, s.TakeEffects())
	require.Equal(t, hotline.VerdictClosed, s.join(2, EffectVerdict).Verdict)
	s.report("first", hotline.Report{Presence: hotline.PresenceAvailable})
	require.Equal(t, SessionID(1), s.takeEffect(EffectReferral).Session)
}

func TestCallersFalseResultsCloseNothing(t *testing.T) {
	s := newScript(t, testConfig, "first")
	for session := range SessionID(10) {
		s.HandleResult(s.now, session+1, s.join(session+1, EffectReferral).Serial, hotline.ResultUnreachable)
		s.Leave(s.now, session+1, true)
		s.run(timing.OperatorRingPause)
		require.True(t, s.GetStatus(s.now).IsOpen)
		s.HandleProbeResult(s.now, s.takeEffect(EffectProbe).Address, ProbeDelivered)
	}
}

func TestWaitEndsAfterAnHourOrAfterTheLastOperator(t *testing.T) {
	s := newScript(t, testConfig)
	busy := hotline.Report{Presence: hotline.PresenceAvailable, IsBusy: true}
	s.report("first", busy)
	key := s.join(1, EffectPosition).Key
	for range timing.MaxHotlineWait / time.Minute {
		require.Empty(t, s.takeEffects(EffectVerdict))
		s.report("first", busy)
		s.run(time.Minute)
	}
	require.Equal(t, hotline.VerdictExpired, s.takeEffect(EffectVerdict).Verdict)
	s.Join(s.now, 2, "", key)
	require.Equal(t, hotline.VerdictExpired, s.takeEffect(EffectVerdict).Verdict)

	s.join(3, EffectPosition)
	s.report("first", hotline.Report{})
	s.run(timing.HotlineClosingDelay)
	require.Equal(t, hotline.VerdictClosed, s.takeEffect(EffectVerdict).Verdict)
}

func TestSpentTicketJoinsAtTheEnd(t *testing.T) {
	s := newScript(t, testConfig)
	s.report("first", hotline.Report{Presence: hotline.PresencePaused})
	key := s.join(1, EffectPosition).Key
	s.join(2, EffectPosition)
	s.Leave(s.now, 1, true)
	s.Join(s.now, 3, "", key)
	require.Equal(t, 2, s.takeEffect(EffectPosition).Position)
}

func TestUnansweredCallbackIsRepeatedAndThenCounted(t *testing.T) {
	s := newScript(t, testConfig)
	_, verdict := s.RequestCallback(s.now, "", 0)
	require.Equal(t, hotline.VerdictRefused, verdict)
	_, verdict = s.RequestCallback(s.now, "member", 0)
	require.Equal(t, hotline.VerdictAccepted, verdict)
	s.now = s.now.Add(365 * 24 * time.Hour)
	s.table.RemoveExpired(s.now)
	s.Queue = New(s.now, testConfig, s.table, testOperators, s.counters, 2, 2)
	s.report("first", hotline.Report{Presence: hotline.PresenceAvailable})
	for index := range maxCallbackAttempts {
		s.HandleCallbackResult(s.now, s.takeEffect(EffectCallback), CallbackUnanswered)
		s.now = s.now.Add(timing.CallbackRetryDelay << index)
		s.Advance(s.now)
	}
	require.Empty(t, s.TakeEffects())
	require.Equal(t, Counters{CallbackRequestedCount: 1, CallbackUnreachedCount: 1}, *s.counters)
}

// The quota of an identity is 100 frames a second. Each update replaces a probe, so the larger of the two rates counts.
func TestFullQueueLeavesRoomInTheQuota(t *testing.T) {
	var frameRate float64
	for position := 1; position <= timing.MaxQueueLength; position++ {
		frameRate += 1 / min(timing.GetPositionUpdateInterval(position), 4*timing.GetQueueCheckInterval(position)).Seconds()
	}
	require.Less(t, frameRate, maxUpdatesPerTick/timing.HotlineTick.Seconds())
	require.LessOrEqual(t, frameRate+3/timing.QueueJoinInterval.Seconds(), 90.0)
}

func TestHotlinesOwnOutageEndsNoRequest(t *testing.T) {
	s, available := newScript(t, testConfig), hotline.Report{Presence: hotline.PresenceAvailable}
	s.report("first", hotline.Report{Presence: hotline.PresenceAvailable, IsBusy: true})
	s.join(1, EffectPosition)
	s.RequestCallback(s.now, "member", 0)
	s.SetSilent(s.now, 1, true)
	for range 2 * maxCallbackAttempts {
		s.run(3 * time.Minute)
		s.HandleCallbackResult(s.now, s.takeEffect(EffectCallback), CallbackNetworkFailure)
	}
	for range timing.QueueAbsenceTimeout / time.Minute {
		s.report("first", available)
		s.run(time.Minute)
		require.Equal(t, 1, s.GetStatus(s.now).WaitingCount)
	}
	s.report("first", available)
	s.run(time.Second)
	require.Equal(t, Counters{AbandonedCount: 1, CallbackRequestedCount: 1}, *s.counters)
}

func TestRepeatedCallbackRequestKeepsItsPosition(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.RequestCallback(s.now, "member", 0)
	s.run(time.Second)
	effect := s.takeEffect(EffectCallback)
	s.report("first", hotline.Report{Presence: hotline.PresencePaused})
	s.HandleCallbackResult(s.now, effect, CallbackUnanswered)
	require.Equal(t, 1, s.join(1, EffectPosition).Position)
	s.RequestCallback(s.now, "member", 0)
	s.report("first", hotline.Report{Presence: hotline.PresenceAvailable})
	s.takeEffect(EffectCallback)
}

func TestAcceptedCallbackGetsItsOperatorAfterAFailureOfTheEarlierCall(t *testing.T) {
	s := newScript(t, testConfig, "first")
	referral := s.join(1, EffectReferral)
	s.HandleResult(s.now, 1, referral.Serial, hotline.ResultNetworkFailure)
	s.RequestCallback(s.now, "member", referral.Key)
	s.Leave(s.now, 1, true)
	s.run(timing.HotlineTick)
	s.HandleCallbackResult(s.now, s.takeEffect(EffectCallback), CallbackAccepted)
	s.Join(s.now, 2, "member", 0)
	require.Equal(t, referral.Key, s.takeEffect(EffectReferral).Key)
}

func TestOutageOfTheNetworkKeepsTheOrder(t *testing.T) {
	s := newScript(t, Config{MaxWaiting: 20, RingTimeout: time.Minute}, testOperators...)
	for session := range SessionID(20) {
		s.Join(s.now, session+1, "", 0)
	}
	s.run(2*timing.ReferralConfirmationTimeout + time.Second)
	require.Len(t, s.takeEffects(EffectReferral), len(testOperators)+2, "unconfirmed referrals are followed by single ones")
	for session := range SessionID(20) {
		s.SetSilent(s.now, session+1, true)
	}
	s.run(3 * time.Minute)
	for session := SessionID(20); session > 0; session-- {
		s.SetSilent(s.now, session, false)
		s.run(timing.HotlineTick)
	}
	var referred []SessionID
	for _, effect := range s.takeEffects(EffectReferral) {
		referred = append(referred, effect.Session)
	}
	require.Equal(t, []SessionID{6, 7, 8}, referred)
}

func TestVanishedCallerHoldsAnOperatorOnlyUntilItsConfirmationIsDue(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.join(1, EffectReferral)
	s.join(2, EffectPosition)
	s.run(timing.ReferralConfirmationTimeout)
	require.Equal(t, SessionID(2), s.takeEffect(EffectReferral).Session)
}

func TestCallerWhoLeavesWithAReferralCountsOnce(t *testing.T) {
	available := hotline.Report{Presence: hotline.PresenceAvailable}
	for name, test := range map[string]struct {
		// stall precedes the caller's hang-up, and reportDelay the operator's report.
		stall, reportDelay   time.Duration
		hasRung, isConnected bool
	}{
		"late report":             {0, timing.HotlineRequestTimeout, true, true},
		"expired reservation":     {2 * timing.ReferralConfirmationTimeout, time.Second, true, true},
		"hang-up during the ring": {0, time.Second, true, false},
		"hang-up before the ring": {0, timing.OperatorReportTimeout, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, report := newScript(t, testConfig, "first"), available
			referral := s.join(1, EffectReferral)
			s.run(test.stall)
			s.Leave(s.now, 1, true)
			s.run(test.reportDelay)
			if test.hasRung {
				report.LastSerial = referral.Serial
			}
			expectedCounts := [2]uint64{0, 1}
			if test.isConnected {
				report.AnsweredKey, expectedCounts = referral.Key, [2]uint64{1, 0}
			}
			s.report("first", report)
			require.Equal(t, expectedCounts, [2]uint64{s.counters.AnsweredCount, s.counters.AbandonedCount})
			require.Empty(t, s.departures)
		})
	}
}

func TestAbsentCallerKeepsItsPositionWhileOthersStillReturn(t *testing.T) {
	s, busy := newScript(t, testConfig), hotline.Report{Presence: hotline.PresenceAvailable, IsBusy: true}
	runWithReports := func(duration time.Duration) {
		for range duration / time.Minute {
			s.run(time.Minute)
			s.report("first", busy)
		}
		s.run(timing.HotlineTick)
	}
	s.report("first", busy)
	var keys []hotline.Key
	for session := range SessionID(3) {
		keys = append(keys, s.join(session+1, EffectPosition).Key)
	}
	s.Queue = New(s.now, testConfig, s.table, testOperators, s.counters, 2, 2)
	for index, key := range keys[:2] {
		runWithReports(timing.QueueAbsenceTimeout - time.Minute)
		s.Join(s.now, SessionID(index+1), "", key)
		require.Equal(t, key, s.takeEffect(EffectPosition).Key)
	}
	require.Zero(t, s.counters.AbandonedCount)
	runWithReports(timing.QueueAbsenceTimeout)
	require.Equal(t, Counters{AbandonedCount: 1}, *s.counters)
}
