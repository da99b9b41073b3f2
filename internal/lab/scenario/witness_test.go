package scenario

import (
	"testing"
	"time"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// This is the counterexample of journal/bugs/witness-crash.md to a witness that needs a spine's confirmation.
func TestWitnessAdmitsAMemberAfterAllSpinesHaveRestarted(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	members := getLighthouses(network, bob)
	members[0].Crash()
	network.Run(20 * time.Second)
	members[1].Crash()
	for _, spine := range network.GetLevel(topology.Spine) {
		spine.Restart()
		network.Run(5 * time.Second)
	}
	members[1].Restart()
	network.Run(10 * time.Second)
	requireRing(t, network, alice, bob)
}
