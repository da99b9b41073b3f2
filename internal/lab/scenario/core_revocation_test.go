package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestMemberWithoutTheKeysOfTheCoreUsesOnlyItsHome(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	alice, bob, carol := atHome.register(network, "alice"), atHome.register(network, "bob"), globalOutside.register(network, "carol")
	alice.ApplyRevocations(topology.Revocations{OldestVersion: alice.GetDirectory().Version + 1, OldestRegionalVersion: 1})
	call := alice.Call(carol)
	network.WaitUntil(call.HasOutcome)
	require.False(t, call.HasRung(), "the phone has used a revoked key")

	alice.Roam(plainRegion)
	network.Run(30 * time.Second)
	require.False(t, alice.IsCallable(), "the phone has used a revoked key")
	cut := network.CutRegion(homeRegion)
	alice.Roam(homeRegion)
	network.WaitUntil(alice.IsCallable)
	requireRing(t, network, alice, bob)
	requireRing(t, network, bob, alice)

	cut.Repair()
	network.AddLighthouseGroup() // Any later publication has the keys again.
	reloadLevels(network, topology.Lighthouse, topology.Spine, topology.Relay, topology.Portal)
	network.Run(2 * time.Minute)
	requireRing(t, network, alice, carol)
}
