package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestCallAcrossACutFailsQuicklyWhileARelayNeedsADetour(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	alice, bob := globalOutside.register(network, "alice"), atHome.register(network, "bob")
	network.Separate(simnet.ToNodes(network.GetGroup(topology.Relay, plainRegion)[0]), simnet.ToNodes(network.GetLevel(topology.Spine)...))
	cut := network.CutRegion(homeRegion)
	network.Run(20 * time.Second)
	call := alice.Call(bob)
	require.True(t, network.RunUntil(call.HasOutcome, timing.CutAttemptTimeout+time.Second))
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)

	cut.Repair()
	network.Run(20*time.Second + timing.MaxKeepaliveInterval)
	require.True(t, alice.IsHomeReachable(topology.Home(homeRegion)))
	requireRing(t, network, alice, bob)
}
