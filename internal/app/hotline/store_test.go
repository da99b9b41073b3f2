package hotline

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

var sampleRecords = []queue.Record{
	{Operator: &queue.OperatorRecord{Address: "operator", Revision: 5, Presence: hotline.PresencePaused, IsBusy: true, IdleTime: 4, AnsweredKey: 3}},
	{Callback: &queue.CallbackRecord{Key: 2, Term: -3, Serial: 4, AttemptCount: 1, Address: "member"}},
	{Request: &queue.RequestRecord{Key: 1, State: queue.StateWaiting}},
	{Setting: &queue.SettingRecord{Name: withheldSetting, Revision: 6, Value: refuseWithheld}},
}

func TestFileRefusesEveryChangedByteAndTruncation(t *testing.T) {
	contents := encodeFile(sampleRecords)
	parsed, err := parseFile(contents)
	require.NoError(t, err)
	require.Equal(t, sampleRecords, parsed)
	for index := range contents {
		_, err := parseFile(contents[:index])
		require.Error(t, err)
		contents[index]++
		_, err = parseFile(contents)
		require.Error(t, err)
		contents[index]--
	}
}

func TestBatchesSendConfirmedRecordsFirstAndOmitNone(t *testing.T) {
	r, sentCount := new(replica), 0
	for range 100 {
		r.addRecords(sampleRecords)
	}
	for batch := r.takeBatch(); len(batch) > 1; batch = r.takeBatch() {
		require.LessOrEqual(t, len(batch), client.MaxMessageSize)
		records, _, err := parseBatch(batch)
		require.NoError(t, err)
		for _, record := range records {
			if record.IsConfirmed() {
				sentCount++
			}
		}
		require.EqualValues(t, sentCount, r.sentCount)
	}
	require.Equal(t, 200, sentCount)
	require.Empty(t, r.bulk)
}

func TestTicketsAndProofsNeedTheKey(t *testing.T) {
	own, other := &keys{1}, &keys{2}
	ticket := own.sealTicket(7)
	require.EqualValues(t, 7, own.openTicket(ticket))
	require.Zero(t, other.openTicket(ticket))
	ticket.Key--
	require.Zero(t, own.openTicket(ticket))
	require.True(t, own.isStandbyProof(own.createStandbyProof("standby"), "standby"))
	require.False(t, own.isStandbyProof(own.createStandbyProof("standby"), "stranger"))
	require.False(t, own.isStandbyProof(other.createStandbyProof("standby"), "standby"))
}

func FuzzParseRecords(f *testing.F) {
	for _, record := range sampleRecords {
		f.Add(appendRecord(nil, record))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		records, _, _ := parseBatch(slices.Concat([]byte{0}, data))
		converted, _ := parseVersion1Records(data)
		records = append(records, converted...)
		table := queue.NewTable()
		for _, record := range records {
			table.Merge(record)
		}
		reparsed, err := parseFile(encodeFile(table.ListRecords()))
		require.NoError(t, err)
		require.ElementsMatch(t, table.ListRecords(), reparsed)
	})
}
