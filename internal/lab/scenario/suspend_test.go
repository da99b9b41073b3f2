package scenario

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestSuspendedPhoneSendsNothingUntilAnInviteWakesIt(t *testing.T) {
	t.Parallel()
	for _, pushDelay := range []time.Duration{0, time.Second, 5 * time.Second} {
		t.Run(pushDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			bob.PushDelay = pushDelay
			suspendPhone(t, network, bob)
			network.Run(time.Second)
			packetCount := bob.PacketCount
			network.Run(5 * time.Minute)
			require.Equal(t, packetCount, bob.PacketCount)
			require.Zero(t, bob.PushCount)

			bob.Region = 2
			require.Len(t, network.Connect(alice, bob).Rings, 1)
			require.Zero(t, bob.CountEvents(phone.EventCallReport))
		})
	}
}

func TestWakeNeedsNoRetransmissionOfTheInvite(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.PushDelay = time.Second
	suspendPhone(t, network, bob)
	call := alice.Call(bob)
	network.Drop(isUplink, isInvite)
	require.True(t, network.RunUntil(call.HasRingback, ringTarget))
}

func TestWakeDoesNotWaitForADeadPortal(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	bob.Region = 2
	var deadPortal *simnet.Machine
	network.Drop(simnet.From(bob), func(message *simnet.Message) bool {
		deadPortal = cmp.Or(deadPortal, message.To)
		return message.To == deadPortal
	})
	require.True(t, network.RunUntil(alice.Call(bob).HasRingback, time.Second/2))
}

func TestPushTokenSurvivesPowerLossAndASnapshotTransfer(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	group := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
	for _, replica := range group {
		replica.Crash()
		replica.WipeDisk()
		replica.Restart()
		network.WaitUntil(network.IsReady)
	}
	for _, replica := range group {
		replica.CutPower()
	}
	network.Heal()
	network.WaitUntil(network.IsReady)
	network.Connect(alice, bob)
}

func TestAttemptThatRangBeforeTheSuspensionDoesNotRingAgain(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	responses := dropResponses(network, bob)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung, responses.HasMatched)
	require.ErrorIs(t, bob.StartSuspension(), phone.ErrCallInProgress)
	require.NoError(t, call.Ignore())
	responses.Remove()
	suspendPhone(t, network, bob)
	network.Run(timing.MaxRefreshInterval)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered, call.HasOutcome)
	require.Len(t, call.Rings, 1)
	require.Zero(t, bob.CountEvents(phone.EventCallReport))
}

func TestRestoredSuspensionStartsANewTenure(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	backup, responses := bob.Record, dropResponses(network, bob)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	bob.Record = backup
	bob.Wake()
	network.WaitUntil(bob.IsRegistered, call.HasOutcome)
	require.Len(t, call.Rings, 1)
	responses.Remove()
	network.Connect(alice, bob)
}

func TestCrashBeforeTheWakeCommitsStillRings(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	network.Drop(hasEarlyFrame).Limit(1)
	call := alice.Call(bob)
	network.WaitUntil(bob.IsPowered)
	bob.Wake()
	require.True(t, network.RunUntil(call.HasRingback, ringTarget))
}

func TestTakeoverRemovesThePushToken(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	other := bob.AddDevice()
	network.Register(other)
	require.Equal(t, []*simnet.Phone{other}, network.Connect(alice, bob).Rings)
	require.Zero(t, bob.PushCount)
	bob.Wake()
	network.WaitUntil(bob.IsOffline)
	require.Equal(t, 1, bob.CountEvents(phone.EventSuperseded))
}

func TestSuspensionEndsTheCallOfAPeerThatMissedTheHangup(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	hangups, receipts := network.Drop(simnet.To(alice), isInCall), network.Copy(simnet.To(bob), isInCall)
	require.NoError(t, call.Hangup(phone.SideCallee))
	network.WaitUntil(hangups.HasMatched, receipts.HasMatched)
	network.Run(100 * time.Millisecond)
	require.NoError(t, bob.StartSuspension())
	require.True(t, network.RunUntil(bob.IsSuspended, time.Second), "the suspension must not wait for the fence")
	network.Schedule(timing.FrameLifetime, hangups.Remove)
	network.WaitUntil(call.HasEnded)
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
	network.Connect(alice, bob)
}

func TestIgnoredCallerOfASuspendedPhoneReceivesNothing(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
	suspendPhone(t, network, bob)
	frames := network.Copy(simnet.IsResponseTo(alice))
	call := alice.Call(bob)
	network.WaitUntil(bob.IsRegistered, call.HasOutcome)
	require.Equal(t, phone.ReasonTimeout, call.Reason)
	require.Empty(t, frames.Messages)
}

func TestPhoneThatHasLostItsRecordRingsAfterItsLogin(t *testing.T) {
	t.Parallel()
	for screening, expectedCount := range []int{phone.ScreeningRing: 1, phone.ScreeningRefuse: 0, phone.ScreeningIgnore: 0} {
		t.Run([]string{"ring", "refuse", "ignore"}[screening], func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			setScreening(bob, phone.Screening(screening))
			suspendPhone(t, network, bob)
			bob.Record = nil
			frames := network.Copy(simnet.IsResponseTo(alice))
			call := alice.Call(bob)
			network.WaitUntil(call.HasOutcome)
			network.Run(time.Minute)
			require.Len(t, call.Rings, expectedCount)
			require.Equal(t, phone.Screening(screening) == phone.ScreeningIgnore, len(frames.Messages) == 0)
			require.Empty(t, call.Reports)
		})
	}
}
