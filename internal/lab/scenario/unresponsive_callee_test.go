package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const longDescriptionSize = 300

func isLongFrame(message *simnet.Message) bool { return len(message.Data) > longDescriptionSize }

func TestPhoneWithoutPowerIsSentTheInviteOnlyWhileItCanRingInTime(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: longDescriptionSize, Timeout: 20 * time.Second})
	network.Run(timing.UrgentAgeEnd + time.Second/2)
	isDownward := simnet.AtHop(simnet.Hop{From: topology.Spine, To: topology.Relay})
	longFrames, refreshes := network.Copy(isDownward, isLongFrame), network.Copy(isDownward, simnet.OfClass(wire.ClassInvite))
	network.Run(30 * time.Second)
	require.Empty(t, longFrames.Messages)
	require.GreaterOrEqual(t, len(refreshes.Messages), 5)
	require.False(t, call.HasRung())
}

func TestPhoneThatReturnsFromAnOutageRequestsTheInvite(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	outage := network.Drop(simnet.To(bob))
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: longDescriptionSize})
	network.Run(8 * time.Second)
	outage.Remove()
	require.True(t, network.RunUntil(call.HasRingback, timing.MaxRefreshInterval+time.Second/2))
	require.Len(t, call.Rings, 1)
}

func TestRoutineRefreshesAreNoRetransmissions(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.PowerOff()
	alice.Call(bob)
	network.Run(timing.RoutineRefreshAge)
	refreshes := network.Copy(simnet.AtHop(simnet.RelayToSpine), simnet.OfClass(wire.ClassInvite))
	network.Run(3 * timing.MaxRefreshInterval)
	require.GreaterOrEqual(t, len(refreshes.Messages), 3)
	for _, refresh := range refreshes.Messages {
		var up wire.Up
		require.True(t, up.Parse(refresh.Data, topology.Relay))
		require.Equal(t, wire.FlagDeferrable, up.Flags)
	}
}
