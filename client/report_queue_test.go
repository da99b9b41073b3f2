package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportQueueDeliversABurstInOrderOnBothChannels(t *testing.T) {
	const reportCount = 200
	queue := newReportQueue(16)
	for index := range 2 * reportCount { // Each report arrives twice.
		queue.addReport(0, CallReport{ID: CallID{byte(index / 2)}, Caller: Peer{DisplayName: string(rune(index / 2))}})
	}
	for index := range reportCount {
		queue.fillChannels()
		require.Equal(t, CallID{byte(index)}, (<-queue.channel).ID)
	}
	require.Empty(t, queue.callers.takeReadIDs())
	for index := range reportCount {
		queue.fillChannels()
		require.Equal(t, string(rune(index)), (<-queue.callers.channel).DisplayName)
		require.Equal(t, []CallID{{byte(index)}}, queue.callers.takeReadIDs())
		require.True(t, queue.removeReport(CallID{byte(index)}))
	}
	queue.fillChannels()
	require.Empty(t, queue.channel)
	require.Empty(t, queue.callers.channel)
}

func FuzzParseCallID(f *testing.F) {
	f.Add(CallID{1, 2, 255}.String())
	f.Add("0102")
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseCallID(text)
		if err != nil {
			require.Zero(t, id)
			return
		}
		require.Len(t, text, 32)
		parsed, err := ParseCallID(id.String())
		require.NoError(t, err)
		require.Equal(t, id, parsed)
	})
}
