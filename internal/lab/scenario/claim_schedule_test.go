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

// killedRingTarget is the time within which a killed phone must ring, after the push's delay.
const killedRingTarget = 4 * time.Second

// isRinging returns the condition that call has both its ring and its ringback, which can come in either order.
func isRinging(call *simnet.Call) func() bool {
	return func() bool { return call.HasRung() && call.HasRingback() }
}

func TestKilledPhoneRingsAtItsCommit(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, idleTime := range []time.Duration{0, time.Minute, time.Hour} {
		for _, size := range []int{64, 3000, phone.MaxDescriptionSize} {
			runCase(fmt.Sprint("killed ", idleTime, " before a call of ", size, " bytes"), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				bob.PushDelay = 500 * time.Millisecond
				for range 3 {
					bob.PowerOff()
					network.Run(idleTime)
					call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: size})
					require.True(t, network.RunUntil(call.HasRung, killedRingTarget+bob.PushDelay))
					require.False(t, bob.IsRegistered() && idleTime == 0, "the fence has not delayed the acknowledgment")
					require.NoError(t, call.Answer())
					network.WaitUntil(call.IsConnected)
					requireHangup(t, network, call, phone.SideCaller)
					network.Run(time.Second)
				}
				require.Zero(t, bob.CountEvents(phone.EventCallReport))
			})
		}
	}
}

func TestPhoneKilledAfterItAcknowledgesFragmentsRingsInItsNextProcess(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	acknowledgments := network.Copy(simnet.SentBy(bob), isPastPortal, isInCall)
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: phone.MaxDescriptionSize})
	network.WaitUntil(acknowledgments.HasMatched)
	bob.PowerOff()
	network.Run(200 * time.Millisecond)
	bob.Wake()
	require.True(t, network.RunUntil(call.HasRingback, killedRingTarget))
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected)
}

func TestPhoneKilledBetweenItsClaimAndItsGrantReportsTheCallAsUnconfirmed(t *testing.T) {
	t.Parallel()
	for name, losesRinging := range map[string]bool{"the caller has ringback": false, "the caller still invites": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			grants, responses := network.Drop(simnet.IsGrant), network.Drop(simnet.IsResponseTo(alice))
			if !losesRinging {
				responses.Remove()
			}
			call := alice.Call(bob)
			network.WaitUntil(grants.HasMatched)
			bob.PowerOff()
			network.Run(time.Second)
			grants.Remove()
			responses.Remove()
			bob.Wake()
			require.True(t, network.RunUntil(call.HasOutcome, timing.RingbackCheckInterval))
			requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonGone)
			network.Run(time.Second)
			require.Empty(t, call.Rings)
			require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
		})
	}
}

func TestRestoredBackupReportsARingWithALostAcknowledgmentAsUnconfirmed(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	backup := bob.Record
	call := alice.Call(bob)
	network.WaitUntil(call.HasRingback)
	lost := network.Drop(simnet.SentBy(bob), isPastPortal, isInCall)
	require.NoError(t, call.Reject())
	network.Run(time.Second)
	lost.Remove()
	bob.Record = backup
	bob.Wake()
	network.WaitUntil(call.HasOutcome, bob.IsRegistered)
	require.Len(t, call.Rings, 1)
	require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
}

func TestCallRingsOnceIfTheLeaderCrashesAtAnyStep(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, isSuspended := range []bool{false, true} {
		for delay := time.Duration(0); delay <= 150*time.Millisecond; delay += 10 * time.Millisecond {
			runCase(fmt.Sprint("suspended ", isSuspended, ", after ", delay), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				if isSuspended {
					suspendPhone(t, network, bob)
				}
				call := alice.Call(bob)
				network.Run(delay)
				network.GetLeader(bob.Identity.Group).Crash()
				require.True(t, network.RunUntil(isRinging(call), ringTarget))
				require.NoError(t, call.Answer())
				network.WaitUntil(call.IsConnected)
				require.Empty(t, call.Reports)
			})
		}
	}
}

func TestAttemptEndsAsBusyWhileAGroupIsDown(t *testing.T) {
	t.Parallel()
	for _, side := range sides {
		t.Run("group of the "+sideNames[side], func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			for _, member := range network.GetGroup(topology.Lighthouse, []*simnet.Phone{alice, bob}[side].Identity.Group) {
				member.Crash()
			}
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			require.True(t, network.RunUntil(call.HasOutcome, 15*time.Second))
			requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
		})
	}
}

func TestCallConnectsIfItsBusyCalleeIsKilledBeforeItsReleaseCommits(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	setScreening(bob, phone.ScreeningBusy)
	members := getLighthouses(network, bob)
	applyToAll(members, func(member *simnet.Router) { member.StallDisk(time.Second) })
	rejections := network.Copy(simnet.SentBy(bob), simnet.AtHop(simnet.SpineToLighthouse), isInCall)
	call := alice.Call(bob)
	network.WaitUntil(rejections.HasMatched)
	network.Run(200 * time.Millisecond)
	applyToAll(members, (*simnet.Router).CutPower)
	applyToAll(members, (*simnet.Router).Restart)
	bob.ScreenCaller = nil
	bob.Wake()
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected)
}

func TestBusyArrivesAsSoonAsARingback(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Conditions.AccessDelay, network.Conditions.LinkDelay = 70*time.Millisecond, 35*time.Millisecond
	network.Run(mappingSearchDuration)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRingback)
	ringbackDelay := network.GetTime() - call.StartTime
	require.NoError(t, call.Cancel())
	network.Run(time.Minute)
	setScreening(bob, phone.ScreeningBusy)
	call = alice.Call(bob)
	network.WaitUntil(call.HasOutcome)
	busyDelay := network.GetTime() - call.StartTime
	t.Logf("ringback after %s, busy after %s", ringbackDelay, busyDelay)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonCalleeBusy)
	require.Less(t, busyDelay, ringbackDelay+timing.MaxProposalDelay)
}
