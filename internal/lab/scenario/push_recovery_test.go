package scenario

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func setPushFailureCount(network *simnet.Network, count int) {
	for index := range network.PushGateways {
		network.PushGateways[index].FailureCount = count
	}
}

// A push for an ended attempt exists only at the leader. Without it the phone has the report at its next wake.
func TestPendingPushSurvivesRestarts(t *testing.T) {
	t.Parallel()
	for _, restartsLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("leader restarts ", restartsLeader), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			suspendPhone(t, network, bob)
			setPushFailureCount(network, math.MaxInt)
			call := runShortAttempt(t, network, alice, bob)
			for _, member := range getLighthouses(network, bob) {
				if restartsLeader || member != network.GetLeader(bob.Identity.Group) {
					member.Crash()
					member.Restart()
					network.Run(15 * time.Second)
				}
			}
			setPushFailureCount(network, 0)
			if restartsLeader {
				bob.Wake()
			}
			network.Run(30 * time.Second)
			require.Len(t, call.Misses, 1)
			require.True(t, restartsLeader || bob.PushCount == 1)
		})
	}
}

func TestNextLeaderContinuesThePushOfACancelledAttempt(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	setPushFailureCount(network, math.MaxInt)
	call := alice.Call(bob)
	network.Run(time.Second)
	require.NoError(t, call.Cancel())
	network.Run(time.Second)
	crashLeader(network, bob)
	setPushFailureCount(network, 0)
	requireMissedOnce(t, network, call)
	require.Equal(t, 1, bob.PushCount)
}

func TestSuspensionThroughAnIsolatedMemberReachesTheOthers(t *testing.T) {
	t.Parallel()
	for index := range topology.LighthouseGroupSize {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			network.Run(10 * time.Second)
			members := getLighthouses(network, bob)
			network.Separate([]simnet.Node{members[index]}, []simnet.Node{members[(index+1)%3], members[(index+2)%3]})
			suspendPhone(t, network, bob)
			network.Run(10 * time.Second)
			call := runShortAttempt(t, network, alice, bob)
			network.Run(15 * time.Second)
			require.Equal(t, 1, bob.PushCount)
			require.Equal(t, 1, len(call.Rings)+len(call.Misses))
		})
	}
}

func requirePushAfterAKill(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone) {
	t.Helper()
	callee.PowerOff()
	startCall(t, caller, callee, simnet.CallOptions{})
	network.Run(15 * time.Second)
	require.Equal(t, 1, callee.PushCount, "the killed phone did not get one push")
}

func TestRegistrationRestoresTheSubscriptionAfterADataLoss(t *testing.T) {
	t.Parallel()
	for _, hasWoken := range []bool{false, true} {
		t.Run(fmt.Sprint("woken ", hasWoken), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startUncheckedPair(t)
			if hasWoken {
				suspendPhone(t, network, bob)
				bob.Wake()
				network.WaitUntil(bob.IsRegistered)
			}
			require.NoError(t, bob.SetSubscription())
			network.Run(10 * time.Second)
			wipeGroupOf(network, bob)
			bob.Roam(1)
			network.Run(30 * time.Second)
			requirePushAfterAKill(t, network, alice, bob)
		})
	}
}

func TestRefreshRestoresTheSubscriptionAfterADataLoss(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	require.NoError(t, bob.SetSubscription())
	network.Run(10 * time.Second)
	wipeGroupOf(network, bob)
	network.Run(timing.BindingRecoveryTime)
	requirePushAfterAKill(t, network, alice, bob)
}

func TestProcessWithoutTheSubscriptionReportsItsLoss(t *testing.T) {
	t.Parallel()
	network, _, bob := startUncheckedPair(t)
	suspendPhone(t, network, bob)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	wipeGroupOf(network, bob)
	for range 2 {
		bob.Roam(1)
		network.Run(30 * time.Second)
		require.Equal(t, 1, bob.CountEvents(phone.EventSubscriptionGone))
	}
	suspendPhone(t, network, bob)
	require.NotNil(t, getBinding(network, bob).PushToken)
}

func TestPausedMemberDoesNotRepeatAnAdoptedPush(t *testing.T) {
	t.Parallel()
	for index := range 2 * topology.LighthouseGroupSize {
		network, alice, bob := startUncheckedPair(t)
		suspendPhone(t, network, bob)
		setPushFailureCount(network, math.MaxInt)
		runShortAttempt(t, network, alice, bob)
		network.Run(time.Duration(index%2) * timing.PushRetryInterval) // Each failure selects the other gateway.
		member := getLighthouses(network, bob)[index/2]
		member.Pause()
		setPushFailureCount(network, 0)
		network.Run(12 * time.Second)
		require.Equal(t, 1, bob.PushCount)
		member.Resume()
		network.Run(10 * time.Second)
		require.Equal(t, 1, bob.PushCount, "the resumed member repeated the push")
	}
}

func TestLoginDoesNotRestoreASubscriptionThatATakeoverEnded(t *testing.T) {
	t.Parallel()
	for _, subscriptionTime := range []string{"before the suspension", "before the takeover", "during the login"} {
		t.Run(subscriptionTime, func(t *testing.T) {
			t.Parallel()
			network, _, bob := startSubscribedPair(t)
			if subscriptionTime == "before the takeover" {
				bob.Pause()
				bob.RebindNAT() // The notice of the takeover is lost.
			} else {
				suspendPhone(t, network, bob)
			}
			network.Register(bob.AddDevice())
			network.Run(10 * time.Second)
			if bob.IsPaused() {
				bob.Resume()
			} else {
				bob.Wake()
			}
			bob.Login()
			expectsToken := subscriptionTime == "during the login"
			if expectsToken {
				require.NoError(t, bob.SetSubscription())
			}
			network.WaitUntil(bob.IsRegistered)
			network.Run(10 * time.Second)
			require.Zero(t, bob.CountEvents(phone.EventSubscriptionGone))
			require.Equal(t, expectsToken, getBinding(network, bob).PushToken != nil)
		})
	}
}

func TestResumeDoesNotRestoreASubscriptionThatATakeoverEnded(t *testing.T) {
	t.Parallel()
	network, _, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	other := bob.AddDevice()
	network.Register(other)
	require.NoError(t, other.Logout())
	network.WaitUntil(other.IsOffline)
	bob.Wake()
	network.Run(15 * time.Second)
	if bob.IsOffline() {
		bob.LoginWithoutTakeover()
	}
	network.WaitUntil(bob.IsRegistered)
	network.Run(10 * time.Second)
	require.True(t, getBinding(network, bob).PushToken == nil && bob.CountEvents(phone.EventSubscriptionGone) == 0, "the ended subscription has returned")
}

func TestRotationAfterARestartWhileAMemberIsDownAddsNoPush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	members := getLighthouses(network, bob)
	members[0].Crash()
	network.Run(10 * time.Second)
	for _, member := range members[1:] {
		member.Crash()
		member.Restart()
		network.Run(15 * time.Second)
	}
	suspendPhone(t, network, bob)
	bob.IgnoresPush = true
	alice.Call(bob)
	network.Run(time.Second)
	require.Equal(t, 1, bob.PushCount)
	network.ReplaceGroupKey(topology.Lighthouse, bob.Identity.Group)
	applyToAll(network.Routers, (*simnet.Router).Install)
	applyToAll(network.Routers, func(router *simnet.Router) { router.ApplyStage(topology.StageActive) })
	network.Run(30 * time.Second)
	require.Equal(t, 5, bob.PushCount, "timing.PushSchedule has that many in 31 s")
}
