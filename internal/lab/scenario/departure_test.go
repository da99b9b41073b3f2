package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// These wakes last for more than traceLifetime, so their registered attachments must have the lease of an idle phone until the detach.
func TestSuspensionOnAVerySlowLinkShowsNoShortLease(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{2 * time.Second, 2500 * time.Millisecond, 3400 * time.Millisecond} {
		for _, lossCount := range []int{0, 3} {
			t.Run(fmt.Sprintf("round trip %s, %d lost", roundTrip, lossCount), func(t *testing.T) {
				t.Parallel()
				network, bob := wakeByCancelledCall(t, roundTrip)
				network.WaitUntil(bob.IsRegistered, bob.HasTwoBoundPortals)
				network.Run(traceLifetime) // The abandoned handshakes expire, so GetLease returns that of the attachment in use.
				portals := bob.GetPortals()
				for _, portal := range portals {
					if lossCount > 0 {
						network.Drop(simnet.From(bob), simnet.To(portal), hasSizeOfDetach).Limit(lossCount)
					}
				}
				require.NoError(t, bob.StartSuspension())
				network.WaitUntil(func() bool {
					for _, portal := range portals {
						leaseDuration := time.Duration(portal.GetLease(bob).Seconds) * time.Second
						require.True(t, leaseDuration == 0 || leaseDuration > timing.InitialLeaseDuration, "%s has a lease of %s", portal, leaseDuration)
					}
					return bob.IsSuspended()
				})
				network.Run(roundTrip)
				requireOnlyUsedAttachments(t, network, bob)
			})
		}
	}
}

// startDeparture returns a phone on a satellite link that waits for the confirmation of its detaches, of which the portals have got all.
func startDeparture(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	network, alice, bob = startSixPortalPair(t, 700*time.Millisecond, 0)
	network.Run(traceLifetime)
	waitForDeparture(t, network, bob)
	return network, alice, bob
}

// waitForDeparture starts a suspension of bob, and returns when its detaches have arrived and their confirmation has not.
func waitForDeparture(t *testing.T, network *simnet.Network, bob *simnet.Phone) {
	require.NoError(t, bob.StartSuspension())
	network.WaitUntil(func() bool {
		for _, portal := range network.GetLevel(topology.Portal) {
			if count, _ := portal.CountAttachments(bob); count > 0 {
				return false
			}
		}
		return true
	})
	require.Equal(t, phone.StateSuspending, bob.GetState())
}

func TestPushToADepartingPhoneRingsPromptly(t *testing.T) {
	t.Parallel()
	network, alice, bob := startDeparture(t)
	bob.PushDelay = 0
	call := alice.Call(bob)
	require.True(t, network.RunUntil(call.HasRung, ringTarget))
	require.Equal(t, 1, bob.PushCount)
	require.NoError(t, call.Cancel())
	network.Run(traceLifetime)
	requireOnlyUsedAttachments(t, network, bob)
}

func TestDepartingPhoneSendsNoDetachFromANewAddress(t *testing.T) {
	t.Parallel()
	network, _, bob := startDeparture(t)
	sent := network.Copy(simnet.From(bob))
	bob.Roam(bob.Region)
	network.Run(traceLifetime)
	require.True(t, bob.IsSuspended())
	require.False(t, sent.HasMatched())
}
