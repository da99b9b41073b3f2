package scenario

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestWakeAfterAKillBeforeTheCommitLeavesOnlyItsOwnAttachments(t *testing.T) {
	t.Parallel()
	network, p := startTwoPortalPhone(t, 1200*time.Millisecond)
	suspendPhone(t, network, p)
	requests := network.Copy(simnet.SentBy(p), simnet.AtHop(simnet.PortalToRelay), isRegistration)
	p.Wake()
	network.WaitUntil(requests.HasMatched)
	p.Wake() // It kills the running process.
	network.Run(2 * traceLifetime)
	requireOnlyUsedAttachments(t, network, p)
}

func TestWakeAfterALostSuspensionLeavesOnlyItsOwnAttachments(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		network, p := startTwoPortalPhone(t, 60*time.Millisecond)
		loss := network.Drop(simnet.From(p), simnet.To(p.GetPortals()[index]))
		suspendPhone(t, network, p)
		loss.Remove()
		p.Wake()
		network.Run(2 * traceLifetime)
		requireOnlyUsedAttachments(t, network, p)
	}
}

func isAbandon(message *simnet.Message) bool {
	var packet access.Packet
	return simnet.AtHop(simnet.PhoneToPortal)(message) && packet.Parse(message.Data) && packet.Kind == access.PacketAbandon
}

// requireNoTraceOfADelayedHandshake wakes a callee whose radio starts 3 s after the end of the call.
// The abandons are lost for lossDuration from the first one on.
func requireNoTraceOfADelayedHandshake(t *testing.T, lossDuration time.Duration) {
	t.Helper()
	network, alice, bob := startSixPortalPair(t, 600*time.Millisecond, 0)
	suspendPhone(t, network, bob)
	network.Run(traceLifetime)
	var firstTime time.Duration
	loss := network.Drop(isAbandon, func(*simnet.Message) bool {
		firstTime = cmp.Or(firstTime, network.GetTime())
		return network.GetTime()-firstTime < lossDuration
	})
	radio, call := network.Hold(simnet.From(bob)), alice.Call(bob)
	network.WaitUntil(radio.HasMatched)
	require.NoError(t, call.Cancel())
	network.Schedule(3*time.Second, radio.Release)
	network.Run(traceLifetime)
	require.Equal(t, lossDuration > 0, loss.HasMatched(), "whether an abandon was dropped with a lossDuration of %s", lossDuration)
	requireOnlyUsedAttachments(t, network, bob)
}

func TestHandshakeThatASlowRadioDelaysExpiresWithinTheTraceOfItsCall(t *testing.T) {
	t.Parallel()
	requireNoTraceOfADelayedHandshake(t, 0)
}

func TestDelayedHandshakeExpiresInTimeIfItsAbandonIsLost(t *testing.T) {
	t.Parallel()
	requireNoTraceOfADelayedHandshake(t, 1500*time.Millisecond)
}

func TestDelayedHandshakeExpiresInTimeIfAllItsAbandonsAreLost(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "attachments and registered ones", func(t *testing.T) { requireNoTraceOfADelayedHandshake(t, time.Hour) })
}

func TestHandshakeWhoseResponseIsLostOnASlowLinkExpiresWithinTheTraceOfItsCall(t *testing.T) {
	t.Parallel()
	for lostResponseCount := 1; lostResponseCount <= 4; lostResponseCount++ {
		network, alice, bob := startSixPortalPair(t, 1500*time.Millisecond, 0)
		suspendPhone(t, network, bob)
		network.Run(traceLifetime)
		responses, call := network.Drop(isHandshakeResponse, simnet.To(bob)).Limit(lostResponseCount), alice.Call(bob)
		network.WaitUntil(responses.HasMatched)
		require.NoError(t, call.Cancel())
		network.Run(traceLifetime)
		requireOnlyUsedAttachments(t, network, bob)
	}
}

func TestRoamSendsNoAbandonToThePreviousPortals(t *testing.T) {
	t.Parallel()
	network, _, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
	suspendPhone(t, network, bob)
	loss, abandons := network.Drop(isHandshakeResponse), network.Copy(isAbandon)
	bob.Wake()
	network.Run(2 * time.Second)
	bob.Roam(2)
	loss.Remove()
	network.WaitUntil(bob.IsRegistered)
	require.Empty(t, abandons.Messages)
}

func TestWakeByASlowPushSendsNoLateFrame(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "a frame marks the callee", func(t *testing.T) {
		network, alice, bob := startSubscribedPair(t)
		suspendPhone(t, network, bob)
		network.Run(traceLifetime)
		bob.PushDelay = 9 * time.Second
		call := alice.Call(bob)
		network.WaitUntil(func() bool { return call.HasReceipt })
		network.Isolate(alice)
		suspendAtEachWake(network, bob, call)
		requireNoFrameAfter(t, network, markTimeout)
	})
}

func TestWakeAtThreeFailedPortalsRegistersOnceAfterALostResponse(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "has registered again", func(t *testing.T) {
		network := startRegion(t, 8, 1, func(*simnet.Phone) {})
		p := network.Phones[0]
		suspendPhone(t, network, p)
		version, initiations := p.SavedVersion, network.Copy(isInitiation, simnet.From(p))
		network.Drop(isHandshakeResponse).Limit(1)
		p.Wake()
		for _, index := range []int{0, 1, 3} {
			network.WaitUntil(func() bool { return len(initiations.Messages) > index })
			findRouter(network, initiations.Messages[index].To).CutPower()
		}
		network.Run(30 * time.Second)
		require.Equal(t, version+1, p.Version, "%s has registered again", p.Name)
	})
}
