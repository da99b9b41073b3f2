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

// startWakeInCut returns 10 s after a global member has woken in region, which has been cut off for cutAge.
func startWakeInCut(t *testing.T, region topology.GroupID, cutAge, roundTrip time.Duration, hasPass bool) (*simnet.Network, *simnet.Phone) {
	t.Helper()
	network := startHomes(t, newHomesConfig())
	p := member{0, region}.register(network, "callee")
	p.ExtraDelay = roundTrip / 2
	network.Run(time.Minute)
	suspendPhone(t, network, p)
	network.Run(traceLifetime)
	network.CutRegion(region)
	network.Run(cutAge)
	p.Wake()
	if !hasPass {
		p.RemoveMemberPass()
	}
	network.Run(traceLifetime)
	require.Len(t, p.GetPortals(), 2)
	return network, p
}

func TestWakeInACutLeavesNoUnregisteredAttachment(t *testing.T) {
	t.Parallel()
	for _, region := range []topology.GroupID{homeRegion, plainRegion} {
		for _, cutAge := range []time.Duration{0, time.Minute} {
			for _, roundTrip := range []time.Duration{0, 700 * time.Millisecond, 1500 * time.Millisecond} {
				t.Run(fmt.Sprintf("region %d, cut for %s, round trip %s", region, cutAge, roundTrip), func(t *testing.T) {
					t.Parallel()
					network, p := startWakeInCut(t, region, cutAge, roundTrip, true)
					requireOnlyUsedAttachments(t, network, p)
				})
			}
		}
	}
}

func TestOutsiderStaysUnregisteredInACut(t *testing.T) {
	t.Parallel()
	_, p := startWakeInCut(t, plainRegion, time.Minute, 0, false)
	for _, portal := range p.GetPortals() {
		require.False(t, portal.HasRegisteredAttachment(p))
	}
}

// On this link the phone abandons handshakes whose initial leases would last until about traceLifetime after the wake.
func TestWakeInACutEndsItsAbandonedHandshakes(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	p := member{0, plainRegion}.register(network, "callee")
	p.ExtraDelay = 750 * time.Millisecond
	network.Run(time.Minute)
	suspendPhone(t, network, p)
	network.Run(traceLifetime)
	network.CutRegion(plainRegion)
	p.Wake()
	network.Run(timing.InitialLeaseDuration)
	requireOnlyUsedAttachments(t, network, p)
}
