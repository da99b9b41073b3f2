package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A caller seals the callee's identity again when its directory names another key or group for it.
func TestAttemptCausesOnePushAcrossANewDirectory(t *testing.T) {
	for name, changeDirectory := range map[string]func(*simnet.Network, *simnet.Phone){
		"move": func(network *simnet.Network, callee *simnet.Phone) {
			startMove(network, callee)
			reloadLevels(network, topology.Levels[:]...)
		},
		"key rotation": func(network *simnet.Network, callee *simnet.Phone) {
			network.ReplaceGroupKey(topology.Lighthouse, callee.Identity.Group)
			applyToAll(network.Routers, (*simnet.Router).Install)
			applyToAll(network.Routers, func(router *simnet.Router) { router.ApplyStage(topology.StageActive) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, alice, bob := startPair(t)
			suspendPhone(t, network, bob)
			bob.IgnoresPush = true
			call := alice.Call(bob)
			network.Run(time.Second)
			require.Equal(t, 1, bob.PushCount)
			changeDirectory(network, bob)
			network.Run(call.StartTime + timing.InviteHoldTime - timing.FinalPushLeadTime - 2*timing.AgeStep - network.GetTime())
			require.Equal(t, 1, bob.PushCount)
			network.Run(timing.InviteHoldTime)
			require.Equal(t, 2, bob.PushCount, "only the final push may follow, because the phone has not woken")
		})
	}
}
