package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestGroupWithALostMemberSurvivesARestart(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, stop := range map[string]func(*simnet.Router, simnet.Disk){
		"current disk": func(router *simnet.Router, _ simnet.Disk) { router.Crash() },
		"empty disk":   func(router *simnet.Router, _ simnet.Disk) { router.Crash(); router.WipeDisk() },
		"old disk":     func(router *simnet.Router, backup simnet.Disk) { router.Crash(); router.RestoreDisk(backup) },
	} {
		for seed := range uint64(6) {
			runCase(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSeededPair(t, seed)
				group := getLighthouses(network, bob)
				lost, restarted := group[seed%3], group[(seed+1+seed/3)%3]
				backup, tablet := restarted.SaveDisk(), bob.AddDevice()
				lost.CutPower()
				tablet.Login()
				network.Run(15 * time.Second)
				require.True(t, tablet.IsRegistered())

				stop(restarted, backup)
				restarted.Restart()
				start := network.GetTime()
				require.True(t, network.RunUntil(restarted.HasLease, 3*time.Second))
				requireRing(t, network, alice, tablet)
				bob.Login()
				require.True(t, network.RunUntil(bob.IsRegistered, start+12*time.Second-network.GetTime()))
			})
		}
	}
}

func TestRepeatedElectionsStarveNoLogin(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(6) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startSeededPair(t, seed)
			isOver := false
			var crashRepeatedly func()
			crashRepeatedly = func() {
				if !isOver {
					leader := network.GetLeader(bob.Identity.Group)
					leader.Crash()
					network.Schedule(time.Second, leader.Restart)
					network.Schedule(6*time.Second, crashRepeatedly)
				}
			}
			crashRepeatedly()
			devices := []*simnet.Phone{bob.AddDevice(), bob}
			for index := range 6 {
				network.Run(time.Duration(seed) * time.Second)
				devices[index%2].Login()
				require.True(t, network.RunUntil(devices[index%2].IsRegistered, 20*time.Second), "login %d", index)
			}
			isOver = true
		})
	}
}

func TestLeaderThatLosesSpinesHandsOver(t *testing.T) {
	t.Parallel()
	for _, losesAll := range []bool{true, false} {
		t.Run(fmt.Sprint("all spine groups ", losesAll), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startPair(t)
			leader, spines := network.GetLeader(bob.Identity.Group), network.GetLevel(topology.Spine)
			if !losesAll {
				binding, _ := leader.GetReplica().Lookup(&bob.Identity.ID)
				spines = network.GetGroup(topology.Spine, binding.Route.SpineGroup)
				require.Less(t, len(spines), len(network.GetLevel(topology.Spine)))
			}
			network.Separate(simnet.ToNodes(leader), simnet.ToNodes(spines...))
			bob.Roam(bob.Region)
			require.True(t, network.RunUntil(bob.IsRegistered, 20*time.Second))

			network.Run(20 * time.Second)
			successor := network.GetLeader(bob.Identity.Group)
			require.False(t, slices.Contains([]*simnet.Router{nil, leader}, successor))
			require.False(t, network.RunUntil(func() bool { return network.GetLeader(bob.Identity.Group) != successor }, time.Minute))
		})
	}
}
