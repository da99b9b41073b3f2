package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// A starved portal selects packets by their size. That must suffice for an end, its repetitions and the peer's probe.
func TestCallEndsByPacketsThatAStarvedPortalOpens(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, target := range []stage{stageRinging, stageConnected} {
		for _, side := range sides {
			runCase(fmt.Sprint(target, " ", sideNames[side]), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				call := advanceTo(t, network, alice, bob, target)
				network.Run(time.Second)
				unopened := network.Drop(isUplink, isInCall, func(message *simnet.Message) bool {
					var packet access.Packet
					return !packet.Parse(message.Data) || !packet.HasShortFrameSize()
				})
				network.Schedule(6*time.Second, network.Isolate(call.GetPhone(1-side)).Heal)
				require.NoError(t, call.Hangup(side))
				require.True(t, network.RunUntil(call.HasEnded, 15*time.Second))
				network.WaitUntil(alice.IsIdle, bob.IsIdle)
				require.False(t, unopened.HasMatched())
			})
		}
	}
}
