package hotline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var sampleMessages = []Message{
	{Kind: KindRejoin, Ticket: Ticket{Key: 1, MAC: [16]byte{2}}},
	{Kind: KindStatus, Ticket: Ticket{Key: 1}, Position: 2, Serial: 3, RingTimeout: time.Second, Data: []byte("referral")},
	{Kind: KindDialing, Serial: 1},
	{Kind: KindResult, Serial: 1, Result: ResultBusy},
	{Kind: KindVerdict, Verdict: VerdictClosed, Data: []byte{}},
	{Kind: KindReport, Report: Report{Presence: PresencePaused, IsBusy: true, LastSerial: 1, AnsweredKey: 2}},
	{Kind: KindCallbackRequest, Ticket: Ticket{Key: 1}, Data: []byte{1}},
	{Kind: KindCallback},
	{Kind: KindStandby, Data: []byte("proof")},
	{Kind: KindCallbackReceipt, Data: []byte("receipt")},
	{Kind: KindMediaRejection, Serial: 1},
}

func TestMessagesRoundTrip(t *testing.T) {
	require.Len(t, sampleMessages, int(kindCount)-1)
	for _, message := range sampleMessages {
		require.Equal(t, message, Parse(message.Encode()))
	}
	require.Equal(t, "\x00mist/hotline\x01\x05\x02", string(sampleMessages[4].Encode()))
	require.Zero(t, Parse([]byte("v=0")))
	require.Equal(t, Note{1, 2}, ParseNote(Note{1, 2}.Encode()))
	receipt := Receipt{time.Minute, []byte("receipt")}
	require.Equal(t, receipt, ParseReceipt(receipt.Encode()))
}

func FuzzParse(f *testing.F) {
	for _, message := range sampleMessages {
		f.Add(message.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if message := Parse(data); message.Kind != 0 {
			require.Equal(t, data, message.Encode())
		}
		if receipt := ParseReceipt(data); receipt.Interval != 0 {
			require.Equal(t, data, receipt.Encode())
		}
	})
}
