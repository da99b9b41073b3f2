package access

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
)

func TestJoinedMessagesShareOnePacket(t *testing.T) {
	const room = MaxPacketSize - DataOverhead - pairHeaderSize
	first := bytes.Repeat([]byte{byte(MessageFrame)}, 300)
	for _, size := range []int{1, room - len(first), room - len(first) + 1} {
		var sender Sender
		second := bytes.Repeat([]byte{0xff}, size)
		outgoing := sender.Enqueue(&Pool{Limit: 1}, first, 1)
		require.False(t, sender.Join(second, 2, false), "the message awaits no partner")
		outgoing.AwaitsPartner = true
		if size > room-len(first) {
			require.False(t, sender.Join(second, 2, false))
			require.Equal(t, first, outgoing.GetPacket())
			continue
		}
		require.True(t, sender.Join(second, 2, false))
		require.False(t, sender.Join(second, 2, false), "the pair is complete")
		splitFirst, splitSecond := SplitPair(outgoing.GetPacket())
		require.Equal(t, first, splitFirst)
		require.Equal(t, second, splitSecond)
		require.Equal(t, clock.Time(2), outgoing.deadline)
	}
}

func FuzzSplitPair(f *testing.F) {
	f.Add([]byte{byte(MessagePair), 0, 1, byte(MessageEmpty), byte(MessageEmpty)})
	f.Add([]byte{byte(MessagePair), 0xff, 0xff, 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		first, second := SplitPair(message)
		require.True(t, bytes.HasSuffix(message, append(bytes.Clone(first), second...)))
	})
}
