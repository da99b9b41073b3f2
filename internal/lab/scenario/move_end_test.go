package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// moveScript prepares a network, and returns the phone whose slot moves, the rule that holds the frames for its group, and the
// check that follows the move.
type moveScript func(t *testing.T) (network *simnet.Network, recipient *simnet.Phone, held *simnet.Rule, check func())

// sweepRelease runs script once for each of several times before the commit of the slot's release, at which the held frames arrive.
func sweepRelease(t *testing.T, script moveScript) {
	t.Helper()
	const memberDelay = 20 * time.Millisecond
	startSlowMove := func(network *simnet.Network, recipient *simnet.Phone) (leader *simnet.Router) {
		members, leader := getLighthouses(network, recipient), network.GetLeader(recipient.Identity.Group)
		network.Degrade(members, members, simnet.PathConditions{Delay: memberDelay})
		startMove(network, recipient)
		return leader
	}
	network, recipient, held, _ := script(t)
	startTime, leader := network.GetTime(), startSlowMove(network, recipient)
	network.WaitUntil(func() bool { return leader.GetReplica().HasMoved(&recipient.Identity.ID) })
	releaseDelay := network.GetTime() - startTime
	held.Remove()
	for margin := memberDelay / 2; margin < 4*memberDelay; margin += memberDelay {
		t.Run(fmt.Sprint(margin), func(t *testing.T) {
			t.Parallel()
			network, recipient, held, check := script(t)
			startSlowMove(network, recipient)
			network.Run(releaseDelay - margin)
			held.Release()
			network.WaitUntil(network.HasFinishedMoves)
			check()
		})
	}
}

func holdForwards(network *simnet.Network, sender, recipient *simnet.Phone) *simnet.Rule {
	group := recipient.Identity.Group
	return network.Hold(simnet.SentBy(sender), simnet.IsSignaling, simnet.AtHop(simnet.LighthouseToLighthouse), func(message *simnet.Message) bool {
		return message.To.Group == group && message.From.Group != group
	})
}

// The callee of an anonymous call has no query, and the caller stops at its receipt.
func TestHangupThatMeetsTheReleaseOfASlotIsStored(t *testing.T) {
	t.Parallel()
	sweepRelease(t, func(t *testing.T) (*simnet.Network, *simnet.Phone, *simnet.Rule, func()) {
		network, alice, bob := startUndisturbedPair(t)
		call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true})
		network.WaitUntil(call.HasRung)
		require.NoError(t, call.Answer())
		network.WaitUntil(call.IsConnected)
		network.Run(time.Second)
		outage, held := network.Isolate(bob), holdForwards(network, alice, bob)
		require.NoError(t, call.Hangup(phone.SideCaller))
		network.WaitUntil(func() bool { return len(held.Messages) >= 2 })
		network.Run(10 * time.Millisecond)
		// The later retransmissions are lost until the receipt of this one can have arrived.
		loss := network.Drop(simnet.SentBy(alice), simnet.AtHop(simnet.PortalToRelay))
		return network, bob, held, func() {
			network.Run(10 * time.Second)
			loss.Remove()
			network.Run(10 * time.Second)
			alice.PowerOff()
			outage.Heal()
			require.True(t, network.RunUntil(call.HasEnded, time.Minute), "the callee stays connected")
		}
	})
}

func TestCancelThatMeetsTheReleaseOfASlotIsStored(t *testing.T) {
	t.Parallel()
	sweepRelease(t, func(t *testing.T) (*simnet.Network, *simnet.Phone, *simnet.Rule, func()) {
		network, alice, bob := startUndisturbedPair(t)
		responses := network.Drop(simnet.IsResponseTo(alice))
		call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true})
		network.WaitUntil(call.HasRung)
		require.NoError(t, call.Answer())
		network.Run(time.Second)
		outage, held := network.Isolate(bob), holdForwards(network, alice, bob)
		require.NoError(t, call.Cancel())
		network.WaitUntil(held.HasMatched)
		alice.PowerOff()
		return network, bob, held, func() {
			network.Run(10 * time.Second)
			responses.Remove()
			outage.Heal()
			require.True(t, network.RunUntil(call.HasEnded, time.Minute), "the answered call has not ended")
		}
	})
}

func TestAttemptThatMeetsTheReleaseOfASlotIsReported(t *testing.T) {
	t.Parallel()
	sweepRelease(t, func(t *testing.T) (*simnet.Network, *simnet.Phone, *simnet.Rule, func()) {
		network, alice, bob := startSubscribedPair(t)
		suspendPhone(t, network, bob)
		network.Run(10 * time.Second)
		held := holdForwards(network, alice, bob)
		call := alice.Call(bob)
		network.WaitUntil(held.HasMatched)
		alice.PowerOff()
		bob.PushDelay = 12 * time.Second
		return network, bob, held, func() {
			reloadLevels(network, topology.Spine, topology.Relay, topology.Portal)
			network.Run(30 * time.Second)
			requireMissedOnce(t, network, call)
		}
	})
}
