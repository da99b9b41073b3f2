package scenario

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestFinalPushFollowsAPauseThatEndsJustBeforeTheHoldTime(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	suspendPhone(t, network, bob)
	bob.IgnoresPush = true
	call := alice.Call(bob)
	network.Run(5 * time.Second)
	require.NoError(t, call.Cancel())
	network.Run(94 * time.Second)
	bob.IgnoresPush = false
	for _, member := range getLighthouses(network, bob) {
		member.Pause()
		network.Schedule(17*time.Second, member.Resume)
	}
	network.Run(20 * time.Second)
	require.Equal(t, 2, bob.PushCount)
}

func TestMemberThatWasPausedDuringAWakeSendsNoSecondPush(t *testing.T) {
	t.Parallel()
	for index := range 4 * topology.LighthouseGroupSize {
		network, alice, bob := startUncheckedPair(t)
		suspendPhone(t, network, bob)
		bob.IgnoresPush = true
		call := alice.Call(bob)
		network.Run(time.Second)
		require.NoError(t, call.Cancel())
		network.Run(time.Second)
		member := getLighthouses(network, bob)[index/4]
		member.Pause()
		network.Isolate(member) // Its links close, so it misses the notice of the verdict.
		network.Schedule(time.Duration(5+2*(index%4))*time.Second, network.Heal)
		network.Run(3700 * time.Millisecond)
		bob.Wake()
		network.Run(time.Second)
		suspendPhone(t, network, bob)
		network.Run(time.Minute)
		require.Len(t, call.Misses, 1, "index %d", index)
		require.Equal(t, 1, bob.PushCount, "index %d", index)
	}
}

// requireOneFinalPush pauses the member with memberIndex from 97 s after a call, while the others complete the final push at
// its second gateway. The member resumes at resumeAge after the call, and then reaches no other for isolationTime.
func requireOneFinalPush(t *testing.T, memberIndex int, resumeAge, isolationTime time.Duration) {
	network, alice, bob := startUncheckedPair(t)
	suspendPhone(t, network, bob)
	bob.IgnoresPush = true
	runShortAttempt(t, network, alice, bob)
	network.Run(97 * time.Second)
	member := getLighthouses(network, bob)[memberIndex]
	member.Pause()
	setPushFailureCount(network, math.MaxInt)
	network.Run(3200 * time.Millisecond)
	setPushFailureCount(network, 0)
	network.Run(resumeAge - 100200*time.Millisecond)
	require.Equal(t, 2, bob.PushCount)
	if isolationTime > 0 {
		network.Isolate(member)
		network.Schedule(isolationTime, network.Heal)
	}
	member.Resume()
	network.Run(20 * time.Second)
	require.Equal(t, 2, bob.PushCount, "the resumed member repeated the final push: memberIndex %d, resumeAge %s", memberIndex, resumeAge)
}

func TestPausedMemberDoesNotRepeatAFinalPush(t *testing.T) {
	t.Parallel()
	for memberIndex := range topology.LighthouseGroupSize {
		for _, resumeAge := range []time.Duration{102 * time.Second, 105 * time.Second, 108 * time.Second} {
			requireOneFinalPush(t, memberIndex, resumeAge, 0)
		}
	}
}

func TestMemberThatResumesJustBeforeTheHoldTimeDoesNotRepeatAFinalPush(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the resumed member repeated the final push", func(t *testing.T) { requireOneFinalPush(t, 0, 114*time.Second, 0) })
}

func TestMemberThatResumesInIsolationDoesNotRepeatAFinalPush(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the resumed member repeated the final push", func(t *testing.T) { requireOneFinalPush(t, 0, 108*time.Second, 6*time.Second) })
}

func TestQueriesDelayTheFinalPushOfAPausedGroupByAtMostTwoSeconds(t *testing.T) {
	t.Parallel()
	for pauseTime, maxDelay := range map[time.Duration]time.Duration{4 * time.Second: 2 * time.Second, 12 * time.Second: 100 * time.Millisecond} {
		network, alice, bob := startUncheckedPair(t)
		suspendPhone(t, network, bob)
		bob.IgnoresPush = true
		runShortAttempt(t, network, alice, bob)
		network.Run(99 * time.Second)
		for _, member := range getLighthouses(network, bob) {
			member.Pause()
			network.Schedule(pauseTime, member.Resume)
		}
		network.Run(pauseTime + maxDelay)
		require.Equal(t, 2, bob.PushCount, "pauseTime %s", pauseTime)
	}
}
