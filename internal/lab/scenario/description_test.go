package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The network itself checks that each description arrives intact and that no packet is oversized.
func TestDescriptionsArriveDespiteLoss(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, size := range []int{1, 702, 703, 3000, phone.MaxDescriptionSize} {
		for _, isWithheld := range []bool{false, true} {
			runCase(fmt.Sprintf("%d bytes, withheld %t", size, isWithheld), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				network.Conditions.Loss, network.Conditions.AccessJitter = 0.05, 20*time.Millisecond
				call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: size, WithholdCallerID: isWithheld})
				require.True(t, network.RunUntil(isRinging(call), ringTarget))
				require.NoError(t, call.Answer())
				network.WaitUntil(call.IsConnected)

				for _, side := range sides {
					require.NoError(t, call.OfferUpdate(side))
					network.WaitUntil(hasEvent(call.GetPhone(1-side), phone.EventUpdateOffered))
					require.NoError(t, call.AnswerUpdate(1-side))
					network.WaitUntil(hasEvent(call.GetPhone(side), phone.EventUpdateAnswered))
				}
			})
		}
	}
}

func TestOversizedDescriptionIsAnError(t *testing.T) {
	t.Parallel()
	_, alice, bob := startPair(t)
	_, err := alice.StartCall(bob.Identity, simnet.CallOptions{DescriptionSize: phone.MaxDescriptionSize + 1})
	require.ErrorIs(t, err, phone.ErrDescriptionTooLarge)
	require.ErrorContains(t, err, "16385 bytes, the limit is 16384")
	require.True(t, alice.IsIdle())
}

func requireUpdateFailure(t *testing.T, network *simnet.Network, p *simnet.Phone, reason phone.Reason) {
	t.Helper()
	network.WaitUntil(hasEvent(p, phone.EventUpdateFailed))
	for _, event := range p.Events {
		if event.Kind == phone.EventUpdateFailed {
			require.Equal(t, reason, event.Reason)
		}
	}
}

func TestCallersOfferWinsWhenOffersCross(t *testing.T) {
	t.Parallel()
	for _, delayedSide := range sides {
		t.Run("offer of the "+sideNames[delayedSide]+" is late", func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := network.Connect(alice, bob)
			late := network.Hold(simnet.From(call.GetPhone(delayedSide)), isInCall).Limit(1)
			require.NoError(t, call.OfferUpdate(phone.SideCaller))
			require.NoError(t, call.OfferUpdate(phone.SideCallee))
			requireUpdateFailure(t, network, bob, phone.ReasonCrossed)
			network.WaitUntil(hasEvent(bob, phone.EventUpdateOffered))
			require.NoError(t, call.AnswerUpdate(phone.SideCallee))
			network.WaitUntil(hasEvent(alice, phone.EventUpdateAnswered))

			late.Release()
			network.Run(time.Second)
			require.Zero(t, alice.CountEvents(phone.EventUpdateOffered))
			require.Equal(t, 1, bob.CountEvents(phone.EventUpdateOffered))
		})
	}
}

func TestOfferWaitsForTheLostAnswerToAnEarlierOne(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	require.NoError(t, call.OfferUpdate(phone.SideCaller))
	network.WaitUntil(hasEvent(bob, phone.EventUpdateOffered))
	require.ErrorIs(t, call.OfferUpdate(phone.SideCallee), phone.ErrUpdatePending)
	network.Drop(simnet.From(bob), isInCall).Limit(1)
	require.NoError(t, call.AnswerUpdate(phone.SideCallee))
	require.NoError(t, call.OfferUpdate(phone.SideCallee))

	network.WaitUntil(hasEvent(alice, phone.EventUpdateOffered))
	require.Equal(t, 1, alice.CountEvents(phone.EventUpdateAnswered))
	require.NoError(t, call.RejectUpdate(phone.SideCaller))
	requireUpdateFailure(t, network, bob, phone.ReasonDeclined)
}

func TestUnansweredOfferLeavesTheCallConnected(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	offers := network.Drop(simnet.From(alice), isInCall)
	require.NoError(t, call.OfferUpdate(phone.SideCaller))
	network.Run(timing.UpdateTimeout)
	requireUpdateFailure(t, network, alice, phone.ReasonTimeout)
	offers.Remove()
	requireHangup(t, network, call, phone.SideCaller)
}
