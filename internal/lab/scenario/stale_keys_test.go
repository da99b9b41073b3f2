package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/distribution"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestMemberThatMissedAKeyRotationIsAvoided(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, level := range []topology.Level{topology.Relay, topology.Spine, topology.Lighthouse} {
		for reloadCount := range 2 {
			runCase(fmt.Sprintf("%s after %d stages", level, reloadCount), func(t *testing.T) {
				t.Parallel()
				shape := simnet.DefaultShape
				shape.LighthouseGroups, shape.SpineGroups = 1, 1
				network := simnet.Start(t, simnet.Config{Shape: shape})
				alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
				network.Register(alice, bob)
				stale := network.GetGroup(level, 1)[0]
				if level == topology.Lighthouse {
					stale = network.GetLeader(1)
				}

				network.ReplaceGroupKey(level, 1)
				for index, stage := range []topology.Stage{topology.StageInstalled, topology.StageActive, topology.StageComplete} {
					for _, router := range network.Routers {
						if router != stale || index < reloadCount {
							router.Install()
							router.ApplyStage(stage)
						}
					}
					network.Run(2 * (timing.KeepaliveInterval + timing.KeyRefreshWindow))
					require.Equal(t, index <= reloadCount, stale.IsReady(), "after stage %d", index)
				}
				for range 10 {
					requireRing(t, network, alice, bob)
					network.Run(time.Second)
				}
				stale.Reload()
				network.WaitUntil(stale.IsReady)
			})
		}
	}
}

// startWithOneGroupPerLevel returns a network that distributes updates, and has two registered phones.
func startWithOneGroupPerLevel(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	shape := simnet.DefaultShape
	shape.LighthouseGroups, shape.SpineGroups = 1, 1
	network = simnet.Start(t, simnet.Config{Shape: shape, DistributesUpdates: true})
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	return network, alice, bob
}

func TestRouterThatJoinsDuringARotationIsAvoided(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, level := range []topology.Level{topology.Relay, topology.Spine, topology.Lighthouse} {
		for _, stage := range []topology.Stage{topology.StageInstalled, topology.StageActive} {
			runCase(fmt.Sprintf("%s in stage %s", level, stage), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startWithOneGroupPerLevel(t)
				joining, running := network.GetGroup(level, 1)[0], network.GetGroup(level, 1)[1]
				joining.Crash()
				network.Run(10 * time.Second)
				network.ReplaceGroupKey(level, 1)
				if stage == topology.StageInstalled {
					// This neighbor never gets the update, and so delays the activation by a timeout.
					network.Drop(simnet.From(network.GetLevel(level - 1)[0]), func(message *simnet.Message) bool {
						return distribution.IsMessage(&node.Frame{Class: message.Class, Payload: message.Data})
					})
				}
				running.Submit()
				network.Run(5 * time.Second)
				network.WaitUntil(func() bool { return running.GetStage() == stage })
				joining.Reload()
				joining.Restart()
				network.Run(5 * time.Second)
				require.Equal(t, stage, running.GetStage())
				require.False(t, joining.IsReady(), "the new router lacks the outgoing key")
				require.True(t, running.IsReady())
				for range 10 {
					requireRing(t, network, alice, bob)
					network.Run(time.Second)
				}
				require.True(t, network.RunUntil(joining.IsReady, timing.MaxRolloutTime))
			})
		}
	}
}

func TestRotationMakesNoRouterUnready(t *testing.T) {
	t.Parallel()
	network, _, _ := startWithOneGroupPerLevel(t)
	for _, level := range []topology.Level{topology.Relay, topology.Spine, topology.Lighthouse} {
		network.ReplaceGroupKey(level, 1)
		network.Routers[0].Submit()
		network.WaitUntil(network.HasCompletedUpdates)
	}
	for _, router := range network.Routers {
		require.Zero(t, router.GetEventCount("stale_keys"), "%s", router)
	}
}

// Only one member has the later generations, as if it were seized and made them up.
func TestLaterKeyGenerationsOfOneMemberDisableNoSibling(t *testing.T) {
	t.Parallel()
	for _, level := range []topology.Level{topology.Relay, topology.Spine, topology.Lighthouse} {
		t.Run(level.String(), func(t *testing.T) {
			t.Parallel()
			network, _, _ := startWithOneGroupPerLevel(t)
			members := network.GetGroup(level, 1)
			network.ReplaceGroupKey(level, 1)
			members[0].Reload()
			network.Run(10 * time.Second)
			for _, sibling := range members[1:] {
				require.True(t, sibling.IsReady(), "%s", sibling)
			}
			applyToAll(network.Routers, (*simnet.Router).Reload)
		})
	}
}
