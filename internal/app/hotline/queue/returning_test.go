package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestUndatedSettingOutranksOnlyTheRecordThatItReplaces(t *testing.T) {
	blocked, now := map[string]string{"name": "address"}, testStartTime
	running, stopped := NewTable(), NewTable()
	running.ReplaceSettings(now, now, blocked)
	blocks := running.ListRecords()
	running.ReplaceSettings(now.Add(time.Second), now.Add(time.Second), nil)
	require.False(t, running.Merge(stopped.ReplaceSettings(now.Add(time.Hour), time.Time{}, blocked)[0]))

	running, stopped, now = buildTable(blocks), buildTable(blocks), now.Add(2*timing.CallbackRetention)
	stopped.ReplaceSettings(now, time.Time{}, nil)
	stopped.RemoveExpired(now)
	require.Len(t, stopped.ListRecords(), 1)
	require.True(t, running.Merge(stopped.ListRecords()[0]))
}

// startDivergedInstances returns two queues that have given the requests of one member different keys, the earlier one first.
func startDivergedInstances(t *testing.T) (failed, active *script) {
	t.Helper()
	failed = newScript(t, testConfig, "first", "second")
	active = failed.startOtherInstance()
	failed.RequestCallback(failed.now, "member", 0)
	active.run(time.Second)
	active.RequestCallback(active.now, "member", 0)
	return failed, active
}

func TestMemberWithTwoKeysHasOneCallback(t *testing.T) {
	failed, s := startDivergedInstances(t)
	s.mergeTable(failed)
	require.Equal(t, 1, s.GetStatus(s.now).CallbackCount)
	s.report("first", s.answerCallback(1))
	require.Zero(t, s.GetStatus(s.now).CallbackCount)
}

func TestResultAppliesToAnEarlierKeyThatIsMergedDuringTheRing(t *testing.T) {
	for _, result := range []CallbackResult{CallbackUnanswered, CallbackAccepted, CallbackDeclined, CallbackNetworkFailure} {
		failed, s := startDivergedInstances(t)
		s.run(timing.HotlineTick)
		ring := s.takeEffect(EffectCallback)
		s.mergeTable(failed)
		s.run(time.Second)
		s.HandleCallbackResult(s.now, ring, result)
		s.run(time.Second)
		require.Empty(t, s.takeEffects(EffectCallback), "result %d", result)
		require.Equal(t, result == CallbackDeclined, s.GetStatus(s.now).CallbackCount == 0)
		if result == CallbackAccepted {
			s.join(2, EffectReferral) // It takes the operator that is not reserved.
			s.Join(s.now, 1, "member", 0)
			require.Equal(t, "first", s.takeEffect(EffectReferral).Address)
		}
	}
}

func TestRejectionEndsARepetitionThatIsMergedDuringTheRing(t *testing.T) {
	failed := newScript(t, testConfig, "first")
	failed.RequestCallback(failed.now, "member", 0)
	s := failed.startOtherInstance()
	failed.RequestCallback(failed.now, "member", 0)
	s.run(timing.HotlineTick)
	ring := s.takeEffect(EffectCallback)
	s.mergeTable(failed)
	s.HandleCallbackResult(s.now, ring, CallbackDeclined)
	require.Empty(t, s.takeEffects(EffectCallback))
	require.Zero(t, s.GetStatus(s.now).CallbackCount)
}
