package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestWakeAfterAKillBeforeTheCommitLeavesOnlyItsOwnAttachments(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "attachments and registered ones", func(t *testing.T) {
		network, p := startTwoPortalPhone(t, 1200*time.Millisecond)
		suspendPhone(t, network, p)
		requests := network.Copy(simnet.SentBy(p), simnet.AtHop(simnet.PortalToRelay), isRegistration)
		p.Wake()
		network.WaitUntil(requests.HasMatched)
		p.Wake() // It kills the running process.
		network.Run(2 * traceLifetime)
		requireOnlyUsedAttachments(t, network, p)
	})
}

func TestHandshakeThatASlowRadioDelaysExpiresWithinTheTraceOfItsCall(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "attachments and registered ones", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, 600*time.Millisecond, 0)
		suspendPhone(t, network, bob)
		network.Run(traceLifetime)
		radio, call := network.Hold(simnet.From(bob)), alice.Call(bob)
		network.WaitUntil(radio.HasMatched)
		require.NoError(t, call.Cancel())
		network.Schedule(3*time.Second, radio.Release)
		network.Run(traceLifetime)
		requireOnlyUsedAttachments(t, network, bob)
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
