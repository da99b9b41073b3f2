package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// leaveUnstoredEnd makes the next suspension of p renew its tenure, because no lighthouse gets the end of an attempt.
func leaveUnstoredEnd(t *testing.T, network *simnet.Network, p *simnet.Phone) {
	t.Helper()
	loss := network.Drop(simnet.SentBy(p), isPastPortal, isInvite)
	network.WaitUntil(startCall(t, p, network.AddPhone("absent"), simnet.CallOptions{Timeout: 200 * time.Millisecond}).HasOutcome, p.HasSavedEnds, p.IsIdle)
	loss.Remove()
}

func TestSuspensionRenewsTheTenureWhileThePeersGroupIsDown(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	call := network.Connect(alice, bob)
	outage := isolateLighthouseGroup(network, alice)
	require.NoError(t, call.Hangup(phone.SideCallee))
	require.NoError(t, bob.StartSuspension())
	network.Run(10 * time.Second)
	require.NoError(t, bob.StopAwaitingReceipts())
	network.WaitUntil(bob.IsSuspended)
	require.True(t, bob.HasSavedEnds())
	outage()
	require.True(t, network.RunUntil(call.HasEnded, timing.CallProbeInterval))
}

func TestEndOfAPhoneThatLeftWithoutANetworkArrivesAtItsNextLogin(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, leave := range map[string]func(*testing.T, *simnet.Network, *simnet.Call, phone.Side){
		"close": func(_ *testing.T, _ *simnet.Network, call *simnet.Call, side phone.Side) { call.GetPhone(side).Close() },
		"kill after the hang-up": func(t *testing.T, network *simnet.Network, call *simnet.Call, side phone.Side) {
			require.NoError(t, call.Hangup(side))
			network.Run(timing.ClosingPeriod + timing.ClosingPeriod*2*clock.MaxDriftPPM/1e6) // The phone's clock may be slow.
			call.GetPhone(side).PowerOff()
		},
	} {
		for _, side := range sides {
			runCase(fmt.Sprint(name, " ", sideNames[side]), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				call := network.Connect(alice, bob)
				closer := call.GetPhone(side)
				outage := network.Isolate(closer)
				leave(t, network, call, side)
				outage.Heal()
				network.Run(timing.GoneNoticePeriod + 2*time.Minute)
				require.True(t, call.IsActive(1-side), "silence has ended the call")
				require.True(t, closer.HasSavedEnds())
				closer.Reboot()
				require.True(t, network.RunUntil(call.HasEnded, time.Second))
				require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[1-side])
				network.Run(time.Second)
				require.False(t, closer.HasSavedEnds())
				require.True(t, network.RunUntil(hasEmptyInbox(network, call.GetPhone(1-side)), time.Second))
			})
		}
	}
}

func TestEndIsStoredAfterARotationHasRetiredItsHandle(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	call := network.Connect(alice, bob)
	endOutage := isolateDuringRotation(network, bob)
	require.NoError(t, call.Hangup(phone.SideCaller))
	network.WaitUntil(alice.IsIdle)
	alice.PowerOff()
	endOutage()
	require.True(t, network.RunUntil(call.HasEnded, 30*time.Second))
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee])
}

func TestStoredEndOutlivesItsSenderAndARestartOfItsGroup(t *testing.T) {
	t.Parallel()
	for _, side := range sides {
		t.Run(sideNames[side], func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := network.Connect(alice, bob)
			sender, recipient := call.GetPhone(side), call.GetPhone(1-side)
			outage := network.Isolate(recipient)
			require.NoError(t, call.Hangup(side))
			for !sender.IsIdle() {
				require.False(t, sender.HasSavedEnds())
				network.Run(100 * time.Millisecond)
			}
			sender.PowerOff()
			applyToAll(getLighthouses(network, recipient), (*simnet.Router).Crash)
			applyToAll(getLighthouses(network, recipient), (*simnet.Router).Restart)
			network.Run(timing.GoneNoticePeriod + time.Minute)
			outage.Heal()
			require.True(t, network.RunUntil(call.HasEnded, 30*time.Second))
			require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[1-side])
		})
	}
}

func TestSuspensionAfterAnUnconfirmedEndNeedsNoRegistration(t *testing.T) {
	t.Parallel()
	for _, target := range []stage{stageInviting, stageRinging, stageConnected} {
		t.Run(string(target), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			call := advanceTo(t, network, bob, alice, target)
			outage := network.Isolate(alice)
			require.NoError(t, call.Hangup(phone.SideCaller))
			registrations := network.Copy(simnet.From(bob), isRegistration)
			suspendPhone(t, network, bob)
			require.False(t, registrations.HasMatched() || bob.HasSavedEnds())
			network.Run(10 * time.Second)
			outage.Heal()
			require.True(t, network.RunUntil(call.HasEnded, 15*time.Second))
		})
	}
}

func TestGatewayLearnsOfEveryEndAfterItsOutage(t *testing.T) {
	t.Parallel()
	const callCount = 60
	network := simnet.Start(t, simnet.Config{})
	gateway := network.AddPhone("gateway")
	gateway.MaxCalls = callCount
	phones := []*simnet.Phone{gateway}
	for index := range callCount {
		phones = append(phones, network.AddPhone(fmt.Sprint("caller ", index)))
	}
	network.Register(phones...)
	var calls []*simnet.Call
	for _, caller := range phones[1:] {
		calls = append(calls, network.Connect(caller, gateway))
	}
	outage := network.Isolate(gateway)
	for _, call := range calls {
		require.NoError(t, call.Hangup(phone.SideCaller))
	}
	network.Run(timing.ClosingPeriod + time.Second)
	for _, call := range calls {
		call.Caller.PowerOff()
	}
	outage.Heal()
	require.True(t, network.RunUntil(gateway.IsIdle, 10*time.Second))
}
