package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/hotline"
)

func TestErasedEndOfACallbackPermitsNoRestore(t *testing.T) {
	s := newScript(t, testConfig, "first")
	record, _ := s.RequestCallback(s.now, "member", 0)
	s.report("first", s.answerCallback(1))
	for index := range int64(maxEndedCallbacks) {
		serial := record.Serial + 1 + index
		s.table.Merge(Record{Callback: &CallbackRecord{Key: hotline.Key(serial), Serial: serial}})
	}
	now := s.now.Add(time.Second)
	s.table.RemoveExpired(now)
	require.Empty(t, s.table.callbacks[record.Key])

	restarted := New(now, testConfig, buildTable(s.table.ListRecords()), nil, new(Counters), 1, 1)
	for _, q := range []*Queue{s.Queue, restarted} {
		_, verdict := q.RestoreCallback(now, record)
		require.Equal(t, hotline.VerdictExpired, verdict)
	}
}
