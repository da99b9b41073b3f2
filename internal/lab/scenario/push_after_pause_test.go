package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestFinalPushFollowsAPauseThatEndsJustBeforeTheHoldTime(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	suspendPhone(t, network, bob)
	bob.IgnoresPush = true
	call := alice.Call(bob)
	network.Run(5 * time.Second)
	require.NoError(t, call.Cancel())
	network.Run(94 * time.Second)
	bob.IgnoresPush = false
	for _, member := range getLighthouses(network, bob) {
		member.Pause()
		network.Schedule(17*time.Second, member.Resume)
	}
	network.Run(20 * time.Second)
	require.Equal(t, 2, bob.PushCount)
}

func TestMemberThatWasPausedDuringAWakeSendsNoSecondPush(t *testing.T) {
	t.Parallel()
	for index := range 4 * topology.LighthouseGroupSize {
		network, alice, bob := startUncheckedPair(t)
		suspendPhone(t, network, bob)
		bob.IgnoresPush = true
		call := alice.Call(bob)
		network.Run(time.Second)
		require.NoError(t, call.Cancel())
		network.Run(time.Second)
		member := getLighthouses(network, bob)[index/4]
		member.Pause()
		network.Isolate(member) // Its links close, so it misses the notice of the verdict.
		network.Schedule(time.Duration(5+2*(index%4))*time.Second, network.Heal)
		network.Run(3700 * time.Millisecond)
		bob.Wake()
		network.Run(time.Second)
		suspendPhone(t, network, bob)
		network.Run(time.Minute)
		require.Len(t, call.Misses, 1, "index %d", index)
		require.Equal(t, 1, bob.PushCount, "index %d", index)
	}
}
