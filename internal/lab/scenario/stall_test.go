package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestLostInviteIsRepeatedInTimeAfterPortalsHaveStalled(t *testing.T) {
	t.Parallel()
	for _, stalledIndexes := range [][]int{{0}, {1}, {0, 1}} {
		t.Run(fmt.Sprint(stalledIndexes), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			network.Run(mappingSearchDuration)
			for range 3 {
				network.WaitUntil(func() bool { return len(alice.GetPortals()) == 2 })
				portals := alice.GetPortals()
				isStalled := func(message *simnet.Message) bool {
					return slices.ContainsFunc(stalledIndexes, func(index int) bool { return simnet.From(portals[index])(message) })
				}
				replies := network.Hold(simnet.To(alice), isStalled)
				network.WaitUntil(replies.HasMatched)
				network.Run(6 * time.Second)
				replies.Release()
				network.Run(2 * timing.RoundTripRetestDelay)

				firstInvite := network.Drop(simnet.AtHop(simnet.SpineToRelay), isInvite).Limit(1)
				requireRing(t, network, alice, bob)
				require.True(t, firstInvite.HasMatched())
				require.False(t, alice.IsLinkTooSlow())
			}
		})
	}
}

func TestCallFromASlowLinkRingsUntilItsTimeout(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{3 * time.Second, 10 * time.Second} {
		t.Run(timeout.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			alice.ExtraDelay = timing.SlowRoundTrip * 3 / 4
			network.Run(mappingSearchDuration)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timeout})
			network.Run(timeout)
			require.True(t, call.HasRung() && call.IsActive(phone.SideCallee))
			require.True(t, network.RunUntil(call.HasEnded, timing.SlowRoundTrip))
		})
	}
}

func TestPhonesRingWhenTheTwoPortalsOfARegionStallInTurn(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.PortalsPerRegion = 2
	network, caller, phones := startPopulation(t, simnet.Config{Shape: shape})
	for _, portal := range slices.Repeat(network.GetGroup(topology.Portal, 1), 2) {
		outage := network.Separate(simnet.ToNodes(portal), simnet.ToNodes(phones...))
		requireAllRing(t, network, caller, phones)
		network.Run(timing.MaxKeepaliveInterval / 2)
		outage.Heal()
	}
}
