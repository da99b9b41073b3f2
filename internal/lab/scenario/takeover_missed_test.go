package scenario

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The caller gets no response from the displaced device, so it repeats its invite to the new one.
func TestAttemptThatRangAtADisplacedDeviceIsNotMissed(t *testing.T) {
	subscribe := func(t *testing.T, network *simnet.Network, p *simnet.Phone) {
		held := network.Hold(simnet.To(p), isInvite) // An invite would draw an age query, which abandons the suspension.
		suspendPhone(t, network, p)
		held.Release()
		p.Wake()
		network.WaitUntil(p.IsRegistered)
	}
	for name, disturb := range map[string]func(*testing.T, *simnet.Network, *simnet.Phone){
		"slow invites": func(_ *testing.T, network *simnet.Network, p *simnet.Phone) {
			network.Delay(3*time.Second, simnet.To(p), isInvite)
		},
		"another login": func(_ *testing.T, _ *simnet.Network, p *simnet.Phone) { p.Login() },
		"suspension":    subscribe,
		"kill": func(t *testing.T, network *simnet.Network, p *simnet.Phone) {
			subscribe(t, network, p)
			p.PowerOff()
			p.Wake()
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, alice, bob := startPair(t)
			dropResponses(network, bob)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			network.WaitUntil(call.HasRung)
			newDevice := bob.AddDevice()
			newDevice.Login()
			network.WaitUntil(newDevice.IsRegistered)
			invites := network.Copy(simnet.To(newDevice), isInvite)
			disturb(t, network, newDevice)
			require.True(t, network.RunUntil(call.HasOutcome, 2*time.Minute))
			network.Run(timing.FencedMissedCallDelay)
			require.True(t, invites.HasMatched())
			require.Len(t, call.Rings, 1)
			require.Zero(t, newDevice.CountEvents(phone.EventCallReport))
		})
	}
}

// A delayed invite draws an age query, whose report shows that it cannot ring. The large invites stay incomplete.
func TestAttemptsThatPrecedeATakeoverDoNotPreventASuspension(t *testing.T) {
	for _, size := range []int{48, 12_000} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			network, _, bob := startPair(t)
			callers := addPhones(network, "caller", 4)
			dropResponses(network, bob)
			var calls []*simnet.Call
			for _, caller := range callers {
				calls = append(calls, startCall(t, caller, bob, simnet.CallOptions{Timeout: time.Minute, DescriptionSize: size}))
			}
			network.Run(time.Second)
			newDevice := bob.AddDevice()
			newDevice.Login()
			network.WaitUntil(newDevice.IsRegistered)
			network.Delay(3*time.Second, simnet.To(newDevice), isInvite)
			network.WaitUntil(network.Copy(simnet.SentBy(newDevice), isPastPortal, isInCall).HasMatched)
			network.Run(25 * time.Second)
			suspendPhone(t, network, newDevice)
			require.False(t, calls[0].HasOutcome())

			network.Run(time.Minute + timing.FencedMissedCallDelay)
			require.Zero(t, newDevice.CountEvents(phone.EventRing)+newDevice.CountEvents(phone.EventCallReport))
		})
	}
}

func TestAttemptAfterATakeoverCanBeMissed(t *testing.T) {
	network, alice, bob := startPair(t)
	newDevice := bob.AddDevice()
	newDevice.Login()
	network.WaitUntil(newDevice.IsRegistered)
	suspendPhone(t, network, newDevice)
	network.Run(2 * timing.AgeStep)
	newDevice.PushDelay = 2 * time.Second
	call := alice.Call(newDevice)
	network.Run(time.Second)
	require.NoError(t, call.Cancel())
	network.WaitUntil(hasEvent(newDevice, phone.EventCallReport))
}

// The new device learns that another has held the binding from the versions, whichever of its logins has replaced it.
func TestAttemptThatRangAtAnotherDeviceIsNotMissedWithoutAConfirmedTakeover(t *testing.T) {
	for name, replaceDevice := range map[string]func(network *simnet.Network, oldDevice, newDevice *simnet.Phone){
		"second login before the reply": func(network *simnet.Network, oldDevice, newDevice *simnet.Phone) {
			newDevice.Login()
			network.WaitUntil(func() bool {
				binding, _ := network.GetLeader(newDevice.Identity.Group).GetReplica().Lookup(&newDevice.Identity.ID)
				return binding.Version > oldDevice.Version
			})
			newDevice.Login()
		},
		"login after a logout": func(network *simnet.Network, oldDevice, newDevice *simnet.Phone) {
			require.NoError(t, oldDevice.Logout())
			network.Run(time.Second)
			newDevice.LoginWithoutTakeover()
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, alice, bob := startPair(t)
			dropResponses(network, bob)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			network.WaitUntil(call.HasRung)
			newDevice := bob.AddDevice()
			invites := network.Copy(simnet.To(newDevice), isInvite)
			replaceDevice(network, bob, newDevice)
			require.True(t, network.RunUntil(call.HasOutcome, 2*time.Minute))
			network.Run(timing.FencedMissedCallDelay)
			require.True(t, invites.HasMatched() && newDevice.IsRegistered())
			require.Len(t, call.Rings, 1)
			require.Empty(t, call.Misses)
		})
	}
}

// A login without takeover gets a small version, so the second process sees no skipped ones.
func TestProcessWithoutAVersionShowsNoCallAsMissedThatItsPredecessorMayRing(t *testing.T) {
	t.Parallel()
	network := simnet.Start(t, simnet.Config{})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice)
	bob.LoginWithoutTakeover()
	network.WaitUntil(bob.IsRegistered)
	network.Run(timing.MaxFrameLifetime)
	bob.Pause()
	call := alice.Call(bob)
	network.Run(100 * time.Millisecond)
	secondProcess := bob.AddProcess()
	invites := network.Copy(simnet.To(secondProcess), isInvite)
	secondProcess.LoginWithoutTakeover()
	network.Run(timing.MissedCallDelay + time.Second)
	bob.Resume()
	network.WaitUntil(call.HasRung, secondProcess.IsRegistered)
	require.True(t, invites.HasMatched())
	require.Empty(t, call.Misses)
}
