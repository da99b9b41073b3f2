package scenario

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// killDuringLogin kills device between the commit of its login, which follows conflictCount conflicts, and the reply.
func killDuringLogin(network *simnet.Network, device *simnet.Phone, conflictCount int) {
	device.Login()
	for replyIndex := 0; ; replyIndex++ {
		replies := network.Hold(simnet.AtHop(simnet.LighthouseToSpine), isInCall)
		network.WaitUntil(replies.HasMatched)
		if replyIndex == conflictCount {
			device.PowerOff()
			replies.Remove()
			return
		}
		replies.Release()
	}
}

// startSubscribedTakeover returns a new device whose login carries a push subscription.
func startSubscribedTakeover(t *testing.T, oldDevice *simnet.Phone) *simnet.Phone {
	t.Helper()
	newDevice := oldDevice.AddDevice()
	newDevice.Login()
	require.NoError(t, newDevice.SetSubscription())
	return newDevice
}

// interruptions each leave a binding whose device has no process, and return that device. bob is registered.
var interruptions = map[string]func(t *testing.T, network *simnet.Network, bob *simnet.Phone) *simnet.Phone{
	"kill during the first login": func(_ *testing.T, network *simnet.Network, _ *simnet.Phone) *simnet.Phone {
		carol := network.AddPhone("carol")
		killDuringLogin(network, carol, 0)
		return carol
	},
	"kill during a later login": func(_ *testing.T, network *simnet.Network, bob *simnet.Phone) *simnet.Phone {
		bob.Reboot()
		killDuringLogin(network, bob, 0)
		return bob
	},
	"kill during a new subscription": func(t *testing.T, network *simnet.Network, bob *simnet.Phone) *simnet.Phone {
		t.Helper()
		replies := network.Drop(simnet.To(bob))
		require.NoError(t, bob.SetSubscription())
		network.Run(time.Second)
		bob.PowerOff()
		replies.Remove()
		return bob
	},
	"kill before the reply to a takeover": func(_ *testing.T, network *simnet.Network, bob *simnet.Phone) *simnet.Phone {
		newDevice := bob.AddDevice()
		killDuringLogin(network, newDevice, 1)
		return newDevice
	},
	"kill during the fence of a takeover": func(t *testing.T, network *simnet.Network, bob *simnet.Phone) *simnet.Phone {
		t.Helper()
		network.Register(bob) // The fence outlasts this acknowledgment.
		newDevice := startSubscribedTakeover(t, bob)
		network.WaitUntil(hasEvent(newDevice, phone.EventRecord))
		require.False(t, newDevice.IsRegistered())
		newDevice.PowerOff()
		return newDevice
	},
	"kill after a takeover": func(t *testing.T, network *simnet.Network, bob *simnet.Phone) *simnet.Phone {
		t.Helper()
		newDevice := startSubscribedTakeover(t, bob)
		network.WaitUntil(newDevice.IsRegistered)
		newDevice.PowerOff()
		return newDevice
	},
	"kill after a rolling restart": func(_ *testing.T, network *simnet.Network, bob *simnet.Phone) *simnet.Phone {
		for _, member := range getLighthouses(network, bob) {
			network.Run(5 * time.Second)
			member.Restart()
			network.WaitUntil(network.IsReady)
		}
		bob.PowerOff()
		return bob
	},
}

// restarts are the ways in which a device starts its next process.
var restarts = map[string]func(*simnet.Phone){
	"wake":     (*simnet.Phone).Wake,
	"takeover": func(p *simnet.Phone) { p.Reboot(); p.Login() },
}

// runInterruptions runs test for each of interruptions and restarts. No push starts the device.
func runInterruptions(t *testing.T, test func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone, interrupt func() *simnet.Phone, restart func(*simnet.Phone))) {
	t.Helper()
	for interruptionName, interrupt := range interruptions {
		for restartName, restart := range restarts {
			t.Run(interruptionName+"/"+restartName, func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				test(t, network, alice, bob, func() *simnet.Phone {
					device := interrupt(t, network, bob)
					device.IgnoresPush = true
					return device
				}, restart)
			})
		}
	}
}

func TestWaitingCallRingsAfterAnInterruptedLogin(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, restartDelay := range []time.Duration{100 * time.Millisecond, 10 * time.Second} {
		runCase(restartDelay.String(), func(t *testing.T) {
			t.Parallel()
			runInterruptions(t, func(t *testing.T, network *simnet.Network, alice, _ *simnet.Phone, interrupt func() *simnet.Phone, restart func(*simnet.Phone)) {
				device := interrupt()
				call := startLongCall(t, alice, device)
				network.Run(restartDelay)
				restart(device)
				require.True(t, network.RunUntil(call.HasRung, 2*timing.MaxFrameLifetime))
				require.Equal(t, []string{device.Name}, getRingNames(call))
				require.Empty(t, call.Reports)
			})
		})
	}
}

