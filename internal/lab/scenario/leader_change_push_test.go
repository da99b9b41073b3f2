package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// startUnpushedAttempt returns a cancelled attempt to the suspended bob. All gateways are down.
func startUnpushedAttempt(t *testing.T) (network *simnet.Network, bob *simnet.Phone, call *simnet.Call) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	applyToGateways(network, (*simnet.PushGateway).Crash)
	call = alice.Call(bob)
	network.WaitUntil(hasRecordState(network, call, signaling.RecordPending))
	require.NoError(t, call.Cancel())
	network.WaitUntil(hasRecordState(network, call, signaling.RecordMissed))
	return network, bob, call
}

func applyToGateways(network *simnet.Network, action func(*simnet.PushGateway)) {
	for index := range network.PushGateways {
		action(&network.PushGateways[index])
	}
}

func TestPushOfAMissedCallOutlastsItsLeader(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*simnet.Network, *simnet.Phone){
		"crash": func(network *simnet.Network, bob *simnet.Phone) {
			network.Run(20 * time.Second)
			crashLeader(network, bob)
		},
		"partition": func(network *simnet.Network, bob *simnet.Phone) {
			network.Run(20 * time.Second)
			network.Schedule(time.Minute, separateLeader(network, bob).Heal)
		},
		"pause of all members": func(network *simnet.Network, bob *simnet.Phone) {
			network.Run(20 * time.Second)
			applyToAll(getLighthouses(network, bob), (*simnet.Router).Pause)
			network.Run(2 * timing.ReadLease)
			applyToAll(getLighthouses(network, bob), (*simnet.Router).Resume)
		},
		"rolling restart": func(network *simnet.Network, bob *simnet.Phone) {
			for _, member := range getLighthouses(network, bob) {
				network.Run(20 * time.Second)
				member.Crash()
				member.Restart()
			}
		},
		"immediate crash and no quorum": func(network *simnet.Network, bob *simnet.Phone) {
			leader := network.GetLeader(bob.Identity.Group)
			network.Run(500 * time.Millisecond)
			leader.Crash()
			var followers [][]simnet.Node
			for _, member := range getLighthouses(network, bob) {
				if member != leader {
					followers = append(followers, simnet.ToNodes(member))
				}
			}
			partition := network.Separate(followers[0], followers[1])
			network.Run(2 * timing.AttemptRetention)
			partition.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, bob, call := startUnpushedAttempt(t)
			applyFault(network, bob)
			network.Run(15 * time.Second)
			applyToGateways(network, (*simnet.PushGateway).Restart)
			requireMissedOnce(t, network, call)
			network.Run(timing.PushLifetime)
			require.Equal(t, 1, bob.PushCount)
		})
	}
}

func TestNextLeaderRepeatsNoPushThatHasEnded(t *testing.T) {
	t.Parallel()
	for name, outageDuration := range map[string]time.Duration{"accepted": 20 * time.Second, "expired": timing.PushLifetime + 10*time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, bob, _ := startUnpushedAttempt(t)
			bob.IgnoresPush = true
			network.Run(outageDuration)
			applyToGateways(network, (*simnet.PushGateway).Restart)
			network.Run(5 * time.Second)
			pushCount := bob.PushCount
			crashLeader(network, bob)
			network.Run(timing.PushLifetime)
			require.Equal(t, pushCount, bob.PushCount)
			bob.IgnoresPush = false
		})
	}
}

// The other call makes the group sweep the callee's inbox three times during the partition.
func TestPushedAttemptIsReportedAfterAPartitionWithSweeps(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	carol := network.AddPhone("carol")
	network.Register(carol)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	partition := separateLeader(network, bob)
	call := alice.Call(bob)
	network.WaitUntil(func() bool { return bob.PushCount > 0 })
	alice.PowerOff()
	network.WaitUntil(bob.IsRegistered)
	other := carol.Call(bob)
	network.WaitUntil(other.HasRung)
	require.NoError(t, other.Reject())
	network.Run(timing.UncommittedLifetime - time.Minute)
	require.Zero(t, network.GetRecord(other).State, "the other call's ID has not been erased")
	partition.Heal()
	requireMissedOnce(t, network, call)
}

// Only the followers have the provisional invite whose push the leader has requested.
func TestPushedProvisionalInviteIsReportedIfItsLeaderCrashes(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	require.NoError(t, alice.SetSubscription())
	suspendPhone(t, network, alice)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	leader := network.GetLeader(bob.Identity.Group)
	replication := network.Drop(simnet.OfClass(wire.ClassControl), simnet.AtHop(simnet.LighthouseToLighthouse), func(message *simnet.Message) bool {
		return message.From.Group == bob.Identity.Group && message.To.Group == bob.Identity.Group
	})
	network.Drop(simnet.To(alice))
	call := wakeAndCall(alice, bob)
	network.WaitUntil(func() bool { return bob.PushCount > 0 })
	alice.PowerOff()
	network.Run(100 * time.Millisecond)
	leader.Crash()
	network.Run(2 * timing.ProvisionalRetention)
	replication.Remove()
	network.Run(15 * time.Second)
	requireMissedOnce(t, network, call)
}
