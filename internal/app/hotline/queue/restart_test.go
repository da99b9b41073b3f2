package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestOperatorsMissesAndWrapUpSurviveARestart(t *testing.T) {
	s := newScript(t, Config{MaxWaiting: 5, RingTimeout: time.Second, WrapUpTime: time.Minute}, "first")
	s.Join(s.now, 1, "", 0)
	for index := range unreachableMissCount {
		referral := s.takeEffect(EffectReferral)
		s.run(time.Second)
		s.HandleResult(s.now, 1, referral.Serial, hotline.ResultUnreachable)
		s.run(timing.OperatorRetryDelay << index)
	}
	s = s.startOtherInstance()
	require.False(t, s.GetStatus(s.now).IsOpen)

	s.report("first", hotline.Report{Presence: hotline.PresenceAvailable, IsBusy: true})
	s.report("first", availableReport)
	s.run(30 * time.Second)
	s = s.startOtherInstance()
	require.Equal(t, OperatorBusy, s.operators["first"].getState(s.now.Add(29*time.Second)))
	require.Equal(t, OperatorFree, s.operators["first"].getState(s.now.Add(30*time.Second)))
}

func TestRestartDoesNotExtendAnOperatorsCall(t *testing.T) {
	s := newScript(t, testConfig)
	for range 2 {
		s.report("first", hotline.Report{Presence: hotline.PresenceAvailable, IsBusy: true})
		s.run(timing.OperatorBusyTimeout - time.Second)
	}
	s = s.startOtherInstance()
	require.Equal(t, OperatorBusy, s.operators["first"].getState(s.now))
	require.Equal(t, OperatorFree, s.operators["first"].getState(s.now.Add(time.Second)))
}

func TestRemovedOperatorStaysSignedOut(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.SetOperators(s.now, testOperators[1:])
	s.SetOperators(s.now, testOperators)
	require.False(t, s.GetStatus(s.now).IsOpen)
}

func TestOverdueCallersDoNotFillTheQueue(t *testing.T) {
	s := newScript(t, Config{MaxWaiting: 1, RingTimeout: time.Second})
	s.report("first", hotline.Report{Presence: hotline.PresencePaused})
	s.join(1, EffectPosition)
	s = s.startOtherInstance()
	require.Equal(t, hotline.VerdictFull, s.join(2, EffectVerdict).Verdict)
	s.run(timing.GetQueueRecoveryTimeout(1))
	s.join(3, EffectPosition)
	require.Equal(t, hotline.VerdictFull, s.join(4, EffectVerdict).Verdict)
}

func TestReplacedReferralIsWithdrawn(t *testing.T) {
	s := newScript(t, testConfig, "first")
	referral := s.join(1, EffectReferral)
	s.join(2, EffectPosition)
	s.run(timing.ReferralConfirmationTimeout)
	require.Equal(t, Effect{Kind: EffectWithdrawal, Session: 1, Key: referral.Key, Position: 1, Serial: referral.Serial}, s.takeEffect(EffectWithdrawal))
}

func TestAnsweredCallbackKeepsItsOperatorFromAnEarlierCallback(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.RequestCallback(s.now, "absent", 0)
	s.run(timing.HotlineTick)
	s.HandleCallbackResult(s.now, s.takeEffect(EffectCallback), CallbackUnanswered)
	s.run(timing.CallbackRetryDelay - 10*time.Second)
	s.RequestCallback(s.now, "member", 0)
	s.run(20 * time.Second)
	s.HandleCallbackResult(s.now, s.takeEffect(EffectCallback), CallbackAccepted)
	s.Join(s.now, 1, "member", 0)
	s.takeEffect(EffectReferral)
}

func TestBlockEndsACallbackThatAMergeAdds(t *testing.T) {
	s, other := newScript(t, testConfig, "first"), newScript(t, testConfig)
	other.RequestCallback(other.now, "member", 0)
	s.SetBlocks(func(address string) bool { return address == "member" })
	s.mergeTable(other)
	s.report("first", availableReport)
	s.run(timing.HotlineTick)
	require.Empty(t, s.TakeEffects())
	require.Zero(t, s.GetStatus(s.now).CallbackCount)
}
