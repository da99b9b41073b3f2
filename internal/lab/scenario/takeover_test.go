package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ringWithoutReply returns a call that has rung callee, and whose caller retransmits because every
// response is lost. No retransmission leaves the callee's lighthouses until the returned rule is removed.
func ringWithoutReply(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone) (*simnet.Call, *simnet.Rule) {
	t.Helper()
	network.Drop(simnet.IsResponseTo(caller))
	call := startCall(t, caller, callee, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(call.HasRung)
	return call, network.Drop(simnet.SentBy(caller), simnet.AtHop(simnet.LighthouseToSpine), isInvite)
}

// requireNoSecondRing lets the retransmissions through until the attempt times out.
func requireNoSecondRing(t *testing.T, network *simnet.Network, call *simnet.Call, retransmissions *simnet.Rule, holder *simnet.Phone) {
	t.Helper()
	retransmissions.Remove()
	delivered := network.Copy(simnet.To(holder), isInvite)
	network.WaitUntil(call.HasOutcome)
	require.True(t, delivered.HasMatched(), "no retransmission reached %s, so the test shows nothing", holder)
	require.Len(t, call.Rings, 1)
	network.Heal()
	requireRing(t, network, call.Caller, holder)
}

func TestRetransmissionDoesNotRingTheDeviceThatTookOver(t *testing.T) {
	t.Parallel()
	for _, hasLeaderCrash := range []bool{false, true} {
		t.Run(fmt.Sprint("leader crash ", hasLeaderCrash), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call, retransmissions := ringWithoutReply(t, network, alice, bob)
			if hasLeaderCrash {
				crashLeader(network, bob)
			}
			tablet := bob.AddDevice()
			network.Register(tablet)

			requireNoSecondRing(t, network, call, retransmissions, tablet)
			require.Equal(t, phone.ReasonSuperseded, call.EndReasons[phone.SideCallee])
		})
	}
}

func TestRetransmissionDoesNotRingTheDeviceThatRegainedTheIdentity(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	tablet := bob.AddDevice()
	network.Register(tablet)
	network.Run(time.Second)
	call, retransmissions := ringWithoutReply(t, network, alice, tablet)
	network.Register(bob)

	requireNoSecondRing(t, network, call, retransmissions, bob)
}

func TestRetransmissionDoesNotRingAResumedProcess(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.Pause()
	// The invite waits in the paused process's socket buffer.
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.Run(100 * time.Millisecond)
	restarted := bob.AddProcess()
	restarted.LoginWithoutTakeover()
	network.WaitUntil(restarted.IsRegistered)

	bob.Resume()
	network.WaitUntil(call.HasOutcome)
	require.Equal(t, []string{restarted.Name}, getRingNames(call))
	bob.Roam(1)
	network.WaitUntil(hasEvent(bob, phone.EventSuperseded))
	requireRing(t, network, alice, restarted)
}

func TestRetransmissionDoesNotRingAResumedProcessThatLogsInAgain(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.Pause()
	tablet := bob.AddDevice()
	network.Register(tablet)
	network.Run(time.Second)
	call, retransmissions := ringWithoutReply(t, network, alice, tablet)
	bob.Resume()
	network.Register(bob)

	requireNoSecondRing(t, network, call, retransmissions, bob)
}

func TestPendingFenceOfATakeoverHolds(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*simnet.Network, *simnet.Phone){
		"the new device roams": func(_ *simnet.Network, tablet *simnet.Phone) { tablet.Roam(2) },
		"the leader changes":   crashLeader,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			invites := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
			call, retransmissions := ringWithoutReply(t, network, alice, bob)
			tablet := bob.AddDevice()
			tablet.Login()
			network.WaitUntil(hasEvent(bob, phone.EventSuperseded))
			require.False(t, tablet.IsRegistered())

			disturb(network, tablet)
			network.WaitUntil(tablet.IsRegistered)
			require.Greater(t, network.GetTime(), invites.Messages[0].Deadline)
			requireNoSecondRing(t, network, call, retransmissions, tablet)
		})
	}
}

