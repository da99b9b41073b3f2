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

func TestHeldInviteSurvivesRestartsWhileAMemberOfTheOnlyGroupIsDown(t *testing.T) {
	for name, test := range map[string]struct {
		isKilled        bool
		restartInterval time.Duration
	}{
		"suspended":       {false, 15 * time.Second},
		"suspended, fast": {false, 2 * time.Second},
		"killed":          {true, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			network, bob, call := startSingleGroupAttempt(t, test.isKilled)
			members := getLighthouses(network, bob)
			members[0].Crash()
			network.Run(10 * time.Second)
			for _, member := range members[1:] {
				member.Crash()
				member.Restart()
				network.Run(test.restartInterval)
			}
			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			requireMissedOnce(t, network, call)
		})
	}
}

func TestHeldInviteSurvivesTwoCrashesAtEachLevelOfTheOnlyGroup(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed ", isKilled), func(t *testing.T) {
			network, bob, call := startSingleGroupAttempt(t, isKilled)
			members, spines := getLighthouses(network, bob), network.GetLevel(topology.Spine)
			applyToAll([]*simnet.Router{members[0], spines[0]}, (*simnet.Router).Crash)
			network.Run(25 * time.Second)
			applyToAll([]*simnet.Router{members[0], spines[0]}, (*simnet.Router).Restart)
			network.Run(20 * time.Second)
			applyToAll([]*simnet.Router{members[1], spines[1]}, (*simnet.Router).Crash)
			network.Run(5 * time.Second)
			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			requireMissedOnce(t, network, call)
		})
	}
}

func TestEveryMemberOfTheNewGroupGetsAMovedInvite(t *testing.T) {
	for copyIndex := range topology.LighthouseGroupSize {
		t.Run(fmt.Sprint(copyIndex), func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			source, target := startMove(network, bob)
			copyCount := 0
			network.Drop(isInvite, func(message *simnet.Message) bool {
				return message.From.Level == topology.Lighthouse && message.To.Level == topology.Lighthouse && message.From.Group == source && message.To.Group == target
			}, func(*simnet.Message) bool {
				copyCount++
				return copyCount != copyIndex+1
			})
			network.WaitUntil(network.HasFinishedMoves)
			network.Run(timing.LinkQuarantineTime)
			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			suspendPhone(t, network, bob)
			require.Len(t, call.Misses, 1)
		})
	}
}
