package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

func TestLeaderBacksOffWhileAMemberLosesItsChunks(t *testing.T) {
	g := startTestGroup(t)
	g.populate(1, transferWindow*chunkRowCount)
	_, member, _ := g.getRoles()
	member.wipe()
	g.maxFrameSize = chunkSize / 2
	member.start()
	g.run(time.Minute)
	require.False(t, member.IsComplete())
	require.LessOrEqual(t, g.oversizedFrameCount, 12)

	g.maxFrameSize = 0
	g.verifyRecovery()
}

func TestTransferBoundsItsWindowInBytes(t *testing.T) {
	for size, expectedCount := range map[int]int{100: transferWindow, transferWindowSize / 4: 4} {
		sender := newTransfer(crypt.NewRandom(), 100, time.Second)
		var sent []chunkHeader
		sendChunk := func(header chunkHeader) int {
			sent = append(sent, header)
			return size
		}
		sender.sendDueChunks(0, sendChunk)
		require.Len(t, sent, 1)
		for index := range 2 * transferWindow {
			sender.handleReceipt(0, sent[index])
			sender.sendDueChunks(0, sendChunk)
			require.Len(t, sent[index+1:], min(index+2, expectedCount))
		}
	}
}
