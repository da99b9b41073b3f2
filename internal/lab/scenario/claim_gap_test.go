package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

var longestAttempt = simnet.CallOptions{Timeout: timing.MaxAttempt}

func runForGaps(t *testing.T, gaps []time.Duration, test func(t *testing.T, gap time.Duration)) {
	for _, gap := range gaps {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			t.Parallel()
			test(t, gap)
		})
	}
}

// requireConnection requires that call rings once and connects, and is not reported.
func requireConnection(t *testing.T, network *simnet.Network, call *simnet.Call) {
	t.Helper()
	network.WaitUntil(func() bool { return call.HasRung() || call.HasOutcome() })
	require.True(t, call.HasRung(), "the attempt has ended as %s", call.Reason)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected)
	require.Len(t, call.Rings, 1)
	require.False(t, call.IsReported())
}

// interruptClaim returns an attempt whose callee is isolated before its claim leaves, or else once the caller has had RINGING.
func interruptClaim(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone, hasRingback bool) (*simnet.Call, *simnet.Partition) {
	t.Helper()
	loss := network.Drop(simnet.From(callee), isInCall)
	if hasRingback {
		loss.Remove()
		loss = network.Drop(simnet.To(callee), isInCall)
	}
	defer loss.Remove()
	claimCount, call := callee.ClaimCount, startCall(t, caller, callee, longestAttempt)
	network.WaitUntil(func() bool { return callee.ClaimCount > claimCount })
	outage := network.Isolate(callee)
	if hasRingback {
		outage.Heal()
		network.WaitUntil(hasRecordState(network, call, signaling.RecordClaimed))
		outage = network.Isolate(callee)
		network.WaitUntil(call.HasRingback)
	}
	require.False(t, call.HasRung())
	return call, outage
}

func TestAttemptRingsAfterAGapOfItsCalleeDuringTheClaim(t *testing.T) {
	t.Parallel()
	for _, hasRingback := range []bool{false, true} {
		runForGaps(t, []time.Duration{8 * time.Second, 10500 * time.Millisecond, 25 * time.Second, 70 * time.Second}, func(t *testing.T, gap time.Duration) {
			network, alice, bob := startPair(t)
			call, outage := interruptClaim(t, network, alice, bob, hasRingback)
			network.Schedule(gap, outage.Heal)
			requireConnection(t, network, call)
		})
	}
}

func TestAttemptRingsAfterARestartOfAllLighthousesDuringTheClaim(t *testing.T) {
	t.Parallel()
	for _, hasRingback := range []bool{false, true} {
		runForGaps(t, []time.Duration{7 * time.Second, 8 * time.Second, 9 * time.Second, 10 * time.Second}, func(t *testing.T, gap time.Duration) {
			network, alice, bob := startPair(t)
			call, outage := interruptClaim(t, network, alice, bob, hasRingback)
			group := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
			for _, lighthouse := range group {
				lighthouse.Crash()
				network.Schedule(gap, lighthouse.Restart)
			}
			outage.Heal()
			network.WaitUntil(func() bool { return call.HasRung() || call.HasOutcome() })
			if hasRingback || call.Reason != phone.ReasonUnavailable { // The caller's own limit is timing.ReceiptTimeout.
				requireConnection(t, network, call)
			}
		})
	}
}

func TestPausedClaimLeavesRoomAndIsBusyIfAnotherCallTakesIt(t *testing.T) {
	t.Parallel()
	for _, hasRingback := range []bool{false, true} {
		network, alice, bob := startPair(t)
		carol := network.AddPhone("carol")
		network.Register(carol)
		call, outage := interruptClaim(t, network, alice, bob, hasRingback)
		callerOutage := network.Isolate(alice)
		network.Run(timing.ClaimTimeout + time.Second)
		own := bob.Call(carol)
		outage.Heal()
		callerOutage.Heal()
		network.WaitUntil(own.HasRung, call.HasOutcome, call.IsReported)
		require.Equal(t, []string{"missed"}, getReportStates(call))
		require.Contains(t, []phone.Reason{phone.ReasonCalleeBusy, phone.ReasonGone}, call.Reason)
	}
}

