package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// wakingQueryTime is the time from a peer's last record until the query that requests a push.
const wakingQueryTime = timing.CallProbeInterval + timing.SilenceTimeout + 2*timing.SilentProbeInterval

func TestCallEndsSoonAfterAPhoneWithASubscriptionIsKilled(t *testing.T) {
	t.Parallel()
	for _, killedSide := range sides {
		t.Run(sideNames[killedSide], func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			parties := [...]*simnet.Phone{alice, alice}
			parties[killedSide] = bob
			call := network.Connect(parties[phone.SideCaller], parties[phone.SideCallee])
			bob.PowerOff()
			require.True(t, network.RunUntil(call.HasEnded, wakingQueryTime+timing.SilentProbeInterval), "the peer stays connected")
			require.Equal(t, phone.ReasonGone, call.EndReasons[1-killedSide])
			require.Equal(t, 1, bob.PushCount)
			require.Zero(t, bob.CountEvents(phone.EventCallReport))
		})
	}
}

func TestCallEndsWhenAKilledPhoneLogsInAnHourLater(t *testing.T) {
	t.Parallel()
	for _, isWithheld := range []bool{false, true} {
		network, alice, bob := startSubscribedPair(t)
		call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: isWithheld})
		network.WaitUntil(call.HasRung)
		require.NoError(t, call.Answer())
		network.WaitUntil(call.IsConnected)
		bob.PowerOff()
		bob.IgnoresPush = true
		network.Run(time.Hour)
		require.Equal(t, 5, bob.PushCount)
		require.Zero(t, network.CountRecords(bob.Identity))
		bob.Reboot()
		require.True(t, network.RunUntil(call.HasEnded, timing.CallProbeInterval+2*timing.SilentProbeInterval), "the peer stays connected")
		require.Equal(t, phone.ReasonGone, call.EndReasons[phone.SideCaller])
	}
}

func TestQueryOfACalleeDoesNotShowItsCertificate(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	alice.PowerOff()
	network.Run(time.Hour)
	var senders []phone.Caller
	alice.ScreenCaller = func(sender phone.Caller) phone.Screening {
		senders = append(senders, sender)
		return phone.ScreeningRing
	}
	alice.Reboot()
	network.WaitUntil(call.HasEnded)
	require.Equal(t, []phone.Caller{{Withheld: true}}, slices.Compact(senders))
}

func TestQueryOfAnIgnoredPeerGetsNoResponse(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	bob.PowerOff()
	network.Run(2 * timing.GoneNoticePeriod)
	setScreening(bob, phone.ScreeningIgnore)
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered)
	queries, responses := network.Copy(simnet.To(bob), isInvite), network.Copy(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay), isInCall)
	network.Run(3 * timing.CallProbeInterval)
	require.NotEmpty(t, queries.Messages)
	require.Empty(t, responses.Messages)
	require.False(t, call.HasEnded())
}

func TestCallThatOutlastsAnOutageOfAGroupCausesNoPush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	call := network.Connect(alice, bob)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
	network.Run(2 * wakingQueryTime)
	network.Heal()
	network.Run(wakingQueryTime)
	require.Zero(t, bob.PushCount)
	requireHangup(t, network, call, phone.SideCaller)
}

// The lighthouses confirm a TIMEOUT for any address, and so also for a callee whose binding they have lost.
func TestAnsweredCallEndsIfItsTimeoutWasLostWithTheBinding(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	network.Drop(simnet.IsResponseTo(alice))
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	network.WipeGroup(bob.Identity.Group)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.HasOutcome)
	network.Heal()
	require.True(t, network.RunUntil(call.HasEnded, timing.BindingRecoveryTime), "the callee stays in the call")
}