func TestEndedCallIsMissedAfterAnInterruptedLogin(t *testing.T) {
	t.Parallel()
	runInterruptions(t, func(t *testing.T, network *simnet.Network, alice, _ *simnet.Phone, interrupt func() *simnet.Phone, restart func(*simnet.Phone)) {
		device := interrupt()
		call := startCall(t, alice, device, simnet.CallOptions{Timeout: time.Second})
		network.Run(2 * timing.MaxAttempt)
		restart(device)
		requireMissedOnce(t, network, call)
		require.Equal(t, []string{"missed"}, getReportStates(call))
	})
}

// The caller gets no response, so it repeats its invite to the next process.
func TestCallThatRangBeforeAnInterruptedLoginIsNeitherRungNorMissed(t *testing.T) {
	t.Parallel()
	runInterruptions(t, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone, interrupt func() *simnet.Phone, restart func(*simnet.Phone)) {
		network.Drop(simnet.IsResponseTo(alice))
		call := startLongCall(t, alice, bob)
		network.WaitUntil(call.HasRung)
		device := interrupt()
		invites := network.Copy(simnet.To(device), isInvite)
		restart(device)
		network.WaitUntil(device.IsRegistered, call.HasOutcome)
		require.Equal(t, device.Identity == bob.Identity, invites.HasMatched())
		require.Len(t, call.Rings, 1)
		require.NotContains(t, getReportStates(call), "missed")
	})
}

// The first request of a new identity commits without a reply, so the next request replaces the phone's own binding.
func TestCallRingsAfterARoamDuringTheFirstLogin(t *testing.T) {
	t.Parallel()
	network, alice, _ := startPair(t)
	carol := network.AddPhone("carol")
	replies := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInCall)
	carol.Login()
	network.Run(500 * time.Millisecond)
	require.NotEmpty(t, replies.Messages)
	call := startLongCall(t, alice, carol)
	network.Run(100 * time.Millisecond)
	carol.Roam(2)
	replies.Remove()
	require.True(t, network.RunUntil(call.HasRung, 2*timing.MaxFrameLifetime))
}

func TestPushStartsAPhoneThatWasKilledDuringItsTakeover(t *testing.T) {
	t.Parallel()
	for _, callerDelay := range []time.Duration{0, timing.SlowRoundTrip * 3 / 4} {
		t.Run(callerDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startPair(t)
			caller := network.AddPhone("carol")
			caller.ExtraDelay = callerDelay
			network.Register(caller)
			device := interruptions["kill during the fence of a takeover"](t, network, bob)
			call := startLongCall(t, caller, device)
			require.True(t, network.RunUntil(call.HasRung, 2*timing.MaxFrameLifetime))
			require.True(t, device.IsRegistered())
		})
	}
}

// The large invites stay incomplete.
func TestAttemptsThatPrecedeATakeoverDoNotPreventASuspension(t *testing.T) {
	t.Parallel()
	for _, size := range []int{48, 12_000} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startPair(t)
			bob.Pause()
			var calls []*simnet.Call
			for _, caller := range addPhones(network, "caller", 4) {
				calls = append(calls, startCall(t, caller, bob, simnet.CallOptions{Timeout: time.Minute, DescriptionSize: size}))
				network.Drop(simnet.IsResponseTo(caller))
			}
			newDevice := bob.AddDevice()
			newDevice.HandleEvent = func(event *simnet.Event) {
				if event.Kind == phone.EventRing {
					require.NoError(t, event.Call.Ignore())
				}
			}
			network.Register(newDevice)
			for _, call := range calls {
				network.Run(time.Second)
				call.Caller.PowerOff()
			}
			network.Run(timing.MaxFrameLifetime)
			suspendPhone(t, network, newDevice)
			newDevice.Wake()
			network.Run(15 * time.Second)
			for _, call := range calls {
				require.Equal(t, 1, len(call.Rings)+len(call.Reports), call.String())
			}
		})
	}
}

func TestSupersededPhoneWithStoppedClockDoesNotRingForAnInvite(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Run(20 * time.Second)
	bob.StopClock()
	call := alice.Call(bob)
	network.Run(time.Second)
	network.Register(bob.AddDevice())
	network.Run(5 * time.Second)
	bob.Resume()
	network.Run(time.Second)
	require.NotContains(t, call.Rings, bob)
}

// The grant waits in the socket of the stopped process.
func TestSupersededPhoneWithStoppedClockDoesNotRing(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the superseded device rang", func(t *testing.T) {
		network, alice, bob := startPair(t)
		network.Run(20 * time.Second)
		grants := network.Copy(simnet.IsGrant)
		call := alice.Call(bob)
		network.WaitUntil(grants.HasMatched)
		bob.StopClock()
		network.Run(time.Second)
		network.Register(bob.AddDevice())
		network.Run(5 * time.Second)
		bob.Resume()
		network.Run(time.Second)
		require.False(t, slices.Contains(call.Rings, bob), "the superseded device rang")
	})
}
