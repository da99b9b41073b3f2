package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// portalFailureCase is a wake in which one portal receives the phone's delayed initiations, and nothing later.
type portalFailureCase struct {
	radioDelay time.Duration
	// initiationIndex selects that portal.
	initiationIndex int
	// lostResponseNumber, unless it is zero, selects a handshake response that is lost.
	lostResponseNumber int
}

// requireReplacementWithin measures timeout from the end of the call until the phone gives that portal up. A dump shows the handshake that follows.
func requireReplacementWithin(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone, test portalFailureCase, timeout time.Duration) {
	t.Helper()
	suspendPhone(t, network, bob)
	network.Run(traceLifetime)
	responseCount := 0
	network.Drop(simnet.To(bob), func(message *simnet.Message) bool {
		var packet access.Packet
		if !packet.Parse(message.Data) || packet.Kind != access.PacketResponse {
			return false
		}
		responseCount++
		return responseCount == test.lostResponseNumber
	})
	radio, call := network.Hold(simnet.From(bob)), alice.Call(bob)
	network.WaitUntil(radio.HasMatched)
	network.Run(test.radioDelay)
	portals, name := network.GetLevel(topology.Portal), radio.Messages[test.initiationIndex].To.Name
	failed := portals[slices.IndexFunc(portals, func(portal *simnet.Router) bool { return portal.Name == name })]
	radio.Release()
	network.Drop(simnet.From(bob), simnet.To(failed))
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Cancel())
	require.True(t, slices.Contains(bob.GetPortals(), failed), "the phone does not use the failed portal")
	isReplaced := func() bool { return !slices.Contains(bob.GetPortals(), failed) }
	require.True(t, network.RunUntil(isReplaced, timeout), "the replacement is late")
}

// The late responses suggest a thin link, on which each packet would postpone the timeouts.
func TestWakeWithASlowRadioOnAFastLinkReplacesAFailedPortalInTime(t *testing.T) {
	t.Parallel()
	const timeout = 7500 * time.Millisecond // It covers timing.KeepaliveSchedule.
	network, alice, bob := startPair(t)
	requireReplacementWithin(t, network, alice, bob, portalFailureCase{radioDelay: 800 * time.Millisecond, initiationIndex: 1, lostResponseNumber: 3}, timeout)
}

func TestPortalThatFailsInAWakeIsReplacedWithinTheTraceOfItsCall(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the replacement is late", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, time.Second, 0)
		requireReplacementWithin(t, network, alice, bob, portalFailureCase{}, traceLifetime)
	})
}
