package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// answerAndUpdate requires that the answer of call, and then an update of its callee, each complete within timeout.
func answerAndUpdate(t *testing.T, network *simnet.Network, call *simnet.Call, timeout time.Duration) {
	t.Helper()
	require.NoError(t, call.Answer())
	require.True(t, network.RunUntil(call.IsConnected, timeout), "the answer has not arrived")
	require.NoError(t, call.OfferUpdate(phone.SideCallee))
	require.True(t, network.RunUntil(hasEvent(call.Caller, phone.EventUpdateOffered), timeout), "the offer has not arrived")
	require.NoError(t, call.AnswerUpdate(phone.SideCaller))
	require.True(t, network.RunUntil(hasEvent(call.GetPhone(phone.SideCallee), phone.EventUpdateAnswered), timeout), "the update's answer has not arrived")
}

func TestFirstTransmissionsOfAMovedPhoneArrive(t *testing.T) {
	t.Parallel()
	for _, size := range []int{48, 4000, phone.MaxDescriptionSize} {
		for _, side := range sides {
			network, alice, bob := startPair(t)
			moved := map[phone.Side]*simnet.Phone{phone.SideCaller: alice, phone.SideCallee: bob}[side]
			startMove(network, moved)
			network.WaitUntil(network.HasFinishedMoves)
			network.Run(time.Second)
			version := moved.Version
			call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: size})
			network.WaitUntil(call.HasRung, call.HasRingback)
			answerAndUpdate(t, network, call, 600*time.Millisecond) // A retransmission follows after 0.7 s.
			require.Equal(t, version, moved.Version, "the phone has registered at its new group")
		}
	}
}

func TestLongDescriptionsArriveIfEveryFirstTransmissionIsLost(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 4000})
	network.WaitUntil(call.HasRung, call.HasRingback)
	network.Drop(simnet.AtHop(simnet.SpineToLighthouse), isInCall, func(message *simnet.Message) bool {
		var up wire.Up
		return up.Parse(message.Data, topology.Spine) && up.OmitsRoute
	})
	answerAndUpdate(t, network, call, 10*time.Second)
}
