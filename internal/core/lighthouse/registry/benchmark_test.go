package registry

import (
	"cmp"
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/router/storage"
)

// designBindingCount is the size of one group at the design load.
const designBindingCount = 120_000

func startPopulatedGroup(b *testing.B) (*testGroup, *testMember) {
	g := startTestGroup(b)
	g.populate(0, designBindingCount)
	leader, _, _ := g.getRoles()
	return g, leader
}

func BenchmarkLookupForResponse(b *testing.B) {
	g, leader := startPopulatedGroup(b)
	now := leader.readClock()
	for b.Loop() {
		id := makeID(g.random.IntN(designBindingCount))
		leader.LookupForResponse(now, &id)
	}
}

func BenchmarkAdvanceWithoutWork(b *testing.B) {
	m := startTestGroup(b).members[0]
	now := m.readClock()
	for b.Loop() {
		_, _ = m.Advance(now)
	}
}

// BenchmarkMergeChunk times the longest step of a snapshot transfer.
func BenchmarkMergeChunk(b *testing.B) {
	_, leader := startPopulatedGroup(b)
	source, chunkIndex := leader.store.table, 0
	var rows []byte
	for b.Loop() {
		if chunkIndex == 0 {
			leader.store.table = newTable()
		}
		rows = source.appendChunk(rows[:0], chunkIndex)
		leader.mergeChunk(0, rows)
		chunkIndex = (chunkIndex + 1) % source.getChunkCount()
	}
}

// A group of the crisis load has 160,000 phones, of which a fifth are off.
const crisisBindingCount, absentCount = 160_000, 32_000

var inboxDirectory = flag.String("inbox-directory", "", "keep the data directory of BenchmarkFullInboxes at this path")

func readHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapInuse)
}

// BenchmarkFullInboxes times a checkpoint of a group whose absent phones have full inboxes of the longest bodies.
func BenchmarkFullInboxes(b *testing.B) {
	directory := cmp.Or(*inboxDirectory, b.TempDir())
	signal := make(chan struct{}, 1)
	disk, err := storage.Open(directory, func() {
		select {
		case signal <- struct{}{}:
		default:
		}
	})
	require.NoError(b, err)
	s, err := loadStore(disk)
	require.NoError(b, err)
	require.NoError(b, s.bindToGroup(1, 0))
	s.state.IsRebuilding, s.state.Term = false, 1
	s.resetLog(logPosition{1, 1})
	for number := range crisisBindingCount {
		s.replayRows(appendRow(nil, new(makeID(number)), &Binding{Version: 1, Tenure: 1, Device: 1, Incarnation: 1, PushToken: &push.SealedToken{1}}))
	}
	tableSize := readHeapSize()
	for index := range absentCount * inbox.MaxRecordCount {
		change := inbox.LoggedChange{Identity: makeID(index % absentCount), Change: buildChange(inbox.Miss, index, 0), RecordLimit: inbox.MaxRecordCount}
		change.Record.UnixMinute = inbox.GetUnixMinute(time.Now())
		s.inboxes.ApplyChanges(s.getAppliedPosition(), change.Append(nil))
	}
	inboxSize := readHeapSize() - tableSize
	collectionStart := time.Now()
	runtime.GC()
	collectionTime := time.Since(collectionStart)

	for b.Loop() {
		for s.startCheckpoint(); s.checkpoint != nil; s.advanceCheckpoint(0) {
			<-signal
			_, err := s.poll(0)
			require.NoError(b, err)
		}
	}
	require.NoError(b, disk.Close())
	b.ReportMetric(inboxSize/(1<<20), "inbox-heap-MiB")
	b.ReportMetric(float64(s.storedSize)/(1<<20), "checkpoint-MiB")
	b.ReportMetric(collectionTime.Seconds()*1000, "collection-ms")
}

// BenchmarkApplyChange times a claim or its acknowledgment, among the call IDs that a group retains at 1,000 attempts a second.
func BenchmarkApplyChange(b *testing.B) {
	var inboxes inbox.Store
	var data []byte
	for number := 0; b.Loop(); number++ {
		operation := []inbox.Operation{inbox.Claim, inbox.Acknowledge}[number%2]
		change := inbox.LoggedChange{Identity: makeID(number / 2 % crisisBindingCount), Change: buildChange(operation, number/2, 7), RecordLimit: inbox.MaxRecordCount}
		position := inbox.Position{Index: uint64(number + 1)}
		data = change.Append(data[:0])
		inboxes.ApplyChanges(position, data)
		if number%2000 == 0 {
			inboxes.ApplySweep(position, &inbox.Sweep{Step: uint8(number / 2000 % inbox.SweepStepCount)})
		}
	}
}
