package hotline

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

func TestTableOfRelease8bd45e4dOpensWhole(t *testing.T) {
	const key = 1_800_000_000_000_000
	contents, err := os.ReadFile("testdata/8bd45e4d-application.dat")
	require.NoError(t, err)
	profile, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	for range 2 { // The second pass reads what the first has converted.
		require.NoError(t, profile.GetStorage().Write(client.ApplicationRecord, contents))
		table, err := readTable(profile)
		require.NoError(t, err)
		require.Equal(t, []queue.Record{
			{Operator: &queue.OperatorRecord{Address: "available", Revision: key, Presence: hotline.PresenceAvailable, IsBusy: true, IdleTime: key, AnsweredKey: 7}},
			{Operator: &queue.OperatorRecord{Address: "paused", Revision: key, Presence: hotline.PresencePaused, IdleTime: key}},
			{Callback: &queue.CallbackRecord{Key: key, Serial: key, AttemptCount: 1, Address: "missed"}},
			{Callback: &queue.CallbackRecord{Key: key + 2, Serial: key + 2, Address: "pending"}},
			{Request: &queue.RequestRecord{Key: key + 3, State: queue.StateWaiting, JoinCount: 1}},
			{Request: &queue.RequestRecord{Key: key + 4, State: queue.StateEnded, JoinCount: 1}},
			{Callback: &queue.CallbackRecord{Key: key + 1, Serial: key + 1}},
		}, table.ListRecords())
		contents = encodeFile(table.ListRecords())
	}
}
