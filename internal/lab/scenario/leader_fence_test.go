package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// A leader acknowledges at the commit once its election is 10 s old. The oracle checks that no invite of its predecessor is alive at an acknowledgment.
func TestTakeoverOutlastsTheInvitesOfADeposedLeader(t *testing.T) {
	t.Parallel()
	separateFromGroup := func(network *simnet.Network, leader *simnet.Router) func() {
		others := slices.DeleteFunc(network.GetGroup(leader.Level, leader.Group), func(member *simnet.Router) bool { return member == leader })
		return network.Separate(simnet.ToNodes(leader), simnet.ToNodes(others...)).Heal
	}
	runCase := newSweep(t)
	for name, depose := range map[string]func(*simnet.Network, *simnet.Router) (repair func()){
		"paused":        func(_ *simnet.Network, leader *simnet.Router) func() { leader.Pause(); return leader.Resume },
		"stopped clock": func(_ *simnet.Network, leader *simnet.Router) func() { leader.StopClock(); return leader.Resume },
		"crashed":       func(_ *simnet.Network, leader *simnet.Router) func() { leader.Crash(); return leader.Restart },
		"drained":       func(_ *simnet.Network, leader *simnet.Router) func() { leader.Drain(); return leader.Restart },
		"partitioned":   separateFromGroup,
	} {
		for _, takeoverDelay := range []time.Duration{0, time.Second, 11 * time.Second} {
			runCase(fmt.Sprintf("%s/takeover after %s", name, takeoverDelay), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				network.Run(20 * time.Second)
				leader := network.GetLeader(bob.Identity.Group)
				// The next leader must not know the attempt, because its own invite would start a fence.
				copies := network.Drop(isInvite, simnet.AtHop(simnet.LighthouseToLighthouse), func(m *simnet.Message) bool { return !simnet.To(leader)(m) })
				invites := network.Hold(simnet.To(bob), simnet.IsSignaling)
				call := alice.Call(bob)
				network.WaitUntil(invites.HasMatched)
				repair := depose(network, leader)
				network.Run(takeoverDelay)
				successor := bob.AddDevice()
				successor.Login()
				network.WaitUntil(successor.IsRegistered)
				alice.PowerOff()
				copies.Remove()
				repair()
				invites.Release()
				network.Run(10 * time.Second)
				require.NotContains(t, getRingNames(call), bob.Name)
				require.Zero(t, bob.ClaimCount)
			})
		}
	}
}
