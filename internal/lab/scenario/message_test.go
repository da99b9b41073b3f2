package scenario

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const messageCount = 200
	buildMessage := func(side phone.Side, number int) []byte {
		return bytes.Repeat([]byte{byte(number) + byte(side)}, []int{0, 1, 100, phone.MaxMessageSize}[number%4])
	}
	network, alice, bob := startPair(t)
	network.Conditions.Duplication, network.Conditions.AccessJitter = 0.2, 50*time.Millisecond
	frameCount := 0
	network.Drop(isPastPortal, isInCall, func(*simnet.Message) bool { frameCount++; return frameCount%7 == 0 })
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 2 * time.Minute})
	require.ErrorIs(t, call.SendMessage(phone.SideCaller, make([]byte, phone.MaxMessageSize+1)), phone.ErrMessageTooLarge)

	var sentCounts, receivedCounts [2]int
	sendAll := func(side phone.Side) {
		for ; sentCounts[side] < messageCount; sentCounts[side]++ {
			if err := call.SendMessage(side, buildMessage(side, sentCounts[side])); err != nil {
				require.ErrorIs(t, err, phone.ErrMessageQueueFull)
				return
			}
		}
	}
	sendAll(phone.SideCaller)
	network.WaitUntil(call.HasRung)
	// While the call rings nobody reads, so both queues of each direction fill.
	for range 60 {
		sendAll(phone.SideCaller)
		sendAll(phone.SideCallee)
		network.Run(time.Second)
	}
	require.Equal(t, [2]int{128, 128}, sentCounts)

	require.NoError(t, call.Answer())
	for range 120 {
		for _, side := range sides {
			sendAll(side)
			for _, message := range call.TakeMessages(1 - side) {
				require.Equal(t, string(buildMessage(side, receivedCounts[side])), string(message))
				receivedCounts[side]++
			}
		}
		network.Run(time.Second)
	}
	require.Equal(t, [2]int{messageCount, messageCount}, receivedCounts)
	require.True(t, call.IsConnected())
}

func TestMessageDoesNotOvertakeALostAnswer(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := startCall(t, alice, bob, simnet.CallOptions{})
	network.WaitUntil(call.HasRingback)
	answer := network.Drop(simnet.SentBy(bob), isPastPortal, isInCall).Limit(1)
	require.NoError(t, call.Answer())
	require.NoError(t, call.SendMessage(phone.SideCallee, []byte("candidate")))
	network.WaitUntil(func() bool {
		if !call.HasOutcome() {
			require.Empty(t, call.TakeMessages(phone.SideCaller))
		}
		return call.HasOutcome()
	})
	require.True(t, answer.HasMatched())
	require.Equal(t, [][]byte{[]byte("candidate")}, call.TakeMessages(phone.SideCaller), "the order must cost no round trip")
}
