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
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestStopOfALighthouseWithAllNeighborsRaisesTheAgeOfAHeldInvite(t *testing.T) {
	// The invite would expire if the lighthouses counted their stop twice.
	const lighthouseStop = time.Minute
	for _, spineStop := range []time.Duration{lighthouseStop, lighthouseStop - 20*time.Second, lighthouseStop + 2*time.Second} {
		t.Run(fmt.Sprint(spineStop), func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			network.Schedule(lighthouseStop, stopClocks(network.GetLevel(topology.Lighthouse)...))
			network.Schedule(spineStop, stopClocks(network.GetLevel(topology.Spine)...))
			network.Run(lighthouseStop + 2*timing.LinkQuarantineTime)
			bob.Wake()
			requireMissedOnce(t, network, call)
			require.Empty(t, network.GetViolations())
		})
	}
}

func TestStopOfTheSpinesAloneDoesNotExpireAHeldInvite(t *testing.T) {
	network, bob, call := startCancelledAttempt(t)
	network.Schedule(time.Minute, stopClocks(network.GetLevel(topology.Spine)[:2]...))
	network.Run(time.Minute + 2*timing.LinkQuarantineTime)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestStopRaisesTheAgeOfAnInviteThatWasInFlight(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	spines, lighthouses := network.GetLevel(topology.Spine), network.GetLevel(topology.Lighthouse)
	held := network.Hold(isInvite, simnet.AtHop(simnet.SpineToLighthouse))
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
	network.WaitUntil(held.HasMatched)
	alice.PowerOff()
	sender := spines[slices.IndexFunc(spines, func(spine *simnet.Router) bool { return spine.Name == held.Messages[0].From.Name })]
	partition := network.Block(simnet.ToNodes(sender), simnet.ToNodes(lighthouses...))
	held.Release()
	network.Run(10 * time.Millisecond)
	network.Schedule(20*time.Second, stopClocks(slices.Concat(lighthouses, spines)...))
	network.Run(20*time.Second + 500*time.Millisecond) // The other spines report the stop first.
	partition.Heal()
	network.Run(2 * timing.LinkQuarantineTime)
	bob.Wake()
	requireMissedOnce(t, network, call)
	require.Empty(t, network.GetViolations())
}

func TestStopOfAPortalWithAllRelaysDoesNotExtendACallersDeadline(t *testing.T) {
	network, alice, bob := startSeededPair(t, 0)
	routers := slices.Concat(network.GetGroup(topology.Portal, alice.Region), network.GetGroup(topology.Relay, alice.Region))
	requireNoRingOfDelayedInvite(t, network, alice, bob, routers)
}

func TestStopOfAllRoutersDoesNotExtendACallersDeadline(t *testing.T) {
	knownissue.ExpectFailure(t, "the expired invite rang", func(t *testing.T) {
		network, alice, bob := startSeededPair(t, 0)
		requireNoRingOfDelayedInvite(t, network, alice, bob, network.Routers)
	})
}

func TestStopOfAllRoutersRaisesTheAgeOfAHeldInvite(t *testing.T) {
	knownissue.ExpectFailure(t, "the invite outlived its hold time", func(t *testing.T) {
		network, bob, call := startCancelledAttempt(t)
		const stopDuration = 3 * time.Minute
		network.Schedule(stopDuration, stopClocks(network.Routers...))
		network.Run(stopDuration + 2*timing.LinkQuarantineTime)
		bob.Wake()
		network.Run(15 * time.Second)
		require.Zero(t, len(call.Misses)+len(call.Rings), "the invite outlived its hold time")
	})
}
