package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// listForwards returns the forwards that match predicate among frames between lighthouses.
func listForwards(frames []*simnet.Message, predicate func(*signaling.Forward) bool) (forwards []signaling.Forward) {
	for _, frame := range frames {
		var forward signaling.Forward
		if forward.Parse(frame.Data) && predicate(&forward) {
			forwards = append(forwards, forward)
		}
	}
	return forwards
}

func isRefreshForward(forward *signaling.Forward) bool {
	return forward.Kind == signaling.KindInviteRefresh
}

func TestShortRefreshesKeepAnAttemptLiveBetweenAllGroups(t *testing.T) {
	t.Parallel()
	runForPairs(t, append([][2]member{{atHome, atHome}, {globalInside, globalOutside}}, crossHomePairs...), func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		outage := network.Drop(simnet.To(bob))
		call := alice.Call(bob)
		network.Run(timing.RoutineRefreshAge)
		frames := network.Copy(simnet.AtHop(simnet.LighthouseToLighthouse), simnet.OfClass(wire.ClassInvite))
		network.Run(timing.ReceiptTimeout + timing.MaxRefreshInterval)
		refreshes := listForwards(frames.Messages, isRefreshForward)
		require.GreaterOrEqual(t, len(refreshes), 4)
		for _, refresh := range refreshes {
			require.Len(t, refresh.Append(nil), 45)
		}
		outage.Remove()
		require.True(t, network.RunUntil(call.HasRingback, 15*time.Second))
		require.Len(t, call.Rings, 1)
	})
}

func TestShortRefreshShowsNoTransitAtAGlobalGroup(t *testing.T) {
	t.Parallel()
	runForPairs(t, crossHomePairs[:2], func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		bob.PowerOff()
		frames := network.Copy(simnet.AtHop(simnet.LighthouseToLighthouse), simnet.IsSignaling)
		alice.Call(bob)
		network.Run(3 * timing.MaxRefreshInterval)
		refreshes := listForwards(frames.Messages, (*signaling.Forward).IsShortRefresh)
		require.NotEmpty(t, refreshes)
		for _, refresh := range refreshes {
			require.NotZero(t, [4]byte(refresh.Attempt[len(refresh.Attempt)-4:]), "the transit group must replace the bytes that it has lost")
		}
	})
}

func TestLeaderThatHasLostAnAttemptGetsItAgainAfterAShortRefresh(t *testing.T) {
	t.Parallel()
	runForPairs(t, [][2]member{{globalInside, globalOutside}, {globalOutside, atHome}}, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		outage := network.Drop(simnet.To(bob), simnet.IsSignaling)
		call := alice.Call(bob)
		network.Run(timing.RoutineRefreshAge + timing.MaxRefreshInterval/2)
		group := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
		applyToAll(group, (*simnet.Router).Crash)
		applyToAll(group, (*simnet.Router).Restart)
		outage.Remove()
		require.True(t, network.RunUntil(call.HasRingback, 2*timing.MaxRefreshInterval))
		require.Len(t, call.Rings, 1)
	})
}

func TestOnlyTheRetransmissionOfAHangupCarriesAReplyHandle(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	network.Run(time.Second)
	frames := network.Copy(simnet.AtHop(simnet.LighthouseToLighthouse), simnet.OfClass(wire.ClassInCall))
	network.Drop(simnet.To(bob), simnet.IsSignaling).Limit(1)
	requireHangup(t, network, call, phone.SideCaller)
	messages := listForwards(frames.Messages, func(forward *signaling.Forward) bool { return forward.Kind == signaling.KindInCall })
	require.Zero(t, messages[0].From)
	require.NotZero(t, messages[1].From)
}

func TestOnlyTheRetransmissionOfAHangupCarriesTheWholeSenderHandle(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	network.Run(time.Second)
	frames := network.Copy(simnet.AtHop(simnet.Hop{From: topology.Spine, To: topology.Lighthouse}), simnet.OfClass(wire.ClassInCall))
	network.Drop(simnet.To(bob), simnet.IsSignaling).Limit(1)
	requireHangup(t, network, call, phone.SideCaller)
	for index, expected := range []signaling.EnvelopeKind{signaling.EnvelopeAbbreviatedCall, signaling.EnvelopeCall} {
		var up wire.Up
		var envelope signaling.Envelope
		require.True(t, up.Parse(frames.Messages[index].Data, topology.Spine) && envelope.Parse(up.Payload))
		require.Equal(t, expected, envelope.Kind)
	}
}
