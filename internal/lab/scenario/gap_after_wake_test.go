package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// requirePromptRingAfterGap drops all packets of bob for gapDuration, and calls bob 0.5 s later. No push arrives.
func requirePromptRingAfterGap(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone, gapDuration time.Duration) {
	t.Helper()
	bob.PushLossCount = 10
	uplink, downlink := network.Drop(simnet.From(bob)), network.Drop(simnet.To(bob))
	network.Run(gapDuration)
	uplink.Remove()
	downlink.Remove()
	network.Run(500 * time.Millisecond)
	require.True(t, network.RunUntil(alice.Call(bob).HasRung, 2*time.Second), "the call is late")
}

func TestGapAfterWakeNeedsNoRegistration(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, gapDelay := range []time.Duration{500 * time.Millisecond, time.Second, 3 * time.Second} {
		for _, gapDuration := range []time.Duration{9 * time.Second, 14 * time.Second, 20 * time.Second, 30 * time.Second} {
			runCase(fmt.Sprintf("gap of %s after %s", gapDuration, gapDelay), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
				suspendPhone(t, network, bob)
				network.Run(traceLifetime)
				bob.Wake()
				network.WaitUntil(bob.IsRegistered)
				network.Run(gapDelay)
				resets := network.Copy(isPacketTo(bob, access.PacketReset))
				requirePromptRingAfterGap(t, network, alice, bob, gapDuration)
				require.Less(t, len(resets.Messages), 2, "one attachment must outlast the gap")
			})
		}
	}
}

// Both portals erase their attachments, because no data packet of the wake reaches them.
func TestPhoneWithoutAProofRingsAfterAGap(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, gapDuration := range []time.Duration{9 * time.Second, 14 * time.Second, 20 * time.Second, 30 * time.Second, 70 * time.Second} {
		runCase(fmt.Sprintf("gap of %s", gapDuration), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
			suspendPhone(t, network, bob)
			network.Run(traceLifetime)
			proofs := network.Drop(simnet.From(bob), hasPacketKind(access.PacketData))
			bob.Wake()
			network.WaitUntil(func() bool { return bob.GetState() == phone.StateRegistered })
			proofs.Remove()
			requirePromptRingAfterGap(t, network, alice, bob, gapDuration)
		})
	}
}
