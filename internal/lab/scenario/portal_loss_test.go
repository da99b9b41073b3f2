package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// startLargeRegion returns a network with one region of the full topology's size, and phoneCount registered phones.
func startLargeRegion(t *testing.T, phoneCount int) *simnet.Network {
	t.Helper()
	shape := simnet.DefaultShape
	shape.Regions, shape.PortalsPerRegion, shape.LighthouseGroups, shape.SpineGroups = 1, 25, 1, 1
	network := simnet.Start(t, simnet.Config{Shape: shape})
	for index := range phoneCount {
		network.AddPhone(fmt.Sprint("phone-", index))
	}
	network.Register(network.Phones...)
	network.Run(time.Minute)
	return network
}

func TestCallerThatHasLostBothPortalsRingsInTime(t *testing.T) {
	t.Parallel()
	network := startLargeRegion(t, 8)
	caller := network.Phones[0]
	dead := caller.GetPortals()
	callee := network.Phones[slices.IndexFunc(network.Phones, func(p *simnet.Phone) bool {
		return !slices.Contains(dead, p.GetPortals()[0]) && !slices.Contains(dead, p.GetPortals()[1])
	})]
	applyToAll(dead, (*simnet.Router).Crash)
	requireRing(t, network, caller, callee)
}

func TestPhoneLeavesTwoDeadPortalsSoonAfterItsKeepalive(t *testing.T) {
	t.Parallel()
	network := startLargeRegion(t, 1)
	p := network.Phones[0]
	applyToAll(p.GetPortals(), (*simnet.Router).Crash)
	const keepaliveSize = 60 // A packet that only refreshes a NAT mapping is shorter.
	network.WaitUntil(network.Copy(simnet.From(p), func(message *simnet.Message) bool { return len(message.Data) >= keepaliveSize }).HasMatched)
	require.True(t, network.RunUntil(func() bool { return p.Version > 1 }, time.Second))
}

func TestBriefLossOfCoverageReplacesNoPortal(t *testing.T) {
	t.Parallel()
	network := startLargeRegion(t, 20)
	for range 30 {
		outage := network.Separate(simnet.ToNodes(network.Phones...), simnet.ToNodes(network.Routers...))
		network.Run(1500 * time.Millisecond)
		outage.Heal()
		network.Run(4 * time.Second)
	}
	for _, p := range network.Phones {
		require.Equal(t, 1, countVersions(p, p.Version), p.Name)
	}
}

func TestPhonesOfAStoppedPortalReplaceItSlowly(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*testing.T, *simnet.Router){
		"drain": drain,
		"crash": func(_ *testing.T, portal *simnet.Router) { portal.Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const window = 10 * time.Second
			network := startLargeRegion(t, 500)
			portal := network.GetLevel(topology.Portal)[0]
			affected := slices.DeleteFunc(slices.Clone(network.Phones), func(p *simnet.Phone) bool { return !slices.Contains(p.GetPortals(), portal) })
			requests := network.Copy(simnet.AtHop(simnet.PhoneToPortal), simnet.OfClass(wire.ClassInCall))
			stop(t, portal)
			network.Run(timing.MaxReplacementDelay + time.Second)
			for _, p := range affected {
				require.Equal(t, 1, countVersions(p, p.Version), p.Name)
				require.True(t, hasReplaced(p, portal)(), p.Name)
			}
			require.Len(t, requests.Messages, len(affected))
			peakCount := 0
			for index, first := range requests.Messages {
				later := requests.Messages[index:]
				peakCount = max(peakCount, len(slices.DeleteFunc(slices.Clone(later), func(m *simnet.Message) bool { return m.Time >= first.Time+window })))
			}
			t.Logf("%d of %d phones requested a redirect within %s", peakCount, len(affected), window)
			require.Less(t, peakCount, len(affected)*2/5)
		})
	}
}

// A phone watches its remaining portal with heartbeats. If each lost one ended its delay, the replacements would come early.
func TestRandomLossSeldomEndsTheWaitForAReplacement(t *testing.T) {
	t.Parallel()
	network := startLargeRegion(t, 500)
	portal := network.GetLevel(topology.Portal)[0]
	affected := slices.DeleteFunc(slices.Clone(network.Phones), func(p *simnet.Phone) bool { return !slices.Contains(p.GetPortals(), portal) })
	network.Conditions.Loss = 0.02
	drain(t, portal)
	network.Run(15 * time.Second)
	earlyCount := len(slices.DeleteFunc(slices.Clone(affected), func(p *simnet.Phone) bool { return !hasReplaced(p, portal)() }))
	t.Logf("%d of %d phones have replaced it", earlyCount, len(affected))
	require.Less(t, earlyCount, len(affected)/2)
}

func TestSecondPortalsDrainEndsTheWaitForAReplacement(t *testing.T) {
	t.Parallel()
	network := startLargeRegion(t, 2)
	caller, callee := network.Phones[0], network.Phones[1]
	for _, portal := range callee.GetPortals() {
		portal.Drain()
		network.Run(timing.DrainTimeout)
		portal.Crash()
		requireRing(t, network, caller, callee)
	}
}
