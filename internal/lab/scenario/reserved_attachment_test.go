package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// Every other attachment that a binding names is registered, so one that is not would show a wake in its portal's dump. Outsiders
// could also evict it.
func TestBothAttachmentsOfAWakeAreRegisteredWhicheverPacketIsLostOrLate(t *testing.T) {
	t.Parallel()
	isSecondInitiation := func(m *simnet.Message) bool { return isInitiation(m) && !hasEarlyFrame(m) }
	dropResponse := func(index int) func(*simnet.Network) {
		return func(network *simnet.Network) {
			initiations := network.Copy(isInitiation)
			network.Drop(isHandshakeResponse, func(m *simnet.Message) bool { return m.From == initiations.Messages[index].To }).Limit(1)
		}
	}
	for name, addFault := range map[string]func(*simnet.Network){
		"no fault":               func(*simnet.Network) {},
		"lost first initiation":  func(network *simnet.Network) { network.Drop(hasEarlyFrame).Limit(1) },
		"lost second initiation": func(network *simnet.Network) { network.Drop(isSecondInitiation).Limit(1) },
		"late second initiation": func(network *simnet.Network) { network.Delay(200*time.Millisecond, isSecondInitiation).Limit(1) },
		"lost first response":    dropResponse(0),
		"lost second response":   dropResponse(1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, _, bob := startSubscribedPair(t)
			suspendPhone(t, network, bob)
			network.Run(10 * time.Second)
			addFault(network)
			bob.Wake()
			network.Run(10 * time.Second)
			require.Len(t, bob.GetPortals(), 2)
			for _, portal := range bob.GetPortals() {
				require.True(t, portal.HasRegisteredAttachment(bob), portal)
			}
		})
	}
}

// A restart empties the portal's table, which is its replay cache, while the timestamps are still fresh.
func TestReplayToARestartedPortalCausesNoSecondRing(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	initiations := network.Copy(hasEarlyFrame).Limit(2)
	call := wakeAndCall(caller, callee)
	network.WaitUntil(call.HasRingback)
	for _, initiation := range initiations.Messages {
		findRouter(network, initiation.To).Restart()
	}
	network.WaitUntil(network.IsReady)
	requests := copyForwardedRequests(network)
	replayAsFresh(network, initiations)
	require.True(t, slices.ContainsFunc(requests.Messages, func(m *simnet.Message) bool { return slices.Contains(initiations.Messages, m.Cause) }))
	network.Run(20 * time.Second)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected)
	require.Len(t, call.Rings, 1)
	require.Equal(t, 1, callee.PushCount)
}
