package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// In each group, one member reaches blockedLevel only through its siblings, whose paths to slowLevel take seconds.
func TestMemberWithOnlyDetoursIsPreferredToASlowPath(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, test := range []struct{ slowLevel, level, blockedLevel topology.Level }{
		{topology.Relay, topology.Spine, topology.Lighthouse},
		{topology.Lighthouse, topology.Spine, topology.Relay},
		{topology.Portal, topology.Relay, topology.Spine},
		{topology.Spine, topology.Relay, topology.Portal},
	} {
		runCase(fmt.Sprint(test.level, " without ", test.blockedLevel), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			for _, router := range network.GetLevel(test.level) {
				if router == network.GetGroup(router.Level, router.Group)[0] {
					network.Separate(simnet.ToNodes(router), simnet.ToNodes(network.GetLevel(test.blockedLevel)...))
					continue
				}
				conditions := simnet.PathConditions{Delay: time.Second}
				network.Degrade([]*simnet.Router{router}, network.GetLevel(test.slowLevel), conditions)
				network.Degrade(network.GetLevel(test.slowLevel), []*simnet.Router{router}, conditions)
			}
			network.Run(30 * time.Second)
			requireRing(t, network, alice, bob)
		})
	}
}
