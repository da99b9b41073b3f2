package phone

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func newCallID(number int) (id CallID) {
	binary.BigEndian.PutUint64(id[:], uint64(number))
	return id
}

// An attempt that rang may return with any age up to the maximum, after any flight time up to the
// frame lifetime. One of the two checks must then stop it.
func TestFullMemoryNeverAdmitsAnAttemptThatRang(t *testing.T) {
	const interval = 100 * time.Millisecond
	var memory callMemory
	start := clock.Time(time.Hour)
	for number := range 2 * maxRememberedCalls {
		now := start.Add(time.Duration(number) * interval)
		memory.remember(now, newCallID(number), recordRinging)
		for earlier := 0; earlier <= number; earlier += 13 {
			lowestAge := max(0, time.Duration(number-earlier)*interval-timing.FrameLifetime)
			_, isKnown := memory.findVerdict(newCallID(earlier))
			require.True(t, isKnown || memory.mayBeEvicted(now, lowestAge), "call %d at call %d", earlier, number)
		}
		require.False(t, memory.mayBeEvicted(now, 2*time.Second), "a new attempt is refused")
		require.LessOrEqual(t, len(memory.entries), maxRememberedCalls)
	}
}

func TestFloodOfRefusedInvitesEvictsNoCallThatRang(t *testing.T) {
	var memory callMemory
	now := clock.Time(time.Hour)
	memory.remember(now, newCallID(0), recordRinging)
	for number := range 4 * maxRememberedCalls {
		memory.remember(now, newCallID(1+number), recordBusy)
	}
	verdict, _ := memory.findVerdict(newCallID(0))
	require.Equal(t, recordRinging, verdict)
	require.False(t, memory.mayBeEvicted(now, timing.MaxAttempt))
}

func TestMemoryOutlastsTheLongestAttempt(t *testing.T) {
	var memory callMemory
	now := clock.Time(time.Hour)
	memory.remember(now, sampleID, recordRinging)
	memory.removeExpired(now.Add(clock.Stretch(timing.MaxAttempt + timing.FrameLifetime)))
	require.Len(t, memory.entries, 1)
	memory.removeExpired(now.Add(2 * timing.MaxAttempt))
	require.Nil(t, memory.entries)
}

func TestHorizonLimitAppliesOnlyToAttemptsThatHadRung(t *testing.T) {
	var memory callMemory
	limit := clock.Time(time.Hour)
	memory.remember(limit, newCallID(0), recordRinging)
	memory.remember(limit, newCallID(1), verdictDiscarded)
	memory.limitHorizons(limit)
	now := limit.Add(time.Second)
	for number := range maxRememberedCalls {
		memory.remember(now, newCallID(1+number), recordRinging)
	}
	require.True(t, memory.mayBeEvicted(now, time.Second))
	require.False(t, memory.mayBeEvicted(now, time.Second-1))
	memory.remember(now, sampleID, recordRinging)
	require.True(t, memory.mayBeEvicted(now, 0), "the attempt that rang after the limit could ring again")
}

func TestRestoredMemoryIsBoundedAndCoversEveryRingAlsoInItsRecord(t *testing.T) {
	var memory callMemory
	getRingTime := func(number int) clock.Time {
		return clock.Time(time.Hour).Add(time.Duration(number) * 10 * time.Millisecond)
	}
	for number := range 4 * maxRememberedCalls {
		now := getRingTime(number)
		memory.remember(now, newCallID(number), recordRinging)
		if number < maxRememberedCalls {
			memory.entries[number].savedTime = now
		}
		require.LessOrEqual(t, len(memory.entries), 2*maxRememberedCalls)
		require.Equal(t, number >= 2*maxRememberedCalls, memory.horizon != 0)
		if number%100 != 0 {
			continue
		}
		var saved savedState
		require.True(t, saved.parse((&savedState{format: savedStateFormat, memory: memory.roundTimes(now)}).encode(now), now))
		for earlier := range number + 1 {
			for _, checked := range []*callMemory{&memory, &saved.memory} {
				_, isKnown := checked.findVerdict(newCallID(earlier))
				require.True(t, isKnown || checked.mayBeEvicted(now, now.Sub(getRingTime(earlier))-timing.FrameLifetime))
			}
		}
	}
	require.Len(t, memory.entries, maxRememberedCalls)
}

func TestRecordOfAFullRestoredMemoryKeepsItsMissedCalls(t *testing.T) {
	var memory callMemory
	now := clock.Time(time.Hour)
	for number := range maxRememberedCalls {
		memory.remember(now, newCallID(number), recordRinging)
		memory.entries[number].savedTime = now
	}
	missedIDs := []CallID{newCallID(maxRememberedCalls), newCallID(maxRememberedCalls + 1)}
	for _, id := range missedIDs {
		memory.remember(now, id, verdictMissed)
	}
	saved := memory.roundTimes(now)
	require.Len(t, saved.entries, maxRememberedCalls)
	for _, id := range missedIDs {
		require.False(t, saved.isUnreported(id))
	}
	require.True(t, saved.mayBeEvicted(now, 0), "an omitted ring has no horizon")
}

func TestMissedCallThatARecordOmitsHidesNoLaterAttempt(t *testing.T) {
	var memory callMemory
	now := clock.Time(time.Hour)
	memory.remember(now, newCallID(0), verdictMissed)
	memory.entries[0].savedTime = now
	memory.limitHorizons(now)
	for number := range maxRememberedCalls {
		memory.remember(now, newCallID(1+number), recordRinging)
	}
	saved := memory.roundTimes(now)
	require.True(t, saved.mayBeEvicted(now, 0))
	require.False(t, saved.mayBeEvicted(now.Add(time.Second), 0))
}