func TestSupersededDeviceDoesNotRegainTheIdentityByItself(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(superseded, other *simnet.Phone){
		"roam":   func(p, _ *simnet.Phone) { p.Roam(1) },
		"reboot": func(p, _ *simnet.Phone) { p.Reboot() },
		"call":   func(p, other *simnet.Phone) { p.Call(other) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			notices := network.Drop(simnet.To(bob), isInCall)
			tablet := bob.AddDevice()
			network.Register(tablet)
			notices.Remove()

			act(bob, alice)
			network.WaitUntil(hasEvent(bob, phone.EventSuperseded))
			requireRing(t, network, alice, tablet)
		})
	}
}

func TestLateSupersededNoticeIsIgnored(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	notices := network.Hold(simnet.To(bob), isInCall).Limit(2)
	tablet := bob.AddDevice()
	tablet.Login()
	network.WaitUntil(func() bool { return len(notices.Messages) == 2 })

	bob.Login()
	notices.Release()
	network.WaitUntil(bob.IsRegistered, tablet.IsOffline)
	require.Zero(t, bob.CountEvents(phone.EventSuperseded))
	requireRing(t, network, alice, bob)
}

func TestConcurrentLoginsLeaveOneHolder(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	devices := []*simnet.Phone{bob.AddDevice(), bob.AddDevice(), bob.AddDevice()}
	for _, device := range devices {
		device.Login()
	}
	network.Run(4 * timing.FrameLifetime)

	var holders []*simnet.Phone
	for _, device := range bob.Identity.Phones {
		if !device.IsOffline() {
			holders = append(holders, device)
		}
	}
	require.Len(t, holders, 1)
	requireRing(t, network, alice, holders[0])
}

func TestTakeoverEndsAConnectedCall(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	network.Register(bob.AddDevice())
	network.WaitUntil(call.HasEnded)
	require.Equal(t, [2]phone.Reason{phone.ReasonGone, phone.ReasonSuperseded}, call.EndReasons)
}

func TestLogoutEndsCallsAndRemovesTheBinding(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	require.NoError(t, bob.Logout())
	network.WaitUntil(hasEvent(bob, phone.EventLoggedOut))
	require.Equal(t, [2]phone.Reason{phone.ReasonPeerHangup, phone.ReasonLoggedOut}, call.EndReasons)

	forwarded := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	network.WaitUntil(alice.Call(bob).HasOutcome)
	require.False(t, forwarded.HasMatched())

	network.Register(bob)
	requireRing(t, network, alice, bob)
}

func TestExpiredMembershipIsDenied(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	for _, lighthouse := range network.GetGroup(topology.Lighthouse, bob.Identity.Group) {
		lighthouse.WallClockOffset = simnet.MembershipLifetime
		defer func() { lighthouse.WallClockOffset = 0 }()
	}
	bob.WallClockOffset = simnet.MembershipLifetime
	bob.Roam(1)
	network.WaitUntil(hasEvent(bob, phone.EventDenied))
	require.True(t, bob.IsOffline())
}

func TestRebootIsNotSupersededByALateLoginOfTheSameDevice(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	// Each incarnation first learns the version from a conflict. Its second request is held.
	rebootAndHoldRequest := func() *simnet.Rule {
		bob.Reboot()
		network.WaitUntil(network.Copy(simnet.To(bob), isInCall).HasMatched)
		request := network.Hold(simnet.From(bob), isRegistration)
		network.WaitUntil(request.HasMatched)
		request.Remove()
		return request
	}
	lateRequest := rebootAndHoldRequest()
	request := rebootAndHoldRequest()
	lateRequest.Release()
	network.Run(200 * time.Millisecond)
	request.Release()

	network.WaitUntil(func() bool { return bob.IsRegistered() || bob.IsOffline() })
	require.Zero(t, bob.CountEvents(phone.EventSuperseded))
	network.Run(time.Second)
	requireRing(t, network, alice, bob)
}
