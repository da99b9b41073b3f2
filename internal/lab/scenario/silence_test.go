package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestSilenceAndItsEndAreReported(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	require.NoError(t, call.OfferUpdate(phone.SideCaller))
	network.Run(5 * time.Minute)
	require.Zero(t, alice.CountEvents(phone.EventPeerSilent)+bob.CountEvents(phone.EventPeerSilent), "an idle application is not silence")

	outage := network.Isolate(bob)
	network.Run(timing.CallProbeInterval + timing.SilenceTimeout + time.Second)
	outage.Heal()
	for _, p := range []*simnet.Phone{alice, bob} {
		require.Equal(t, 1, p.CountEvents(phone.EventPeerSilent))
		network.WaitUntil(hasEvent(p, phone.EventPeerResponsive))
	}
	_, err := alice.StartCall(bob.Identity, simnet.CallOptions{})
	require.ErrorIs(t, err, phone.ErrTooManyCalls)
}

func TestAnswerThatMissesTheOffersTimeoutIsReverted(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	expected := call.GetDescriptionDigest(phone.SideCaller)
	require.NoError(t, call.OfferUpdate(phone.SideCaller))
	network.WaitUntil(hasEvent(bob, phone.EventUpdateOffered))
	answers := network.Drop(simnet.SentBy(bob), isPastPortal, isInCall)
	require.NoError(t, call.AnswerUpdate(phone.SideCallee))
	require.NotEqual(t, expected, call.GetDescriptionDigest(phone.SideCallee))
	requireUpdateFailure(t, network, alice, phone.ReasonTimeout)
	answers.Remove()
	network.WaitUntil(hasEvent(bob, phone.EventUpdateReverted))
	for _, side := range sides {
		require.Equal(t, expected, call.GetDescriptionDigest(side))
	}
}

func TestIgnoredCallerGetsNoResponse(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	// Each case calls block at the point from which bob must send nothing to alice.
	for name, run := range map[string]func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone, block func()){
		"fragments": func(t *testing.T, _ *simnet.Network, alice, bob *simnet.Phone, block func()) {
			block()
			startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: phone.MaxDescriptionSize, WithholdCallerID: true})
		},
		"cancel": func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone, block func()) {
			block()
			call := alice.Call(bob)
			network.Run(time.Second)
			require.NoError(t, call.Cancel())
		},
		"crossed": func(_ *testing.T, network *simnet.Network, alice, bob *simnet.Phone, block func()) {
			block()
			network.Drop(simnet.SentBy(bob), isPastPortal, isInvite)
			bob.Call(alice)
			alice.Call(bob)
		},
		"busy, and blocked after a lost response": func(_ *testing.T, network *simnet.Network, alice, bob *simnet.Phone, block func()) {
			carol := network.AddPhone("carol")
			network.Register(carol)
			network.Connect(carol, bob)
			alice.Call(bob)
			network.WaitUntil(network.Drop(simnet.SentBy(bob), isPastPortal).Limit(1).HasMatched)
			block()
		},
		"handle of an ended call": func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone, block func()) {
			require.NoError(t, network.Connect(alice, bob).Hangup(phone.SideCaller))
			network.WaitUntil(network.Drop(simnet.SentBy(bob), isPastPortal).Limit(1).HasMatched)
			block()
		},
	} {
		runCase(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			var requests, responses *simnet.Rule
			run(t, network, alice, bob, func() {
				bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
				requests = network.Copy(simnet.SentBy(alice), simnet.AtHop(simnet.RelayToPortal))
				// A message without an origin follows a commit. Without a claim, it is the receipt of an end record.
				claimCount := bob.ClaimCount
				responses = network.Copy(simnet.IsResponseTo(alice), func(m *simnet.Message) bool { return m.Origin != nil || bob.ClaimCount > claimCount })
			})
			network.Run(simnet.DefaultCallTimeout + time.Second)
			require.True(t, requests.HasMatched())
			require.False(t, responses.HasMatched())
		})
	}
}
