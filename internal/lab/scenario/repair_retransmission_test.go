package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A member's hang-up crosses the uplink from a lighthouse, and any other from a relay.
func TestHangupsThatOverflowTheUplinkAfterARepairYieldAndStillArrive(t *testing.T) {
	t.Parallel()
	const callCount, bitRate = 200, 500_000
	for _, kind := range []member{atHome, globalInside} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			network := startHomes(t, newHomesConfig())
			var calls []*simnet.Call
			for range callCount {
				calls = append(calls, network.Connect(kind.register(network, "phone"), globalOutside.register(network, "peer")))
			}
			network.SetUplinkDelay(homeRegion, 90*time.Millisecond)
			cut := network.CutRegion(homeRegion)
			network.Run(5 * time.Second)
			for _, call := range calls {
				require.NoError(t, call.Hangup(phone.SideCaller))
			}
			network.Run(15 * time.Second)
			network.LimitUplink(homeRegion, bitRate)
			cut.Repair()
			network.Run(timing.HangupTimeout)
			for _, call := range calls {
				require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee], "%s", call)
			}
			require.Positive(t, network.GetCounts()["drops link_retransmission"])
		})
	}
}
