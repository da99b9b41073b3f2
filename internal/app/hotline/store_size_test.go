package hotline

import (
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

func TestTableWithManyEndedCallbacksFitsItsRecord(t *testing.T) {
	const endedCount, waitCount = 300_000, 80_000
	now, table := time.Now(), queue.NewTable()
	for index := range endedCount + queue.MaxCallbacks {
		serial := now.UnixMicro() - int64(index)
		callback := &queue.CallbackRecord{Key: hotline.Key(serial), Term: math.MinInt64, Serial: serial}
		if index >= endedCount {
			callback.Address = strings.Repeat("a", 100)
		}
		table.Merge(queue.Record{Callback: callback})
		if index < waitCount {
			table.Merge(queue.Record{Request: &queue.RequestRecord{Key: callback.Key, State: queue.StateEnded}})
		}
	}
	table.RemoveExpired(now)
	profile, err := client.CreateProfile(filepath.Join(t.TempDir(), "profile"))
	require.NoError(t, err)
	require.NoError(t, profile.GetStorage().Write(client.ApplicationRecord, encodeFile(table.ListRecords())))
	table, err = readTable(profile)
	require.NoError(t, err)
	for _, record := range table.ListRecords()[:queue.MaxCallbacks] {
		require.NotEmpty(t, record.Callback.Address, "a pending callback was erased")
	}
}
