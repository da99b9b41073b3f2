package spine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

// snapshotFixture is a spine whose disk is in memory.
type snapshotFixture struct {
	*fixture
	saved     []byte
	saveTime  clock.Time
	savedSize int
}

func startSnapshotFixture(t testing.TB, saved []byte) *snapshotFixture {
	f := &snapshotFixture{fixture: newFixture(t), saved: saved}
	f.LoadSnapshot(f.now, f)
	return f
}

func (f *snapshotFixture) Load() []byte { return f.saved }

func (f *snapshotFixture) Save(snapshot []byte) {
	f.saved, f.saveTime, f.savedSize = snapshot, f.now, f.savedSize+len(snapshot)
}

func (f *snapshotFixture) runUntil(end time.Duration) {
	for f.now < clock.Time(end) {
		next, err := f.Advance(f.now)
		require.NoError(f.t, err)
		f.now = min(next, clock.Time(end))
	}
}

const tombstoneOption, tombstoneSize = 0xb8, 51

func (f *snapshotFixture) sendTombstone(number int) {
	record := append([]byte{byte(number >> 8), byte(number)}, codectest.Repeat(1, tombstoneSize-2)...)
	f.HandleFrame(f.now, node.Frame{From: &firstLighthouse, Class: wire.ClassControl, Payload: codec.AppendOption(nil, tombstoneOption, record)})
}

func TestSnapshotShowsNeitherTheOrderNorTheTimeOfTombstones(t *testing.T) {
	first, second := startSnapshotFixture(t, nil), startSnapshotFixture(t, nil)
	for index := range 3 {
		first.runUntil(time.Duration(index) * time.Second)
		first.sendTombstone(index)
		second.runUntil(17*time.Second + time.Duration(index)*1300*time.Millisecond)
		second.sendTombstone(2 - index)
	}
	end := time.Duration(second.now) + 10*time.Second
	first.runUntil(end)
	second.runUntil(end)
	require.Equal(t, first.saved, second.saved)
	require.Equal(t, first.saveTime, second.saveTime)
	require.Greater(t, len(first.saved), 3*tombstoneSize)
}

func TestTombstoneIsSavedWithinASecondAndRestored(t *testing.T) {
	f := startSnapshotFixture(t, nil)
	f.runUntil(time.Millisecond)
	f.sendTombstone(1)
	f.runUntil(time.Millisecond + timing.SpineSnapshotInterval)
	expected, size := f.tombstones.Export()
	require.Equal(t, tombstoneSize, size)
	restored, _ := startSnapshotFixture(t, f.saved).tombstones.Export()
	require.Equal(t, expected, restored)
}

func TestLargeSnapshotIsSavedLessOften(t *testing.T) {
	const seconds = 128
	f := startSnapshotFixture(t, nil)
	for number := range seconds * 128 {
		f.runUntil(time.Duration(number) * time.Second / 128)
		f.sendTombstone(number)
	}
	require.Greater(t, len(f.saved), 3*maxSnapshotRate)
	require.Less(t, f.savedSize, seconds*maxSnapshotRate)
}

func FuzzLoadSnapshot(f *testing.F) {
	source := startSnapshotFixture(f, nil)
	source.sendTombstone(1)
	source.runUntil(time.Second)
	f.Add(source.saved)
	f.Fuzz(func(t *testing.T, saved []byte) {
		restarted := startSnapshotFixture(t, slices.Clone(saved))
		restarted.runUntil(time.Second)
		expected, _ := restarted.tombstones.Export()
		restored, _ := startSnapshotFixture(t, restarted.saved).tombstones.Export()
		require.Len(t, restored, len(expected))
	})
}
