package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// requireNoSecondAttachment permits one at each portal, which a phone that was killed and never called also leaves.
func requireNoSecondAttachment(t *testing.T, network *simnet.Network, p *simnet.Phone) {
	t.Helper()
	for _, portal := range network.GetLevel(topology.Portal) {
		count, _ := portal.CountAttachments(p)
		require.LessOrEqual(t, count, 1, "%s has a second attachment", portal.Name)
	}
}

func TestShortWakeThatEndsByAKillLeavesNoSecondAttachment(t *testing.T) {
	t.Parallel()
	for _, wasFrozen := range []bool{false, true} {
		for _, wakeDuration := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprintf("frozen %t, awake for %s", wasFrozen, wakeDuration), func(t *testing.T) {
				t.Parallel()
				network, p := startTwoPortalPhone(t, 100*time.Millisecond)
				if wasFrozen {
					p.RebindNAT()
					p.RunOnCore(func(core *phone.Phone, now clock.Time) {
						core.LeaveNetwork()
						require.NoError(t, core.ChangeNetwork(now, p.Region))
						core.HandlePush(now)
					})
				} else {
					p.Wake() // It kills the running process.
				}
				network.Run(wakeDuration)
				require.True(t, p.HasTwoBoundPortals())
				p.PowerOff()
				network.Run(traceLifetime - wakeDuration)
				requireNoSecondAttachment(t, network, p)
			})
		}
	}
}

func TestWakeThatIsKilledAfterLostNeighborRequestsLeavesNoSecondAttachment(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "has a second attachment", func(t *testing.T) {
		network, p := startTwoPortalPhone(t, 100*time.Millisecond)
		network.Drop(simnet.From(p), hasSizeOfNeighborRequest)
		p.Wake()
		network.Run(traceLifetime / 2)
		p.PowerOff()
		network.Run(traceLifetime / 2)
		requireNoSecondAttachment(t, network, p)
	})
}
