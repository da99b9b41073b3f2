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

// measureRedirectDelays stops a portal of a large region, and returns when each of its phones requested a redirect. Phones roam until
// that portal has a sample whose peak varies little.
func measureRedirectDelays(t *testing.T, stop func(*testing.T, *simnet.Router)) (delays []time.Duration) {
	t.Helper()
	network := startLargeRegion(t, 150)
	portal := network.GetLevel(topology.Portal)[0]
	for roamers := slices.Clone(network.Phones); len(roamers) > 0; network.Run(time.Second) {
		roamers = slices.DeleteFunc(roamers, func(p *simnet.Phone) bool { return slices.Contains(p.GetPortals(), portal) })
		for _, p := range roamers {
			p.Roam(1)
		}
	}
	network.Run(time.Minute)
	versions := map[*simnet.Phone]uint64{}
	for _, p := range network.Phones {
		versions[p] = p.Version
	}
	// A phone repeats its request with each binding refresh.
	hasRequested, refreshTimes := map[*simnet.Machine]bool{}, map[*simnet.Machine]time.Duration{}
	network.Copy(simnet.AtHop(simnet.PhoneToPortal), isRegistration, func(message *simnet.Message) bool {
		refreshTimes[message.From] = message.Time
		return false
	})
	requests := network.Copy(simnet.AtHop(simnet.PhoneToPortal), simnet.OfClass(wire.ClassInCall), func(message *simnet.Message) bool {
		isRepetition := hasRequested[message.From] && refreshTimes[message.From] == message.Time
		hasRequested[message.From] = true
		return !isRepetition
	})
	stopTime, notices := network.GetTime(), network.Copy(simnet.From(portal), simnet.AtHop(simnet.PortalToPhone))
	stop(t, portal)
	network.Run(timing.NoticePeriod + timing.MaxReplacementDelay + time.Second)
	for _, p := range network.Phones {
		require.Equal(t, versions[p], p.Version, p.Name)
		require.True(t, hasReplaced(p, portal)(), p.Name)
	}
	require.Len(t, requests.Messages, len(network.Phones))
	for _, request := range requests.Messages {
		startTime := stopTime // A phone's delay starts at the notice of a drain.
		if index := slices.IndexFunc(notices.Messages, func(notice *simnet.Message) bool { return notice.To == request.From }); index >= 0 {
			startTime = notices.Messages[index].Time
		}
		require.LessOrEqual(t, request.Time-startTime, timing.MaxReplacementDelay+time.Second, request.From.Name)
		delays = append(delays, request.Time-stopTime)
	}
	return delays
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
			requestDelays := measureRedirectDelays(t, stop)
			peakCount := 0
			for _, first := range requestDelays {
				peakCount = max(peakCount, len(slices.DeleteFunc(slices.Clone(requestDelays), func(delay time.Duration) bool { return delay < first || delay >= first+window })))
			}
			t.Logf("%d of %d phones requested a redirect within %s", peakCount, len(requestDelays), window)
			require.Less(t, peakCount, len(requestDelays)*2/5)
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
