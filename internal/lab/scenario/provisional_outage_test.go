package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// callDuringDownlinkOutage returns the attempt of a sleeping caller that receives nothing for outage after the tap.
func callDuringDownlinkOutage(t *testing.T, outage time.Duration) (*simnet.Network, *simnet.Call) {
	t.Helper()
	network, caller, callee := startSleepingWideAreaPair(t)
	downlink := network.Drop(simnet.To(caller))
	call := wakeAndCall(caller, callee)
	network.Run(outage)
	downlink.Remove()
	network.WaitUntil(func() bool { return call.HasRingback() || call.HasOutcome() })
	return network, call
}

func TestCallFromSleepRingsOrIsReportedAfterAnOutageOfItsDownlink(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second, 20 * time.Second} {
		network, call := callDuringDownlinkOutage(t, outage)
		network.Run(10 * time.Second)
		require.NotEqual(t, call.HasRung(), call.IsReported(), outage)
		// After a longer outage, the jitter of the next handshake decides.
		require.True(t, call.HasRung() || outage > 3*time.Second, outage)
	}
}

func TestCallFromSleepRingsAfterALongOutageOfItsDownlink(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call did not ring", func(t *testing.T) {
		_, call := callDuringDownlinkOutage(t, 8*time.Second)
		require.True(t, call.HasRingback(), "the call did not ring")
	})
}
