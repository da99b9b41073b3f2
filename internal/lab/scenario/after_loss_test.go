package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestSubscriptionIsRestoredAlthoughTheSpinesRestartAfterADataLoss(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	require.NoError(t, bob.SetSubscription())
	network.Run(10 * time.Second)
	wipeGroupOf(network, bob)
	refreshes := network.Drop(simnet.From(bob), isRegistration)
	network.Run(10 * time.Second)
	restartOneAtATime(network, network.GetLevel(topology.Spine))
	refreshes.Remove()
	network.Run(timing.BindingRecoveryTime)
	requirePushAfterAKill(t, network, alice, bob)
}

// The new history commits the request's retransmission with an earlier tenure. Its random version is the higher one for half of the seeds.
func TestCallOfAWakeStaysConnectedIfItsGroupLosesAllDisksDuringTheFence(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			bob.IgnoresPush = true
			suspendPhone(t, network, bob)
			network.Run(10 * time.Second)
			record, replies := bob.Record, network.Drop(simnet.To(bob), isInCall)
			bob.Wake()
			network.Run(300 * time.Millisecond)
			bob.PowerOff()
			replies.Remove()
			bob.Record = record
			call := alice.Call(bob)
			network.Run(time.Second)
			bob.Wake()
			network.WaitUntil(call.HasRung)
			require.NoError(t, call.Answer())
			network.WaitUntil(call.IsConnected)
			require.False(t, bob.IsRegistered())
			wipeGroupOf(network, bob)
			network.WaitUntil(bob.IsRegistered)
			network.Run(20 * time.Second)
			require.True(t, call.IsConnected(), "the call has ended: %v", call.EndReasons)
			requireMessagesBothWays(t, network, call)
		})
	}
}

func TestLoginAfterAMoveAndALossOfDataStandsIfAllClocksOfTheSourceWereAhead(t *testing.T) {
	t.Parallel()
	network, alice, holder := startUncheckedPair(t)
	for _, member := range getLighthouses(network, holder) {
		member.WallClockOffset = 4 * time.Minute
	}
	restartOneAtATime(network, getLighthouses(network, holder))
	holder = holder.AddDevice()
	network.Register(holder)
	suspendPhone(t, network, holder)
	moveToOtherGroup(network, holder)
	wipeGroupOf(network, holder)
	successor := holder.AddDevice()
	network.Register(successor)
	holder.Wake()
	network.Run(time.Minute)
	require.True(t, holder.IsOffline(), "the login is reverted")
	requireRing(t, network, alice, successor)
}

func TestSubscriptionIsRestoredAlthoughTheSpinesLoseTheirDisksOneAtATimeAfterADataLoss(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	require.NoError(t, bob.SetSubscription())
	network.Run(10 * time.Second)
	wipeGroupOf(network, bob)
	refreshes := network.Drop(simnet.From(bob), isRegistration)
	for _, spine := range network.GetLevel(topology.Spine) {
		spine.WipeDisk()
		restartOneAtATime(network, []*simnet.Router{spine})
	}
	refreshes.Remove()
	network.Run(timing.BindingRecoveryTime)
	requirePushAfterAKill(t, network, alice, bob)
}