func TestCancelOfAPausedClaimIsReportedAtOnce(t *testing.T) {
	t.Parallel()
	for _, hasRingback := range []bool{false, true} {
		network, alice, bob := startPair(t)
		call, outage := interruptClaim(t, network, alice, bob, hasRingback)
		network.Run(timing.ClaimTimeout + time.Second)
		outage.Heal()
		require.NoError(t, call.Cancel())
		require.True(t, network.RunUntil(call.IsReported, ringTarget))
		requireMissedOnce(t, network, call)
	}
}

func TestPhoneThatSuspendsWithAPausedClaimIsWokenForIt(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	call, outage := interruptClaim(t, network, alice, bob, false)
	invites := network.Drop(simnet.To(bob), isInvite)
	network.Run(timing.ClaimTimeout + time.Second)
	outage.Heal()
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	invites.Remove()
	bob.IgnoresPush = false
	requireConnection(t, network, call)
}

func TestPhoneThatSuspendsWithAPausedClaimRingsForACallerWithARingback(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the attempt has ended as", func(t *testing.T) {
		runForGaps(t, []time.Duration{11 * time.Second, 13 * time.Second, 22 * time.Second}, func(t *testing.T, gap time.Duration) {
			network, alice, bob := startSubscribedPair(t)
			call, outage := interruptClaim(t, network, alice, bob, true)
			network.Schedule(gap, outage.Heal)
			suspendAtEachWake(network, bob, call)
			requireConnection(t, network, call)
		})
	})
}

func TestPhoneWithAPausedClaimSuspendsIfItsCallerHasVanished(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	call, outage := interruptClaim(t, network, alice, bob, true)
	network.Isolate(alice)
	network.Schedule(timing.ClaimTimeout+time.Second, outage.Heal)
	suspendAtEachWake(network, bob, call)
	require.True(t, network.RunUntil(bob.IsSuspended, time.Minute))
	require.Equal(t, []string{"missed"}, getReportStates(call))
}

// suspendAtEachWake makes p start its suspension as soon as it can, until call rings.
func suspendAtEachWake(network *simnet.Network, p *simnet.Phone, call *simnet.Call) {
	if p.GetState() == phone.StateRegistered && !call.HasRung() {
		_ = p.StartSuspension() // It fails during a claim.
	}
	if !call.HasRung() && !call.HasOutcome() {
		network.Schedule(100*time.Millisecond, func() { suspendAtEachWake(network, p, call) })
	}
}

func testLongInviteAfterCallerGap(t *testing.T, gap time.Duration) {
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 9000})
	network.WaitUntil(func() bool { return call.HasReceipt })
	network.Schedule(gap, network.Isolate(alice).Heal)
	suspendAtEachWake(network, bob, call)
	requireConnection(t, network, call)
}

func TestLongInviteRingsAtASuspendingCalleeAfterAShortGapOfItsCaller(t *testing.T) {
	t.Parallel()
	testLongInviteAfterCallerGap(t, 2*time.Second)
}

func TestLongInviteRingsAtASuspendingCalleeAfterAGapOfItsCaller(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the attempt has ended as", func(t *testing.T) {
		runForGaps(t, []time.Duration{6 * time.Second, 7 * time.Second, 8 * time.Second}, testLongInviteAfterCallerGap)
	})
}

func testProvisionalInviteAfterCallerGap(t *testing.T, gap time.Duration) {
	network, caller, callee := startSleepingWideAreaPair(t)
	call := callAndLoseAccess(t, network, caller, callee, gap, simnet.CallOptions{})
	suspendAtEachWake(network, callee, call)
	requireConnection(t, network, call)
}

func TestCallBetweenSleepingPhonesRingsAfterAShortGapThatFollowsTheFirstPacket(t *testing.T) {
	t.Parallel()
	testProvisionalInviteAfterCallerGap(t, 3*time.Second)
}

func TestCallBetweenSleepingPhonesRingsAfterAGapThatFollowsTheFirstPacket(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the attempt has ended as", func(t *testing.T) {
		runForGaps(t, []time.Duration{6 * time.Second, 7 * time.Second, 8 * time.Second}, testProvisionalInviteAfterCallerGap)
	})
}
