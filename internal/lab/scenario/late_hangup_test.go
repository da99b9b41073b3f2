package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestHangupArrivesAsSoonAsALongRoamEnds(t *testing.T) {
	t.Parallel()
	network := simnet.New(simnet.Config{})
	require.True(t, network.RunUntil(network.IsReady, time.Minute))
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	alice.Login()
	bob.Login()
	network.Run(10 * time.Second)
	call := alice.Call(bob)
	require.True(t, network.RunUntil(call.HasRung, time.Second))
	require.NoError(t, call.Answer())
	network.Run(10 * time.Second)

	registrations := network.Drop(simnet.SentBy(bob), simnet.OfClass(wire.ClassRegister))
	bob.Roam(2)
	require.NoError(t, call.Hangup(phone.SideCallee))
	network.Run(timing.HangupTimeout + 10*time.Second)
	require.False(t, call.HasEnded())

	version := bob.Version
	registrations.Remove()
	require.True(t, network.RunUntil(func() bool { return bob.Version > version }, time.Minute))
	require.True(t, network.RunUntil(call.HasEnded, time.Second))
}

func TestPeerLearnsOfAHangupBeforeASuspensionAfterItsOutage(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	call := advanceTo(t, network, alice, bob, stageConnected)
	network.Run(time.Second)
	outage := network.Isolate(alice)
	require.NoError(t, call.Hangup(phone.SideCallee))
	network.Run(timing.SuspendCloseTimeout)
	suspendPhone(t, network, bob)
	network.Run(7 * time.Second)
	require.False(t, call.HasEnded())
	outage.Heal()
	require.True(t, network.RunUntil(call.HasEnded, 10*time.Second))
}

func TestLaterAttemptsDoNotEvictATimedOutAttemptThatWasAnswered(t *testing.T) {
	t.Parallel()
	for name, hasOutageStarted := range map[string]func(*simnet.Call) bool{
		"before the ringback": (*simnet.Call).HasRung, "after the ringback": (*simnet.Call).HasRingback,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			carol := network.AddPhone("carol")
			carol.MaxCalls = 2
			network.Register(carol)
			responses := network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay), simnet.OfClass(wire.ClassInCall), func(*simnet.Message) bool {
				return len(network.Calls) > 0 && hasOutageStarted(network.Calls[0])
			})
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Second})
			network.WaitUntil(call.HasRung, func() bool { return hasOutageStarted(call) })
			require.NoError(t, call.Answer())
			deliveries := network.Drop(simnet.To(bob), simnet.IsSignaling)
			network.WaitUntil(call.HasOutcome)
			for index := range 200 {
				later := startCall(t, alice, carol, simnet.CallOptions{Timeout: 500 * time.Millisecond})
				network.WaitUntil(isRinging(later))
				if index < 100 {
					require.NoError(t, later.Reject())
				}
				network.WaitUntil(later.HasEnded)
			}
			require.True(t, call.IsActive(phone.SideCallee))
			responses.Remove()
			deliveries.Remove()
			require.True(t, network.RunUntil(call.HasEnded, 90*time.Second))
		})
	}
}

func TestLaterAttemptsDoNotEvictAnUnconfirmedEnd(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, target := range []stage{stageAnswered, stageConnected} {
		for _, otherCallee := range []string{"is off", "rings"} {
			runCase(string(target)+", the other callee "+otherCallee, func(t *testing.T) {
				// The outage outlasts the oracle's limit for a hang-up, so this network has no oracle.
				t.Parallel()
				network := simnet.New(simnet.Config{})
				alice, bob, carol := network.AddPhone("alice"), network.AddPhone("bob"), network.AddPhone("carol")
				carol.MaxCalls = 2
				alice.Login()
				bob.Login()
				if otherCallee == "rings" {
					carol.Login()
				}
				network.Run(10 * time.Second)
				call := startCall(t, alice, bob, simnet.CallOptions{})
				require.True(t, network.RunUntil(call.HasRingback, time.Second))
				require.NoError(t, call.Answer())
				if target == stageConnected {
					require.True(t, network.RunUntil(call.IsConnected, time.Second))
				}
				outage := network.Isolate(bob)
				require.NoError(t, call.Hangup(phone.SideCaller))
				for range 70 {
					require.True(t, network.RunUntil(startCall(t, alice, carol, simnet.CallOptions{Timeout: 2 * time.Second}).HasOutcome, time.Minute))
				}
				require.True(t, call.IsActive(phone.SideCallee))
				outage.Heal()
				require.True(t, network.RunUntil(call.HasEnded, 90*time.Second))
			})
		}
	}
}
